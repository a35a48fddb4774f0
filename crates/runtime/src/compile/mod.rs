//! From source files to a [`Bundle`]: finding everything that the entry imports.
//!
//! Modules stay separate, and QuickJS links them, so every form of `import`
//! and `export` means exactly what the language says. Types are removed, not checked.

mod adapt;
mod classes;
mod commonjs;
mod constants;
mod effects;
mod flaw;
mod imports;
mod inlining;
mod resolve;
mod settings;
mod transpile;
mod typescript;
mod unit;
mod usage;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::{io, iter};

use leaseflow_protocol::limits::DEPLOYMENT_BYTES_MAX;

use self::commonjs::NAMESPACE_SUFFIX;
pub use self::flaw::CompileError;
use self::flaw::Flaw;
use self::resolve::Resolver;
use self::settings::Settings;
use self::unit::{Format, Unit};
use crate::bundle::{BUILT_IN_MODULE, Bundle, Module, PACKAGES};
use crate::panics::catching;

const ARGUMENTS_PER_CALL_MAX: usize = 1000;

/// Compiles a TypeScript or JavaScript module with the files and packages that it imports.
pub fn compile(entry: &Path) -> Result<Bundle, CompileError> {
    let unreadable = |error| Flaw::from(error).in_file(entry, &[entry.to_owned()]);
    let mut sources = vec![entry.canonicalize().map_err(unreadable)?];
    let (resolver, mut units) = (Resolver::new(), Vec::new());
    while let Some(file) = sources.get(units.len()).cloned() {
        let unit = catching_panics(|| compile_file(&file, &resolver, &mut sources));
        let files_read = || [sources.clone(), resolver.tsconfigs()].concat();
        units.push(unit.map_err(|flaw| flaw.in_file(&file, &files_read()))?);
    }
    sources.extend(resolver.tsconfigs());
    if let Some(place) = inlining::left_out(&units) {
        let message = "runs code as it loads, but tsc would leave it out, since it is imported only \
                       for a const enum; set \"isolatedModules\" in tsconfig.json";
        return Err(Flaw { line: None, message: message.into() }.in_file(&sources[place], &sources));
    }
    let bundle = Bundle { modules: commonjs::link(&units), sources };
    if bundle.encode().len() > DEPLOYMENT_BYTES_MAX {
        return Err(Flaw::too_large().in_file(entry, &bundle.sources));
    }
    Ok(bundle)
}

/// A file can meet a bug in oxc. That breaks no invariant here, as nothing outlasts a compilation.
fn catching_panics<T>(work: impl FnOnce() -> Result<T, Flaw>) -> Result<T, Flaw> {
    catching(work).unwrap_or_else(|panic| {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        let reason = formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no reason");
        let message = format!("meets a bug in the compiler ({reason}); write it another way");
        Err(Flaw { line: None, message })
    })
}

fn read(file: &Path) -> Result<String, Flaw> {
    let mut text = Vec::new();
    File::open(file)?.take(DEPLOYMENT_BYTES_MAX as u64 + 1).read_to_end(&mut text)?;
    if text.len() > DEPLOYMENT_BYTES_MAX {
        return Err(Flaw::too_large());
    }
    let text = String::from_utf8(text).map_err(io::Error::other)?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Compiles one file, and adds those that it imports to `sources`.
fn compile_file(
    file: &Path,
    resolver: &Resolver,
    sources: &mut Vec<PathBuf>,
) -> Result<Unit, Flaw> {
    let text = &read(file)?;
    // Whatever is wrong with the other file is reported when its turn comes.
    let is_commonjs = |specifier: &str| {
        let other = resolver.resolve(file, specifier, Format::Module).ok();
        let format = other.and_then(|it| transpile::format_of(&it, &read(&it).ok()?).ok());
        specifier != BUILT_IN_MODULE && format == Some(Format::CommonJs)
    };
    let transpile = |settings| transpile::transpile(file, text, settings, &is_commonjs);
    let unclear = |why| Flaw { line: None, message: format!("cannot tell what it means: {why}") };
    let (settings, missing_base) = resolver.settings(file).map_err(unclear)?;
    let output = transpile(settings)?;
    if let Some(why) = missing_base {
        let agrees = |other| transpile(other).is_ok_and(|it| it.does_the_same_as(&output));
        if !(agrees(Settings::default()) && agrees(Settings::OPPOSITE)) {
            return Err(unclear(why));
        }
    }
    let transpile::Output { mut code, origins, format, usage, inlining } = output;

    let mut imports = BTreeMap::new();
    for (specifier, offset) in &usage.specifiers {
        if specifier == BUILT_IN_MODULE {
            continue;
        }
        let plain = specifier.strip_suffix(NAMESPACE_SUFFIX).unwrap_or(specifier);
        let flaw = |message| Flaw { line: Some(transpile::line_at(text, *offset)), message };
        resolver.check_tsconfig(file, plain).map_err(flaw)?;
        let imported = match resolver.resolve(file, plain, format) {
            Ok(imported) => imported,
            // Packages try for Node's modules and do without, so `require` throws only if called.
            Err(_) if format == Format::CommonJs => continue,
            Err(message) => return Err(flaw(message)),
        };
        imports.insert(specifier.clone(), name(&imported, &sources[0]));
        if !sources.contains(&imported) {
            sources.push(imported);
        }
    }
    let name = name(file, &sources[0]);
    if !name.contains(PACKAGES) {
        // So that the sandbox can warm any that are schemas.
        for constants in usage.constants.chunks(ARGUMENTS_PER_CALL_MAX) {
            code += &format!(";globalThis.__warm?.({});", constants.join(","));
        }
    }
    let module = Module { name, code, imports, origins };
    Ok(Unit { module, format, usage, inlining })
}

/// The path from the entry's folder, so that a bundle is the same wherever it is compiled.
fn name(file: &Path, entry: &Path) -> String {
    let (levels_up, rest) = (entry.ancestors().skip(1).enumerate())
        .find_map(|(levels_up, folder)| Some((levels_up, file.strip_prefix(folder).ok()?)))
        .unwrap_or((0, file));
    iter::repeat_n("../", levels_up).chain([&*rest.to_string_lossy()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::isolate::Stack;
    use crate::panics::handles_panic;

    #[test]
    fn a_panic_on_the_compilers_stack_is_a_flaw_of_the_file() {
        let stack = Stack::new(1 << 20).unwrap();
        let caught = catching_panics::<()>(|| {
            corosensei::on_stack(&stack, || panic!("handled: {}", handles_panic()))
        });
        assert!(caught.err().unwrap().message.contains("(handled: true)"));
        assert!(!handles_panic());
    }
}
