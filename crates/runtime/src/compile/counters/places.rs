//! Naming the places that an expression reads, so that two mentions of one place compare equal.

use oxc::ast::ast::{
    BinaryOperator, CallExpression, ChainElement, Expression, Function, IdentifierReference,
    LogicalOperator, MemberExpression, UnaryOperator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{ScopeFlags, Scoping, SymbolId};
use oxc::span::GetSpan;

/// No deeper expression is looked into, so that nesting costs no more than its length.
pub(super) const DEPTH_MAX: usize = 32;
const KEY_BYTES_MAX: usize = 100;

/// A variable, and the keys that lead on from it. `map.get(k)` is spelled as `map[k]` is.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Path(Vec<String>);

impl Path {
    pub(super) fn new(root: String) -> Self {
        Self(vec![root])
    }

    pub(super) fn root(&self) -> &str {
        &self.0[0]
    }

    pub(super) fn and(mut self, key: impl Into<String>) -> Self {
        self.0.push(key.into());
        self
    }

    pub(super) fn is_within(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }
}

/// Names for one file.
#[derive(Clone, Copy)]
pub(super) struct Names<'a> {
    pub scoping: &'a Scoping,
    pub file: &'a str,
    pub source: &'a str,
}

/// The object and the name of a method that is called.
pub(super) fn method<'a, 'b>(
    call: &'b CallExpression<'a>,
) -> Option<(&'b Expression<'a>, &'a str)> {
    let member = call.callee.get_member_expr()?;
    Some((member.object(), member.static_property_name()?))
}

/// Each also for an expression with `?.`.
pub(super) fn as_call<'a, 'b>(value: &'b Expression<'a>) -> Option<&'b CallExpression<'a>> {
    match value.without_parentheses() {
        Expression::CallExpression(call) => Some(call),
        Expression::ChainExpression(chain) => match &chain.expression {
            ChainElement::CallExpression(call) => Some(call),
            _ => None,
        },
        _ => None,
    }
}

pub(super) fn as_member<'a, 'b>(value: &'b Expression<'a>) -> Option<&'b MemberExpression<'a>> {
    match value.without_parentheses() {
        Expression::ChainExpression(chain) => chain.expression.as_member_expression(),
        other => other.as_member_expression(),
    }
}

pub(super) fn result_of(function: &str) -> String {
    format!("{function}()")
}

pub(super) fn parameter_of(function: &str, number: usize) -> String {
    format!("{function}({number})")
}

