//! Finding the file that an import means, as a bundler would.

use std::path::{Path, PathBuf};

use oxc_resolver::{ResolveError, ResolveOptions};

use super::transpile::Format;

/// A package may give `import` and `require` different files.
pub(super) struct Resolver {
    imports: oxc_resolver::Resolver,
    requires: oxc_resolver::Resolver,
}

impl Resolver {
    /// It remembers what it finds, so it is good for one compilation.
    pub(super) fn new() -> Self {
        let strings = |words: &[&str]| words.iter().map(|word| word.to_string()).collect();
        let options = |condition, main_fields| ResolveOptions {
            // Of a package's builds, these are the least likely to need Node.
            condition_names: strings(&["worker", "browser", condition]),
            main_fields: strings(main_fields),
            extensions: strings(&[".ts", ".mts", ".js", ".mjs", ".cjs", ".json"]),
            extension_alias: vec![
                (".js".into(), strings(&[".ts", ".js"])),
                (".mjs".into(), strings(&[".mts", ".mjs"])),
            ],
            builtin_modules: true,
            node_path: false,
            ..ResolveOptions::default()
        };
        let imports = oxc_resolver::Resolver::new(options("import", &["module", "main"]));
        Self { requires: imports.clone_with_options(options("require", &["main"])), imports }
    }

    /// The file's real path, or what is wrong and what to do.
    pub(super) fn resolve(
        &self,
        importer: &Path,
        specifier: &str,
        format: Format,
    ) -> Result<PathBuf, String> {
        let resolver = if format == Format::CommonJs { &self.requires } else { &self.imports };
        let found = resolver.resolve(importer.parent().unwrap_or(importer), specifier);
        found.map(|found| found.into_path_buf()).map_err(|error| match error {
            ResolveError::Builtin { .. } => {
                format!("cannot import \"{specifier}\"; workflows have none of Node's modules")
            }
            ResolveError::NotFound(_) | ResolveError::ExtensionAlias(..) => {
                let is_path = specifier.starts_with(['.', '/']);
                let advice = if is_path { "check the path" } else { "install it with npm" };
                format!("cannot find \"{specifier}\"; {advice}")
            }
            other => format!("cannot import \"{specifier}\": {other}"),
        })
    }
}
