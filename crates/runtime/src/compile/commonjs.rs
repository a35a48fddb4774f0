//! CommonJS files as ES modules, which are all that the sandbox loads.
//!
//! A file becomes a module whose export `__load` runs it the first time that it is called.
//! So `require` is as lazy as Node's, and sees the same half-made exports in a cycle.
//!
//! An `import` needs names that are known before anything runs. It is pointed at a *facade*: a
//! small module that calls `__load`, and exports the names that the importer asks for. For
//! `import *` that is one object, made once the file has run. `export *` gets the names that the
//! file's syntax shows, and fails to load if there turn out to be more.
//!
//! As in Node, an import is a copy of the value that the name had once the file had run. The file's
//! `__import` takes those copies once, so that no importer sees what an earlier one has changed.
//! Facades only pass them on, so a name that `export *` meets by two routes is one variable.
//! Where `tsc` would make CommonJS of the importer too, `live` reads past the copies.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value as Json;

use super::allowances;
use super::checks::{self, CHECKS};
use super::reexports;
use super::searches::LACKING;
use super::unit::{Format, Unit, Units, by_name};
use super::usage::EVERY_NAME;
use crate::bundle::{BUILT_IN_MODULE, COMMONJS_BODY, Module, PACKAGES, owner_of};

/// The export of a facade that stands for the file's namespace.
pub(super) const NAMESPACE: &str = "__namespace";
/// The one that is its `module.exports`.
pub(super) const EXPORTS: &str = "__moduleExports";
/// Ends the specifier that asks for it. So it has a facade of its own, which no `export *` shows.
pub(super) const NAMESPACE_SUFFIX: &str = "?namespace";

/// Stands for it among the copied names, where it is as `tsc`'s CommonJS makes it.
const LIVE_NAMESPACE: &str = "__namespaceLive";

/// Declares a function that gives `object` a getter for each of `names` that it lacks, in order.
const MIRROR: &str = "function __mirror(object, all, names, read) {
  for (const name of names) if (!Object.hasOwn(object, name)) {
    const enumerable = name === 'default' || name !== '__esModule' && {}.propertyIsEnumerable.call(all, name);
    Object.defineProperty(object, name, { get: () => read(name), enumerable });
  }
  return object;
}";

/// The name and the specifier of the module that answers a `require` of a computed name.
pub(crate) const MISSES: &str = "leaseflow:require";

/// Node's modules that a file may use to find another. For a file with no search they only throw.
const SEARCHERS: [&str; 6] = ["fs", "module", "os", "path", "process", "url"];

/// Node may find the file of a computed name, and a `catch` would go on without it. So each step of
/// such a search ends the run. At load `abort` only throws, and the entry's last line fails instead.
fn misses() -> Module {
    let of_node = Json::from(nodejs_built_in_modules::BUILTINS);
    let searchers = Json::from(&SEARCHERS[..]);
    let code = format!(
        r#"import {{ abort }} from "{BUILT_IN_MODULE}";
var missed;
export function miss(name, owner, hasSearch) {{
  if (typeof name !== "string") return;
  if (hasSearch && {searchers}.includes(name.replace("node:", "").split("/")[0])) lack(`"${{name}}"`, owner);
  if (name.startsWith("node:") || {of_node}.includes(name)) return;
  end(`requires "${{name}}" by a computed name`, owner);
}}
export function lack(what, owner) {{
  end(`looks for a file with ${{what}}`, owner);
}}
function end(what, owner) {{
  const why = `${{owner}} ${{what}}, so that is not in the deployment; import it by name. Or, if doing without it is harmless, import allowAtLoad from "leaseflow" and call allowAtLoad("${{owner}}")`;
  try {{ abort("exception", why); }} catch {{ missed ??= why; }}
  throw new Error(why);
}}
export function check() {{
  if (missed) throw new Error(missed);
}}"#
    );
    Module { name: MISSES.to_owned(), code, ..Module::default() }
}

