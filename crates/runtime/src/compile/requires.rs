//! When a file's calls of `require` are made, and which of them no deployment can answer.

use std::collections::BTreeMap;

use oxc::ast::AstKind;
use oxc::ast::ast::{Argument, CallExpression, Expression, Program};
use oxc::ast_visit::Visit;
use oxc::semantic::{IsGlobalReference, Scoping};
use oxc::span::GetSpan;

const COMPUTED: &str = "`require` needs a name in quotes, or its file is not in the deployment; \
    require each file by name, and choose among them";
const IN_MODULE: &str = "only CommonJS files have `require`; use `import`";

#[derive(Clone, Copy)]
pub(super) struct Require {
    /// The offset of the top-level statement that it is in.
    pub statement: u32,
    /// It is made whenever that statement runs, and as that begins.
    pub is_certain: bool,
}

#[derive(Default)]
pub(super) struct Requires {
    /// By the offset of each one's specifier.
    pub calls: BTreeMap<u32, Require>,
    /// One that could work in Node, and why it would throw here. A `catch` would hide that.
    pub unmet: Option<(u32, &'static str)>,
}

impl Requires {
    /// For a program that Node would run as CommonJS. `is_lost` says if a name works only there.
    pub(super) fn of(
        program: &Program<'_>,
        scoping: &Scoping,
        is_lost: &dyn Fn(&str) -> bool,
    ) -> Self {
        let mut finder =
            Finder { scoping, is_lost, statement: 0, depth: 0, found: Self::default() };
        for statement in &program.body {
            finder.statement = statement.span().start;
            finder.visit_statement(statement);
        }
        finder.found
    }
}

struct Finder<'a> {
    scoping: &'a Scoping,
    is_lost: &'a dyn Fn(&str) -> bool,
    statement: u32,
    /// How many of the nodes around this one may put it off.
    depth: u32,
    found: Requires,
}

impl Finder<'_> {
    fn note(&mut self, call: &CallExpression<'_>) {
        let Expression::Identifier(callee) = &call.callee else { return };
        if callee.name != "require" {
            return;
        }
        let fault = match &call.arguments[..] {
            [Argument::StringLiteral(name)] => {
                let require = Require { statement: self.statement, is_certain: self.depth == 0 };
                self.found.calls.insert(name.span.start, require);
                (self.is_lost)(&name.value).then_some(IN_MODULE)
            }
            _ => Some(COMPUTED),
        };
        if callee.is_global_reference(self.scoping) {
            self.found.unmet = self.found.unmet.or(fault.map(|it| (call.span.start, it)));
        }
    }
}

fn may_put_off(node: AstKind<'_>) -> bool {
    node.is_function_like()
        || node.is_iteration_statement()
        || matches!(node, AstKind::AssignmentExpression(it) if it.operator.is_logical())
        || matches!(
            node,
            AstKind::AssignmentPattern(_)
                | AstKind::BlockStatement(_)
                | AstKind::ChainExpression(_)
                | AstKind::ClassBody(_)
                | AstKind::ConditionalExpression(_)
                | AstKind::IfStatement(_)
                | AstKind::LogicalExpression(_)
                | AstKind::SequenceExpression(_)
                | AstKind::SwitchStatement(_)
        )
}

impl<'a> Visit<'a> for Finder<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        self.depth += u32::from(may_put_off(node));
        if let AstKind::CallExpression(call) = node {
            self.note(call);
        }
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.depth -= u32::from(may_put_off(node));
    }
}
