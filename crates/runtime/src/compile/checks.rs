//! Checks that the entry makes of itself, once all its top-level code has run.
//!
//! They are part of the bundle, so the previous release makes them too.

use std::collections::BTreeSet;

use serde_json::Value as Json;

use crate::bundle::{ALLOWANCE_IS_EARLY, BUILT_IN_MODULE, Module, PACKAGES, names_variables};

/// The name and the specifier of the module whose `checks` are called.
pub(super) const CHECKS: &str = "leaseflow:checks";
/// The specifier by which the entry imports itself.
const ENTRY: &str = "leaseflow:entry";

/// Has the entry end by calling each function that a module has added to `checks`.
pub(super) fn add_calls(modules: &mut Vec<Module>) {
    if !modules.iter().any(|it| it.imports.contains_key(CHECKS)) {
        return;
    }
    modules[0].imports.insert(CHECKS.to_owned(), CHECKS.to_owned());
    modules[0].code += &format!(
        ";import {{ checks as __checks }} from '{CHECKS}'; for (const it of __checks) it();"
    );
    let code = "export const checks = [];".to_owned();
    modules.push(Module { name: CHECKS.to_owned(), code, ..Module::default() });
}

/// Cluster version 26 ignores the allowance of a variable, and would abort payments for what that
/// allows. So by its rules the bundle fails to load, unless it has that version's allowances too.
pub(super) fn guard_allowances(entry: &mut Module, allowed: &BTreeSet<&str>) {
    if !allowed.iter().any(|it| names_variables(it)) {
        return;
    }
    entry.imports.insert(ENTRY.to_owned(), entry.name.clone());
    let (allowed, name) = (Json::from_iter(allowed.iter().copied()), Json::from(&*entry.name));
    let advice = Json::from(ALLOWANCE_IS_EARLY);
    entry.code += &format!(
        r#";import * as __entry from '{ENTRY}'; import {{ allowAtLoad as __allow }} from '{BUILT_IN_MODULE}';
if (!__allow.knowsVariables) for (const it of Object.values(__entry)) {{
  if (typeof it?.run !== "function") continue;
  const file = it.run.fileName ?? {name}, path = file.split("{PACKAGES}");
  const owner = path.length === 1 ? file : path.at(-1).split("/", path.at(-1)[0] === "@" ? 2 : 1).join("/");
  if (!{allowed}.includes(owner)) throw new Error({advice} + ` allowAtLoad("${{owner}}")`);
}}"#
    );
}