/// The modules in the same order, and then those that are made for them.
pub(super) fn link(units: &[Unit]) -> Vec<Module> {
    let by_name = by_name(units);
    let mut facades = Vec::new();
    let copied = copied_names(units, &by_name);
    let allowed = allowances::allowed(units);
    let link_one = |unit: &Unit| {
        if unit.format == Format::CommonJs {
            let mut module = wrap(unit, &by_name, allowed.contains(owner_of(&unit.module.name)));
            module.code.extend(copied.get(&*module.name).map(|it| import_function(unit, it)));
            if module.code.contains("__mirror(") {
                module.code += MIRROR;
            }
            return module;
        }
        let mut module = unit.module.clone();
        for (specifier, name) in &mut module.imports {
            let imported = by_name[name.as_str()];
            if imported.format == Format::CommonJs {
                *name = format!("{name}?{}", facades.len());
                facades.push(facade(name.clone(), imported, unit, specifier, &by_name));
            }
        }
        module
    };
    let mut modules: Vec<Module> = units.iter().map(link_one).collect();
    if modules.iter().any(|it| it.imports.contains_key(MISSES)) {
        modules[0].imports.insert(MISSES.to_owned(), MISSES.to_owned());
        modules[0].code += &format!(";import {{ check as __check }} from '{MISSES}'; __check();");
        modules.push(misses());
    }
    checks::guard_allowances(&mut modules[0], &allowed);
    modules.extend(facades);
    checks::add_calls(&mut modules);
    modules
}

/// For each CommonJS file that is imported, the names whose values are copied.
fn copied_names<'a>(units: &'a [Unit], by_name: &Units<'a>) -> BTreeMap<&'a str, BTreeSet<String>> {
    let mut copied = BTreeMap::<_, BTreeSet<_>>::new();
    for importer in units.iter().filter(|unit| unit.format != Format::CommonJs) {
        for (specifier, file) in &importer.module.imports {
            let imported = by_name[file.as_str()];
            if imported.format != Format::CommonJs {
                continue;
            }
            let mut wanted = importer.usage.wanted[specifier].clone();
            wanted.remove(EXPORTS);
            if importer.loading.is_in_place && wanted.remove(NAMESPACE) {
                wanted.insert(LIVE_NAMESPACE.to_owned());
            }
            if wanted.remove(EVERY_NAME) || wanted.contains(NAMESPACE) {
                wanted.extend(exported_names(imported, by_name));
            }
            copied.entry(file.as_str()).or_default().extend(wanted);
        }
    }
    copied
}

/// What a CommonJS file exports its copy of `name` as, in quotes.
fn copy_of(name: &str) -> Json {
    format!("copy of {name}").into()
}

/// A getter that throws is left to throw for whoever asks for it.
fn import_function(unit: &Unit, names: &BTreeSet<String>) -> String {
    // As in bundlers, a file that was an ES module keeps its default. By Node's rules it does not.
    let may_have_been_module =
        unit.module.code.contains("__esModule") || !unit.module.imports.is_empty();
    let bundled = if may_have_been_module { "Bundled" } else { "Node" };
    let mut exports = format!(
        "__defaultNode, __default{bundled} as __defaultBundled, \
         __namespaceNode, __namespace{bundled} as __namespaceBundled, __namespaceLive"
    );
    let (mut variables, mut steps) = (String::new(), String::new());
    for (number, name) in
        names.iter().filter(|name| *name != NAMESPACE && *name != LIVE_NAMESPACE).enumerate()
    {
        variables += &format!(", __copy{number}");
        exports += &format!(", __copy{number} as {}", copy_of(name));
        let name = Json::from(name.as_str());
        steps +=
            &format!("try {{ copies.set({name}, __copy{number} = all?.[{name}]); }} catch {{}}");
    }
    if names.contains(NAMESPACE) {
        steps += "const inherited = Object.getPrototypeOf(Object(all));
  const namespace = (chosen) => __mirror(
    Object.create(inherited === Object.prototype ? null : inherited),
    Object(all),
    Object.getOwnPropertyNames(Object(all)).concat(!all?.__esModule || 'default' in all ? 'default' : []).sort(),
    (name) => name === 'default' ? chosen : read(name));
  __namespaceNode = namespace(all);
  __namespaceBundled = __defaultBundled === all ? __namespaceNode : namespace(__defaultBundled);";
    }
    if names.contains(LIVE_NAMESPACE) {
        steps += "__namespaceLive = all?.__esModule ? all : __mirror(
    Object.create(Object.getPrototypeOf(Object(all))),
    Object(all),
    Object.getOwnPropertyNames(Object(all)).filter((name) => name !== 'default').concat('default'),
    (name) => name === 'default' ? all : all[name]);";
    }
    format!(
        "var __imported, __defaultNode, __defaultBundled, __namespaceNode, __namespaceBundled, __namespaceLive{variables};
export {{ {exports} }};
export function __import() {{
  if (__imported) return __imported;
  const all = __defaultNode = __load(), copies = new Map();
  const read = (name) => copies.has(name) ? copies.get(name) : all?.[name];
  __defaultBundled = all?.__esModule && 'default' in all ? all.default : all;
  {steps}
  return __imported = {{ all, read }};
}}"
    )
}

