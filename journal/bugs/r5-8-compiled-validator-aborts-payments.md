# A validator that a package had compiled aborted payments

**Found** by an independent check of [the rule for a module's state](../module-state.md), before its release.

**How it showed.** Code that called a validator from `ajv.compile` deployed, and then each run whose data failed the schema was aborted with an `exception`.

**Cause.** Evaluated code acted for its caller. Ajv makes its validators with `new Function`, so their write to `errors` was taken for own code's.

**Fix.** A function that is evaluated in a package's turn is marked as a package's. Turns, foresight and traces all go by that mark.

**Not chosen.** To give such code its package's file name would have changed the stacks that stored deployments see.

**Cost.** A walk of the stack for each function that is evaluated.

**Test.** `code_that_a_package_compiles_is_that_packages`.
