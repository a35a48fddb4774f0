//! Whether a statement at the top of a file may change what other files see.

use oxc::ast::AstKind;
use oxc::ast::ast::{ArrowFunctionExpression, Function, Statement, UnaryOperator};
use oxc::ast_visit::Visit;
use oxc::semantic::ScopeFlags;

/// Whether it calls or changes anything as it runs.
pub(super) fn may_have_effects(statement: &Statement<'_>) -> bool {
    let mut finder = Finder(false);
    finder.visit_statement(statement);
    finder.0
}

struct Finder(bool);

impl<'a> Visit<'a> for Finder {
    fn enter_node(&mut self, node: AstKind<'a>) {
        self.0 |= match node {
            AstKind::CallExpression(call) => !call.pure,
            AstKind::UnaryExpression(it) => it.operator == UnaryOperator::Delete,
            AstKind::NewExpression(_)
            | AstKind::TaggedTemplateExpression(_)
            | AstKind::AssignmentExpression(_)
            | AstKind::UpdateExpression(_) => true,
            _ => false,
        };
    }

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _: &ArrowFunctionExpression<'a>) {}
}