impl Names<'_> {
    pub(super) fn symbol(&self, name: &IdentifierReference<'_>) -> Option<SymbolId> {
        self.scoping.get_reference(name.reference_id.get()?).symbol_id()
    }

    /// A top-level variable has its own name, by which other files know it too.
    pub(super) fn of_symbol(&self, symbol: SymbolId) -> String {
        match self.scoping.symbol_scope_id(symbol) == self.scoping.root_scope_id() {
            true => self.scoping.symbol_name(symbol).to_owned(),
            false => format!("{}#{}", self.file, symbol.index()),
        }
    }

    pub(super) fn of_variable(&self, name: &IdentifierReference<'_>) -> String {
        self.symbol(name).map_or_else(|| name.name.to_string(), |it| self.of_symbol(it))
    }

    pub(super) fn of_callee(&self, callee: &Expression<'_>) -> Option<String> {
        match callee.get_identifier_reference() {
            Some(name) => Some(self.of_variable(name)),
            None => Some(as_member(callee)?.static_property_name()?.to_owned()),
        }
    }

    /// A computed key is known by its text.
    pub(super) fn key(&self, key: &Expression<'_>) -> String {
        match key {
            Expression::StringLiteral(text) => text.value.to_string(),
            _ => {
                let text = self.source.get(key.span().start as usize..key.span().end as usize);
                format!("[{}]", text.filter(|it| it.len() <= KEY_BYTES_MAX).unwrap_or_default())
            }
        }
    }

    pub(super) fn member_path(&self, member: &MemberExpression<'_>, depth: usize) -> Option<Path> {
        let key = match member {
            MemberExpression::ComputedMemberExpression(it) => self.key(&it.expression),
            MemberExpression::StaticMemberExpression(it) => it.property.name.to_string(),
            MemberExpression::PrivateFieldExpression(it) => format!("#{}", it.field.name),
        };
        Some(self.path(member.object(), depth + 1)?.and(key))
    }

    pub(super) fn path(&self, value: &Expression<'_>, depth: usize) -> Option<Path> {
        match value.without_parentheses() {
            _ if depth > DEPTH_MAX => None,
            Expression::Identifier(name) => Some(Path::new(self.of_variable(name))),
            Expression::ThisExpression(_) => Some(Path::new(format!("{}#this", self.file))),
            other if let Some(member) = as_member(other) => self.member_path(member, depth),
            other => {
                let call = as_call(other)?;
                match (method(call), &call.arguments[..]) {
                    (Some((map, "get")), [key]) => {
                        Some(self.path(map, depth + 1)?.and(self.key(key.as_expression()?)))
                    }
                    _ => Some(Path::new(result_of(&self.of_callee(&call.callee)?))),
                }
            }
        }
    }

    /// The places that a value is made from, each with whether something is computed from it.
    pub(super) fn sources(&self, value: &Expression<'_>) -> Vec<(Path, bool)> {
        let mut sources = Sources { names: *self, depth: 0, is_computed: false, found: Vec::new() };
        sources.visit_expression(value);
        sources.found
    }
}

struct Sources<'a> {
    names: Names<'a>,
    depth: usize,
    is_computed: bool,
    found: Vec<(Path, bool)>,
}

impl Sources<'_> {
    fn look_into(&mut self, value: &Expression<'_>) {
        self.found.extend(self.names.path(value, 0).map(|it| (it, self.is_computed)));
        match value {
            Expression::Identifier(_) | Expression::ArrowFunctionExpression(_) => {}
            // What only decides between values is no source, as in a cache's test.
            Expression::ConditionalExpression(it) => {
                self.visit_expression(&it.consequent);
                self.visit_expression(&it.alternate);
            }
            Expression::LogicalExpression(it) if it.operator == LogicalOperator::And => {
                self.visit_expression(&it.right);
            }
            Expression::UnaryExpression(it) if it.operator == UnaryOperator::LogicalNot => {}
            Expression::BinaryExpression(it) if is_comparison(it.operator) => {}
            _ if let Some(member) = as_member(value) => {
                if as_call(member.object()).is_some() && !self.is_read_of_map(member.object()) {
                    self.visit_expression(member.object());
                }
            }
            _ if self.is_read_of_map(value) => {}
            _ if let Some(call) = as_call(value) => {
                self.is_computed = true;
                method(call).inspect(|(object, _)| self.visit_expression(object));
                self.visit_arguments(&call.arguments);
            }
            _ => {
                self.is_computed |= matches!(
                    value,
                    Expression::BinaryExpression(_)
                        | Expression::NewExpression(_)
                        | Expression::TemplateLiteral(_)
                        | Expression::UnaryExpression(_)
                );
                walk::walk_expression(self, value);
            }
        }
    }

    fn is_read_of_map(&self, value: &Expression<'_>) -> bool {
        as_call(value).is_some_and(|it| matches!(method(it), Some((_, "get"))))
    }
}

pub(super) fn is_comparison(operator: BinaryOperator) -> bool {
    operator.is_compare() || operator.is_equality() || operator.is_relational()
}

impl<'a> Visit<'a> for Sources<'_> {
    fn visit_expression(&mut self, value: &Expression<'a>) {
        let outer = (self.depth, self.is_computed);
        self.depth += 1;
        if self.depth <= DEPTH_MAX {
            self.look_into(value.without_parentheses());
        }
        (self.depth, self.is_computed) = outer;
    }

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}
}
