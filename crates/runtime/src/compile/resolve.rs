//! Finding the file that an import means, as a bundler would, and as its `tsconfig.json` says.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use oxc_resolver::{Resolution, ResolveError, ResolveOptions, TsconfigDiscovery};

use super::unit::Format;
use crate::bundle::PACKAGES;

/// A package may give `import` and `require` different files.
pub(super) struct Resolver {
    imports: oxc_resolver::Resolver,
    requires: oxc_resolver::Resolver,
    tsconfigs: RefCell<BTreeSet<PathBuf>>,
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
            tsconfig: Some(TsconfigDiscovery::Auto),
            ..ResolveOptions::default()
        };
        let imports = oxc_resolver::Resolver::new(options("import", &["module", "main"]));
        let requires = imports.clone_with_options(options("require", &["main"]));
        Self { imports, requires, tsconfigs: RefCell::default() }
    }

    /// Those that [`check_tsconfig`](Self::check_tsconfig) has read, or tried to.
    pub(super) fn tsconfigs(&self) -> Vec<PathBuf> {
        self.tsconfigs.borrow().iter().cloned().collect()
    }

    /// Fails if settings that bear on `specifier` cannot be read. It might mean another file then.
    pub(super) fn check_tsconfig(&self, importer: &Path, specifier: &str) -> Result<(), String> {
        let mut read = self.tsconfigs.borrow_mut();
        // The search passes over a file that is unreadable, or is not UTF-8.
        let nearest = nearest_tsconfig(importer).map(|file| self.imports.resolve_tsconfig(file));
        let error = match nearest.transpose().and_then(|_| self.imports.find_tsconfig(importer)) {
            Ok(None) => return Ok(()),
            Ok(Some(tsconfig)) => {
                read.insert(tsconfig.path().to_owned());
                read.extend(tsconfig.extended_paths().iter().cloned());
                let may_lack_paths = tsconfig.extends.is_some() && !is_path(specifier);
                match tsconfig.diagnostics().first().filter(|_| may_lack_paths) {
                    Some(flaw) => explain_tsconfig(&flaw.path, &flaw.error),
                    None => return Ok(()),
                }
            }
            Err(ResolveError::TsconfigLoadFailed { path, source }) => {
                read.insert(path.clone());
                explain_tsconfig(&path, &source)
            }
            Err(other) => other.to_string(),
        };
        Err(format!("cannot tell what \"{specifier}\" means: {error}"))
    }

    /// The file's real path, or what is wrong and what to do.
    pub(super) fn resolve(
        &self,
        importer: &Path,
        specifier: &str,
        format: Format,
    ) -> Result<PathBuf, String> {
        let resolver = if format == Format::CommonJs { &self.requires } else { &self.imports };
        let found = match resolver.resolve_file(importer, specifier) {
            // `paths` also gives types to packages that have none. The code is still the package's.
            Ok(found) if is_declaration(found.path()) && !is_path(specifier) => {
                resolver.resolve(importer.parent().unwrap_or(importer), specifier).or(Ok(found))
            }
            found => found,
        };
        found.map(Resolution::into_path_buf).map_err(|error| match error {
            ResolveError::Builtin { .. } => {
                format!("cannot import \"{specifier}\"; workflows have none of Node's modules")
            }
            ResolveError::NotFound(_) | ResolveError::ExtensionAlias(..) => {
                let advice = match is_path(specifier) {
                    true => "check the path",
                    false => "install it with npm, or check `paths` in tsconfig.json",
                };
                format!("cannot find \"{specifier}\"; {advice}")
            }
            other => format!("cannot import \"{specifier}\": {other}"),
        })
    }
}

/// A package's own is for building it, and no longer applies.
fn nearest_tsconfig(importer: &Path) -> Option<PathBuf> {
    let mut candidates = importer.ancestors().skip(1).map(|folder| folder.join("tsconfig.json"));
    candidates
        .find(|file| file.is_file())
        .filter(|_| !importer.to_string_lossy().contains(PACKAGES))
}

fn is_path(specifier: &str) -> bool {
    specifier.starts_with(['.', '/'])
}

fn is_declaration(file: &Path) -> bool {
    [".d.ts", ".d.mts", ".d.cts"].iter().any(|ending| file.to_string_lossy().ends_with(ending))
}

fn explain_tsconfig(file: &Path, error: &ResolveError) -> String {
    match error {
        ResolveError::TsconfigLoadFailed { path, source } => explain_tsconfig(path, source),
        ResolveError::Json(json) => format!("{}: {}", file.display(), json.message),
        ResolveError::TsconfigNotFound(missing) => {
            format!("{} needs {}, which is missing", file.display(), missing.display())
        }
        other => format!("{}: {other}", file.display()),
    }
}