fn is_of_node(name: &str) -> bool {
    name.starts_with("node:") || nodejs_built_in_modules::BUILTINS.contains(&name)
}

/// With `may_do_without`, every `require` of what is not in the deployment only throws.
fn wrap(unit: &Unit, by_name: &Units<'_>, may_do_without: bool) -> Module {
    let mut module = unit.module.clone();
    let (mut imports, mut cases) = (String::new(), String::new());
    let (mut seen, mut found) = (BTreeSet::new(), Vec::new());
    let specifiers = unit.usage.specifiers.iter().map(|it| &it.0).filter(|it| seen.insert(*it));
    for (number, specifier) in specifiers.enumerate() {
        let exports = match module.imports.get(specifier).map(|it| by_name[it.as_str()].format) {
            Some(Format::CommonJs) => format!("__{number}.__load()"),
            Some(Format::Json) => format!("__{number}.default"),
            Some(Format::Module) => {
                imports += &format!("var __marked{number};");
                format!("__marked{number} ??= __mark(__{number})")
            }
            None if specifier == BUILT_IN_MODULE => format!("__{number}"),
            None if is_of_node(specifier) => continue,
            // It was looked for, and Node would throw too.
            None => {
                cases += &format!("case {}: break;", Json::from(specifier.as_str()));
                continue;
            }
        };
        let specifier = Json::from(specifier.as_str());
        found.push(specifier.clone());
        imports += &format!("import * as __{number} from {specifier};");
        cases += &format!("case {specifier}: return {exports};");
    }
    let (owner, found) = (Json::from(owner_of(&module.name)), Json::from(found));
    let mut lacking = "throw new ReferenceError(`${what} is not defined`);".to_owned();
    if !may_do_without {
        module.imports.insert(MISSES.to_owned(), MISSES.to_owned());
        imports += &format!("import {{ miss as __miss, lack as __lack }} from '{MISSES}';");
        cases += &format!("default: __miss(name, {owner}, {});", unit.has_search);
        lacking = format!("__lack(what, {owner});");
    }
    if unit.has_search {
        imports += &format!("function {LACKING}(what) {{ {lacking} }}");
    }
    if cases.contains("__mark(") {
        // As in Node, so that code which was compiled from `import` finds the default export.
        imports += "function __mark(all) {
  const marked = Object.create(null, { __esModule: { value: true } });
  return 'default' in all ? __mirror(marked, all, Object.getOwnPropertyNames(all).sort(), (name) => all[name]) : all;
}";
    }
    module.origins.iter_mut().for_each(|origin| origin.line += 1);
    // Only declarations, which are hoisted, so `__load` works before this module's turn has come.
    module.code = format!(
        "function {COMMONJS_BODY}(module, exports, require) {{\n{}\n}} {imports} var __module;
function __require(name) {{
  switch (name) {{ {cases} }}
  throw new Error(`cannot require \"${{name}}\", which is not in the deployment`);
}}
export function __load() {{
  if (!__module) try {{
    __module = Object.defineProperty({{ exports: {{}} }}, 'require', {{ value: __require, writable: true }});
    __require.resolve = (name) => {found}.includes(name) ? name : __require(name);
    {COMMONJS_BODY}.call(__module.exports, __module, __module.exports, __require);
  }} catch (error) {{ __module = null; throw error; }}
  return __module.exports;
}}",
        module.code
    );
    module
}

