# A long abort ended in a broken character

**Found by** a new test of the bounds on an abort's code and message.

**How it showed.** A code of 300 euro signs came back as 258 bytes, two over its bound, and ended in U+FFFD. So did a long message.

**Cause.** The text was cut at a byte, and what was left of its last character was then decoded as a replacement.

**Fix.** That part is left out, for exceptions and the names of steps too. Stored outcomes do not change.

**Test.** The first in `docs/tests/workflows.test.js`.
