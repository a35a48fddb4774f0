# 19. Some modules deployed in silence, and committed other values than their code said

## How it showed

A namespace's `export let` kept its first value. `rates[currency]` was `undefined` after `import * as rates` from CommonJS.
`Date.parse("Jan 5 2024 10:00:00 AM -0500")` was five hours off. A workflow's own `RangeError("string too long")` became `limit_exceeded`.

Looking for more of each kind found these:

- A block of a namespace did not see the exports of its other blocks, and took an outer variable of the same name.
- A string member of an enum got a reverse mapping unless it was made of literals, so `Object.values` had too much.
- `export *` and `export * as` from CommonJS left names out. `require` of an ES module had no `__esModule`.
- `2024-01-05 10:00:00-05:00`, as PostgreSQL prints it, was read as five in the morning, and `Jan 5 2024 GMT-0500` as the year -500.

## Cause

oxc's warnings were dropped, though it warns where it goes on with code that means something else. A CommonJS file's namespace
had only the names that syntax showed. Dates and long strings were both patched from outside the interpreter, by guessing from text:
whether a date had a zone, and whether an error was QuickJS's own. QuickJS's parser also skipped an offset's minus as a separator.

## Fix

Any diagnostic fails the compilation, and `compile/typescript.rs` refuses or mends what oxc gets wrong without one.
`* as name` of CommonJS is an object that is made once the file has run. `export *` must have static names, so it fails to load if it missed any.
`quickjs.patch` makes local time UTC, reads offsets, and ends a call whose string is too long, so both guesses are gone.
Of 3,803 spellings of a date that Node accepts, 3,787 now give its answer and 9 are invalid. The other 7 have an offset joined to the year, as in `Jan 5 2024-0500`.

A comparison with `tsc` and Node then found four more:

- That offset, and the one in `Jan 5 2024 -0500`, replaced the year. A date with two years is now invalid.
- A tag saw `<\/script>` where its template had `</script>`. `compile/adapt.rs` hides that from oxc's printer.
- In `enum Fee { Fee = f(), More = Fee + 1 }` the member was taken for the enum, and a namespace's `export declare const` for an outer variable. Both are refused.

A third look found these:

- A namespace's `export const` was also a variable, so its own code missed `(Fees as any).small = 5`. `compile/constants.rs` spells each use as the property, as `tsc` does.
- That a named import from CommonJS misses a later assignment is no bug: Node does the same, and the testbed has our compiler. But each importer took its own copy, and `import *`
  took none, so where Node printed `0 0 undefined` we printed `1 2 2`. Copies are now taken once for each file. Names that Node would not find at all stay live in `import *`.
- A name that a CommonJS file lacks was `undefined`, where Node refuses it. It fails the load, unless a package imports it.

## Test

In `crates/runtime/tests/runtime`: all of `typescript.rs`; `a_namespace_of_commonjs_has_all_of_its_exports` and
`a_name_that_a_star_would_leave_out_fails_the_load`; `the_clock_is_the_invocations_and_the_zone_is_utc`;
`an_offset_is_never_taken_for_a_second_year`; `a_tag_is_given_its_template_as_it_was_written`; and
`a_users_own_error_is_no_limit_whatever_it_says`. Without the fix the modules compiled, and gave the wrong values.
So they did in `every_import_from_commonjs_has_the_values_that_were_there_once_the_file_had_run` and `a_name_that_commonjs_does_not_export_fails_the_load`.

## Cost

Some modules that deployed no longer do. A deployment that is already stored keeps its compiled code, so deploy it again.
