# An enum's constants were not those of `tsc`

**Found by** an independent check of the language.

**How it showed.** With `Base = "250"`, `Fee = +Base` was a string, so `1000 + Fee` was `"1000250"`, and `-Base` was NaN. `"\ud800"` had five characters, and `1 ** Infinity` was 1.

**Cause.** oxc works out constant members itself. Its source showed more slips: it rounds a long hexadecimal number wrongly, keeps -0, garbles half a pair in a member's name, and takes a name that is declared further down for one further out.

**Fix.** `compile/enums.rs` hides those parts from it, so the interpreter computes them. Such a member's name fails the deploy. Hiding all but literals was rejected, since a `declare enum` has values and no object. Syntax is checked first, or oxc would refuse a member with no value after a hidden one.

**Cost.** One more analysis of each TypeScript file. A member that needs both `**` and a member of a `declare enum` now throws. One that the interpreter computes as -0 stays so. Stored deployments keep their values until they are deployed again.

**Tests.** `an_enums_constants_are_those_of_tsc` and `what_would_be_compiled_to_something_else_is_an_error`.
