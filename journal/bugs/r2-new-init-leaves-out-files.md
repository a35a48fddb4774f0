# A new project's copy of the SDK did not load

**Found by** the test of the tutorial, before any release.

**How it showed.** After `leaseflow init`, `npm test` could not find `./privacy.js`.

**Cause.** The SDK had gained that file and `revoked.js`, and the list in `init` had not.

**Fix.** Both are listed, at no cost.

**Test.** `a_new_project_gets_every_source_of_the_sdk`.
