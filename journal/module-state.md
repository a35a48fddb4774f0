# State in a module

Every run starts from the module as it loaded, so whatever a run keeps there is lost in silence. Three rounds tried to tell the changes that matter from those that do not: by syntax twice, and then [by rehearsal](module-counters.md). Each independent check found new misses and new false alarms. Whether a change matters is undecidable. Who made it is a fact.

## The rule

From cluster version 27, own code, which is what is in no package, may change nothing that the module had when it loaded.

| Step | Where | How |
|---|---|---|
| Every variable and object gets a holder, such as `main.ts#cache` | `quickjs/state.c` | As the bundle loads, breadth first from own variables, then packages', then the globals |
| The deploy fails if own code could change one | `quickjs/foresight.c` | It follows bytecode from `run`, `keys` and `args` on the loaded heap |
| A run that did so all the same is aborted | `sandbox/state` | The heap knows which words changed. With packages, the run is repeated to see in whose turn each did. |
| A package's changes are rehearsed | `sandbox/counters` | As before, but mended |

## Options

A prototype measured these on 176 harmful and 182 sound programs, which were written to provoke the check. They are not rates.

| Check at deploy | A run is aborted for | Harmful, missed | Sound, refused | Sound, deployed and then aborted |
|---|---|---|---|---|
| Plain counters | A counter that a rehearsal shows | 46 | 2 | 7 |
| None | Any change | 3 | 0 | 99 |
| Plain forms of syntax | A change to what own code made | 5 | 63 | 23 |
| Bytecode | A change to what own code made | 3 | 86 | 5 |
| **Bytecode** | **A write by own code** | **4** | **86** | **3** |
| Bytecode | That in tests, and only a counter in production | 10 | 86 | 0 |

A refusal costs a line of code, and an abort costs a payment, so the last column weighs most. Syntax misses `tx.get(key) ?? EMPTY`. Going by who made an object aborts immer, which freezes the user's default.

## What changed after the prototype

| Change | Why |
|---|---|
| Among variables that are as near, the first by name is the holder | The heap's order decided, and that differs between the load that accepts a deployment and those that serve it. An allowance could have passed the deploy and covered nothing. |
| `main.ts#*` covers that file's state, and no longer its workflows | It also hid the counters of other files and of packages. |
| A run that calls `abort` or throws is checked too | A count of wrong guesses changes only in such runs. |
| Lazy prototypes and built-in objects are made at load | A change to one that the run had made was invisible. |
| A URL that the top level made is read once at load | Its first `searchParams` was a change by own code. |
| Foresight follows `bind`, `super`, rest arguments and proxies, and calls every own function that a package can reach | A memo in a schema's check deployed, and then aborted. |
| Foresight has budgets of steps and bytes | It runs outside the guest's limits, and allocated 40 bytes for each byte of code in each of 4,096 calls. |
| A turn compares only the words that the real run changed | It searched every hot page, and allocated inside the guest, which may be abandoned anywhere. |
| Allowed variables and properties, and `lastIndex`, are put back between rehearsals | They carried over, so an allowed count beside zod's `parse` was taken for zod's. Our first rule, to rehearse only if a package's number keeps moving, still aborted a `/g` pattern beside zod or `uuid`. It remains for an allowed list or map that has grown, whose old memory is freed. |

## The upgrade

Version 26 ignores `main.ts#cache`, and would abort for good what that allows. Version 27 would abort the caches of code that nobody had foreseen. So the rules are a mark in the bundle, which the worker that checked the code adds, and only at version 27. The command sends none, since an old worker would store it unchecked.

Until then a bundle that allows a variable must also allow its workflows' files in the old way. The compiler writes that check into the entry, so an old worker makes it too. We did not have the bundle allow those files by itself, which would have turned their only check off in silence.

## Fuzzing

The patched interpreter was built alone with AddressSanitizer and UndefinedBehaviorSanitizer, less its check of alignment. A driver named each program's heap, and foresaw every own function on it as a run. The programs came from the tests' grammars, from their tables with names swapped at random, and from Prettier and bignumber.js. About 10,000 programs with 57,000 functions gave no report. That was a few minutes, with no guidance by coverage, and QuickJS's pools hide an overrun within its own heap. `generated_programs_are_foreseen_with_no_crash` keeps the grammars' part, without sanitizers.

## Cost

The prototype was measured on a busy machine, in µs of CPU for an interpreted run. The final code was not measured again.

| Run | Before | After |
|---|---|---|
| Plain | 2.5 | 2.5 |
| With an allowed memo | 31 | 3 |
| With a caught error | 39 | 7 |
| With zod's `parse`, which is repeated to find the writer | 47 | 58 |

Loading zod took about 4 ms more. A bundle with no packages keeps no log of its calls. A run that calls `abort` or throws now has its hot pages compared too, and is repeated once if a package changed something. A deploy at version 26 loads its code twice.

## What is left

- State that only a package writes is found only if it counts. `once(makeTable)` and `once(payBonus)` make the same writes.
- A pattern's `lastIndex` is never a counter.
- Foresight does not follow a value through a package, so a change to a default that zod hands out is found only as it runs. It also keeps one guess for each value, and so may refuse code whose runs change nothing.
- For the same reason it misses the second of two objects that a condition or a `switch` chooses between. It reads the members of a table's first item only, follows no implicit call such as `toString`, and takes `Object.freeze` for no change. An independent check found five sound programs that so deploy and are then aborted. A small set of guesses for each value would mend most, and has not been tried. `one_of_two_caches_runs_with_the_line_that_its_deploy_gives` is expected to fail.
- A run that passes a limit, or whose schema refuses its arguments, is not checked.
- If a bundle has packages and a run cannot be repeated, or its repeat goes another way, only own variables are checked, and not objects.
- A count in an allowed list, map, new property or text, none of which can be put back, is taken for a package's, if a number of that package moves in every run too, as `uuid`'s `v7` does. The run is aborted until the package is allowed as well. `an_allowed_object_is_not_taken_for_a_packages_counter` is expected to fail.
- A vendored library is own code, and most need `#*`.
