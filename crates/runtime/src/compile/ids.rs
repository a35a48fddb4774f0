//! Finding ids that are meant to be unique, and that every run would make again.
//!
//! A counter in a variable starts again in every run. In the project's own files, `counters` finds
//! any that outlives its function. Packages count for their caches too, so there only two shapes,
//! which say what their author meant, are refused: Snowflake's, and a key that is lodash's
//! `uniqueId` alone. `journal/what-packages-expect.md` has why no run is failed instead.

use std::collections::{BTreeSet, HashSet};
use std::mem;
use std::path::Path;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Argument, AssignmentOperator, BinaryOperator, CallExpression, Expression, Program,
};
use oxc::ast_visit::Visit;
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::{GetSpan, Span};

use super::counters::{self, Counters};
use super::is_in_package;
use super::order::Place;
use super::unit::Unit;
use crate::bundle::owner_of;

/// No longer expression is looked at, so that deep nesting costs no more than its length.
const EXPRESSION_BYTES_MAX: u32 = 500;

/// What one file has to do with that.
#[derive(Default)]
pub(super) struct Ids {
    /// The offset of its first such id.
    repeating: Option<u32>,
    /// What it passes to `allowAtLoad`.
    allowed: Vec<String>,
    counters: Counters,
}

impl Ids {
    /// For a program that has been transformed.
    pub(super) fn of(program: &Program<'_>, scoping: &Scoping, file: &Path) -> Self {
        let mut snowflakes = Snowflakes { source: program.source_text, ..Snowflakes::default() };
        snowflakes.visit_program(program);
        let counters = match is_in_package(file) {
            true => Counters::default(),
            false => Counters::of(program, scoping, &file.to_string_lossy()),
        };
        let ids = Self { repeating: snowflakes.found, allowed: Vec::new(), counters };
        let mut calls = Calls { scoping, has_lodash: false, counted: HashSet::new(), ids };
        calls.visit_program(program);
        calls.ids
    }
}

/// The packages and files that any file passes to `allowAtLoad`.
pub(super) fn allowed(units: &[Unit]) -> BTreeSet<&str> {
    units.iter().flat_map(|it| &it.ids.allowed).map(String::as_str).collect()
}

/// The first that is not allowed, and what to say of it.
pub(super) fn repeating(units: &[Unit]) -> Option<(Place, String)> {
    let allowed = allowed(units);
    let counters = counters::lasting(&Vec::from_iter(units.iter().map(|it| &it.ids.counters)));
    units.iter().zip(counters).enumerate().find_map(|(number, (unit, counter))| {
        let (at, what) = match unit.ids.repeating {
            Some(at) => (at, "this id comes from a counter in a variable"),
            None => (counter?, "this counter outlives its function"),
        };
        let owner = owner_of(&unit.module.name);
        let message = format!(
            "{what}. Every run starts that counter again, so ids made from it would repeat. Use \
             crypto.randomUUID(), or keep the counter in a key or inside `run`. Or, if it is \
             harmless, import allowAtLoad from \"leaseflow\" and call allowAtLoad({owner:?})"
        );
        (!allowed.contains(owner)).then_some(((number, at), message))
    })
}

struct Calls<'a> {
    scoping: &'a Scoping,
    has_lodash: bool,
    /// The constants whose values are counted.
    counted: HashSet<SymbolId>,
    ids: Ids,
}

impl Calls<'_> {
    /// Whether it is made of a `uniqueId` and fixed text, and nothing else.
    fn is_counted(&self, value: &Expression<'_>) -> bool {
        match value.without_parentheses() {
            _ if !self.has_lodash => false,
            Expression::CallExpression(call) => {
                call.callee_name() == Some("uniqueId")
                    && texts(call).count() == call.arguments.len()
            }
            Expression::Identifier(name) => {
                let symbol = self.scoping.get_reference(name.reference_id()).symbol_id();
                symbol.is_some_and(|it| self.counted.contains(&it))
            }
            Expression::TemplateLiteral(it) => {
                matches!(&it.expressions[..], [only] if self.is_counted(only))
            }
            Expression::BinaryExpression(it) => {
                it.left.is_string_literal() && self.is_counted(&it.right)
            }
            _ => false,
        }
    }
}

fn texts<'a>(call: &'a CallExpression<'_>) -> impl Iterator<Item = &'a str> {
    call.arguments.iter().filter_map(|argument| match argument {
        Argument::StringLiteral(text) => Some(text.value.as_str()),
        _ => None,
    })
}

impl<'a> Visit<'a> for Calls<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::ImportDeclaration(it) => {
                self.has_lodash |= it.source.value.starts_with("lodash");
            }
            AstKind::VariableDeclarator(it) if it.init.iter().any(|it| self.is_counted(it)) => {
                let symbol = it.id.get_binding_identifier().map(|it| it.symbol_id());
                self.counted.extend(symbol.filter(|it| !self.scoping.symbol_is_mutated(*it)));
            }
            AstKind::CallExpression(call) if call.callee_name() == Some("allowAtLoad") => {
                self.ids.allowed.extend(texts(call).map(|it| it.trim_start_matches("./").into()));
            }
            AstKind::CallExpression(call) if call.callee.is_specific_member_access("tx", "put") => {
                let key = call.arguments.first().and_then(Argument::as_expression);
                let counted = key.filter(|it| self.is_counted(it)).map(|it| it.span().start);
                self.ids.repeating = self.ids.repeating.or(counted);
            }
            _ => {}
        }
    }
}

