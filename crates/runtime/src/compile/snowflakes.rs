//! Finding generators whose ids are the time and a counter, as Snowflake's are.
//!
//! Every run starts the counter again, so two in one millisecond would get the same id. A counter
//! cannot in general be told from a cache, so this knows only the usual shape: a function that
//! draws nothing, steps a number that outlives it, and shifts the time or compares it with the last.
//! What is reached through a local or a parameter is taken to come from a key, as a rate limit's does.

use std::collections::BTreeSet;
use std::mem;

use oxc::ast::ast::{
    ArrowFunctionExpression, AssignmentExpression, AssignmentOperator, BinaryExpression,
    BinaryOperator, BindingIdentifier, CallExpression, Expression, Function, Program,
    UpdateExpression, VariableDeclarator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::{GetSpan, Span};

/// No longer expression is looked at, so that deep nesting costs no more than its length.
const EXPRESSION_BYTES_MAX: u32 = 100;
/// A function with more locals than this wraps a whole bundle, so they last.
const INHERITED_MAX: usize = 100;

/// The offset of the first such function.
pub(super) fn find(program: &Program<'_>) -> Option<u32> {
    let mut finder = Finder { source: program.source_text, body: Body::default(), found: None };
    finder.visit_program(program);
    finder.found
}

/// What one function does, without those inside it. Each expression is known by its text.
#[derive(Default)]
struct Body<'a> {
    /// With those of the function around it, if it is a callback.
    locals: BTreeSet<&'a str>,
    /// Where the arguments of its calls start.
    arguments: BTreeSet<u32>,
    /// The locals that begin as the time.
    times: BTreeSet<&'a str>,
    stepped: BTreeSet<&'a str>,
    /// The two sides of each `==`, in both orders.
    compared: BTreeSet<[&'a str; 2]>,
    /// The target and the value of each assignment.
    assigned: BTreeSet<[&'a str; 2]>,
    additions_of_one: usize,
    shifts_time: bool,
    is_function: bool,
}

struct Finder<'a> {
    source: &'a str,
    body: Body<'a>,
    found: Option<u32>,
}

fn mentions(text: &str, words: &[&str]) -> bool {
    let text = text.to_ascii_lowercase();
    words.iter().any(|word| text.contains(word))
}

fn is_time(text: &str) -> bool {
    mentions(text, &["time", ".now", "epoch", "new date"])
}

impl Body<'_> {
    /// Whether `place` is a local, or a part of one.
    fn owns(&self, place: &str) -> bool {
        let mut names = place.split(|it: char| !it.is_alphanumeric() && !"_$".contains(it));
        names.find(|name| !name.is_empty()).is_none_or(|root| self.locals.contains(root))
    }
}

impl<'a> Finder<'a> {
    fn text(&self, node: &impl GetSpan) -> &'a str {
        let span = node.span();
        if span.size() > EXPRESSION_BYTES_MAX { "" } else { span.source_text(self.source) }
    }

    fn is_one(&self, node: &impl GetSpan) -> bool {
        matches!(self.text(node), "1" | "1n" | "BigInt(1)")
    }

    fn in_function(&mut self, span: Span, walk: impl FnOnce(&mut Self)) {
        let outer = mem::take(&mut self.body);
        if outer.arguments.contains(&span.start) && outer.locals.len() <= INHERITED_MAX {
            self.body.locals.clone_from(&outer.locals);
        }
        self.body.is_function = true;
        walk(self);
        let body = mem::replace(&mut self.body, outer);
        let keeps_time = (body.assigned.intersection(&body.compared))
            .any(|[last, now]| body.times.contains(now) && !body.owns(last));
        if (keeps_time || body.shifts_time)
            && !body.stepped.iter().all(|counter| body.owns(counter))
            && !mentions(span.source_text(self.source), &["random"])
        {
            self.found.get_or_insert(span.start);
        }
    }
}

impl<'a> Visit<'a> for Finder<'a> {
    fn visit_function(&mut self, it: &Function<'a>, flags: ScopeFlags) {
        self.in_function(it.span, |finder| walk::walk_function(finder, it, flags));
    }

    fn visit_arrow_function_expression(&mut self, it: &ArrowFunctionExpression<'a>) {
        self.in_function(it.span, |finder| walk::walk_arrow_function_expression(finder, it));
    }

    fn visit_binding_identifier(&mut self, it: &BindingIdentifier<'a>) {
        self.body.locals.insert(it.name.as_str());
    }

    fn visit_call_expression(&mut self, it: &CallExpression<'a>) {
        if self.body.is_function {
            self.body.arguments.extend(it.arguments.iter().map(|it| it.span().start));
        }
        walk::walk_call_expression(self, it);
    }

    fn visit_variable_declarator(&mut self, it: &VariableDeclarator<'a>) {
        if it.init.as_ref().is_some_and(|init| is_time(self.text(init))) {
            self.body.times.extend(it.id.get_identifier_name().map(|name| name.as_str()));
        }
        walk::walk_variable_declarator(self, it);
    }

    fn visit_update_expression(&mut self, it: &UpdateExpression<'a>) {
        self.body.stepped.insert(self.text(&it.argument));
        walk::walk_update_expression(self, it);
    }

    fn visit_assignment_expression(&mut self, it: &AssignmentExpression<'a>) {
        let additions_before = self.body.additions_of_one;
        self.visit_expression(&it.right);
        if self.body.additions_of_one > additions_before
            || it.operator == AssignmentOperator::Addition && self.is_one(&it.right)
        {
            self.body.stepped.insert(self.text(&it.left));
        }
        self.body.assigned.insert([self.text(&it.left), self.text(&it.right)]);
    }

    fn visit_binary_expression(&mut self, it: &BinaryExpression<'a>) {
        let (left, right) = (self.text(&it.left), self.text(&it.right));
        match it.operator {
            BinaryOperator::Addition if self.is_one(&it.right) => self.body.additions_of_one += 1,
            // Only a BigInt has room for the time, so a shift by a plain number is something else.
            BinaryOperator::ShiftLeft if !matches!(it.right, Expression::NumericLiteral(_)) => {
                self.body.shifts_time |= is_time(left) || self.body.times.contains(left);
            }
            other if other.is_equality() => {
                self.body.compared.extend([[left, right], [right, left]])
            }
            _ => {}
        }
        walk::walk_binary_expression(self, it);
    }
}
