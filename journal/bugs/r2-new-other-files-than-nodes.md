# A deploy took other files than Node does

**Found by** an independent check of the clients and the language.

**How it showed.** A package with `.ts` beside `.js` was compiled afresh by other settings, and erased a balance. One that was both imported and required was there twice, so its rounding was not the one that had been set. A byte order mark in `package.json` hid its `type`.

**Cause.** One order of extensions served sources and packages alike, an import always took a bundler's build, and an error in parsing the manifest was dropped.

**Fix.** A package's `.js` comes first, and `require` tries Node's extensions first. A manifest is read as any source is, and one that cannot be parsed fails the deploy. If a package turns up in two builds where Node has one, all is compiled again with Node's build of that package. Taking Node's builds always would change deployments that work, since they are likelier to need Node's modules.

**Cost.** Such a deploy compiles twice.

**Tests.** `a_package_is_taken_as_it_was_built`, `a_package_that_is_imported_and_required_has_one_state` and `a_byte_order_mark_hides_nothing_of_a_package_json`.
