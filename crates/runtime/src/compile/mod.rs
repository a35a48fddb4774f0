//! From source files to a [`Bundle`]: finding everything that the entry imports.
//!
//! Modules stay separate, and QuickJS links them, so every form of `import`
//! and `export` means exactly what the language says. Types are removed, not checked.

mod adapt;
mod transpile;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::{fmt, io, iter};

use leaseflow_protocol::limits::DEPLOYMENT_BYTES_MAX;

use crate::bundle::{BUILT_IN_MODULE, Bundle, DecodeError, Module};

/// Tried in this order when an import names no file exactly.
const EXTENSIONS: [&str; 5] = ["ts", "mts", "js", "mjs", "json"];

/// Why a module does not compile.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct CompileError {
    /// The file at fault.
    pub file: PathBuf,
    /// From 1, unless the whole file is at fault.
    pub line: Option<u32>,
    /// What is wrong.
    pub message: String,
    /// The files found so far. A change to any of them may fix the error.
    pub sources: Vec<PathBuf>,
}

impl fmt::Display for CompileError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = self.line.map(|line| format!(":{line}")).unwrap_or_default();
        write!(formatter, "{}{line}: {}", self.file.display(), self.message)
    }
}

/// What is wrong with one file.
struct Flaw {
    line: Option<u32>,
    message: String,
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Self {
        Self { line: None, message: format!("cannot be read: {error}") }
    }
}

impl Flaw {
    fn too_large() -> Self {
        Self { line: None, message: DecodeError::TooLarge.to_string() }
    }

    fn in_file(self, file: &Path, sources: &[PathBuf]) -> CompileError {
        let Self { line, message } = self;
        CompileError { file: file.to_owned(), line, message, sources: sources.to_vec() }
    }
}

/// Compiles a TypeScript or JavaScript module with the local files that it imports.
pub fn compile(entry: &Path) -> Result<Bundle, CompileError> {
    let unreadable = |error| Flaw::from(error).in_file(entry, &[entry.to_owned()]);
    let mut sources = vec![entry.canonicalize().map_err(unreadable)?];
    let mut modules = Vec::new();
    while let Some(file) = sources.get(modules.len()).cloned() {
        let module = compile_file(&file, &mut sources);
        modules.push(module.map_err(|flaw| flaw.in_file(&file, &sources))?);
    }
    let bundle = Bundle { modules, sources };
    if bundle.encode().len() > DEPLOYMENT_BYTES_MAX {
        return Err(Flaw::too_large().in_file(entry, &bundle.sources));
    }
    Ok(bundle)
}

/// Compiles one file, and adds those that it imports to `sources`.
fn compile_file(file: &Path, sources: &mut Vec<PathBuf>) -> Result<Module, Flaw> {
    let mut text = Vec::new();
    File::open(file)?.take(DEPLOYMENT_BYTES_MAX as u64 + 1).read_to_end(&mut text)?;
    if text.len() > DEPLOYMENT_BYTES_MAX {
        return Err(Flaw::too_large());
    }
    let text = String::from_utf8(text).map_err(io::Error::other)?;
    let output = transpile::transpile(file, text.trim_start_matches('\u{feff}'))?;

    let mut imports = BTreeMap::new();
    for (specifier, line) in output.imports {
        if specifier == BUILT_IN_MODULE {
            continue;
        }
        let imported =
            resolve(file, &specifier).map_err(|message| Flaw { line: Some(line), message })?;
        imports.insert(specifier, name(&imported, &sources[0]));
        if !sources.contains(&imported) {
            sources.push(imported);
        }
    }
    Ok(Module {
        name: name(file, &sources[0]),
        code: output.code,
        imports,
        origins: output.origins,
    })
}

/// Finds an imported file the way TypeScript's bundler resolution does.
fn resolve(importer: &Path, specifier: &str) -> Result<PathBuf, String> {
    if !specifier.starts_with(['.', '/']) {
        return Err(format!(
            "cannot import \"{specifier}\"; workflows may import only \"{BUILT_IN_MODULE}\" and \
             local files, such as \"./money.ts\""
        ));
    }
    let path = importer.with_file_name(specifier);
    let typed = match path.extension().and_then(|extension| extension.to_str()) {
        Some("js") => Some(path.with_extension("ts")),
        Some("mjs") => Some(path.with_extension("mts")),
        _ => None,
    };
    typed
        .into_iter()
        .chain([path.clone()])
        .chain(EXTENSIONS.map(|extension| path.with_added_extension(extension)))
        .chain(EXTENSIONS.map(|extension| path.join("index").with_extension(extension)))
        .filter(|candidate| candidate.is_file())
        .find_map(|found| found.canonicalize().ok())
        .ok_or_else(|| format!("cannot find \"{specifier}\"; check the path"))
}

/// The path from the entry's folder, so that a bundle is the same wherever it is compiled.
fn name(file: &Path, entry: &Path) -> String {
    let (levels_up, rest) = (entry.ancestors().skip(1).enumerate())
        .find_map(|(levels_up, folder)| Some((levels_up, file.strip_prefix(folder).ok()?)))
        .unwrap_or((0, file));
    iter::repeat_n("../", levels_up).chain([&*rest.to_string_lossy()]).collect()
}
