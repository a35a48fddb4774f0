//! Refusing to pass on a name of a CommonJS file whose value may change later.
//!
//! `tsc`'s CommonJS reads such a name at each use. An ES module can export only variables, so here
//! its importers would keep the value that it had once its file had run.

use std::collections::BTreeSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Argument, AssignmentExpression, CallExpression, Expression, FunctionBody, IdentifierReference,
    MethodDefinitionKind, ObjectProperty, Program, PropertyKind, SimpleAssignmentTarget, Statement,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::{GetSpan, Span};

use super::commonjs::exported_names;
use super::order::Place;
use super::unit::{Format, Unit, Units, by_name};
use super::usage::EVERY_NAME;

/// What a getter gives.
enum Read {
    Variable(String),
    Member(String),
    Unknown,
}

/// The names that a file may assign once it has loaded, as far as its syntax shows.
#[derive(Default)]
pub(super) struct Assignments {
    /// Properties that its functions assign, on objects that outlive them.
    members: BTreeSet<String>,
    variables: BTreeSet<String>,
    /// Properties that it assigns at any time, on what it has imported.
    imported: BTreeSet<String>,
    getters: Vec<(String, Read)>,
    /// Properties that its functions assign on their own parameters and variables.
    local_members: BTreeSet<String>,
    /// It lets its exports, or a `this`, get into such a parameter or variable.
    lets_exports_go: bool,
    /// One of its functions passes its exports to another, which may assign a computed name.
    passes_exports: bool,
}

impl Assignments {
    /// For a program that has been transformed.
    pub(super) fn of(program: &Program<'_>, scoping: &Scoping) -> Self {
        let (ancestors, functions, exports, required, found) = Default::default();
        let mut finder = Finder { scoping, ancestors, functions, exports, required, found };
        // Twice, since `module.exports = api` may come below what assigns to `api`.
        finder.visit_program(program);
        finder.found = Self::default();
        finder.visit_program(program);
        finder.found
    }
}

/// The first export that passes on such a name, and what to say of it.
pub(super) fn stale(units: &[Unit]) -> Option<(Place, String)> {
    let all = by_name(units);
    let stale_in = |unit: &Unit| {
        let stars = unit.loading.exports.stars().map(|it| (it, None));
        let mut passed =
            unit.loading.enums.passed_on().map(|(from, it)| (from, Some(it))).chain(stars);
        passed.find_map(|(specifier, name)| {
            let file = unit.file_of(specifier)?;
            let from = Some(all[file.as_str()]).filter(|it| it.format == Format::CommonJs)?;
            let names = name.map_or_else(|| exported_names(from, &all), |it| [it.clone()].into());
            let name = names.into_iter().find(|it| may_change(&all, from, it))?;
            let is_it = |it: &&(String, u32)| unit.module.imports.get(&it.0) == Some(file);
            let message = name + &advice(specifier);
            Some((unit.usage.specifiers.iter().find(is_it)?.1, message))
        })
    };
    let mut commonjs_by_tsc = units.iter().enumerate().filter(|it| it.1.loading.is_in_place);
    commonjs_by_tsc.find_map(|(number, unit)| stale_in(unit).map(|(at, why)| ((number, at), why)))
}

/// Follows a name that may be stale.
pub(super) fn advice(specifier: &str) -> String {
    format!(
        " of \"{specifier}\" may be assigned after that file has loaded, and this export would keep \
         its first value; import it from \"{specifier}\" where it is used"
    )
}

/// The names of a CommonJS file that `unit` exports again.
pub(super) fn passed_on(unit: &Unit, file: &str, all: &Units<'_>) -> BTreeSet<String> {
    let is_it = |specifier: &String| unit.file_of(specifier).is_some_and(|it| it == file);
    let named = unit.loading.enums.passed_on().filter(|it| is_it(it.0)).map(|it| it.1.clone());
    let starred = unit.loading.exports.stars().any(is_it).then(|| exported_names(all[file], all));
    named.chain(starred.into_iter().flatten()).collect()
}

