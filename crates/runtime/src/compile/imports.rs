//! Keeping the imports that a `tsconfig.json` keeps, and finding what each is used for.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use oxc::allocator::{Allocator, CloneIn};
use oxc::ast::ast::{
    Expression, IdentifierReference, ImportDeclarationSpecifier, Program, Statement,
    StaticMemberExpression,
};
use oxc::ast_visit::Visit;
use oxc::semantic::{Scoping, SymbolId};

/// With `verbatimModuleSyntax`, `export { type A } from "a"` still loads its file. oxc removes
/// that, and keeps an export with no names at all.
pub(super) fn keep_reexports(program: &mut Program<'_>) {
    for statement in &mut program.body {
        if let Statement::ExportFromDeclaration(export) = statement {
            export.specifiers.retain(|it| it.export_kind.is_value());
        }
    }
}

/// Puts an import with no names, which oxc keeps, before each but an `import type`.
pub(super) fn keep_loads<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    for at in (0..program.body.len()).rev() {
        if let Statement::ImportDeclaration(import) = &program.body[at]
            && import.import_kind.is_value()
        {
            let mut bare = import.clone_in(allocator);
            bare.specifiers = None;
            program.body.insert(at, Statement::ImportDeclaration(bare));
        }
    }
}

/// What a file needs of the files that it imports.
#[derive(Default)]
pub(super) struct Needs {
    /// By its specifier's offset, the names of each import that is for nothing but names.
    pub names: BTreeMap<u32, BTreeSet<String>>,
    /// The specifiers whose namespace is used as a whole.
    pub wholes: BTreeSet<String>,
}

impl Needs {
    /// For a program that has been transformed.
    pub(super) fn of(program: &Program<'_>, scoping: &Scoping) -> Self {
        let mut finder = Finder { scoping, namespaces: HashMap::new(), needs: Self::default() };
        for statement in &program.body {
            match statement {
                Statement::ImportDeclaration(import) => {
                    let (specifier, at) = (import.source.value.as_str(), import.source.span.start);
                    for imported in import.specifiers.iter().flatten() {
                        let names = finder.needs.names.entry(at).or_default();
                        match imported_name(imported) {
                            Some(name) => names.extend([name]),
                            None => (finder.namespaces)
                                .extend([(imported.local().symbol_id(), (specifier, at))]),
                        }
                    }
                }
                Statement::ExportFromDeclaration(export) => {
                    let names = export.specifiers.iter().map(|it| it.local.name().to_string());
                    finder.needs.names.insert(export.source.span.start, names.collect());
                }
                Statement::ExportAllDeclaration(all) if all.exported.is_some() => {
                    finder.needs.wholes.insert(all.source.value.to_string());
                }
                _ => {}
            }
        }
        finder.visit_program(program);
        finder.needs
    }
}

/// `None` for a namespace.
pub(super) fn imported_name(specifier: &ImportDeclarationSpecifier<'_>) -> Option<String> {
    match specifier {
        ImportDeclarationSpecifier::ImportSpecifier(it) => Some(it.imported.name().to_string()),
        ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => Some("default".to_owned()),
        ImportDeclarationSpecifier::ImportNamespaceSpecifier(_) => None,
    }
}

struct Finder<'a> {
    scoping: &'a Scoping,
    namespaces: HashMap<SymbolId, (&'a str, u32)>,
    needs: Needs,
}

impl<'a> Finder<'a> {
    fn namespace(&self, name: &IdentifierReference<'_>) -> Option<(&'a str, u32)> {
        self.namespaces.get(&self.scoping.get_reference(name.reference_id()).symbol_id()?).copied()
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn visit_identifier_reference(&mut self, name: &IdentifierReference<'a>) {
        if let Some((specifier, at)) = self.namespace(name) {
            self.needs.names.remove(&at);
            self.needs.wholes.insert(specifier.to_owned());
        }
    }

    fn visit_static_member_expression(&mut self, member: &StaticMemberExpression<'a>) {
        let Expression::Identifier(name) = &member.object else {
            return self.visit_expression(&member.object);
        };
        if let Some(names) = self.namespace(name).and_then(|it| self.needs.names.get_mut(&it.1)) {
            names.insert(member.property.name.to_string());
        }
    }
}
