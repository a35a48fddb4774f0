//! Where a `tsconfig.json` gives imports another meaning than oxc does.

use std::collections::HashSet;

use oxc::ast::ast::{
    BindingPattern, ComputedMemberExpression, ExportAllDeclaration, IdentifierReference,
    ImportNamespaceSpecifier, Program, Statement, StaticMemberExpression, VariableDeclarator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::Span;

use crate::bundle::BUILT_IN_MODULE;

/// With `verbatimModuleSyntax`, `export { type A } from "a"` still loads its file. oxc removes
/// that, and keeps an export with no names at all.
pub(super) fn keep_reexports(program: &mut Program<'_>) {
    for statement in &mut program.body {
        if let Statement::ExportFromDeclaration(export) = statement {
            export.specifiers.retain(|it| it.export_kind.is_value());
        }
    }
}

/// Refuses what would go otherwise as CommonJS: there a file is loaded where its import stands,
/// and its names are in the order of its text. For a program that has been transformed.
pub(super) fn check_as_commonjs(program: &Program<'_>, scoping: &Scoping) -> Diagnostics {
    let mut checker =
        Checker { scoping, namespaces: HashSet::new(), flaws: Diagnostics::default() };
    let mut has_run_code = false;
    for statement in &program.body {
        let source = match statement {
            Statement::ImportDeclaration(it) => &it.source,
            Statement::ExportFromDeclaration(it) => &it.source,
            Statement::ExportAllDeclaration(it) => &it.source,
            other => {
                has_run_code |= super::effects::may_have_effects(other);
                continue;
            }
        };
        if source.value != BUILT_IN_MODULE {
            if has_run_code {
                checker.refuse(source.span, "the code above runs before this import; move it up");
            }
            checker.visit_statement(statement);
        }
    }
    checker.visit_program(program);
    checker.flaws
}

const UNSORTED: &str = "the names in this namespace are in another order; use them one by one";

struct Checker<'a> {
    scoping: &'a Scoping,
    namespaces: HashSet<SymbolId>,
    flaws: Diagnostics,
}

impl Checker<'_> {
    fn refuse(&mut self, span: Span, what: &str) {
        let message = format!(
            "by tsconfig.json this file is CommonJS, where {what}, or set \"module\" to \"preserve\""
        );
        self.flaws.push(OxcDiagnostic::error(message).with_label(span));
    }
}

impl<'a> Visit<'a> for Checker<'_> {
    fn visit_import_namespace_specifier(&mut self, all: &ImportNamespaceSpecifier<'a>) {
        self.namespaces.insert(all.local.symbol_id());
    }

    fn visit_export_all_declaration(&mut self, all: &ExportAllDeclaration<'a>) {
        if all.exported.is_some() {
            self.refuse(all.span, UNSORTED);
        }
    }

    fn visit_identifier_reference(&mut self, used: &IdentifierReference<'a>) {
        let symbol = self.scoping.get_reference(used.reference_id()).symbol_id();
        if symbol.is_some_and(|it| self.namespaces.contains(&it)) {
            self.refuse(used.span, UNSORTED);
        }
    }

    fn visit_static_member_expression(&mut self, member: &StaticMemberExpression<'a>) {
        if !member.object.is_identifier_reference() {
            self.visit_expression(&member.object);
        }
    }

    fn visit_computed_member_expression(&mut self, member: &ComputedMemberExpression<'a>) {
        if !member.object.is_identifier_reference() {
            self.visit_expression(&member.object);
        }
        self.visit_expression(&member.expression);
    }

    fn visit_variable_declarator(&mut self, variable: &VariableDeclarator<'a>) {
        match (&variable.id, &variable.init) {
            (BindingPattern::ObjectPattern(names), Some(value))
                if names.rest.is_none() && value.is_identifier_reference() =>
            {
                self.visit_object_pattern(names);
            }
            _ => walk::walk_variable_declarator(self, variable),
        }
    }
}
