# The same answers as Node

**The problem.** Users and their packages are tested on Node, and run here on QuickJS. Four differences were found by using it:
`==` was false for equal strings if one had been joined from a long piece; `((n, m = n++) => n)(0)` gave 0; a money library gave
the odd cent to another party, since its comparator never returns 0; and `/^.+$/` on a megabyte passed the memory limit.
Nothing that we had would have found a fifth.

## A newer QuickJS

There is none to take: `rquickjs-sys` 0.15.0 is the latest, and its copy is quickjs-ng's `70aaed7`. We read the commits since then, and
those of Bellard's QuickJS, which ng does not always follow. ng has mended the first fault, and the fourth for loops of one character.
Bellard's log named more that our copy has: a negative BigInt compared wrongly with a negative fraction (`-1n < -100.5` was true),
`{ ..."ab" }` was empty, and a `/` after a template misled the scan for default parameters. The patches in `crates/runtime/quickjs/` are our own.

## The four, and their kinds

**Joined strings** have a type tag of their own. Of the 98 lines that test for a flat string's tag, two places were wrong: `==`, and ordering against a BigInt.

**Parameters.** With a default anywhere in the list, QuickJS gave the parameters one scope and the body a copy, taken too early. The standard has a
copy only of the names that the body declares again. So a closure in a default never saw the body's writes either. Now the body uses the parameter itself.
Our first try left the copy of a destructured parameter visible, and 309 of 800 generated programs said so.

**Sorting.** Swapping the comparator's arguments mends the two-party split, and no more: the order for an inconsistent comparator is that of the whole
algorithm. So `sort.h` is V8's Timsort, and its merge sort for typed arrays, and the test compares a digest of every comparison made.

**Regular expressions** saved 24 bytes or more for each turn of a loop.

| Option | Why not |
|---|---|
| Instructions for loops of one character, as upstream has | Leaves `(.\|\n)*`, `(\w)+`, `.{8,}` and the usual pattern for a quoted string |
| Not counting the stack as the call's memory | It is over 100 MB for some of those |
| **Save less** | Chosen |

States of one split at neighbouring characters are kept as a range. And once the stack has 4,096 words, a state is tried for 8 steps before it is saved:
if it fails it is not saved, and if it completes the match then older ones are dropped. Thirteen usual patterns now take under 1 MiB for the largest argument.
A pattern with two ways to go on at every character, such as `^(a|.)*$` on a text of `a`, still needs memory for each.

## Generated programs

`tests/runtime/generated` expands a grammar from a seed, runs each program in both engines, and compares what every statement logs. The grammar
writes TypeScript's constructs twice, so Node's side owes nothing to our compiler. The expander knows nothing of engines, and a later rule replaces an earlier one,
so a compiler of traces can be compared with the interpreter on a narrowed grammar. `SEEDS=1000..2000` runs more.

| It found | Now |
|---|---|
| `Date.parse` differed on many texts, both ways, and read only the first 127 characters | V8's rules, in `date_parser.h`, which replace our earlier patch of the old parser. One text stays invalid that V8 reads by dropping its offset. |
| A date's text lacked the zone's name | As in Node |
| `toString(36)` had other last digits | V8's |
| Some powers of two, such as 2^132, were written with a digit too many | The fewest. |
| A computed name was converted after its value was computed | Before |
| `eval` could assign to a function's own name | It throws |
| `source` did not escape every line break | It does |
| `for await` does not wait for `return()` if its body throws | Left, and documented. Workflows are synchronous. |
| The last digit of `Math.log`, `pow`, `hypot` and the like | Left, and documented. The standard leaves it open, and ours is the C library's. |

A list of odd cases, tried by hand, found that `RegExp.$1` and its kin were `undefined`, which the usual snippet for formatting a date turns into text. They now work.
It also found our new `sort` writing to a frozen array that was in order. Node throws there too, but a stored deployment that does so must still load.

