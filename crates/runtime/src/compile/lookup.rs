//! Finding the file that a specifier means. A package may have several builds, and its source too.

use std::collections::BTreeSet;
use std::mem;
use std::path::{Path, PathBuf};

use oxc_resolver::{Resolution, ResolveError, ResolveOptions, Resolver, TsconfigDiscovery};

use super::is_in_package;
use super::unit::Format;
use crate::bundle::{PACKAGES, owner_of};

/// Which of a package's builds is taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rules {
    /// Its ES module, even one that only bundlers know of. That is the least likely to need Node.
    Bundler,
    Import,
    Require,
}

pub(super) const SOURCES: &[&str] = &[".ts", ".mts", ".js", ".mjs", ".cjs", ".json"];
/// Those that Node's `require` would find, once `tsc` had run.
const REQUIRED_SOURCES: &[&str] = &[".ts", ".js", ".json"];
const BUILT: &[&str] = &[".js", ".json"];

pub(super) fn options(rules: Rules, extensions: &[&str]) -> ResolveOptions {
    let strings = |words: &[&str]| words.iter().map(|word| word.to_string()).collect();
    let condition = if rules == Rules::Require { "require" } else { "import" };
    let aliases = [[".ts", ".js"], [".mts", ".mjs"]].iter().filter(|_| extensions != BUILT);
    ResolveOptions {
        condition_names: strings(&["worker", "browser", condition]),
        main_fields: strings(if rules == Rules::Bundler { &["module", "main"] } else { &["main"] }),
        extensions: strings(extensions),
        extension_alias: aliases.map(|it| (it[1].into(), strings(it))).collect(),
        builtin_modules: true,
        node_path: false,
        tsconfig: Some(TsconfigDiscovery::Auto),
        ..ResolveOptions::default()
    }
}

/// It uses only the cache of `resolver`.
pub(super) fn find(
    resolver: &Resolver,
    importer: &Path,
    specifier: &str,
    rules: Rules,
) -> Result<PathBuf, String> {
    let among = |extensions| {
        let resolver = resolver.clone_with_options(options(rules, extensions));
        match resolver.resolve_file(importer, specifier) {
            // `paths` also gives types to packages that have none. The code is still the package's.
            Ok(found) if is_declaration(found.path()) && !is_path(specifier) => {
                resolver.resolve(importer.parent().unwrap_or(importer), specifier).or(Ok(found))
            }
            found => found,
        }
        .map(Resolution::into_path_buf)
        .map_err(|error| explain(specifier, error))
    };
    match among(SOURCES)? {
        // Its source was compiled by settings that no longer apply.
        found if is_in_package(&found) => {
            let is_meant = |it: &PathBuf| {
                rules == Rules::Require
                    || ["js", "mjs"].iter().any(|end| *it == found.with_extension(end))
            };
            Ok(among(BUILT).ok().filter(is_meant).unwrap_or(found))
        }
        found if rules == Rules::Require => among(REQUIRED_SOURCES).or(Ok(found)),
        found => Ok(found),
    }
}

fn explain(specifier: &str, error: ResolveError) -> String {
    match error {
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
        ResolveError::Json(json) => not_json(&json.path, &json.message),
        other => format!("cannot import \"{specifier}\": {other}"),
    }
}

pub(super) fn not_json(file: &Path, why: &str) -> String {
    format!("{} is not JSON in UTF-8: {why}", file.display())
}

pub(super) fn is_path(specifier: &str) -> bool {
    specifier.starts_with(['.', '/'])
}

fn is_declaration(file: &Path) -> bool {
    [".d.ts", ".d.mts", ".d.cts"].iter().any(|ending| file.to_string_lossy().ends_with(ending))
}

/// Which builds of packages a compilation takes, and which it has taken.
#[derive(Default)]
pub(super) struct Builds {
    /// Of these it takes the build that Node would, and not the one that a bundler would.
    pub doubled: BTreeSet<PathBuf>,
    /// For each specifier that is no path, the file that was taken, and the one that Node would take.
    pub taken: Vec<[PathBuf; 2]>,
}

/// Of several builds, a module gets the one that `rules` give, if there is one.
pub(super) fn resolve(
    resolver: &super::Resolver,
    (file, format): (&Path, Format),
    specifier: &str,
    rules: Rules,
) -> Result<PathBuf, String> {
    let by = |rules| resolver.resolve(file, specifier, rules);
    match format {
        Format::CommonJs => by(Rules::Require),
        _ if rules == Rules::Bundler || is_path(specifier) => by(Rules::Bundler),
        _ => by(rules).or_else(|_| by(Rules::Bundler)),
    }
}

impl Builds {
    /// The file to take, for an importer that Node would serve by `nodes`.
    pub(super) fn choose(
        &self,
        resolver: &super::Resolver,
        importer: (&Path, Format),
        specifier: &str,
        nodes: Rules,
    ) -> Result<PathBuf, String> {
        let usual = resolve(resolver, importer, specifier, Rules::Bundler)?;
        if !self.doubled.contains(&package_of(&usual)) {
            return Ok(usual);
        }
        // Another package's ES module stands for the CommonJS that Node would have taken.
        let rules = if is_in_package(importer.0) { Rules::Require } else { nodes };
        resolve(resolver, importer, specifier, rules)
    }

    /// Notes each package that is there both as Node's build and as another, each with its own
    /// state. Says whether any is new.
    pub(super) fn note_doubles(&mut self, is_commonjs: impl Fn(&Path) -> bool) -> bool {
        let (taken, known) = (mem::take(&mut self.taken), self.doubled.len());
        let (same, other): (Vec<_>, Vec<_>) = taken.iter().partition(|it| it[0] == it[1]);
        for [usual, nodes] in other {
            let is_beside = |file| package_of(file) == package_of(nodes);
            if same.iter().any(|[file, _]| file == nodes || is_beside(file) && is_commonjs(file)) {
                self.doubled.insert(package_of(usual));
            }
        }
        self.doubled.len() > known
    }
}

/// Its folder. A file of a package that is only linked to stands for itself.
pub(super) fn package_of(file: &Path) -> PathBuf {
    let text = file.to_string_lossy();
    let Some(start) = text.rfind(PACKAGES) else { return file.to_owned() };
    [&text[..start], PACKAGES, owner_of(&text[start..])].concat().into()
}
