//! Where a file, as it loads, may read or change what other files see.
//!
//! That is judged from syntax. A call of the project's other files may do anything, unless they
//! hold no state. A package's function is taken to change nothing if its result is used, as a
//! schema's is.

use std::collections::HashSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Argument, ArrowFunctionExpression, ClassElement, Declaration, Expression, Function,
    IdentifierReference, Program, PropertyDefinition, Statement, UnaryOperator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{IsGlobalReference, ScopeFlags, Scoping, SymbolId};
use oxc::span::GetSpan;

use crate::bundle::BUILT_IN_MODULE;

/// The globals in which files keep nothing for each other, unless they assign to them.
const BUILT_INS: &str = "Array BigInt Boolean Date Error Infinity JSON Map Math NaN Number Object \
    Proxy RangeError Reflect RegExp Set String Symbol TextDecoder TextEncoder TypeError URL \
    Uint8Array WeakMap WeakSet console parseFloat parseInt structuredClone undefined";
/// Their functions that change their first argument.
const CHANGERS: [&str; 6] =
    ["assign", "defineProperties", "defineProperty", "deleteProperty", "set", "setPrototypeOf"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Effect {
    Reads,
    Changes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Owner {
    /// The file, and it leads to nothing that is shared.
    File,
    Language,
    Leaseflow,
    Package,
    Shared,
}

#[derive(Default)]
pub(super) struct Effects {
    /// The offset of each statement that has one.
    pub at_most: Vec<(u32, Effect)>,
    /// The same, if the files of `used` lead to no state.
    pub at_least: Vec<(u32, Effect)>,
    /// The specifiers from which it takes names.
    pub used: Vec<String>,
    /// It may hold something that a call could change.
    pub has_state: bool,
}

impl Effects {
    /// For a program that has not been transformed.
    pub(super) fn of(
        program: &Program<'_>,
        scoping: &Scoping,
        is_package: &dyn Fn(&str) -> bool,
    ) -> Self {
        let find = |owners: &Owners<'_>| {
            let effect_of = |statement: &Statement<'_>| {
                let mut finder = Finder { owners, effect: None };
                finder.visit_statement(statement);
                Some((statement.span().start, finder.effect?))
            };
            program.body.iter().filter_map(effect_of).collect()
        };
        let used = program.body.iter().filter_map(|statement| match statement {
            Statement::ImportDeclaration(it) if it.specifiers.is_some() => {
                Some(it.source.value.to_string())
            }
            _ => None,
        });
        let known = owners(program, scoping, is_package);
        Self {
            at_most: find(&known),
            at_least: find(&owners(program, scoping, &|_| true)),
            used: used.collect(),
            has_state: program.source_text.contains("global")
                || program.body.iter().any(|it| known.is_state(it)),
        }
    }
}

fn owners<'a>(
    program: &Program<'_>,
    scoping: &'a Scoping,
    is_package: &dyn Fn(&str) -> bool,
) -> Owners<'a> {
    let mut owners = Owners { scoping, of_symbols: vec![Owner::File; scoping.symbols_len()] };
    for statement in &program.body {
        let Statement::ImportDeclaration(import) = statement else { continue };
        let owner = match import.source.value.as_str() {
            BUILT_IN_MODULE => Owner::Leaseflow,
            specifier if is_package(specifier) => Owner::Package,
            _ => Owner::Shared,
        };
        for specifier in import.specifiers.iter().flatten() {
            owners.of_symbols[specifier.local().symbol_id().index()] = owner;
        }
    }
    owners.spread(program);
    owners
}

/// Calls back with each name that is used.
pub(super) struct Names<F>(pub F);

impl<'a, F: FnMut(&IdentifierReference<'_>)> Visit<'a> for Names<F> {
    fn visit_identifier_reference(&mut self, name: &IdentifierReference<'a>) {
        self.0(name);
    }
}

struct Owners<'a> {
    scoping: &'a Scoping,
    of_symbols: Vec<Owner>,
}