The generator also found Node 20 to be wrong, so the grammar avoids these: `5n >= { valueOf: () => "-.3" }` is true; an accessor after a spread is put out of order;
a rest pattern calls a getter twice; `\B` and lookarounds match inside a surrogate pair; and `JSON.stringify` cuts its indent at a NUL.
Very rarely, `replace` hands its function `""` for a group that did not match. That is not avoided, so a long run may meet it.

`make test` runs 8 seeds, which is 96,000 statements. We ran 220 by hand. Kestrel's settle took 5.9 µs before and after, at best of six alternate runs on a busy machine.

## The built-ins that need `Intl`

`toLocaleDateString` dropped its `timeZone`, so a daily promotion was paid twice in one evening. Its kin dropped their arguments too, and even with none
they gave other answers than Node: `localeCompare` put `"B"` before `"a"`.

| Option | Why not |
|---|---|
| Throw from all of them | `sort((a, b) => a.localeCompare(b))` is everywhere, and there would be no way to get a local day |
| All of `Intl`, from ICU4X | Its formatters have other options than ECMA-402's, and their text changes with each release of the data. Keys would be made of it. |
| **A few forms exactly, and a refusal of the rest** | Chosen |

Order comes from `icu_collator`, and zones from `jiff` with its own table, so no answer depends on the machine. Dates have four layouts, and numbers one.
We sorted some 1,300 characters in all 676 languages of two letters: ten differed from Node 20.20, and are refused. Of Node's zones, at nine times from 1970 to 2027,
seven differed, all in 2027, where our table is the newer.

A stored deployment whose top level used a refused form would no longer load, and no worker could start. So one that was accepted is tried strictly, and only if that fails
with the old behaviour at its top level. The other order would give a top level that catches the refusal another state than its trial had.

## An independent check

The patched interpreter was built alone with AddressSanitizer and UBSan, and compared with Node 20. Neither sanitizer reported anything.

| Tried | Found |
|---|---|
| 12,000 generated regular expressions on short texts, with probing from the first word of the stack, and from the tenth | No difference |
| 150,000 texts for `Date.parse`, 3,200 numbers in other bases, and 200 sorts with lying or throwing comparators | 55 differ. Those looked at are nonsense, such as `Jan2024-01-15`, or have an offset of millions of hours. |
| 12,000 functions with defaults and `eval` | 29 differ, each a sloppy `eval` that declares a name. Modules are strict. |
| Seven patterns with nested loops, on a million characters | `^(a\|.)*$` and `^(\w\|\d)*$` still pass the memory limit. The docs now say so. |

Bundles that `cab0d3a5` had stored were rolled back to. Those that drew, read the clock or used a refused locale loaded. These did not, and would have kept every worker from serving:
one that assigned to `RegExp.$1`, one that took apart the earlier text of `toLocaleDateString()`, and those that test for `crypto` or `self` and then expect more of it.
So the second try at a stored deployment now has the earlier locale built-ins throughout, and none of the web's globals until it has loaded. It is not made after running out of time,
since then one slow worker would come to another state than the rest. Two kinds can still fail to load: a top level that throws on a date that only the old parser read, and one that sorts a frozen array with a comparator that never gives 0.

`localeCompare` had gone from 0.2 µs to 1.5, or 4.5 with a locale, so a sort of a few thousand names would pass the CPU limit. It made a collator and checked its arguments each time.
Keeping the latest of both gives 0.7 to 1.3 µs, on a busy machine. A process that loads an empty module took 10 ms and 29 MB before the new built-ins, and 12 to 14 ms and 34 MB after.

## Scopes, objects and modules

