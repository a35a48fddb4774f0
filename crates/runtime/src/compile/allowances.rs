//! Finding the packages and files that are passed to `allowAtLoad` in literal strings.

use std::collections::BTreeSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{Argument, Program};
use oxc::ast_visit::Visit;

use super::unit::Unit;

/// Those that one file names.
#[derive(Default)]
pub(super) struct Allowances(Vec<String>);

impl Allowances {
    pub(super) fn of(program: &Program<'_>) -> Self {
        let mut found = Self::default();
        found.visit_program(program);
        found
    }
}

/// Those that any file names.
pub(super) fn allowed(units: &[Unit]) -> BTreeSet<&str> {
    units.iter().flat_map(|it| &it.allowances.0).map(String::as_str).collect()
}

impl<'a> Visit<'a> for Allowances {
    fn enter_node(&mut self, node: AstKind<'a>) {
        if let AstKind::CallExpression(call) = node
            && call.callee_name() == Some("allowAtLoad")
        {
            self.0.extend(call.arguments.iter().filter_map(|argument| match argument {
                Argument::StringLiteral(name) => Some(name.value.trim_start_matches("./").into()),
                _ => None,
            }));
        }
    }
}
