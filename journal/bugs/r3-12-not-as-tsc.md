# Three things ran otherwise than by `tsc` and Node

**Found by** independent checks of the language. Each was a known issue, and is now refused. Another bundler, Rolldown 1.6.0, was tried, and mended only the second.

| How it showed | Cause | Fix |
|---|---|---|
| A package caught the error of a computed `require`, and went on without a locale or a rate. | Only fixed names are in a deployment. | It ends the run, or fails the deploy if it is made at load. |
| A name of CommonJS kept its first value behind `export … from`. | An ES module exports only variables. | The deploy fails if that name may change. |
| `all["Kind" + ""]` found a `const enum` that `tsc` erases. | A proxy could not tell that from `all.Kind`. | The deploy fails if such a namespace is used as a whole. The proxy is gone. |

**`require`.** The bundle itself calls `abort`, so a worker of the previous release ends the run too. A new function of the host would not have. A computed name of a package is treated as a path is, since Node would find that too. Node's own modules, and a fixed name that the compiler could not find, still only throw.

**Exports.** `export *`, and an import that is exported again, had the same fault. A name may change if a function assigns it, if an importer does, or if it is a getter of something that may. A setter that renews the copy would have changed the object, and missed getters.

**Enums.** So had `require` of such a module, and a TypeScript `namespace` that exports one. Only types would show how `export * as` or such a `namespace` is used in other files, so both are refused outright.

**Cost.** Some sound code is refused, such as `Object.keys` of that namespace, and a package that tries computed names which are not installed. Each error names a remedy of one line.

**Tests.** `a_package_does_not_do_without_a_file_whose_name_it_computes`, `a_package_may_try_for_what_node_has_built_in_or_lacks_too`, `a_name_of_commonjs_that_may_change_is_not_exported_again`, `a_name_of_commonjs_that_stays_is_exported_again` and `a_namespace_with_an_erased_const_enum_is_used_only_by_fixed_names`.

**Babel's `export *`.** An independent check found that a name still went stale behind it, since its getters have computed names. A file with such a getter is now taken to pass on every name of the files that it requires.

**Open.** The same check found that a package still falls back in silence if its `try` has `require(__dirname + "/" + name)`, `path.join(__dirname, name)`, `require.resolve` or `module.require`. Each throws before the bundle's `require` is given the name, so nothing ends the run. `a_package_does_not_do_without_a_file_that_it_finds_by_other_means_of_node` is expected to fail.

**Since.** Every step of a search for a file now ends the run, and not only the last. `require.resolve` and `module.require` lead to the bundle's `require`. A read of `__dirname` or `__filename`, of `process` inside a required name, or of another file's `require` is respelled as a call that ends the run. So is a `require` of `path`, `fs` and their kin, in a file that has any of those or a computed name. Only a step that is really taken counts, so a branch for Node costs nothing. That test now passes, with 14 ways.

| Option | Verdict |
|---|---|
| Give packages a made-up `__dirname` and a `path` | `typeof __dirname` would send them down their branch for Node, and we would imitate a module. |
| End the run at any `require("path")` | Packages try for it only to learn the separator. |
| End it when a `try` with a search in it catches anything | The `try` may be in a caller, and may catch the package's own errors. |

A `require.resolve` of a package that is not installed ends the run too, though Node would only throw. `allowAtLoad` excuses it.
