//! Refusing to load a file that `tsc` would leave out.
//!
//! Without `isolatedModules`, `tsc` copies the values of a `const enum` to where they are used, and
//! drops an import that has nothing else. Files are compiled one at a time here, so the import
//! stays. That matters only if it alone loads a file that does something.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{Declaration, ImportDeclarationSpecifier, Program, Statement};

use super::effects::may_have_effects;
use super::unit::Unit;

/// What one file has to do with that.
#[derive(Default)]
pub(super) struct Inlining {
    const_enums: BTreeSet<String>,
    has_effects: bool,
    /// The specifiers that `tsc` drops if all that they are asked for are `const enum`s.
    droppable: BTreeSet<String>,
}

impl Inlining {
    /// For a program that has not been transformed.
    pub(super) fn of(program: &Program<'_>) -> Self {
        let const_enums = program.body.iter().filter_map(|statement| {
            let declaration = match statement {
                Statement::ExportDeclaration(export) => &export.declaration,
                other => other.as_declaration()?,
            };
            let Declaration::TSEnumDeclaration(it) = declaration else { return None };
            it.r#const.then(|| it.id.name.to_string())
        });
        let has_effects = program.body.iter().any(may_have_effects);
        Self { const_enums: const_enums.collect(), has_effects, droppable: BTreeSet::new() }
    }

    /// For the same program once it has been, if `tsc` would inline in it.
    pub(super) fn note_imports(&mut self, program: &Program<'_>) {
        let is_named = |it| matches!(it, &ImportDeclarationSpecifier::ImportSpecifier(_));
        let mut kept = BTreeSet::new();
        for statement in &program.body {
            match statement {
                Statement::ImportDeclaration(it) => match &it.specifiers {
                    Some(all) if all.iter().all(is_named) => {
                        self.droppable.insert(it.source.value.to_string())
                    }
                    _ => kept.insert(it.source.value.as_str()),
                },
                Statement::ExportFromDeclaration(it) => {
                    self.droppable.insert(it.source.value.to_string())
                }
                Statement::ExportAllDeclaration(it) => kept.insert(it.source.value.as_str()),
                _ => continue,
            };
        }
        self.droppable.retain(|it| !kept.contains(it.as_str()));
    }
}

/// The place among `units` of one that has effects, and that `tsc`'s output would never load.
pub(super) fn left_out(units: &[Unit]) -> Option<usize> {
    let by_name: BTreeMap<_, _> = units.iter().map(|unit| (&unit.module.name, unit)).collect();
    let const_enums: BTreeSet<_> = units.iter().flat_map(|it| &it.inlining.const_enums).collect();
    let (mut loaded, mut left) = (BTreeSet::from([&units[0].module.name]), vec![&units[0]]);
    while let Some(unit) = left.pop() {
        for (specifier, name) in &unit.module.imports {
            let is_dropped = unit.inlining.droppable.contains(specifier)
                && unit.usage.wanted[specifier].iter().all(|it| const_enums.contains(it));
            if !is_dropped && loaded.insert(name) {
                left.push(by_name[name]);
            }
        }
    }
    units.iter().position(|it| it.inlining.has_effects && !loaded.contains(&it.module.name))
}
