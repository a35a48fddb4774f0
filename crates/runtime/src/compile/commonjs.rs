//! CommonJS files as ES modules, which are all that the sandbox loads.
//!
//! A file becomes a module whose one export, `__load`, runs it the first time that it is called.
//! So `require` is as lazy as Node's, and sees the same half-made exports in a cycle.
//!
//! An `import` needs names that are known before anything runs. It is pointed at a *facade*: a
//! small module that calls `__load`, and exports the names that the importer asks for.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value as Json;

use super::Unit;
use super::transpile::Format;
use super::usage::EVERY_NAME;
use crate::bundle::{BUILT_IN_MODULE, Module};

type Units<'a> = BTreeMap<&'a str, &'a Unit>;

/// The modules in the same order, and then the facades.
pub(super) fn link(units: &[Unit]) -> Vec<Module> {
    let by_name: Units<'_> = units.iter().map(|unit| (unit.module.name.as_str(), unit)).collect();
    let mut facades = Vec::new();
    let link_one = |unit: &Unit| {
        if unit.format == Format::CommonJs {
            return wrap(unit, &by_name);
        }
        let mut module = unit.module.clone();
        for (specifier, name) in &mut module.imports {
            let imported = by_name[name.as_str()];
            if imported.format == Format::CommonJs {
                *name = format!("{name}?{}", facades.len());
                facades.push(facade(name.clone(), imported, unit, specifier));
            }
        }
        module
    };
    let modules: Vec<Module> = units.iter().map(link_one).collect();
    [modules, facades].concat()
}

fn wrap(unit: &Unit, by_name: &Units<'_>) -> Module {
    let mut module = unit.module.clone();
    let (mut imports, mut cases) = (String::new(), String::new());
    for (number, specifier) in unit.usage.wanted.keys().enumerate() {
        let member = match module.imports.get(specifier).map(|name| by_name[name.as_str()].format) {
            Some(Format::CommonJs) => ".__load()",
            Some(Format::Json) => ".default",
            Some(Format::Module) => "",
            None if specifier == BUILT_IN_MODULE => "",
            None => continue,
        };
        let specifier = Json::from(specifier.as_str());
        imports += &format!("import * as __{number} from {specifier};");
        cases += &format!("case {specifier}: return __{number}{member};");
    }
    module.origins.iter_mut().for_each(|origin| origin.line += 1);
    // Only declarations, which are hoisted, so `__load` works before this module's turn has come.
    module.code = format!(
        "function __body(module, exports, require) {{\n{}\n}} {imports} var __module;
function __require(name) {{
  switch (name) {{ {cases} }}
  throw new Error(`cannot require \"${{name}}\", which is not in the deployment`);
}}
export function __load() {{
  if (!__module) try {{
    __module = {{ exports: {{}} }};
    __body.call(__module.exports, __module, __module.exports, __require);
  }} catch (error) {{ __module = null; throw error; }}
  return __module.exports;
}}",
        module.code
    );
    module
}

fn facade(name: String, imported: &Unit, importer: &Unit, specifier: &str) -> Module {
    let mut names: BTreeSet<String> = importer.usage.wanted[specifier].clone();
    if names.remove(EVERY_NAME) {
        names.extend(imported.usage.exported.iter().cloned());
    }
    names.retain(|name| name != "default" && name != "__esModule");
    // As in bundlers: a file that was an ES module keeps its default, except by Node's own rules.
    let default = match importer.module.name.ends_with(".mjs") {
        true => "all",
        false => "all?.__esModule && 'default' in all ? all.default : all",
    };
    let mut code =
        format!("import {{ __load }} from 'file'; const all = __load(); export default {default};");
    for (number, name) in names.into_iter().map(Json::from).enumerate() {
        code += &format!("const _{number} = all?.[{name}]; export {{ _{number} as {name} }};");
    }
    let imports = [("file".to_owned(), imported.module.name.clone())].into();
    Module { name, code, imports, origins: Vec::new() }
}
