//! Refusing a plain counter at deploy, before any payment has to be aborted for it.
//!
//! This knows only what one of the project's files shows for certain: the result of `++`, `--` or
//! `+= 1` on a place that outlives its function goes into an effect, and no function sets that
//! place. Every other counter is found by what it does, as it runs: see `sandbox/counters`.

use std::collections::HashSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{BinaryOperator, Expression, Program, SimpleAssignmentTarget};
use oxc::ast_visit::Visit;
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::{GetSpan, Span};

use super::allowances::allowed;
use super::order::Place;
use super::unit::Unit;
use crate::bundle::owner_of;

/// The calls whose arguments are a run's effects.
const WRITES: [&str; 5] = ["tx.put", "tx.add", "tx.delete", "tx.emit", "tx.schedule"];

/// The offset of the first in a program that has been transformed.
pub(super) fn first_in<'a>(program: &Program<'a>, scoping: &Scoping) -> Option<u32> {
    // A count that picks from a pool of random bytes, or follows a random id, repeats nothing.
    if ["crypto.", "Math.random"].iter().any(|it| program.source_text.contains(it)) {
        return None;
    }
    let mut finder = Finder {
        source: program.source_text,
        scoping,
        ancestors: Vec::new(),
        steps: Vec::new(),
        set: HashSet::new(),
        kept: HashSet::new(),
        flows: Vec::new(),
    };
    finder.visit_program(program);
    let Finder { steps, set, kept, flows, .. } = finder;
    let mut effects = HashSet::from([Holder::Effect, Holder::Member("run")]);
    let mut pending = Vec::from_iter(effects.iter().copied());
    while let Some(holder) = pending.pop() {
        let sources = flows.iter().filter(|(_, to)| *to == holder).map(|(from, _)| *from);
        pending.extend(sources.filter(|it| effects.insert(*it)));
    }
    let counts = |it: &&Step| {
        effects.contains(&it.holder)
            && !set.contains(it.place)
            && it.maker.is_none_or(|it| kept.contains(&it))
    };
    steps.iter().find(counts).map(|it| it.offset)
}

/// The first that is not allowed, and what to say of it.
pub(super) fn refused(units: &[Unit]) -> Option<(Place, String)> {
    let allowed = allowed(units);
    units.iter().enumerate().find_map(|(number, unit)| {
        let owner = owner_of(&unit.module.name);
        let offset = unit.counter.filter(|_| !allowed.contains(owner))?;
        let message = format!(
            "this counter outlives its function. Every run starts it again, so ids made from it \
             would repeat. Use crypto.randomUUID(), or keep the counter in a key or inside `run`. \
             Or, if it is harmless, import allowAtLoad from \"leaseflow\" and call \
             allowAtLoad({owner:?})"
        );
        Some(((number, offset), message))
    })
}

/// What has a value, or is a function that returns it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Holder<'a> {
    Effect,
    Variable(SymbolId),
    /// A method, of any object.
    Member(&'a str),
}

struct Step<'a> {
    offset: u32,
    /// Of its result.
    holder: Holder<'a>,
    /// As it is spelled.
    place: &'a str,
    /// The class or function that makes the place, which lasts only if the top level keeps one.
    maker: Option<SymbolId>,
}

struct Finder<'a, 's> {
    source: &'a str,
    scoping: &'s Scoping,
    ancestors: Vec<AstKind<'a>>,
    steps: Vec<Step<'a>>,
    /// The places that a function assigns to, as one does that starts a count again.
    set: HashSet<&'a str>,
    /// The classes and functions whose results the top level keeps.
    kept: HashSet<SymbolId>,
    /// The second gets what the first has.
    flows: Vec<(Holder<'a>, Holder<'a>)>,
}

fn is_function(node: &AstKind<'_>) -> bool {
    matches!(node, AstKind::Function(_) | AstKind::ArrowFunctionExpression(_))
}

