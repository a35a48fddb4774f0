//! Where oxc, without a warning, would give namespaces and enums another meaning than `tsc` does.
//!
//! oxc compiles each block of a namespace by itself, so the blocks do not see each other's exports.
//! That is refused. `enums` has what can be mended.

use std::collections::BTreeSet;
use std::mem;

use oxc::ast::ast::{
    Declaration, IdentifierReference, Program, Statement, TSEnumDeclaration, TSEnumMemberName,
    TSNamespaceDeclaration, TSNamespaceDeclarationBody,
};
use oxc::ast_visit::{Visit, walk};
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::Span;

/// For a program that has not been transformed.
pub(super) fn check(program: &Program<'_>, scoping: &Scoping, erases_enums: bool) -> Diagnostics {
    let (exports, open, hidden_member, flaws) = Default::default();
    let mut checker = Checker { scoping, erases_enums, exports, open, hidden_member, flaws };
    checker.collect("", &program.body);
    checker.visit_program(program);
    checker.flaws
}

struct Checker<'a> {
    scoping: &'a Scoping,
    erases_enums: bool,
    /// The full name of each value that a namespace exports.
    exports: BTreeSet<String>,
    /// The full name and the extent of each block around this point, outermost first.
    open: Vec<(String, Span)>,
    /// A member that has the name of the enum around this point. oxc takes it for the enum.
    hidden_member: Option<String>,
    flaws: Diagnostics,
}

impl Checker<'_> {
    /// `prefix` is empty at the top level, and otherwise ends in a dot.
    fn collect(&mut self, prefix: &str, block: &[Statement<'_>]) {
        for statement in block {
            let (declaration, is_exported) = match statement {
                Statement::ExportDeclaration(export) => (Some(&export.declaration), true),
                other => (other.as_declaration(), false),
            };
            match declaration {
                Some(Declaration::TSNamespaceDeclaration(namespace)) => {
                    self.collect_namespace(prefix, namespace, is_exported);
                }
                Some(Declaration::VariableDeclaration(variables)) if is_exported => {
                    let patterns = variables.declarations.iter().map(|it| &it.id);
                    for id in patterns.flat_map(|it| it.get_binding_identifiers()) {
                        self.add(prefix, id.symbol_id(), id.span);
                    }
                }
                Some(Declaration::TSEnumDeclaration(it))
                    if it.r#const && self.erases_enums && is_exported && !prefix.is_empty() =>
                {
                    let message = format!(
                        "tsc would leave the const enum {prefix}{} out of its namespace, and here \
                         it would be a member; set isolatedModules in tsconfig.json, or remove `const`",
                        it.id.name
                    );
                    self.refuse(it.id.span, message);
                }
                Some(other) if is_exported => {
                    other.id().into_iter().for_each(|id| self.add(prefix, id.symbol_id(), id.span));
                }
                _ => {}
            }
        }
    }

    fn collect_namespace(
        &mut self,
        prefix: &str,
        namespace: &TSNamespaceDeclaration<'_>,
        is_exported: bool,
    ) {
        if is_exported {
            self.add(prefix, namespace.id.symbol_id(), namespace.id.span);
        }
        let prefix = format!("{prefix}{}.", namespace.id.name);
        match &namespace.body {
            TSNamespaceDeclarationBody::TSModuleBlock(block) => self.collect(&prefix, &block.body),
            TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => {
                self.collect_namespace(&prefix, inner, true);
            }
        }
    }

    fn add(&mut self, prefix: &str, symbol: SymbolId, span: Span) {
        let flags = self.scoping.symbol_flags(symbol);
        if prefix.is_empty() || !flags.is_value() {
            return;
        }
        let name = format!("{prefix}{}", self.scoping.symbol_name(symbol));
        let is_first_in_block = self.scoping.symbol_span(symbol) == span;
        if !self.exports.insert(name.clone()) && flags.is_enum() && is_first_in_block {
            self.refuse(span, format!("{name} is in two blocks of its namespace; join them"));
        }
    }

    fn refuse(&mut self, span: Span, message: String) {
        self.flaws.push(OxcDiagnostic::error(message).with_label(span));
    }
}

impl<'a> Visit<'a> for Checker<'_> {
    fn visit_ts_namespace_declaration(&mut self, namespace: &TSNamespaceDeclaration<'a>) {
        if namespace.declare {
            return;
        }
        let outer = self.open.last().map_or("", |(prefix, _)| prefix);
        let inside = Span::new(namespace.id.span.end, namespace.span.end);
        self.open.push((format!("{outer}{}.", namespace.id.name), inside));
        walk::walk_ts_namespace_declaration(self, namespace);
        self.open.pop();
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let reference = identifier.reference_id.get().map(|id| self.scoping.get_reference(id));
        let Some(reference) = reference.filter(|it| it.is_value()) else { return };
        if self.hidden_member.as_deref() == Some(&*identifier.name) {
            let what = "is both this enum and one of its members; rename one";
            self.refuse(identifier.span, format!("{} {what}", identifier.name));
        }
        // What a block only declares is made elsewhere, and leaves no variable in it.
        let symbol =
            reference.symbol_id().filter(|it| !self.scoping.symbol_flags(*it).is_ambient());
        let declared = symbol.map(|symbol| self.scoping.symbol_span(symbol));
        let missed = (self.open.iter().rev())
            .take_while(|(_, block)| !declared.is_some_and(|it| block.contains_inclusive(it)))
            .map(|(prefix, _)| format!("{prefix}{}", identifier.name))
            .find(|name| self.exports.contains(name));
        if let Some(name) = missed {
            let what = "is from another block of its namespace";
            self.refuse(identifier.span, format!("{} {what}; write {name}", identifier.name));
        }
    }

    fn visit_ts_enum_member_name(&mut self, name: &TSEnumMemberName<'a>) {
        if let TSEnumMemberName::String(name) | TSEnumMemberName::ComputedString(name) = name
            && name.lone_surrogates
        {
            self.refuse(name.span, "this name has half of a surrogate pair; rename it".to_owned());
        }
    }

    fn visit_ts_enum_declaration(&mut self, declaration: &TSEnumDeclaration<'a>) {
        if declaration.declare && declaration.r#const {
            let references = self.scoping.get_resolved_references(declaration.id.symbol_id());
            if references.into_iter().any(|it| it.is_value()) {
                let what = "has no values, since types are removed one file at a time";
                let message = format!("{} {what}; remove `declare`", declaration.id.name);
                self.refuse(declaration.id.span, message);
            }
        }
        let name = declaration.id.name.as_str();
        let is_hidden = declaration.body.members.iter().any(|it| it.id.static_name() == name);
        let outer = mem::replace(&mut self.hidden_member, is_hidden.then(|| name.to_owned()));
        walk::walk_ts_enum_declaration(self, declaration);
        self.hidden_member = outer;
    }
}
