//! What a file asks of other files, as far as its syntax shows.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{
    Argument, CallExpression, Declaration, ExportAllDeclaration, ExportFromDeclaration, Expression,
    ImportDeclaration, ImportDeclarationSpecifier, Program, Statement, StaticMemberExpression,
    StringLiteral,
};
use oxc::ast_visit::{Visit, walk};

/// Stands for all of a module's exports.
pub(super) const EVERY_NAME: &str = "*";

#[derive(Default)]
pub(super) struct Usage {
    /// What it imports or requires, each with its offset. Imports of types alone are gone.
    pub specifiers: Vec<(String, u32)>,
    /// For each specifier, the exports that it names.
    pub wanted: BTreeMap<String, BTreeSet<String>>,
    /// The properties of `exports` that it names, if it is CommonJS.
    pub exported: BTreeSet<String>,
    /// Its top-level constants that are made by a call, as a schema is.
    pub constants: Vec<String>,
    is_commonjs: bool,
    /// From the `name` of each `import * as name` to its specifier.
    namespaces: BTreeMap<String, String>,
}

impl Usage {
    pub(super) fn of(program: &Program<'_>, is_commonjs: bool) -> Self {
        let mut usage = Self { is_commonjs, ..Self::default() };
        usage.visit_program(program);
        usage.constants = program.body.iter().flat_map(constants).collect();
        usage
    }

    fn add(&mut self, specifier: &StringLiteral<'_>) -> &mut BTreeSet<String> {
        self.specifiers.push((specifier.value.to_string(), specifier.span.start));
        self.wanted.entry(specifier.value.to_string()).or_default()
    }

    fn is_exports(&self, object: &Expression<'_>) -> bool {
        let is_exports = object.is_specific_id("exports");
        self.is_commonjs && (is_exports || object.is_specific_member_access("module", "exports"))
    }
}

fn constants(statement: &Statement<'_>) -> Vec<String> {
    let declaration = match statement {
        Statement::ExportDeclaration(export) => Some(&export.declaration),
        other => other.as_declaration(),
    };
    let Some(Declaration::VariableDeclaration(variables)) = declaration else { return Vec::new() };
    let made = variables.declarations.iter();
    let made = made.filter(|it| matches!(it.init, Some(Expression::CallExpression(_))));
    made.filter_map(|it| Some(it.id.get_identifier_name()?.to_string())).collect()
}

impl<'a> Visit<'a> for Usage {
    fn visit_import_declaration(&mut self, import: &ImportDeclaration<'a>) {
        let mut names = Vec::new();
        for specifier in import.specifiers.iter().flatten() {
            match specifier {
                ImportDeclarationSpecifier::ImportSpecifier(named) => {
                    names.push(named.imported.name().to_string());
                }
                ImportDeclarationSpecifier::ImportNamespaceSpecifier(all) => {
                    names.push(EVERY_NAME.to_owned());
                    let source = import.source.value.to_string();
                    self.namespaces.insert(all.local.name.to_string(), source);
                }
                ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => {}
            }
        }
        self.add(&import.source).extend(names);
    }

    fn visit_export_all_declaration(&mut self, export: &ExportAllDeclaration<'a>) {
        self.add(&export.source).insert(EVERY_NAME.to_owned());
    }

    fn visit_export_from_declaration(&mut self, export: &ExportFromDeclaration<'a>) {
        let names = export.specifiers.iter().map(|named| named.local.name().to_string());
        self.add(&export.source).extend(names);
    }

    fn visit_static_member_expression(&mut self, member: &StaticMemberExpression<'a>) {
        if self.is_exports(&member.object) {
            self.exported.insert(member.property.name.to_string());
        } else if let Expression::Identifier(object) = &member.object
            && let Some(specifier) = self.namespaces.get(object.name.as_str())
        {
            let wanted = self.wanted.entry(specifier.clone()).or_default();
            wanted.insert(member.property.name.to_string());
        }
        walk::walk_static_member_expression(self, member);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        match &call.arguments[..] {
            [Argument::StringLiteral(specifier)]
                if self.is_commonjs && call.callee.is_specific_id("require") =>
            {
                self.add(specifier);
            }
            [object, Argument::StringLiteral(name), _]
                if call.callee.is_specific_member_access("Object", "defineProperty")
                    && object.as_expression().is_some_and(|object| self.is_exports(object)) =>
            {
                self.exported.insert(name.value.to_string());
            }
            _ => {}
        }
        walk::walk_call_expression(self, call);
    }
}