impl<'a> Finder<'a, '_> {
    fn text(&self, span: Span) -> &'a str {
        self.source.get(span.start as usize..span.end as usize).unwrap_or_default()
    }

    fn symbol(&self, name: &Expression<'_>) -> Option<SymbolId> {
        self.scoping.get_reference(name.get_identifier_reference()?.reference_id()).symbol_id()
    }

    /// The name that the outermost function or class around here is declared under.
    fn outermost(&self) -> Option<SymbolId> {
        self.ancestors
            .iter()
            .find_map(|node| match node {
                AstKind::VariableDeclarator(it) => Some(it.id.get_binding_identifier()),
                AstKind::Function(it) => Some(it.id.as_ref()),
                AstKind::Class(it) => Some(it.id.as_ref()),
                _ => None,
            })?
            .map(|it| it.symbol_id())
    }

    /// Whether a place lasts, and then what makes it.
    fn maker(&self, target: &SimpleAssignmentTarget<'a>) -> Option<Option<SymbolId>> {
        let functions =
            Vec::from_iter(self.ancestors.iter().enumerate().filter(|(_, it)| is_function(it)));
        let (outer_at, outer) = *functions.first()?;
        let variable = match target {
            SimpleAssignmentTarget::AssignmentTargetIdentifier(it) => {
                self.scoping.get_reference(it.reference_id()).symbol_id()?
            }
            SimpleAssignmentTarget::PrivateFieldExpression(_)
            | SimpleAssignmentTarget::StaticMemberExpression(_) => {
                let object = target.as_member_expression()?.object();
                if !matches!(object, Expression::ThisExpression(_)) {
                    let symbol = self.symbol(object)?;
                    return self.is_top_level(symbol).then_some(None);
                }
                return match self.ancestors[outer_at - 1] {
                    _ if functions.len() > 1 => None,
                    AstKind::ObjectProperty(_) => Some(None),
                    AstKind::MethodDefinition(it) if it.r#static => Some(None),
                    AstKind::MethodDefinition(it) if !it.kind.is_constructor() => {
                        Some(Some(self.outermost()?))
                    }
                    _ => None,
                };
            }
            _ => return None,
        };
        if self.is_top_level(variable) {
            // A callback of a call at the top level may run only as the module loads.
            let is_callback = matches!(self.ancestors[outer_at - 1], AstKind::CallExpression(_));
            return (!is_callback).then_some(None);
        }
        // The variable of a function that returns the one which steps it.
        let [_, (inner_at, inner)] = functions[..] else { return None };
        let is_returned = matches!(self.ancestors[inner_at - 1], AstKind::ReturnStatement(_));
        let declared = self.scoping.symbol_span(variable);
        let is_captured =
            outer.span().contains_inclusive(declared) && !inner.span().contains_inclusive(declared);
        (is_returned && is_captured).then(|| self.outermost().map(Some))?
    }

    fn is_top_level(&self, symbol: SymbolId) -> bool {
        self.scoping.symbol_scope_id(symbol) == self.scoping.root_scope_id()
    }

    /// Where the value of the node that is being entered goes, whole or as part of a text or an object.
    fn holder(&self, mut span: Span) -> Option<Holder<'a>> {
        let (mut is_returned, mut is_result) = (false, false);
        for node in self.ancestors.iter().rev() {
            match node {
                _ if is_returned && !is_function(node) => continue,
                AstKind::ReturnStatement(_) => is_returned = true,
                AstKind::Function(it) if is_returned && it.is_declaration() => {
                    return Some(Holder::Variable(it.id.as_ref()?.symbol_id()));
                }
                AstKind::Function(_) | AstKind::ArrowFunctionExpression(_) => {
                    (is_returned, is_result) = (false, true);
                }
                AstKind::VariableDeclarator(it) => {
                    return Some(Holder::Variable(it.id.get_binding_identifier()?.symbol_id()));
                }
                AstKind::MethodDefinition(it) => {
                    return Some(Holder::Member(self.text(it.key.span())));
                }
                AstKind::ObjectProperty(it) if is_result => {
                    return Some(Holder::Member(self.text(it.key.span())));
                }
                AstKind::CallExpression(it) if it.callee.span() != span => {
                    return WRITES.contains(&self.text(it.callee.span())).then_some(Holder::Effect);
                }
                AstKind::BinaryExpression(it) if it.operator == BinaryOperator::Addition => {}
                AstKind::CallExpression(_)
                | AstKind::ParenthesizedExpression(_)
                | AstKind::TemplateLiteral(_)
                | AstKind::ObjectProperty(_)
                | AstKind::ObjectExpression(_)
                | AstKind::ArrayExpression(_) => {}
                _ => return None,
            }
            span = node.span();
        }
        None
    }

    fn note_step(&mut self, step: Span, target: &SimpleAssignmentTarget<'a>) {
        if let (Some(holder), Some(maker)) = (self.holder(step), self.maker(target)) {
            let span = target.span();
            self.steps.push(Step { offset: span.start, holder, place: self.text(span), maker });
        }
    }

    fn note_use(&mut self, span: Span, of: Option<Holder<'a>>) {
        self.flows.extend(of.zip(self.holder(span)));
    }

    /// `callee` is called, or constructed.
    fn note_call(&mut self, callee: &Expression<'a>) {
        let is_kept = matches!(self.ancestors.last(), Some(AstKind::VariableDeclarator(_)));
        if is_kept && !self.ancestors.iter().any(is_function) {
            self.kept.extend(self.symbol(callee));
        }
    }

    /// In a function that may be called after the module has loaded.
    fn is_in_a_run(&self) -> bool {
        let is_constructor = |it: &AstKind<'_>| matches!(it, AstKind::MethodDefinition(it) if it.kind.is_constructor());
        self.ancestors.iter().any(is_function) && !self.ancestors.iter().any(is_constructor)
    }
}

impl<'a> Visit<'a> for Finder<'a, '_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::UpdateExpression(it) => self.note_step(it.span, &it.argument),
            AstKind::AssignmentExpression(it)
                if it.operator.is_arithmetic() && it.right.is_number_value(1.0) =>
            {
                it.left
                    .as_simple_assignment_target()
                    .inspect(|place| self.note_step(it.span, place));
            }
            AstKind::AssignmentExpression(it) if self.is_in_a_run() => {
                self.set.insert(self.text(it.left.span()));
            }
            AstKind::IdentifierReference(it) => {
                let symbol =
                    it.reference_id.get().and_then(|it| self.scoping.get_reference(it).symbol_id());
                self.note_use(it.span, symbol.map(Holder::Variable));
            }
            AstKind::StaticMemberExpression(it) => {
                self.note_use(it.span, Some(Holder::Member(self.text(it.property.span))));
            }
            AstKind::NewExpression(it) => self.note_call(&it.callee),
            AstKind::CallExpression(it) => self.note_call(&it.callee),
            _ => {}
        }
        self.ancestors.push(node);
    }

    fn leave_node(&mut self, _: AstKind<'a>) {
        self.ancestors.pop();
    }
}
