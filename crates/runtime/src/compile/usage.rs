//! What a file asks of other files, as far as its syntax shows.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{
    Argument, AssignmentExpression, CallExpression, Declaration, ExportAllDeclaration,
    ExportFromDeclaration, Expression, ImportDeclaration, ImportDeclarationSpecifier, Program,
    Statement, StaticMemberExpression, StringLiteral,
};
use oxc::ast_visit::{Visit, walk};

/// Stands for all of a module's exports.
pub(super) const EVERY_NAME: &str = "*";

#[derive(Default)]
pub(super) struct Usage {
    /// What it imports or requires, each with its offset. Imports of types alone are gone.
    pub specifiers: Vec<(String, u32)>,
    /// For each specifier, the exports that it names.
    pub wanted: BTreeMap<String, BTreeSet<String>>,
    /// The properties of `exports` that it names, if it is CommonJS.
    pub exported: BTreeSet<String>,
    /// The specifiers whose exports it passes on as its own, if it is CommonJS.
    pub reexported: Vec<String>,
    /// Its top-level constants that are made by a call, as a schema is.
    pub constants: Vec<String>,
    /// The line of a [generator of ids that would repeat](super::snowflakes).
    pub snowflake: Option<u32>,
    /// What it passes to `allowAtLoad`.
    pub allowed: Vec<String>,
    is_commonjs: bool,
}

impl Usage {
    pub(super) fn of(program: &Program<'_>, is_commonjs: bool) -> Self {
        let mut usage = Self { is_commonjs, ..Self::default() };
        usage.visit_program(program);
        usage.constants = program.body.iter().flat_map(constants).collect();
        usage
    }

    fn add(&mut self, specifier: &StringLiteral<'_>) -> &mut BTreeSet<String> {
        self.specifiers.push((specifier.value.to_string(), specifier.span.start));
        self.wanted.entry(specifier.value.to_string()).or_default()
    }

    fn is_exports(&self, object: &Expression<'_>) -> bool {
        let is_exports = object.is_specific_id("exports");
        self.is_commonjs && (is_exports || object.is_specific_member_access("module", "exports"))
    }
}

/// The specifier, if this is a call of `require`.
fn required(expression: &Expression<'_>) -> Option<String> {
    let Expression::CallExpression(call) = expression else { return None };
    Some(call.common_js_require()?.value.to_string())
}

fn constants(statement: &Statement<'_>) -> Vec<String> {
    let declaration = match statement {
        Statement::ExportDeclaration(export) => Some(&export.declaration),
        other => other.as_declaration(),
    };
    let Some(Declaration::VariableDeclaration(variables)) = declaration else { return Vec::new() };
    let made = variables.declarations.iter();
    let made = made.filter(|it| matches!(it.init, Some(Expression::CallExpression(_))));
    made.filter_map(|it| Some(it.id.get_identifier_name()?.to_string())).collect()
}

impl<'a> Visit<'a> for Usage {
    fn visit_import_declaration(&mut self, import: &ImportDeclaration<'a>) {
        let names = import.specifiers.iter().flatten().filter_map(|specifier| match specifier {
            ImportDeclarationSpecifier::ImportSpecifier(it) => Some(it.imported.name().to_string()),
            _ => None,
        });
        self.add(&import.source).extend(names);
    }

    fn visit_export_all_declaration(&mut self, export: &ExportAllDeclaration<'a>) {
        self.add(&export.source).insert(EVERY_NAME.to_owned());
    }

    fn visit_export_from_declaration(&mut self, export: &ExportFromDeclaration<'a>) {
        let names = export.specifiers.iter().map(|named| named.local.name().to_string());
        self.add(&export.source).extend(names);
    }

    fn visit_static_member_expression(&mut self, member: &StaticMemberExpression<'a>) {
        if self.is_exports(&member.object) {
            self.exported.insert(member.property.name.to_string());
        }
        walk::walk_static_member_expression(self, member);
    }

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        let target = assignment.left.as_member_expression().filter(|_| self.is_commonjs);
        if target.is_some_and(|it| it.is_specific_member_access("module", "exports")) {
            if let Expression::ObjectExpression(object) = &assignment.right {
                let names =
                    object.properties.iter().filter_map(|it| it.as_property()?.key.static_name());
                self.exported.extend(names.map(String::from));
            }
            self.reexported.extend(required(&assignment.right));
        }
        walk::walk_assignment_expression(self, assignment);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if call.callee_name() == Some("allowAtLoad") {
            self.allowed.extend(call.arguments.iter().filter_map(|argument| match argument {
                Argument::StringLiteral(name) => Some(name.value.trim_start_matches("./").into()),
                _ => None,
            }));
        }
        match &call.arguments[..] {
            [Argument::StringLiteral(specifier)]
                if self.is_commonjs && call.callee.is_specific_id("require") =>
            {
                self.add(specifier);
            }
            [object, Argument::StringLiteral(name), _]
                if call.callee.is_specific_member_access("Object", "defineProperty")
                    && object.as_expression().is_some_and(|object| self.is_exports(object)) =>
            {
                self.exported.insert(name.value.to_string());
            }
            // As in TypeScript's `__exportStar(require("./more"), exports)`.
            [from, to] if to.as_expression().is_some_and(|to| self.is_exports(to)) => {
                self.reexported.extend(from.as_expression().and_then(required));
            }
            _ => {}
        }
        walk::walk_call_expression(self, call);
    }
}