/// Whether a helper, in this file or in one that it requires, may assign `name` on its exports.
fn may_assign_through_helper(units: &Units<'_>, file: &Unit, name: &str) -> bool {
    let own = &file.loading.assignments;
    let may_compute = own.passes_exports && name != "default";
    let required = file.module.imports.values().map(|it| &units[it.as_str()].loading.assignments);
    own.lets_exports_go
        && required.chain([own]).any(|it| {
            it.local_members.contains(name) || may_compute && it.local_members.contains(EVERY_NAME)
        })
}

fn may_change<'a>(units: &Units<'a>, file: &'a Unit, name: &'a str) -> bool {
    let (mut seen, mut left) = (BTreeSet::new(), vec![(file, name)]);
    while let Some((unit @ Unit { module, usage, loading, format, .. }, name)) = left.pop() {
        if !seen.insert((&module.name, name)) {
            continue;
        }
        let has_it = |names: &BTreeSet<String>| names.contains(name) || names.contains(EVERY_NAME);
        let assigns_it = |it: &&Unit| {
            has_it(&it.loading.assignments.imported)
                && it.module.imports.values().any(|it| *it == module.name)
        };
        let own = &loading.assignments;
        let assigned = if *format == Format::CommonJs { &own.members } else { &own.variables };
        let is_helped = *format == Format::CommonJs && may_assign_through_helper(units, unit, name);
        if has_it(assigned) || is_helped || units.values().any(assigns_it) {
            return true;
        }
        let reexported = usage.reexported.iter().filter_map(|it| module.imports.get(it));
        left.extend(reexported.map(|it| (units[it.as_str()], name)));
        // Babel's `export *` gives each name of what it requires a getter, by a computed key.
        if own.getters.iter().any(|it| it.0 == EVERY_NAME) {
            left.extend(module.imports.values().map(|it| (units[it.as_str()], name)));
        }
        for (_, read) in own.getters.iter().filter(|it| it.0 == name) {
            match read {
                Read::Variable(variable) if !own.variables.contains(variable) => {}
                Read::Member(member) if !own.members.contains(member) => {
                    left.extend(module.imports.values().map(|it| (units[it.as_str()], &**member)));
                }
                _ => return true,
            }
        }
    }
    false
}

struct Finder<'a, 'b> {
    scoping: &'b Scoping,
    ancestors: Vec<AstKind<'a>>,
    /// Those around this node that may be called later, and whether each is a constructor.
    functions: Vec<(Span, bool)>,
    /// The variables that hold `module.exports`, and those that hold what `require` gave.
    exports: BTreeSet<SymbolId>,
    required: BTreeSet<SymbolId>,
    found: Assignments,
}

fn read_by(function: &Expression<'_>) -> Read {
    match function {
        Expression::FunctionExpression(it) => read_in(it.body.as_deref()),
        Expression::ArrowFunctionExpression(it) => read(it.get_expression()),
        _ => Read::Unknown,
    }
}

fn read_in(body: Option<&FunctionBody<'_>>) -> Read {
    match body.map(|it| &it.statements[..]) {
        Some([Statement::ReturnStatement(it)]) => read(it.argument.as_ref()),
        _ => Read::Unknown,
    }
}

fn read(value: Option<&Expression<'_>>) -> Read {
    match value {
        Some(Expression::Identifier(name)) => Read::Variable(name.name.to_string()),
        Some(Expression::StaticMemberExpression(it)) if is_plain(&it.object) => {
            Read::Member(it.property.name.to_string())
        }
        _ => Read::Unknown,
    }
}

/// As `a.default` and `require("a")` are, in the getters that compilers write.
fn is_plain(object: &Expression<'_>) -> bool {
    object.is_identifier_reference() || matches!(object, Expression::CallExpression(_))
}

