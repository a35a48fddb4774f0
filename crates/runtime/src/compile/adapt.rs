//! Respelling what QuickJS would otherwise misread. Nothing here changes what code means.

use oxc::allocator::{Allocator, TakeIn, Vec};
use oxc::ast::ast::{
    ExportAllDeclaration, ExportFromDeclaration, Expression, ImportDeclaration, NewExpression,
    Program,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::GetSpan;

pub(super) fn adapt<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    Adapter(AstBuilder::new(allocator)).visit_program(program);
}

struct Adapter<'a>(AstBuilder<'a>);

impl<'a> VisitMut<'a> for Adapter<'a> {
    /// QuickJS reads `new new A().b()` as `new (new A().b())`. oxc prints no
    /// parentheses that the grammar can do without, except around a sequence.
    fn visit_new_expression(&mut self, new: &mut NewExpression<'a>) {
        walk_mut::walk_new_expression(self, new);
        if !new.callee.is_identifier_reference() {
            let span = new.callee.span();
            let alone = Vec::from_value_in(new.callee.take_in(&self.0), &self.0);
            new.callee = Expression::new_sequence_expression(span, alone, &self.0);
        }
    }

    // A file's name gives its type. QuickJS would load it again for each set of attributes.

    fn visit_import_declaration(&mut self, import: &mut ImportDeclaration<'a>) {
        import.with_clause = None;
    }

    fn visit_export_all_declaration(&mut self, export: &mut ExportAllDeclaration<'a>) {
        export.with_clause = None;
    }

    fn visit_export_from_declaration(&mut self, export: &mut ExportFromDeclaration<'a>) {
        export.with_clause = None;
    }
}
