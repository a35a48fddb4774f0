//! Refusing a fixed length where a time belongs, as in `tx.expire(key, 60_000)`, which would delete
//! the key or run the timer at once.
//!
//! Only the source tells that from `tx.expire(key, (paidUntil ?? 0) + 60_000)`, which means to.

use std::collections::HashMap;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    BinaryOperator, CallExpression, Expression, FormalParameters, ObjectPropertyKind, Program,
};
use oxc::ast_visit::Visit;
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::{Scoping, SymbolId};

use crate::timers::UNIX_MS_MIN;

const LENGTH: &str = "this takes a time in Unix milliseconds, and the one given is long past; add \
    tx.now to a length of time, or give 0 for at once";

pub(super) fn check(program: &Program<'_>, scoping: &Scoping) -> Diagnostics {
    let mut finder = Finder {
        scoping,
        constants: HashMap::new(),
        first_parameters: Vec::new(),
        flaws: Diagnostics::default(),
    };
    // Twice, since a function may use a constant that is declared below it.
    finder.visit_program(program);
    finder.flaws = Diagnostics::default();
    finder.visit_program(program);
    finder.flaws
}

struct Finder<'a> {
    scoping: &'a Scoping,
    constants: HashMap<SymbolId, f64>,
    /// Of the functions that are given to `workflow`.
    first_parameters: Vec<SymbolId>,
    flaws: Diagnostics,
}

impl Finder<'_> {
    fn symbol(&self, expression: &Expression<'_>) -> Option<SymbolId> {
        let reference = expression.get_identifier_reference()?.reference_id.get()?;
        self.scoping.get_reference(reference).symbol_id()
    }

    /// A `tx` that is made with `let` or `const` may be some other library's.
    fn is_transaction(&self, symbol: SymbolId) -> bool {
        self.first_parameters.contains(&symbol)
            || self.scoping.symbol_name(symbol) == "tx"
                && self.scoping.symbol_flags(symbol).is_function_scoped_declaration()
    }

    fn fixed_time(&self, call: &CallExpression<'_>) -> Option<f64> {
        let method = call.callee.get_member_expr()?;
        self.symbol(method.object()).filter(|it| self.is_transaction(*it))?;
        let last = call.arguments.last()?.as_expression()?;
        self.number(match (method.static_property_name()?, call.arguments.len()) {
            ("expire", 2) => last,
            ("put", 3) => member(last, "expiresAtMs")?,
            ("schedule", 3) => member(last, "atMs")?,
            _ => return None,
        })
    }

    fn number(&self, expression: &Expression<'_>) -> Option<f64> {
        match expression.get_inner_expression() {
            Expression::NumericLiteral(it) => Some(it.value),
            Expression::BinaryExpression(it) => {
                let (right, left) = (self.number(&it.right)?, self.number(&it.left)?);
                match it.operator {
                    BinaryOperator::Addition => Some(left + right),
                    BinaryOperator::Subtraction => Some(left - right),
                    BinaryOperator::Multiplication => Some(left * right),
                    BinaryOperator::Division => Some(left / right),
                    _ => None,
                }
            }
            other => self.constants.get(&self.symbol(other)?).copied(),
        }
    }
}

/// The value of `name` in an object literal, unless a later spread may replace it.
fn member<'a, 'b>(object: &'b Expression<'a>, name: &str) -> Option<&'b Expression<'a>> {
    let Expression::ObjectExpression(object) = object.get_inner_expression() else { return None };
    let mut members = object.properties.iter().rev().map_while(ObjectPropertyKind::as_property);
    members.find(|it| it.key.is_specific_static_name(name)).map(|it| &it.value)
}

/// The `tx`, by any name, of `workflow((tx) => …)` or `workflow({ run(tx) { … } })`.
fn first_parameter(call: &CallExpression<'_>) -> Option<SymbolId> {
    let definition = call.arguments.first().filter(|_| call.callee.is_specific_id("workflow"))?;
    let definition = definition.as_expression()?;
    let parameters: &FormalParameters<'_> = match member(definition, "run").unwrap_or(definition) {
        Expression::ArrowFunctionExpression(it) => &it.params,
        Expression::FunctionExpression(it) => &it.params,
        _ => return None,
    };
    parameters.items.first()?.pattern.get_binding_identifier()?.symbol_id.get()
}

impl<'a> Visit<'a> for Finder<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::VariableDeclarator(it) => {
                let symbol = it.id.get_binding_identifier().and_then(|it| it.symbol_id.get());
                let symbol = symbol.filter(|it| self.scoping.symbol_flags(*it).is_const_variable());
                let value = it.init.as_ref().and_then(|it| self.number(it));
                self.constants.extend(symbol.zip(value));
            }
            AstKind::CallExpression(call) => {
                self.first_parameters.extend(first_parameter(call));
                // 0 and 1 both spell "at once".
                if self.fixed_time(call).is_some_and(|it| it > 1.0 && it < UNIX_MS_MIN as f64) {
                    self.flaws.push(OxcDiagnostic::error(LENGTH).with_label(call.span));
                }
            }
            _ => {}
        }
    }
}
