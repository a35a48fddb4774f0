//! Not loading a file that is imported only for its `const enum`s.
//!
//! Without `isolatedModules`, `tsc` copies their values to where they are used, and drops the
//! import. Here such an import is pointed at a stand-in, which has only copies of the enums.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{Declaration, IdentifierReference, Program, Statement, TSEnumDeclaration};
use oxc::ast_visit::Visit;

use super::effects::Names;
use super::imports::imported_name;
use super::order::Place;
use super::unit::{StandIn, Unit, Units, by_name};

#[derive(Clone)]
enum Export {
    /// With TypeScript for a copy of it, unless its members use other names than each other's.
    ConstEnum(Option<String>),
    /// A specifier, and the name there.
    PassedOn(String, String),
}

/// Those of a file's exports that may be `const enum`s.
#[derive(Default)]
pub(super) struct Enums(BTreeMap<String, Export>);

impl Enums {
    /// For a program that has not been transformed.
    pub(super) fn of(program: &Program<'_>) -> Self {
        let (mut locals, mut exports) = (BTreeMap::new(), BTreeMap::new());
        let mut renamed = Vec::new();
        for statement in &program.body {
            let mut declaration = statement.as_declaration();
            match statement {
                Statement::ImportDeclaration(import) => {
                    locals.extend(import.specifiers.iter().flatten().filter_map(|it| {
                        let from = Export::PassedOn(import.source.value.into(), imported_name(it)?);
                        Some((it.local().name.to_string(), from))
                    }));
                }
                Statement::ExportFromDeclaration(export) => {
                    exports.extend(export.specifiers.iter().map(|it| {
                        let name = it.local.name().to_string();
                        let from = Export::PassedOn(export.source.value.into(), name);
                        (it.exported.name().to_string(), from)
                    }));
                }
                Statement::ExportNamedDeclaration(export) => {
                    let pairs = export.specifiers.iter().map(|it| [&it.local, &it.exported]);
                    renamed.extend(pairs.map(|pair| pair.map(|it| it.name().to_string())));
                }
                Statement::ExportDeclaration(export) => {
                    declaration = Some(&export.declaration);
                    let name = export.declaration.id().map(|it| it.name.to_string());
                    renamed.extend(name.map(|it| [it.clone(), it]));
                }
                _ => {}
            }
            if let Some(Declaration::TSEnumDeclaration(it)) = declaration
                && it.r#const
            {
                // One that is declared in several parts is not copied.
                (locals.entry(it.id.name.to_string()))
                    .and_modify(|earlier| *earlier = Export::ConstEnum(None))
                    .or_insert_with(|| Export::ConstEnum(copy(it, program.source_text)));
            }
        }
        let known = |[local, name]: [String; 2]| Some((name, locals.get(&local)?.clone()));
        exports.extend(renamed.into_iter().filter_map(known));
        Self(exports)
    }

    /// The specifier of each export that comes from another file, and its name there.
    pub(super) fn passed_on(&self) -> impl Iterator<Item = (&String, &String)> {
        self.0.values().filter_map(|it| match it {
            Export::PassedOn(specifier, name) => Some((specifier, name)),
            Export::ConstEnum(_) => None,
        })
    }

    /// Whether it exports what another file has under this name.
    pub(super) fn passes_on(&self, name: &str) -> bool {
        self.passed_on().any(|(_, theirs)| theirs == name)
    }
}

fn copy(declaration: &TSEnumDeclaration<'_>, text: &str) -> Option<String> {
    let (name, body, mut is_closed) = (declaration.id.name, &declaration.body, true);
    let note = |used: &IdentifierReference<'_>| {
        let mut own = body.members.iter().map(|it| it.id.static_name().as_str());
        is_closed &= used.name == name || own.any(|it| used.name == it);
    };
    Names(note).visit_ts_enum_body(body);
    let body = body.span.source_text(text);
    is_closed.then(|| format!("(() => {{ enum {name} {body} return {name} }})()"))
}

/// If `name` of what `specifier` means in `unit` is a `const enum`, its copy.
pub(super) fn find<'a>(
    units: &Units<'a>,
    unit: &'a Unit,
    specifier: &'a String,
    name: &'a String,
) -> Option<Option<&'a String>> {
    let (mut seen, mut left) = (BTreeSet::new(), vec![(unit, specifier, name)]);
    while let Some((importer, specifier, name)) = left.pop() {
        let file = importer.module.imports.get(specifier).filter(|it| seen.insert((*it, name)));
        let Some(unit) = file.map(|it| units[it.as_str()]) else { continue };
        match unit.loading.enums.0.get(name) {
            Some(Export::ConstEnum(copy)) => return Some(copy.as_ref()),
            Some(Export::PassedOn(specifier, name)) => left.push((unit, specifier, name)),
            None if unit.loading.exports.has_own(name) => return None,
            None => left.extend(unit.loading.exports.stars().map(|it| (unit, it, name))),
        }
    }
    None
}

/// The imports that `tsc` drops, and stand-ins for those that can have one.
pub(super) fn inline(units: &[Unit]) -> (BTreeSet<Place>, Vec<StandIn>) {
    let (all, mut dropped, mut stand_ins) = (by_name(units), BTreeSet::new(), Vec::new());
    for (importer, unit) in units.iter().enumerate() {
        let (mut copies, mut kept) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
        for (specifier, at) in &unit.usage.specifiers {
            let found = |name| Some((name, find(&all, unit, specifier, name)?));
            let names = unit.loading.droppable.get(at).filter(|it| !it.is_empty());
            match names.and_then(|it| it.iter().map(found).collect::<Option<Vec<_>>>()) {
                Some(enums) => {
                    dropped.insert((importer, *at));
                    copies.entry(specifier).or_default().extend(enums);
                }
                None => kept.extend([specifier]),
            }
        }
        for (specifier, enums) in copies.into_iter().filter(|it| !kept.contains(it.0)) {
            let lines = enums.into_iter().enumerate().map(|(number, (name, copy))| {
                let name = serde_json::Value::from(name.as_str());
                Some(format!("const _{number} = {}; export {{ _{number} as {name} }};", copy?))
            });
            let text: Option<String> = lines.collect();
            let specifier = specifier.clone();
            stand_ins.extend(text.map(|text| StandIn {
                importer,
                specifier,
                text,
                is_shared: false,
            }));
        }
    }
    (dropped, stand_ins)
}