An independent check found a dozen more differences, which `bugs/r2-13` to `r2-17` describe. The generated programs had missed them all, since each rule was written around a fault that we knew.
The new rules compose: every kind of variable in every kind of block, left in every way (`scopes.grammar`); sparse arrays, and objects that change as they are copied (`objects.grammar`); classes, against `tsc` itself under three settings; and graphs of ES and CommonJS modules.
Each fails on the earlier build: 80 programs of closures in 100, 783 of sparse arrays in 800, and 82 graphs in 200 as they were first written. After the known faults were mended, they and the tests written with them found these:

| It found | Now |
|---|---|
| `list[n] = x` made an array longer though its `length` was read-only, if it had room to spare | It throws |
| `Object.defineProperties` defined each property before it had read the next | It reads all first |
| `structuredClone` copied a property that a getter had deleted | It does not |
| A proxy could misreport the value or the getter of a property that cannot change | It throws |
| `parseInt` of a long text in base 36 and the like had another last digit | V8's |
| The compiler rounded a long hexadecimal literal at each digit | Once |

Node 20 departs from the standard in three ways, so the graphs avoid them: it keeps one of two clashing names if the clash is itself exported again, takes one namespace by two routes for two, and refuses some cycles that resolve.

**test262** (`3bdf15a6e2`) was run once, with QuickJS's own runner and its list of features to skip.

| Run | Tests | Failed before | Fail now |
|---|---|---|---|
| `language`, on the patched interpreter | 44,070 | 27 | 15 |
| With `built-ins` and `annexB` | 82,681 | 133 | 119 |
| `language`'s strict, synchronous tests, as modules, through our compiler and sandbox | 12,455 | | 198 |

Of the 15, four need `with`, which modules cannot have, and two need `import()`. Seven are refusals to parse, and two accept a syntax error, which the compiler refuses.
Those of `built-ins` are mostly about built-ins that Node 20 lacks, or asynchronous iterators. The 198 need a script's globals, break a built-in that loading uses, or fail to compile. None was a wrong answer of the compiler's.

**During a roll**, an older worker has the older interpreter. The compiler's new output needs nothing new of it. But a new worker would accept a loop with two labels, which an older one cannot load, or a closure that it runs wrongly.
So the interpreter notes when it parses or links one of those four constructs, and a new deployment with one waits for cluster version 23. We chose that over respelling them in the compiler, since an older compiler may be the one that deploys.
zod, lodash, Valibot, decimal.js, dayjs and uuid have none. Faults that show only on some values, such as the sparse array's, cannot be seen at load, and last on each worker until it is replaced.

## `tsconfig.json`

| Settings | Since | So |
|---|---|---|
| `useDefineForClassFields`, `verbatimModuleSyntax`, `allowJs`, and what `target` and `module` imply of them | oxc can do the same | Obeyed. Where its moved fields would differ, the class is refused. |
| `preserveValueImports`, `importsNotUsedAsValues` | They only keep a file loaded | Obeyed, unless the `tsc` that is installed has dropped them |
| A `target` of ES5 | Its loops and spreads differ where `tsc` reports an error, or split a surrogate pair, and its subclasses of built-ins are broken | That target's fields and modules, and nothing is lowered |
| A `module` that is not ES | It changes the order of a namespace's names, and when a file loads | A namespace that is used whole is a stand-in in `tsc`'s order. Both orders of loading are worked out, and a change that would pass a read or another change is refused. |
| `experimentalDecorators`, `emitDecoratorMetadata`, `jsx` | Nothing here compiles those | Any decorator is refused. oxc had dropped a parameter's in silence. |
| No `isolatedModules` | `tsc` then inlines a `const enum` across files, and drops its import | The import gets a stand-in with only the enum. If its values use other names, the orders of loading are compared. |
| `esModuleInterop` | It matters only to CommonJS output, and the manual says how those imports go | Not read |
| `alwaysStrict`, `importHelpers`, `noEmitHelpers`, `downlevelIteration`, `preserveConstEnums`, `removeComments`, `rewriteRelativeImportExtensions` | They change nothing that a module of ES2015 or later computes | Not read |
