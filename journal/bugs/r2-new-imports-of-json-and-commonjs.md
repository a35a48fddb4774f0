# Imports of JSON and CommonJS were not as in `tsc`'s output

**Found by** an independent check of the clients and the language.

**How it showed.** `import * as fees` of JSON had only `default`, so a fee was 0. A name from CommonJS kept its first value.

**Cause.** Both followed Node's rules for ES modules, even where `tsc` makes CommonJS.

**Fix.** A namespace of JSON has its members, and `export *` of it fails the deploy. Where `tsc` makes CommonJS, each use of an imported name reads `module.exports`, and a namespace follows `esModuleInterop`. A name that `export … from` passes on is still a copy, since an ES module can export only variables.

Two ways to mend that were weighed and not built. A setter on `exports` that renews the copy would change the object, and miss its getters. Respelling the importer needs the whole graph before a file is compiled, and an import that could change the order of a cycle.

**Cost.** One more read of a property for each such use.

**Tests.** `a_namespace_of_json_has_its_members` and `an_import_from_commonjs_is_read_at_each_use_where_tsc_would`.

**Since.** What this left open [is now refused](r3-12-not-as-tsc.md), and that entry has the present tests.
