//! Whether a file reads `default` from a namespace that it imports.
//!
//! Without `esModuleInterop`, `tsc` gives a namespace of JSON or CommonJS no such member. A file
//! that asks for it was written for namespaces that have one.

use oxc::ast::AstKind;
use oxc::ast::ast::{BindingPattern, Expression, Program};
use oxc::ast_visit::Visit;

pub(super) fn is_read(program: &Program<'_>) -> bool {
    let mut finder = Finder::default();
    finder.visit_program(program);
    finder.namespaces.iter().any(|it| finder.holders.contains(it))
}

#[derive(Default)]
struct Finder<'a> {
    namespaces: Vec<&'a str>,
    /// The variables whose `default` is read.
    holders: Vec<&'a str>,
}

fn holder_in<'a>(node: AstKind<'a>) -> Option<&'a Expression<'a>> {
    match node {
        AstKind::StaticMemberExpression(it) if it.property.name == "default" => Some(&it.object),
        AstKind::ComputedMemberExpression(it) => {
            it.expression.is_specific_string_literal("default").then_some(&it.object)
        }
        AstKind::VariableDeclarator(it) if let BindingPattern::ObjectPattern(names) = &it.id => {
            let mut keys = names.properties.iter().map(|it| &it.key);
            it.init.as_ref().filter(|_| keys.any(|it| it.is_specific_static_name("default")))
        }
        _ => None,
    }
}

impl<'a> Visit<'a> for Finder<'a> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        if let AstKind::ImportNamespaceSpecifier(it) = node {
            self.namespaces.push(it.local.name.as_str());
        }
        let holder = holder_in(node).and_then(Expression::get_identifier_reference);
        self.holders.extend(holder.map(|it| it.name.as_str()));
    }
}
