# 56. A valid enum panicked the compiler, and killed `dev`

## How it showed

`const cents = 100; enum Fee { Small = cents, Large = Small * 10 }` aborted `leaseflow deploy`, and saving it ended `leaseflow dev`.

## Cause

oxc's transformer writes `Fee.Small` with an identifier that its scoping does not know, and the pass that fills in
`process.env.NODE_ENV` unwraps every identifier's reference. Any panic aborted the process.

## Fix

Scoping is built again between the two. A panic while a file compiles is now that file's error, and the panic hook lets it
unwind, since nothing outlasts a compilation. Workers never compile.

## Test

`an_enums_members_may_be_computed` in `crates/runtime/tests/runtime/typescript.rs` panicked in oxc.
`a_panic_on_the_compilers_stack_is_a_flaw_of_the_file` in `compile/mod.rs` covers the catching, and the tests in `crates/cli/src/process.rs` the hook, each in a process of its own.

## Cost

One more pass over each file.
