# An abort with half a surrogate pair passed its bounds

**Found by** an independent check of [the fix before it](r2-new-abort-ends-in-half-a-character.md).

**How it showed.** With one half, as `slice` leaves, a code had 264 bytes and ended in U+FFFD. With only halves it had 768.

**Cause.** Each of a half's three bytes became a U+FFFD, after the cut. And a cut character was left out only if it was the first fault.

**Fix.** A half becomes one U+FFFD, as in Node, which is just as long. That goes for exceptions, the names of steps and `console.log` too. Traces leave such a text to the interpreter, and stored outcomes do not change.

**Test.** `an_abort_with_half_a_pair_keeps_to_its_bounds`.
