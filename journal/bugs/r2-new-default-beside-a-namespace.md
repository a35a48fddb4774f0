# A default beside a namespace failed the deploy

**Found by** an independent check of the language's fixes.

**How it showed.** Where `tsc` makes CommonJS, `import base, * as fees` found no default export.

**Cause.** The whole import was pointed at a stand-in that had only the namespace.

**Fix.** Stand-ins pass on the file's default.

**Cost.** None.

**Tests.** `a_default_is_imported_beside_a_namespace`.