/// The names that a CommonJS file exports, as far as syntax shows.
pub(super) fn exported_names<'a>(unit: &'a Unit, by_name: &Units<'a>) -> BTreeSet<String> {
    let (mut names, mut seen, mut left) = (BTreeSet::new(), BTreeSet::new(), vec![unit]);
    while let Some(Unit { module, usage, .. }) = left.pop() {
        names.extend(usage.exported.iter().cloned());
        let files = usage.reexported.iter().filter_map(|specifier| module.imports.get(specifier));
        left.extend(files.filter(|name| seen.insert(*name)).map(|name| by_name[name.as_str()]));
    }
    names
}

fn facade(
    name: String,
    imported: &Unit,
    importer: &Unit,
    specifier: &str,
    by_name: &Units<'_>,
) -> Module {
    let mut names: BTreeSet<String> = importer.usage.wanted[specifier].clone();
    let (wants_every_name, wants_namespace) = (names.remove(EVERY_NAME), names.remove(NAMESPACE));
    let spelled_out = exported_names(imported, by_name);
    if wants_every_name {
        names.extend(spelled_out.iter().cloned());
    }
    names.retain(|name| name != "default" && name != "__esModule");
    let rules = if importer.module.name.ends_with(".mjs") { "Node" } else { "Bundled" };
    let mut code = format!(
        "import {{ __import }} from 'file'; export {{ __default{rules} as default }} from 'file';
const {{ all, read }} = __import();"
    );
    if names.remove(EXPORTS) {
        code += &format!("export {{ __defaultNode as {EXPORTS} }} from 'file';");
    }
    if wants_namespace {
        let namespace = match &importer.loading {
            loading if loading.has_bare_namespaces => "__defaultNode".to_owned(),
            loading if loading.is_in_place => LIVE_NAMESPACE.to_owned(),
            _ => format!("__namespace{rules}"),
        };
        code += &format!("export {{ {namespace} as {NAMESPACE} }} from 'file';");
    }
    if wants_every_name {
        let known =
            Json::from_iter(names.iter().map(String::as_str).chain(["default", "__esModule"]));
        let what =
            Json::from(format!("`export * from \"{specifier}\"` in {}", importer.module.name));
        code += &format!(
            "const known = new Set({known});
const missed = Object.keys(Object(all)).filter((name) => !known.has(name)).join(', ');
if (missed) throw new Error({what} + ` would leave out ${{missed}}; export them by name`);"
        );
    }
    for name in &names {
        let quoted = Json::from(name.as_str());
        code += &format!("read({quoted}); export {{ {} as {quoted} }} from 'file';", copy_of(name));
        // A package may have been written for bundlers, which let it look for what is not there.
        let importer = &importer.module.name;
        if !spelled_out.contains(name) && !importer.contains(PACKAGES) {
            let specifier = specifier.trim_end_matches(NAMESPACE_SUFFIX);
            let lack = format!(
                "\"{specifier}\" has no export named {name}, which {importer} imports; if it is a \
                 type, write `import type` or `export type`"
            );
            code += &format!(
                "if (read({quoted}) === undefined && !({quoted} in Object(all))) throw new Error({});",
                Json::from(lack)
            );
        }
    }
    let mut imports = BTreeMap::from([("file".to_owned(), imported.module.name.clone())]);
    // Syntax cannot show every way to assign a name, but the top level's assignments can be seen.
    let passed = reexports::passed_on(importer, &imported.module.name, by_name);
    if importer.loading.is_in_place && !passed.is_empty() {
        let specifier = specifier.trim_end_matches(NAMESPACE_SUFFIX);
        let fault = format!("{} (in {})", reexports::advice(specifier), importer.module.name);
        let passed = Json::from_iter(passed.into_iter().filter(|it| names.contains(it)));
        imports.insert(CHECKS.to_owned(), CHECKS.to_owned());
        code += &format!(
            "import {{ checks }} from '{CHECKS}';
checks.push(() => {{ for (const name of {passed}) {{
  const now = Object.getOwnPropertyDescriptor(Object(all), name);
  if (now && 'value' in now && !Object.is(now.value, read(name))) throw new Error(name + {});
}} }});",
            Json::from(fault)
        );
    }
    Module { name, code, imports, origins: Vec::new() }
}
