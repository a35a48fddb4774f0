//! Refusing `tx.expire(key, 60_000)`, which would delete the key at once.
//!
//! Only the source tells that from `tx.expire(key, (paidUntil ?? 0) + 60_000)`, which means to.

use oxc::ast::AstKind;
use oxc::ast::ast::{BinaryOperator, CallExpression, Expression, Program};
use oxc::ast_visit::Visit;
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::Scoping;

use crate::timers::UNIX_MS_MIN;

const LENGTH: &str = "tx.expire takes a time in Unix milliseconds, and this one is long past; add \
    tx.now to a length of time, or give 0 for at once";

pub(super) fn check(program: &Program<'_>, scoping: &Scoping) -> Diagnostics {
    let mut finder = Finder { scoping, flaws: Diagnostics::default() };
    finder.visit_program(program);
    finder.flaws
}

struct Finder<'a> {
    scoping: &'a Scoping,
    flaws: Diagnostics,
}

impl Finder<'_> {
    /// A `tx` that is made with `let` or `const` may be some other library's.
    fn fixed_deadline(&self, call: &CallExpression<'_>) -> Option<f64> {
        let name = call.callee.get_member_expr()?.object().get_identifier_reference()?;
        let symbol = self.scoping.get_reference(name.reference_id.get()?).symbol_id()?;
        let is_expire = call.callee.is_specific_member_access("tx", "expire")
            && call.arguments.len() == 2
            && self.scoping.symbol_flags(symbol).is_function_scoped_declaration();
        number(call.arguments.get(1).filter(|_| is_expire)?.as_expression()?)
    }
}

fn number(expression: &Expression<'_>) -> Option<f64> {
    match expression.get_inner_expression() {
        Expression::NumericLiteral(it) => Some(it.value),
        Expression::BinaryExpression(it) if it.operator == BinaryOperator::Multiplication => {
            Some(number(&it.left)? * number(&it.right)?)
        }
        _ => None,
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        // 0 and 1 both spell "at once".
        if let AstKind::CallExpression(call) = node
            && self.fixed_deadline(call).is_some_and(|it| it > 1.0 && it < UNIX_MS_MIN as f64)
        {
            self.flaws.push(OxcDiagnostic::error(LENGTH).with_label(call.span));
        }
    }
}
