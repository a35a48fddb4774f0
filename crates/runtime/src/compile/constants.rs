//! A namespace's `export const`, which `tsc` makes a property of the namespace and nothing else.
//!
//! oxc keeps a variable beside the property, so code inside would miss an assignment that is made
//! through `any`. Each use of that variable is found before the transform, and respelled after it.

use std::collections::HashMap;

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Declaration, Expression, Function, IdentifierName, IdentifierReference, MemberExpression,
    ObjectProperty, Program, SimpleAssignmentTarget, Statement, TSNamespaceDeclaration,
    TSNamespaceDeclarationBody, VariableDeclaration,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::{ScopeFlags, Scoping, SymbolId};
use oxc::span::Span;

#[derive(Default)]
pub(super) struct Uses {
    /// Where each use is, and where the block is that declares its constant.
    blocks: HashMap<Span, Span>,
    pub flaws: Diagnostics,
}

impl Uses {
    /// For a program that has not been transformed.
    pub(super) fn of(program: &Program<'_>, scoping: &Scoping) -> Self {
        let mut finder = Finder { scoping, constants: HashMap::new(), uses: Self::default() };
        finder.visit_program(program);
        finder.uses
    }

    /// For the same program, once it has been.
    pub(super) fn respell<'a>(&self, allocator: &'a Allocator, program: &mut Program<'a>) {
        Respeller { allocator, uses: self, objects: HashMap::new() }.visit_program(program);
    }
}

struct Constant {
    block: Span,
    /// A declaration that destructures sets the properties only once it has ended.
    unset_within: Option<Span>,
}

struct Finder<'a> {
    scoping: &'a Scoping,
    constants: HashMap<SymbolId, Constant>,
    uses: Uses,
}

impl Finder<'_> {
    fn declare(&mut self, variables: &VariableDeclaration<'_>, block: Span) {
        let patterns = variables.declarations.iter().map(|it| &it.id);
        let is_plain = patterns.clone().all(|it| it.is_binding_identifier());
        for id in patterns.flat_map(|it| it.get_binding_identifiers()) {
            let unset_within = (!is_plain).then_some(variables.span);
            self.constants.insert(id.symbol_id(), Constant { block, unset_within });
        }
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn visit_ts_namespace_declaration(&mut self, namespace: &TSNamespaceDeclaration<'a>) {
        if namespace.declare {
            return;
        }
        if let TSNamespaceDeclarationBody::TSModuleBlock(block) = &namespace.body {
            for statement in &block.body {
                if let Statement::ExportDeclaration(export) = statement
                    && let Declaration::VariableDeclaration(variables) = &export.declaration
                {
                    self.declare(variables, namespace.span);
                }
            }
        }
        walk::walk_ts_namespace_declaration(self, namespace);
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let reference = identifier.reference_id.get().map(|id| self.scoping.get_reference(id));
        let symbol = reference.filter(|it| it.is_value()).and_then(|it| it.symbol_id());
        let Some(constant) = symbol.and_then(|it| self.constants.get(&it)) else { return };
        if constant.unset_within.is_some_and(|it| it.contains_inclusive(identifier.span)) {
            let what = "is used in the declaration that destructures it; split it in two";
            let flaw = OxcDiagnostic::error(format!("{} {what}", identifier.name));
            self.uses.flaws.push(flaw.with_label(identifier.span));
        }
        self.uses.blocks.insert(identifier.span, constant.block);
    }
}

struct Respeller<'a, 'b> {
    allocator: &'a Allocator,
    uses: &'b Uses,
    /// A block becomes a function with its span, whose parameter is the namespace.
    objects: HashMap<Span, &'a str>,
}

impl<'a> Respeller<'a, '_> {
    fn property(&self, used: &IdentifierReference<'a>) -> Option<MemberExpression<'a>> {
        let (span, ast) = (used.span, AstBuilder::new(self.allocator));
        let object = self.objects[self.uses.blocks.get(&span)?];
        let object = Expression::new_identifier(span, object, &ast);
        let name = IdentifierName::new(span, used.name, &ast);
        Some(MemberExpression::new_static_member_expression(span, object, name, false, &ast))
    }
}

impl<'a> VisitMut<'a> for Respeller<'a, '_> {
    fn visit_function(&mut self, function: &mut Function<'a>, flags: ScopeFlags) {
        let parameter = function.params.items.first();
        if let Some(name) = parameter.and_then(|it| it.pattern.get_identifier_name()) {
            self.objects.insert(function.span, name.as_str());
        }
        walk_mut::walk_function(self, function, flags);
    }

    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        walk_mut::walk_expression(self, expression);
        if let Expression::Identifier(used) = expression
            && let Some(property) = self.property(used)
        {
            *expression = property.into();
        }
    }

    fn visit_simple_assignment_target(&mut self, target: &mut SimpleAssignmentTarget<'a>) {
        walk_mut::walk_simple_assignment_target(self, target);
        if let SimpleAssignmentTarget::AssignmentTargetIdentifier(used) = target
            && let Some(property) = self.property(used)
        {
            *target = property.into();
        }
    }

    fn visit_object_property(&mut self, property: &mut ObjectProperty<'a>) {
        walk_mut::walk_object_property(self, property);
        property.shorthand &= property.value.is_identifier_reference();
    }
}
