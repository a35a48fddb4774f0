//! Noticing that a CommonJS file searches for other files as it runs.
//!
//! A deployment has no file system, so such a search throws, and a `catch` would go on without a
//! file that Node finds. So each step of a search ends the run, as a `require` of a computed name
//! does. `commonjs` has the steps that are calls. Those here would throw before any call is made.

use std::mem;

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{Argument, CallExpression, Expression, Program, UnaryOperator};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::semantic::{IsGlobalReference, Scoping};

/// The function that is called in place of reading what only Node has.
pub(super) const LACKING: &str = "__lacking";

/// Respells those reads, and says whether the file has any search.
pub(super) fn respell<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    scoping: &Scoping,
) -> bool {
    let mut finder = Finder { allocator, scoping, is_in_name: false, has_search: false };
    finder.visit_program(program);
    finder.has_search
}

struct Finder<'a, 's> {
    allocator: &'a Allocator,
    scoping: &'s Scoping,
    /// This is part of the name that a `require` is given.
    is_in_name: bool,
    has_search: bool,
}

impl<'a> Finder<'a, '_> {
    fn is_global(&self, expression: &Expression<'_>, names: &[&str]) -> bool {
        matches!(expression, Expression::Identifier(it)
            if names.contains(&it.name.as_str()) && it.is_global_reference(self.scoping))
    }

    fn lack(&mut self, expression: &mut Expression<'a>, what: &str) {
        if let Expression::Identifier(it) = expression {
            it.name = self.allocator.alloc_str(&format!("{LACKING}({what:?})")).into();
            self.has_search = true;
        }
    }
}

impl<'a> VisitMut<'a> for Finder<'a, '_> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        // To ask whether this is Node is no search.
        if matches!(expression, Expression::UnaryExpression(it)
            if it.operator == UnaryOperator::Typeof && it.argument.is_identifier_reference())
        {
            return;
        }
        let names = ["__dirname", "__filename", "process"];
        let names = if self.is_in_name { &names[..] } else { &names[..2] };
        match names.iter().find(|name| self.is_global(expression, &[name])) {
            Some(name) => self.lack(expression, name),
            None => walk_mut::walk_expression(self, expression),
        }
    }

    fn visit_call_expression(&mut self, call: &mut CallExpression<'a>) {
        let mut loads = self.is_global(&call.callee, &["require"]);
        if let Expression::StaticMemberExpression(method) = &mut call.callee
            && ["require", "resolve"].contains(&method.property.name.as_str())
        {
            loads = self.is_global(&method.object, &["module", "require"]);
            // As in `require.main.require(name)`.
            if let Expression::StaticMemberExpression(other) = &mut method.object
                && ["main", "parent"].contains(&other.property.name.as_str())
                && self.is_global(&other.object, &["module", "require"])
            {
                self.lack(&mut other.object, "another file's require");
            }
        }
        // As a plain `require`, one of a fixed name brings its file into the deployment.
        if let Expression::StaticMemberExpression(method) = &mut call.callee
            && loads
            && method.property.name == "require"
        {
            call.callee = method.object.take_in(&AstBuilder::new(self.allocator));
            if let Expression::Identifier(it) = &mut call.callee {
                it.name = "require".into();
            }
        }
        self.has_search |= loads && !matches!(call.arguments[..], [Argument::StringLiteral(_)]);
        let is_in_name = self.is_in_name || loads;
        let was_in_name = mem::replace(&mut self.is_in_name, is_in_name);
        walk_mut::walk_call_expression(self, call);
        self.is_in_name = was_in_name;
    }
}
