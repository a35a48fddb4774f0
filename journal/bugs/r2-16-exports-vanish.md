# Exports vanished, or came in another order

**Found by** an independent check that tried other systems' bug reports.

**How it showed.** An index with `export *` of two files lacked a name that both passed on, so a fee was not charged. The rules of a CommonJS file were applied in the order of its text, where Node sorts them.

**Cause.** Two routes to one variable looked like two variables, and a namespace drops a name that clashes. QuickJS took an import that is exported again for the file's own. Our facades for CommonJS each declared their own copies, and did not sort them.

**Fix.** The interpreter follows such an export through its import. A CommonJS file's module holds its copies, its default and its sorted namespace once, and facades only pass them on.

**Cost.** Each import is resolved twice at load, to tell whether an older worker would differ. If so, a new deployment waits for cluster version 23. The mends for CommonJS need a new deploy.

**Tests.** `generated_graphs_of_modules_are_as_in_node` and `a_bundle_that_version_22_stored_loads_and_is_run_rightly`.