impl Owners<'_> {
    fn of_name(&self, name: &IdentifierReference<'_>) -> Owner {
        let reference = name.reference_id.get().map(|id| self.scoping.get_reference(id));
        let Some(reference) = reference.filter(|it| it.is_value()) else { return Owner::File };
        match reference.symbol_id().filter(|it| !self.scoping.symbol_flags(*it).is_ambient()) {
            Some(symbol) => self.of_symbols[symbol.index()],
            None if BUILT_INS.split(' ').any(|it| name.name == it) => Owner::Language,
            None => Owner::Shared,
        }
    }

    /// That of the name with which a chain of members and calls begins.
    fn of_chain(&self, chain: &Expression<'_>) -> Owner {
        match chain.get_inner_expression() {
            Expression::Identifier(name) => self.of_name(name),
            Expression::CallExpression(call) => self.of_chain(&call.callee),
            other => other.get_member_expr().map_or(Owner::File, |it| self.of_chain(it.object())),
        }
    }

    fn is_state(&self, statement: &Statement<'_>) -> bool {
        let declaration = match statement {
            Statement::ExportDeclaration(export) => Some(&export.declaration),
            Statement::ExportDefaultDeclaration(_) => None,
            other if other.is_module_declaration() => return false,
            other => other.as_declaration(),
        };
        let is_fixed = |value: &Expression<'_>| {
            value.is_literal()
                || value.is_function()
                || matches!(self.of_chain(value), Owner::Leaseflow | Owner::Package)
        };
        match declaration {
            Some(Declaration::VariableDeclaration(all)) => {
                !all.kind.is_const()
                    || !all.declarations.iter().all(|it| it.init.iter().any(is_fixed))
            }
            Some(Declaration::ClassDeclaration(class)) => (class.body.body.iter())
                .any(|it| matches!(it, ClassElement::PropertyDefinition(field) if field.r#static)),
            Some(Declaration::TSNamespaceDeclaration(_)) | None => true,
            Some(_) => false,
        }
    }

    /// Makes shared whatever is declared by a statement that names something shared.
    fn spread(&mut self, program: &Program<'_>) {
        let scoping = self.scoping;
        let mut declared = vec![Vec::<SymbolId>::new(); program.body.len() + 1];
        for symbol in scoping.iter_bindings_in(scoping.root_scope_id()) {
            let start = scoping.symbol_span(symbol).start;
            declared[program.body.partition_point(|it| it.span().end <= start)].push(symbol);
        }
        let (mut users, mut left) = (vec![Vec::new(); scoping.symbols_len()], Vec::new());
        for (at, statement) in program.body.iter().enumerate() {
            let note = |name: &IdentifierReference<'_>| {
                left.extend((self.of_name(name) == Owner::Shared).then_some(at));
                let reference = name.reference_id.get().map(|id| scoping.get_reference(id));
                let symbol = reference.filter(|it| it.is_value()).and_then(|it| it.symbol_id());
                symbol.into_iter().for_each(|it| users[it.index()].push(at));
            };
            Names(note).visit_statement(statement);
        }
        let mut seen = HashSet::new();
        while let Some(at) = left.pop() {
            if seen.insert(at) {
                for symbol in &declared[at] {
                    self.of_symbols[symbol.index()] = Owner::Shared;
                    left.append(&mut users[symbol.index()]);
                }
            }
        }
    }
}

struct Finder<'a> {
    owners: &'a Owners<'a>,
    effect: Option<Effect>,
}

impl Finder<'_> {
    /// What CommonJS sets there is only its exports.
    fn is_own_module(&self, name: &IdentifierReference<'_>) -> bool {
        (name.name == "module" || name.name == "exports")
            && name.is_global_reference(self.owners.scoping)
    }

    fn change(&mut self, object: Option<&Expression<'_>>) {
        let is_own = |object: &Expression<'_>| {
            object.is_specific_member_access("module", "exports")
                || matches!(object, Expression::Identifier(name) if self.is_own_module(name))
        };
        if object.is_some_and(|it| !is_own(it) && self.owners.of_chain(it) != Owner::File) {
            self.effect = Some(Effect::Changes);
        }
    }

    fn call<'a>(&mut self, callee: &Expression<'a>, arguments: &[Argument<'a>]) {
        let arguments = arguments.iter().filter_map(Argument::as_expression);
        let method = callee.get_member_expr().and_then(|it| it.static_property_name());
        match (self.owners.of_chain(callee), method) {
            (Owner::Leaseflow | Owner::Package, _) => return,
            // The other file has effects of its own.
            _ if callee.is_specific_id("require") => return,
            (Owner::Shared, _) => self.effect = Some(Effect::Changes),
            (Owner::Language, Some(method)) if CHANGERS.contains(&method) => {
                self.change(arguments.clone().next());
            }
            (Owner::File, None) => arguments.clone().for_each(|it| self.change(Some(it))),
            (Owner::Language | Owner::File, _) => {}
        }
        for called in arguments.chain([callee]) {
            match called.get_inner_expression() {
                Expression::ArrowFunctionExpression(it) => {
                    walk::walk_arrow_function_expression(self, it);
                }
                Expression::FunctionExpression(it) => {
                    walk::walk_function(self, it, ScopeFlags::Function);
                }
                _ => {}
            }
        }
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::IdentifierReference(name) if !self.is_own_module(name) => {
                let is_shared = matches!(self.owners.of_name(name), Owner::Package | Owner::Shared);
                self.effect = self.effect.max(is_shared.then_some(Effect::Reads));
            }
            AstKind::ExpressionStatement(it)
                if self.owners.of_chain(&it.expression) == Owner::Package =>
            {
                self.effect = Some(Effect::Changes);
            }
            AstKind::CallExpression(it) => self.call(&it.callee, &it.arguments),
            AstKind::NewExpression(it) => self.call(&it.callee, &it.arguments),
            AstKind::TaggedTemplateExpression(it) => self.call(&it.tag, &[]),
            AstKind::AssignmentExpression(it) => {
                self.change(it.left.as_member_expression().map(|it| it.object()));
            }
            AstKind::UpdateExpression(it) => {
                self.change(it.argument.as_member_expression().map(|it| it.object()));
            }
            AstKind::UnaryExpression(it) if it.operator == UnaryOperator::Delete => {
                self.change(Some(&it.argument));
            }
            _ => {}
        }
    }

    fn visit_property_definition(&mut self, field: &PropertyDefinition<'a>) {
        if field.r#static {
            walk::walk_property_definition(self, field);
        }
    }

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _: &ArrowFunctionExpression<'a>) {}
}