impl<'a> Finder<'a, '_> {
    fn symbol(&self, value: &Expression<'_>) -> Option<SymbolId> {
        self.scoping
            .get_reference(value.get_identifier_reference()?.reference_id.get()?)
            .symbol_id()
    }

    fn is_exports(&self, value: &Expression<'_>) -> bool {
        let value = value.without_parentheses();
        value.is_specific_id("exports")
            || value.is_specific_member_access("module", "exports")
            || self.symbol(value).is_some_and(|it| self.exports.contains(&it))
            || matches!(value, Expression::AssignmentExpression(it) if sets_exports(it))
    }

    fn is_imported(&self, value: &Expression<'_>) -> bool {
        let is_import =
            |it| self.required.contains(&it) || self.scoping.symbol_flags(it).is_import();
        value.is_require_call() || self.symbol(value).is_some_and(is_import)
    }

    fn is_local(&self, symbol: Option<SymbolId>, function: Span) -> bool {
        symbol.is_some_and(|it| function.contains_inclusive(self.scoping.symbol_span(it)))
    }

    /// `None` is a name that is computed.
    fn assign_member(&mut self, object: &Expression<'_>, name: Option<&str>) {
        if self.is_imported(object) {
            self.found.imported.insert(name.unwrap_or(EVERY_NAME).to_owned());
        }
        let Some(&(function, is_constructor)) = self.functions.last() else { return };
        let may_be_exports = match object {
            _ if self.is_exports(object) => true,
            Expression::ThisExpression(_) => !is_constructor && name.is_some(),
            _ => name.is_some() && !self.is_local(self.symbol(object), function),
        };
        let names = match object {
            _ if may_be_exports => &mut self.found.members,
            Expression::ThisExpression(_) if is_constructor => return,
            _ => &mut self.found.local_members,
        };
        names.insert(name.unwrap_or(EVERY_NAME).to_owned());
    }

    /// Notes where the exports go, unless `value` is something else, or only a member is used.
    fn use_value(&mut self, value: &Expression<'_>) {
        let is_constructor = self.functions.last().is_some_and(|it| it.1);
        let is_this = matches!(value, Expression::ThisExpression(_));
        if !(self.is_exports(value) || is_this && !is_constructor) {
            return;
        }
        let is_called_later = !self.functions.is_empty();
        match self.ancestors.last() {
            Some(AstKind::CallExpression(call)) if call.callee.span() != value.span() => {
                let object = call.callee.get_member_expr().map(|it| it.object());
                if object.is_some_and(|it| it.is_specific_id("Object") || it.is_specific_id("JSON"))
                {
                    return;
                }
                self.found.passes_exports |= is_called_later && !is_this;
            }
            Some(
                AstKind::StaticMemberExpression(_)
                | AstKind::ComputedMemberExpression(_)
                | AstKind::CallExpression(_)
                | AstKind::UnaryExpression(_)
                | AstKind::BinaryExpression(_)
                | AstKind::ExpressionStatement(_),
            ) => return,
            Some(AstKind::AssignmentExpression(it)) if sets_exports(it) => return,
            _ => {}
        }
        self.found.lets_exports_go = true;
    }

    fn assign_variable(&mut self, name: &IdentifierReference<'_>) {
        let reference = name.reference_id.get().map(|it| self.scoping.get_reference(it));
        if let Some(reference) = reference.filter(|it| it.is_write())
            && let Some(&(function, _)) = self.functions.last()
            && !self.is_local(reference.symbol_id(), function)
        {
            self.found.variables.insert(name.name.to_string());
        }
    }

    fn call(&mut self, call: &CallExpression<'_>) {
        let Some(target) = call.arguments.first().and_then(Argument::as_expression) else { return };
        let name = match call.arguments.get(1) {
            Some(Argument::StringLiteral(name)) => Some(name.value.as_str()),
            _ => None,
        };
        let is_built_in =
            |of| call.callee.get_member_expr().is_some_and(|it| it.object().is_specific_id(of));
        match call.callee_name() {
            // A compiler's helpers define names as the file loads, by computed keys.
            Some("defineProperty") if name.is_none() => {}
            Some("assign" | "defineProperty") if is_built_in("Object") => {
                self.assign_member(target, name)
            }
            Some("set" | "deleteProperty") if is_built_in("Reflect") => {
                self.assign_member(target, name)
            }
            _ => {}
        }
    }

    fn property(&mut self, property: &ObjectProperty<'_>) {
        let Some(key) = property.key.static_name() else { return };
        let call = self.ancestors.iter().rev().nth(1).and_then(|it| it.as_call_expression());
        let name = match call.map(|it| (it.callee_name(), it.arguments.get(1))) {
            _ if property.kind == PropertyKind::Get => key.to_string(),
            Some((Some("defineProperty"), Some(Argument::StringLiteral(name)))) if key == "get" => {
                name.value.to_string()
            }
            Some((Some("defineProperty"), Some(_))) if key == "get" => EVERY_NAME.to_owned(),
            // As esbuild and swc list a module's exports.
            Some((Some("__export" | "_export"), _)) => key.to_string(),
            _ => return,
        };
        self.found.getters.push((name, read_by(&property.value)));
    }

    /// Whether the function that is being entered is called where it stands, or is given to one that is.
    fn runs_at_once(&self) -> bool {
        let is_between = |it: &&AstKind<'_>| {
            matches!(it, AstKind::ParenthesizedExpression(_) | AstKind::StaticMemberExpression(_))
        };
        let call = self
            .ancestors
            .iter()
            .rfind(|it| !is_between(it))
            .and_then(|it| it.as_call_expression());
        call.is_some_and(|it| {
            let callee =
                it.callee.get_member_expr().filter(|it| it.static_property_name() == Some("call"));
            callee.map_or(&it.callee, |it| it.object()).without_parentheses().is_function()
        })
    }
}

