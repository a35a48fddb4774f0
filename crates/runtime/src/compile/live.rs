//! Reading a name that is imported from CommonJS at each use, where `tsc`'s output would.
//!
//! An ES module gets a copy of it. But `tsc`'s CommonJS sees what the file assigns to it later.

use std::collections::HashMap;

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{
    BindingIdentifier, Expression, ImportDeclarationSpecifier, ImportOrExportKind,
    ModuleExportName, ObjectProperty, Program, Statement, Str, StringLiteral,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::semantic::{ReferenceId, SemanticBuilder};
use oxc::span::GetSpan;

use super::commonjs::{EXPORTS, NAMESPACE_SUFFIX};

pub(super) fn respell<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    is_commonjs: &dyn Fn(&str) -> bool,
) {
    let scoping = SemanticBuilder::new().build(program).semantic.into_scoping();
    let (ast, mut uses) = (AstBuilder::new(allocator), HashMap::new());
    for (number, statement) in program.body.iter_mut().enumerate() {
        let Statement::ImportDeclaration(import) = statement else { continue };
        let (span, source) = (import.span, import.source.value);
        let Some(specifiers) = &mut import.specifiers else { continue };
        let is_named =
            matches!(specifiers.last(), Some(ImportDeclarationSpecifier::ImportSpecifier(_)));
        if !is_named || !is_commonjs(&source) {
            continue;
        }
        let object = allocator.alloc_str(&format!("{EXPORTS}{number}"));
        for specifier in specifiers.iter() {
            if let ImportDeclarationSpecifier::ImportSpecifier(it) = specifier
                && it.imported.name() != "default"
            {
                let references = scoping.get_resolved_reference_ids(it.local.symbol_id());
                uses.extend(
                    references.iter().map(|id| (*id, [object, it.imported.name().as_str()])),
                );
            }
        }
        specifiers.push(ImportDeclarationSpecifier::new_import_specifier(
            span,
            ModuleExportName::new_identifier_name(span, EXPORTS, &ast),
            BindingIdentifier::new(span, object, &ast),
            ImportOrExportKind::Value,
            &ast,
        ));
        let facade = allocator.alloc_str(&format!("{source}{NAMESPACE_SUFFIX}"));
        import.source = StringLiteral::new(import.source.span, Str::from(facade), None, &ast);
    }
    Respeller { ast, uses }.visit_program(program);
}

struct Respeller<'a> {
    ast: AstBuilder<'a>,
    /// The variable that has each one's `module.exports`, and its name there.
    uses: HashMap<ReferenceId, [&'a str; 2]>,
}

impl<'a> Respeller<'a> {
    fn member(&self, expression: &Expression<'a>) -> Option<[&'a str; 2]> {
        let Expression::Identifier(name) = expression.without_parentheses() else { return None };
        self.uses.get(&name.reference_id.get()?).copied()
    }
}

impl<'a> VisitMut<'a> for Respeller<'a> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        let (span, ast) = (expression.span(), &self.ast);
        if let Some([object, name]) = self.member(expression) {
            let object = Expression::new_identifier(span, object, ast);
            let name = Expression::new_string_literal(span, Str::from(name), None, ast);
            *expression =
                Expression::new_computed_member_expression(span, object, name, false, ast);
            return;
        }
        let callee = match expression {
            Expression::CallExpression(call) => Some(&mut call.callee),
            Expression::TaggedTemplateExpression(tagged) => Some(&mut tagged.tag),
            _ => None,
        };
        // So that it gets no `this`.
        if let Some(callee) = callee.filter(|it| self.member(it).is_some()) {
            let both = [Expression::new_null_literal(span, ast), callee.take_in(ast)];
            *callee = Expression::new_sequence_expression(span, both, ast);
        }
        walk_mut::walk_expression(self, expression);
    }

    fn visit_object_property(&mut self, property: &mut ObjectProperty<'a>) {
        walk_mut::walk_object_property(self, property);
        property.shorthand &= property.value.is_identifier_reference();
    }
}
