//! Finding the `tsconfig.json` that says what a file and its imports mean.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use oxc_resolver::{
    ResolveError, ResolveOptions, TsConfig, TsconfigDiscovery, TsconfigOptions, TsconfigReferences,
};

use super::is_in_package;
use super::lookup::{self, Rules, is_path};
use super::settings::{Settings, Surroundings};

/// Why a file's settings are not certain, and how far apart they could be.
pub(super) struct Doubt {
    pub why: String,
    pub extremes: [Settings; 2],
}

pub(super) struct Resolver {
    imports: oxc_resolver::Resolver,
    tsconfigs: RefCell<BTreeSet<PathBuf>>,
    /// The project that compiles each file, where that comes from its importer.
    adopted: RefCell<BTreeMap<PathBuf, Arc<TsConfig>>>,
    /// For each project, what finds a file's among it and those that it references.
    projects: RefCell<BTreeMap<PathBuf, oxc_resolver::Resolver>>,
}

impl Resolver {
    /// It remembers what it finds, so it is good for one compilation.
    pub(super) fn new() -> Self {
        let imports = oxc_resolver::Resolver::new(lookup::options(Rules::Bundler, lookup::SOURCES));
        let (tsconfigs, adopted, projects) = Default::default();
        Self { imports, tsconfigs, adopted, projects }
    }

    /// Those that it has read, or tried to.
    pub(super) fn tsconfigs(&self) -> Vec<PathBuf> {
        self.tsconfigs.borrow().iter().cloned().collect()
    }

    /// The `tsconfig.json` that applies to a file, or why it cannot be read.
    fn tsconfig(&self, file: &Path) -> Result<Option<Arc<TsConfig>>, String> {
        let mut read = self.tsconfigs.borrow_mut();
        // The search passes over a file that is unreadable, or is not UTF-8.
        let nearest = nearest_tsconfig(file).map(|file| self.imports.resolve_tsconfig(file));
        match nearest.transpose().and_then(|_| self.imports.find_tsconfig(file)) {
            Ok(found) => Ok(found.inspect(|tsconfig| read.extend(files_of(tsconfig)))),
            Err(ResolveError::TsconfigLoadFailed { path, source }) => {
                read.insert(path.clone());
                Err(explain_tsconfig(&path, &source))
            }
            Err(other) => Err(other.to_string()),
        }
    }

    /// Fails if settings that bear on `specifier` cannot be read. It might mean another file then.
    pub(super) fn check_tsconfig(&self, importer: &Path, specifier: &str) -> Result<(), String> {
        match self.tsconfig(importer)?.and_then(|it| missing_base(&it)) {
            Some(why) if !is_path(specifier) => {
                Err(format!("cannot tell what \"{specifier}\" means: {why}"))
            }
            _ => Ok(()),
        }
    }

    /// The project that `tsc` compiles a file in. One that lists no files compiles none.
    fn project(&self, file: &Path) -> Result<Option<Arc<TsConfig>>, String> {
        if let Some(project) = self.adopted.borrow().get(file) {
            return Ok(Some(project.clone()));
        }
        let is_empty = |it: &TsConfig| {
            let lists = || it.files.iter().chain(&it.include);
            lists().next().is_some() && lists().all(Vec::is_empty)
        };
        Ok(self.tsconfig(file)?.filter(|it| !is_empty(it)))
    }

    /// A project compiles all that it imports, but for packages and the projects that it references.
    pub(super) fn adopt(
        &self,
        importer: &Path,
        specifier: &str,
        file: &Path,
    ) -> Result<(), String> {
        let is_linked_package = !is_path(specifier)
            && !specifier.starts_with('#')
            && (self.imports.resolve(importer.parent().unwrap_or(importer), specifier))
                .is_ok_and(|it| it.path() == file);
        let Some(project) = self.project(importer)?.filter(|_| !is_linked_package) else {
            return Ok(());
        };
        let mut projects = self.projects.borrow_mut();
        let finder = projects.entry(project.path().to_owned()).or_insert_with_key(|path| {
            let options =
                TsconfigOptions { config_file: path.clone(), references: TsconfigReferences::Auto };
            let tsconfig = Some(TsconfigDiscovery::Manual(options));
            oxc_resolver::Resolver::new(ResolveOptions { tsconfig, ..ResolveOptions::default() })
        });
        if let Some(owner) = finder.find_tsconfig(file).map_err(|it| it.to_string())? {
            self.tsconfigs.borrow_mut().extend(files_of(&owner));
            self.adopted.borrow_mut().insert(file.to_owned(), owner);
        }
        Ok(())
    }