/// What one function does, without those inside it. Each expression is known by its text.
#[derive(Default)]
struct Body<'a> {
    locals: BTreeSet<&'a str>,
    /// It is passed to a call in another function, whose locals therefore last no longer.
    is_callback: bool,
    /// Where the arguments of its calls start.
    arguments: BTreeSet<u32>,
    stepped: BTreeSet<&'a str>,
    /// The target and the value of each assignment.
    assigned: Vec<[&'a str; 2]>,
    /// What is shifted to the left, by how much, and the chain of `|` that has it.
    packed: Vec<[&'a str; 3]>,
    /// The latest such chain.
    chain: Span,
}

/// Finds a function that packs the time and a counter that it steps, and that outlives it.
#[derive(Default)]
struct Snowflakes<'a> {
    source: &'a str,
    body: Body<'a>,
    outer: Vec<Body<'a>>,
    found: Option<u32>,
}

fn mentions(text: &str, words: &[&str]) -> bool {
    let text = text.to_ascii_lowercase();
    words.iter().any(|word| text.contains(word))
}

fn words(text: &str) -> Vec<&str> {
    let parts = text.split(|it: char| !it.is_alphanumeric() && !"_$".contains(it));
    parts.filter(|it| !it.is_empty()).collect()
}

fn uses(text: &str, place: &str) -> bool {
    let place = words(place);
    !place.is_empty() && words(text).windows(place.len()).any(|it| it == place)
}

impl<'a> Snowflakes<'a> {
    fn text(&self, node: &impl GetSpan) -> &'a str {
        let span = node.span();
        if span.size() > EXPRESSION_BYTES_MAX { "" } else { span.source_text(self.source) }
    }

    /// What is reached through a local or a parameter is taken to come from a key.
    fn lasts(&self, place: &str) -> bool {
        let Some(root) = words(place).first().copied() else { return false };
        let mut bodies = self.outer.iter().chain([&self.body]).rev();
        let home = bodies.find(|it| it.locals.contains(root) || !it.is_callback);
        home.is_some_and(|it| !it.locals.contains(root))
    }

    fn is_snowflake(&self) -> bool {
        let Body { stepped, assigned, packed, .. } = &self.body;
        // An expression, and what was assigned to its names.
        let sources = |text: &'a str| {
            assigned.iter().filter(move |it| uses(text, it[0])).map(|it| it[1]).chain([text])
        };
        packed.iter().any(|&[shifted, bits, chain]| {
            let is_counter = |it: &&str| {
                self.lasts(it) && !uses(bits, it) && sources(chain).any(|text| uses(text, it))
            };
            sources(shifted).any(|it| mentions(it, &["time", ".now", "epoch", "new date"]))
                && stepped.iter().any(is_counter)
                && !sources(chain).any(|it| mentions(it, &["random", ".get("]))
        })
    }
}

impl<'a> Visit<'a> for Snowflakes<'a> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::Function(_) | AstKind::ArrowFunctionExpression(_) => {
                let is_callback =
                    !self.outer.is_empty() && self.body.arguments.contains(&node.span().start);
                let body = Body { is_callback, ..Body::default() };
                self.outer.push(mem::replace(&mut self.body, body));
            }
            AstKind::BindingIdentifier(it) => self.body.locals.extend([it.name.as_str()]),
            AstKind::CallExpression(it) => {
                self.body.arguments.extend(it.arguments.iter().map(|it| it.span().start));
            }
            AstKind::VariableDeclarator(it) => {
                let pair = it.init.as_ref().map(|value| [self.text(&it.id), self.text(value)]);
                self.body.assigned.extend(pair);
            }
            AstKind::UpdateExpression(it) => self.body.stepped.extend([self.text(&it.argument)]),
            AstKind::AssignmentExpression(it) => {
                let (target, value) = (self.text(&it.left), self.text(&it.right));
                let adds = it.operator == AssignmentOperator::Addition || value.contains('+');
                if adds && (uses(value, "1") || uses(value, "1n")) {
                    self.body.stepped.insert(target);
                }
                self.body.assigned.push([target, value]);
            }
            AstKind::BinaryExpression(it) => {
                let chain = self.body.chain;
                match (it.operator, chain.contains_inclusive(it.span)) {
                    (BinaryOperator::BitwiseOR, false) => self.body.chain = it.span,
                    // Only a BigInt has room for the time.
                    (BinaryOperator::ShiftLeft, true)
                        if !matches!(it.right, Expression::NumericLiteral(_)) =>
                    {
                        let parts = [it.left.span(), it.right.span(), chain];
                        self.body.packed.push(parts.map(|it| self.text(&it)));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        if matches!(node, AstKind::Function(_) | AstKind::ArrowFunctionExpression(_)) {
            if self.found.is_none() && self.is_snowflake() {
                self.found = Some(node.span().start);
            }
            self.body = self.outer.pop().unwrap_or_default();
        }
    }
}
