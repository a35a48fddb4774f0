//! Giving a namespace the members that it has in `tsc`'s output, in their order.
//!
//! A true namespace is sorted. So one that is used as a whole is asked of a stand-in, as that of a
//! CommonJS file is of its facade.

use std::collections::BTreeSet;

use oxc::ast::ast::{Declaration, ExportDefaultDeclarationKind, Program, Statement};
use oxc::semantic::Scoping;
use serde_json::Value as Json;

use super::commonjs::{NAMESPACE, NAMESPACE_SUFFIX};
use super::inlining;
use super::order::Place;
use super::unit::{Format, StandIn, Unit, Units, by_name};

enum Export {
    Name(String),
    /// The specifier of an `export *`.
    Star(String),
}

/// A file's exports, in the order in which `tsc`'s CommonJS first sets them.
#[derive(Default)]
pub(super) struct Exports(Vec<Export>);

impl Exports {
    /// For a program that has been transformed.
    pub(super) fn of(program: &Program<'_>, scoping: &Scoping) -> Self {
        let (mut variables, mut functions, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        let named = |name: &str| Export::Name(name.to_owned());
        for statement in &program.body {
            match statement {
                Statement::ExportDeclaration(export) => match &export.declaration {
                    Declaration::VariableDeclaration(all) => {
                        let all = all.declarations.iter();
                        let ids = all.flat_map(|it| it.id.get_binding_identifiers());
                        variables.extend(ids.map(|it| named(&it.name)));
                    }
                    Declaration::FunctionDeclaration(it) => {
                        functions.extend(it.id.as_ref().map(|it| named(&it.name)));
                    }
                    other => variables.extend(other.id().map(|it| named(&it.name))),
                },
                Statement::ExportNamedDeclaration(export) => {
                    for it in &export.specifiers {
                        let symbol = scoping.get_root_binding(it.local.name().as_str().into());
                        match symbol.is_some_and(|it| scoping.symbol_flags(it).is_function()) {
                            true => functions.push(named(&it.exported.name())),
                            false => variables.push(named(&it.exported.name())),
                        }
                    }
                }
                Statement::ExportFromDeclaration(export) => {
                    variables.extend(export.specifiers.iter().map(|it| named(&it.exported.name())));
                }
                Statement::ExportAllDeclaration(all) => match &all.exported {
                    Some(exported) => variables.push(named(&exported.name())),
                    None => rest.push(Export::Star(all.source.value.to_string())),
                },
                Statement::ExportDefaultDeclaration(export) => match export.declaration {
                    ExportDefaultDeclarationKind::FunctionDeclaration(_) => {
                        functions.push(named("default"));
                    }
                    _ => rest.push(named("default")),
                },
                _ => {}
            }
        }
        Self([variables, functions, rest].into_iter().flatten().collect())
    }

    pub(super) fn has_own(&self, name: &str) -> bool {
        self.0.iter().any(|it| matches!(it, Export::Name(own) if own == name))
    }

    pub(super) fn stars(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter_map(|it| if let Export::Star(from) = it { Some(from) } else { None })
    }
}

fn names_in_order<'a>(
    units: &Units<'a>,
    unit: &'a Unit,
    counts: fn(&Unit) -> bool,
) -> Vec<&'a String> {
    let exports_of = |unit: &'a Unit| {
        let exports = unit.loading.exports.0.iter().filter(move |_| counts(unit));
        exports.rev().map(move |it| (unit, it))
    };
    let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
    let mut left: Vec<_> = exports_of(unit).collect();
    while let Some((unit, export)) = left.pop() {
        match export {
            Export::Name(name) => names.push(name),
            Export::Star(specifier) => {
                let file = unit.module.imports.get(specifier).filter(|it| seen.insert(*it));
                left.extend(file.into_iter().flat_map(|it| exports_of(units[it.as_str()])));
            }
        }
    }
    names
}

/// Two for each import. A shared one makes the file's one object, in a function that is hoisted.
/// The importer's own stands in for that and calls it, so the object is there even in a cycle.
pub(super) fn stand_ins(units: &[Unit]) -> Vec<StandIn> {
    let (all, mut stand_ins) = (by_name(units), Vec::new());
    for (importer, unit) in units.iter().enumerate() {
        for (specifier, file) in &unit.module.imports {
            let imported = all[file.as_str()];
            if !specifier.ends_with(NAMESPACE_SUFFIX) {
                continue;
            }
            let own = format!("import {{ make }} from 'file'; export const {NAMESPACE} = make();");
            let texts = match imported.format {
                Format::CommonJs => continue,
                Format::Json if unit.loading.has_bare_namespaces => {
                    vec![(format!("export {{ default as {NAMESPACE} }} from 'file';"), false)]
                }
                Format::Json => vec![(JSON_MAKER.to_owned(), true), (own, false)],
                Format::Module => vec![(maker(&all, imported), true), (own, false)],
            };
            for (mut text, is_shared) in texts {
                if imported.format == Format::Json || imported.loading.exports.has_own("default") {
                    text += "export { default } from 'file';";
                }
                stand_ins.push(StandIn { importer, specifier: specifier.clone(), text, is_shared });
            }
        }
    }
    stand_ins
}

const JSON_MAKER: &str = "import all from 'file';
var made;
export function make() {
  return made ??= Object.assign(Object.defineProperties({}, Object.getOwnPropertyDescriptors(Object(all))), { default: all });
}";

fn maker<'a>(units: &Units<'a>, imported: &'a Unit) -> String {
    if !imported.loading.is_in_place {
        return "import * as all from 'file'; export function make() { return all; }".to_owned();
    }
    let order = names_in_order(units, imported, |it| it.loading.is_in_place);
    let order = Json::from_iter(order.into_iter().map(String::as_str));
    format!(
        "import * as all from 'file';
var made;
export function make() {{
  if (made) return made;
  made = {{}};
  const left = new Set(Object.getOwnPropertyNames(all));
  for (const name of [...{order}, ...left]) if (left.delete(name)) {{
    Object.defineProperty(made, name, {{ get: () => all[name], enumerable: true }});
  }}
  return made;
}}"
    )
}

/// The first import of a whole namespace that has a `const enum` which `tsc` erases, and what to
/// say of it. Here that enum is a member, since `all.Kind.Card` reads it from the same object.
pub(super) fn with_erased_enum(units: &[Unit]) -> Option<(Place, String)> {
    let all = by_name(units);
    units.iter().enumerate().find_map(|(number, unit)| {
        unit.usage.specifiers.iter().find_map(|(specifier, at)| {
            let plain = specifier.trim_end_matches(NAMESPACE_SUFFIX);
            let is_whole = unit.format == Format::CommonJs || unit.loading.wholes.contains(plain);
            let imported = all[unit.module.imports.get(specifier).filter(|_| is_whole)?.as_str()];
            let mut names = names_in_order(&all, imported, |it| it.loading.erases_enums).into_iter();
            let name = names.find(|it| inlining::find(&all, unit, specifier, it).is_some())?;
            let message = format!(
                "the namespace of \"{plain}\" is used as a whole, and tsc would leave the const enum \
                 {name} out of it; set isolatedModules in tsconfig.json, or import each name by itself"
            );
            Some(((number, *at), message))
        })
    })
}
