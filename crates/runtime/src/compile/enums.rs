//! Giving an enum's members the values that they have in `tsc`'s output.
//!
//! oxc works out constant members itself, and gets some wrong. Those are hidden from it, and so left
//! to the interpreter. It also knows a string member only by its literals, which is mended after it.

use std::mem;

use oxc::allocator::{Allocator, CloneIn, TakeIn};
use oxc::ast::ast::{
    AssignmentTarget, BinaryOperator, Expression, LogicalOperator, NumberBase, Program,
    TSEnumMember, UnaryExpression, UnaryOperator,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::GetSpan;

/// From here on a literal may have been rounded wrongly. See `adapt`.
const INEXACT_MIN: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// For a program that has not been transformed. Gives its scoping with the members' values.
pub(super) fn evaluate<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    scoping: Scoping,
) -> Scoping {
    if !program.source_type.is_typescript() {
        return scoping;
    }
    Guard { ast: AstBuilder::new(allocator), scoping }.visit_program(program);
    SemanticBuilder::new_compiler().with_enum_eval(true).build(program).semantic.into_scoping()
}

struct Guard<'a> {
    ast: AstBuilder<'a>,
    scoping: Scoping,
}

impl<'a> Guard<'a> {
    /// Puts a `!`, which oxc does not look through, after each part that it may get wrong.
    fn hide_unsound(&self, expression: &mut Expression<'a>) {
        let (span, ast) = (expression.span(), &self.ast);
        let is_unsound = match expression {
            Expression::NumericLiteral(it) => !it.base.is_base_10() && it.value >= INEXACT_MIN,
            Expression::StringLiteral(it) => it.lone_surrogates,
            Expression::TemplateLiteral(it) => {
                it.expressions.iter_mut().for_each(|it| self.hide_unsound(it));
                it.quasis.iter().any(|it| it.lone_surrogates)
            }
            Expression::ParenthesizedExpression(it) => {
                return self.hide_unsound(&mut it.expression);
            }
            Expression::BinaryExpression(it) => {
                self.hide_unsound(&mut it.left);
                self.hide_unsound(&mut it.right);
                it.operator == BinaryOperator::Exponential
            }
            // It is right for numbers, and only for those does it work out `x * 1`.
            Expression::UnaryExpression(it)
                if it.operator.is_arithmetic() || it.operator.is_bitwise() =>
            {
                self.hide_unsound(&mut it.argument);
                let one =
                    Expression::new_numeric_literal(span, 1.0, None, NumberBase::Decimal, ast);
                let (operand, times) = (it.argument.take_in(ast), BinaryOperator::Multiplication);
                it.argument = Expression::new_binary_expression(span, operand, times, one, ast);
                false
            }
            Expression::StaticMemberExpression(it) => self.is_declared_later(&it.object),
            Expression::ComputedMemberExpression(it) => self.is_declared_later(&it.object),
            _ => self.is_declared_later(expression),
        };
        if is_unsound {
            *expression =
                Expression::new_ts_non_null_expression(span, expression.take_in(ast), ast);
        }
    }

    /// oxc would take such a name for one further out.
    fn is_declared_later(&self, expression: &Expression<'a>) -> bool {
        let Expression::Identifier(name) = expression else { return false };
        let symbol = self.scoping.get_reference(name.reference_id()).symbol_id();
        symbol.is_some_and(|it| self.scoping.symbol_span(it).start > name.span.start)
    }
}

impl<'a> VisitMut<'a> for Guard<'a> {
    fn visit_ts_enum_member(&mut self, member: &mut TSEnumMember<'a>) {
        walk_mut::walk_ts_enum_member(self, member);
        member.initializer.iter_mut().for_each(|it| self.hide_unsound(it));
    }
}

/// For a program that has been transformed.
pub(super) fn mend<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    Mender(allocator).visit_program(program);
}

struct Mender<'a>(&'a Allocator);

impl<'a> VisitMut<'a> for Mender<'a> {
    /// Takes `Guard`'s `* 1` out again, since it would throw for a `BigInt`.
    fn visit_unary_expression(&mut self, unary: &mut UnaryExpression<'a>) {
        walk_mut::walk_unary_expression(self, unary);
        if let Expression::BinaryExpression(product) = &mut unary.argument
            && product.operator == BinaryOperator::Multiplication
            && product.span == unary.span
        {
            unary.argument = product.left.take_in(&AstBuilder::new(self.0));
        }
    }

    /// `E[E["A"] = x] = "A"` becomes `typeof (E["A"] = x) != "string" && (E[E["A"]] = "A")`.
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        walk_mut::walk_expression(self, expression);
        let Expression::AssignmentExpression(reverse) = expression else { return };
        let span = reverse.span;
        let AssignmentTarget::ComputedMemberExpression(target) = &mut reverse.left else { return };
        let Expression::AssignmentExpression(forward) = &mut target.expression else { return };
        // Only in generated code do the two have one span.
        if forward.span != span {
            return;
        }
        if let Expression::NumericLiteral(number) = &mut forward.right {
            // `tsc` prints -0 as 0.
            number.value += 0.0;
            return;
        }
        let AssignmentTarget::ComputedMemberExpression(member) = &forward.left else { return };
        let (member, ast) = (member.clone_in(self.0), AstBuilder::new(self.0));
        let forward =
            mem::replace(&mut target.expression, Expression::ComputedMemberExpression(member));
        let kind = Expression::new_unary_expression(span, UnaryOperator::Typeof, forward, &ast);
        let string = Expression::new_string_literal(span, "string", None, &ast);
        let is_other =
            Expression::new_binary_expression(span, kind, BinaryOperator::Inequality, string, &ast);
        let reverse = expression.take_in(&ast);
        *expression =
            Expression::new_logical_expression(span, is_other, LogicalOperator::And, reverse, &ast);
    }
}