    /// How `tsc` would compile a file.
    pub(super) fn settings(&self, file: &Path) -> Result<(Settings, Option<Doubt>), String> {
        let Some(tsconfig) = self.project(file)? else { return Ok(Default::default()) };
        let (options, extension) =
            (&tsconfig.compiler_options, file.extension().unwrap_or_default());
        if extension != "ts"
            && extension != "mts"
            && options.allow_js.or(options.check_js) != Some(true)
        {
            return Ok(Default::default());
        }
        let version =
            manifest_field(tsconfig.path(), "node_modules/typescript/package.json", "version")?;
        let mut numbers = version.iter().flat_map(|it| it.split('.')).flat_map(str::parse);
        let around = Surroundings {
            typescript: numbers.next().zip(numbers.next()),
            is_in_module_package: manifest_field(file, "package.json", "type")?.as_deref()
                == Some("module"),
            isolates_modules: is_on(&tsconfig, "isolatedModules"),
            has_interop: is_on(&tsconfig, "esModuleInterop"),
            preserves_enums: is_on(&tsconfig, "preserveConstEnums"),
            has_module_extension: extension == "mts" || extension == "mjs",
        };
        let doubt = |why| Doubt { why, extremes: Settings::extremes(options, &around) };
        Ok((Settings::of(options, &around), missing_base(&tsconfig).map(doubt)))
    }

    /// The file's real path, or what is wrong and what to do.
    pub(super) fn resolve(
        &self,
        importer: &Path,
        specifier: &str,
        rules: Rules,
    ) -> Result<PathBuf, String> {
        lookup::find(&self.imports, importer, specifier, rules)
    }
}

fn nearest(file: &Path, name: &str) -> Option<PathBuf> {
    file.ancestors().skip(1).map(|folder| folder.join(name)).find(|found| found.is_file())
}

/// A package's own is for building it, and no longer applies.
fn nearest_tsconfig(importer: &Path) -> Option<PathBuf> {
    nearest(importer, "tsconfig.json").filter(|_| !is_in_package(importer))
}

fn manifest_field(file: &Path, manifest: &str, field: &str) -> Result<Option<String>, String> {
    let Some(manifest) = nearest(file, manifest) else { return Ok(None) };
    let text = super::read(&manifest).map_err(|it| lookup::not_json(&manifest, &it.message))?;
    let json: serde_json::Value =
        serde_json::from_str(&text).map_err(|it| lookup::not_json(&manifest, &it.to_string()))?;
    Ok(json[field].as_str().map(String::from))
}

fn files_of(tsconfig: &TsConfig) -> impl Iterator<Item = PathBuf> {
    tsconfig.extended_paths().iter().cloned().chain([tsconfig.path().to_owned()])
}

/// For an option that the resolver does not read.
fn is_on(tsconfig: &TsConfig, option: &str) -> bool {
    let setting = |file: &Path| {
        let mut text = super::read(file).ok()?;
        json_strip_comments::strip(&mut text).ok()?;
        let json: serde_json::Value = serde_json::from_str(&text).ok()?;
        json["compilerOptions"][option].as_bool()
    };
    let is_inherited = || tsconfig.extended_paths().iter().any(|it| setting(it) == Some(true));
    setting(tsconfig.path()).unwrap_or_else(is_inherited)
}

fn missing_base(tsconfig: &TsConfig) -> Option<String> {
    let flaw = tsconfig.diagnostics().first().filter(|_| tsconfig.extends.is_some())?;
    Some(explain_tsconfig(&flaw.path, &flaw.error))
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