fn sets_exports(assignment: &AssignmentExpression<'_>) -> bool {
    let target = assignment.left.as_member_expression();
    target.is_some_and(|it| it.is_specific_member_access("module", "exports"))
}

impl<'a> Visit<'a> for Finder<'a, '_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::Function(_) | AstKind::ArrowFunctionExpression(_) if !self.runs_at_once() => {
                let method = self.ancestors.last().and_then(|it| it.as_method_definition());
                let is_constructor = method.is_some_and(|it| it.kind.is_constructor());
                self.functions.push((node.span(), is_constructor));
            }
            AstKind::VariableDeclarator(it) if let Some(value) = &it.init => {
                let symbol = it.id.get_binding_identifier().and_then(|it| it.symbol_id.get());
                self.exports.extend(symbol.filter(|_| self.is_exports(value)));
                self.required.extend(symbol.filter(|_| self.is_imported(value)));
            }
            AstKind::AssignmentExpression(it) if sets_exports(it) => {
                self.exports.extend(self.symbol(&it.right));
            }
            AstKind::UnaryExpression(it) if it.operator.is_delete() => {
                let member = it.argument.get_member_expr();
                member.inspect(|it| self.assign_member(it.object(), it.static_property_name()));
            }
            AstKind::IdentifierReference(name) => self.assign_variable(name),
            AstKind::CallExpression(call) => self.call(call),
            AstKind::ObjectProperty(property) => self.property(property),
            AstKind::MethodDefinition(it) if it.kind == MethodDefinitionKind::Get => {
                let name = it.key.static_name().map(String::from);
                self.found
                    .getters
                    .extend(name.map(|name| (name, read_in(it.value.body.as_deref()))));
            }
            _ => {}
        }
        self.ancestors.push(node);
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.ancestors.pop();
        self.functions.pop_if(|it| node.is_function_like() && it.0 == node.span());
    }

    fn visit_expression(&mut self, value: &Expression<'a>) {
        self.use_value(value);
        walk::walk_expression(self, value);
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        let member = target.as_member_expression();
        member.inspect(|it| self.assign_member(it.object(), it.static_property_name()));
        walk::walk_simple_assignment_target(self, target);
    }
}
