//! Reading one file for its changes, and for the rules that say which of those last.

use std::collections::{HashMap, HashSet};

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Argument, AssignmentExpression, AssignmentOperator, AssignmentTarget,
    AssignmentTargetMaybeDefault, AssignmentTargetProperty, BindingPattern, CallExpression,
    Expression, FormalParameters, IdentifierReference, ImportDeclarationSpecifier,
    MethodDefinitionKind, Program, SimpleAssignmentTarget,
};
use oxc::ast_visit::Visit;
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::{GetSpan, Span};

use super::places::{
    DEPTH_MAX, Names, Path, as_call, as_member, is_comparison, method, parameter_of, result_of,
};
use super::{Change, Counters, Fact, Flow, FlowKind};

/// Methods that are done with their callback when they return.
const CALLING_BACK: [&str; 15] = [
    "forEach",
    "map",
    "flatMap",
    "filter",
    "reduce",
    "some",
    "every",
    "find",
    "findIndex",
    "sort",
    "from",
    "groupBy",
    "replace",
    "replaceAll",
    "step",
];
const GROWING: [&str; 4] = ["push", "unshift", "add", "set"];
const DRAWING: [&str; 3] = ["pop", "shift", "splice"];
/// How many parameters are followed through another name of their function.
const ALIASED_PARAMETERS: usize = 4;

pub(super) fn find(program: &Program<'_>, scoping: &Scoping, file: &str) -> Counters {
    let mut finder = Finder {
        names: Names { scoping, file, source: program.source_text },
        ancestors: Vec::new(),
        frames: vec![Frame::new(Fact::Always, Vec::new())],
        keepers: vec![Vec::new()],
        classes: Vec::new(),
        homes: HashMap::new(),
        constants: HashSet::new(),
        found: Counters::default(),
    };
    // Twice, since a function may use a variable that is declared below it.
    finder.visit_program(program);
    finder.found = Counters::default();
    finder.visit_program(program);
    finder.found
}

/// The top level or a function, with the callbacks that end before it does.
struct Frame {
    /// What it makes may outlive a run's functions if this is true.
    kept: Fact,
    /// Its `this` lasts if any of these is true.
    this: Vec<Fact>,
    span: Span,
    names: Vec<String>,
    /// What it adds to, as changes that count if it also reads their size.
    grown: Vec<(Path, Change)>,
    measured: HashSet<Path>,
    /// Its calls of `next()`, which count if it takes an iterator's `value`.
    advanced: Vec<Change>,
    takes_value: bool,
}

impl Frame {
    fn new(kept: Fact, this: Vec<Fact>) -> Self {
        let (names, grown, measured, advanced) = Default::default();
        Self {
            kept,
            this,
            span: Span::default(),
            names,
            grown,
            measured,
            advanced,
            takes_value: false,
        }
    }
}

struct Finder<'a, 'b> {
    names: Names<'b>,
    ancestors: Vec<AstKind<'a>>,
    frames: Vec<Frame>,
    /// For each ancestor: what is mentioned within it is kept if any of these is true.
    keepers: Vec<Vec<Fact>>,
    /// For each class around this node, when its instances are kept.
    classes: Vec<Fact>,
    /// The `kept` of the frame that declares each variable.
    homes: HashMap<SymbolId, Fact>,
    /// The variables that hold only a literal, and so no object.
    constants: HashSet<SymbolId>,
    found: Counters,
}

fn is_definition(node: Option<AstKind<'_>>) -> bool {
    matches!(node, Some(AstKind::CallExpression(call))
        if matches!(call.callee_name(), Some("workflow" | "query")) && call.callee.is_identifier_reference())
}

/// Whether a call is a collection's own read. A repository's `get(tx, id)` only shares its name.
fn gives_what_is_held(method: &str, arguments: &[Argument<'_>]) -> bool {
    matches!(method, "get" | "at" | "find" | "values" | "entries")
        && arguments.len() <= 1
        && !arguments.iter().filter_map(Argument::as_expression).any(|it| it.is_specific_id("tx"))
}

/// Whether this is a new array, though what it holds may last.
fn is_listing(value: &Expression<'_>) -> bool {
    as_call(value).and_then(method).is_some_and(|(object, name)| {
        object.is_specific_id("Object") && matches!(name, "values" | "entries")
    })
}

impl<'a> Finder<'a, '_> {
    fn frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("the top level has one")
    }

    /// 1 is the parent of the node that is being entered.
    fn ancestor(&self, levels_up: usize) -> Option<AstKind<'a>> {
        let ancestors = self.ancestors.iter().rev();
        ancestors
            .filter(|it| !matches!(it, AstKind::ParenthesizedExpression(_)))
            .nth(levels_up - 1)
            .copied()
    }

    fn imply(&mut self, any_of: impl IntoIterator<Item = Fact>, then: Fact) {
        self.found.rules.extend(any_of.into_iter().map(|given| [given, then.clone()]));
    }

    fn keepers(&self) -> Vec<Fact> {
        self.keepers.last().cloned().unwrap_or_default()
    }

    fn keep(&mut self, name: String) {
        self.imply(self.keepers(), Fact::Kept(name));
    }

    /// When the variable itself outlives this function.
    fn variable_lasts(&self, name: &IdentifierReference<'_>) -> Vec<Fact> {
        let home = self.names.symbol(name).and_then(|it| self.homes.get(&it));
        let home = home.unwrap_or(&Fact::Always);
        let is_own = self.frames.len() > 1 && self.frames.last().is_some_and(|it| it.kept == *home);
        Vec::from_iter((!is_own).then(|| home.clone()))
    }

    /// When the object that an expression gives outlives this function.
    fn value_lasts(&self, value: &Expression<'_>, depth: usize) -> Vec<Fact> {
        let of = |value: &Expression<'_>| self.value_lasts(value, depth + 1);
        match value.without_parentheses() {
            _ if depth > DEPTH_MAX => Vec::new(),
            Expression::Identifier(name) => match self.names.symbol(name) {
                Some(symbol) if self.constants.contains(&symbol) => Vec::new(),
                None if name.name == "undefined" => Vec::new(),
                _ => {
                    let alias = Fact::Lasts(self.names.of_variable(name));
                    [self.variable_lasts(name), vec![alias]].concat()
                }
            },
            Expression::ThisExpression(_) => self.frames[self.frames.len() - 1].this.clone(),
            // In `tx.get(key) ?? EMPTY`, the count is in the key.
            Expression::LogicalExpression(it) if as_call(&it.left).is_some() => of(&it.left),
            Expression::LogicalExpression(it) => [of(&it.left), of(&it.right)].concat(),
            Expression::ConditionalExpression(it) => {
                [of(&it.consequent), of(&it.alternate)].concat()
            }
            Expression::AssignmentExpression(it) => it
                .left
                .as_simple_assignment_target()
                .map(|it| self.target(it).1)
                .unwrap_or_default(),
            other if let Some(member) = as_member(other) => match member.static_property_name() {
                Some("constructor") => vec![Fact::Always],
                _ => of(member.object()),
            },
            other => as_call(other).map(|call| self.result_lasts(call, depth)).unwrap_or_default(),
        }
    }

    fn result_lasts(&self, call: &CallExpression<'_>, depth: usize) -> Vec<Fact> {
        let Some(callee) = self.names.of_callee(&call.callee) else { return Vec::new() };
        let result = Fact::Lasts(result_of(&callee));
        let Some((object, name)) = method(call) else { return vec![result] };
        let first = call.arguments.first().and_then(Argument::as_expression);
        let object = first.filter(|_| object.is_specific_id("Object")).unwrap_or(object);
        let holder = self.value_lasts(object, depth + 1).into_iter();
        let and_result = |it| Fact::Both([it, result.clone()].into());
        if gives_what_is_held(name, &call.arguments) {
            holder.collect()
        } else {
            holder.map(and_result).collect()
        }
    }

    /// The place that is assigned, and when it outlives this function.
    fn target(&self, target: &SimpleAssignmentTarget<'_>) -> (Option<Path>, Vec<Fact>) {
        match (target, target.as_member_expression()) {
            (SimpleAssignmentTarget::AssignmentTargetIdentifier(name), _) => {
                (Some(Path::new(self.names.of_variable(name))), self.variable_lasts(name))
            }
            (_, Some(member)) => {
                (self.names.member_path(member, 0), self.value_lasts(member.object(), 1))
            }
            _ => (None, Vec::new()),
        }
    }

    /// The top level runs once, so it may count.
    fn change(&self, span: Span, lasts_if: Vec<Fact>, if_from: Option<Path>) -> Change {
        let lasts_if = if self.frames.len() > 1 { lasts_if } else { Vec::new() };
        Change { offset: span.start, lasts_if, if_from }
    }

    fn count(&mut self, span: Span, lasts_if: Vec<Fact>, if_from: Option<Path>) {
        self.found.changes.push(self.change(span, lasts_if, if_from));
    }

    fn grow(&mut self, span: Span, collection: &Expression<'_>) {
        let change = self.change(span, self.value_lasts(collection, 0), None);
        let path = self.names.path(collection, 0);
        self.frame().grown.extend(path.map(|it| (it, change)));
    }

    fn flow(&mut self, value: &Expression<'_>, to: &Path, kind: FlowKind) {
        // A recursive function that caches its results fills each entry from other entries.
        let own_results = Vec::from_iter(self.frame().names.iter().map(|it| result_of(it)));
        let mut sources = self.names.sources(value);
        sources.retain(|(from, _)| own_results.iter().all(|it| it != from.root()));
        let flow = |(from, is_computed)| Flow { from, to: to.clone(), is_computed, kind };
        self.found.flows.extend(sources.into_iter().map(flow));
    }

    /// A variable, a parameter or a function's result gets this value.
    fn give(&mut self, value: &Expression<'_>, name: String, kind: FlowKind) {
        self.flow(value, &Path::new(name.clone()), kind);
        self.imply(self.value_lasts(value, 0), Fact::Lasts(name));
    }

    /// `name` is another name of `original`, as an import's is.
    fn alias(&mut self, name: &str, original: &str) {
        if name == original {
            return;
        }
        self.imply([Fact::Kept(name.into())], Fact::Kept(original.into()));
        self.pass(result_of(original), result_of(name), FlowKind::Assignment);
        for number in 0..ALIASED_PARAMETERS {
            let [from, to] = [name, original].map(|it| parameter_of(it, number));
            self.pass(from, to, FlowKind::Assignment);
        }
    }

    fn pass(&mut self, from: String, to: String, kind: FlowKind) {
        self.imply([Fact::Lasts(from.clone())], Fact::Lasts(to.clone()));
        let [from, to] = [from, to].map(Path::new);
        self.found.flows.push(Flow { from, to, is_computed: false, kind });
    }

    fn variables(&self, pattern: &BindingPattern<'_>) -> Vec<String> {
        let symbols =
            pattern.get_binding_identifiers().into_iter().filter_map(|it| it.symbol_id.get());
        symbols.map(|it| self.names.of_symbol(it)).collect()
    }

    fn declare(&mut self, pattern: &BindingPattern<'_>, value: &Expression<'_>) {
        for name in self.variables(pattern) {
            self.give(value, name, FlowKind::Assignment);
        }
        match (pattern, self.names.path(value, 0)) {
            (BindingPattern::BindingIdentifier(it), _) if is_primitive(value) => {
                let symbol = it.symbol_id.get();
                self.constants
                    .extend(symbol.filter(|it| !self.names.scoping.symbol_is_mutated(*it)));
            }
            (BindingPattern::BindingIdentifier(_), _)
                if value.is_identifier_reference() || as_member(value).is_some() =>
            {
                for (name, original) in
                    self.variables(pattern).into_iter().zip(self.names.of_callee(value))
                {
                    self.alias(&name, &original);
                }
            }
            (BindingPattern::ObjectPattern(object), path) => {
                for property in &object.properties {
                    let Some(key) = property.key.static_name() else { continue };
                    self.frame().takes_value |= key == "value";
                    for name in self.variables(&property.value) {
                        self.alias(&name, &key);
                        let (to, kind) = (Path::new(name), FlowKind::Assignment);
                        let from = path.clone().map(|it| it.and(&*key));
                        self.found.flows.extend(from.map(|from| Flow {
                            from,
                            to,
                            is_computed: false,
                            kind,
                        }));
                    }
                }
            }
            _ => {}
        }
    }

    /// Gives when the value is kept.
    fn assign(&mut self, assignment: &AssignmentExpression<'_>) -> Vec<Fact> {
        let AssignmentExpression { span, operator, left, right, .. } = assignment;
        let mut keepers = Vec::new();
        for (path, lasts_if) in self.targets(left) {
            if self.frames.len() > 1 {
                keepers.extend(lasts_if.iter().cloned());
            }
            path.iter().for_each(|it| self.flow(right, it, FlowKind::Assignment));
            match *operator == AssignmentOperator::Assign || operator.is_logical() {
                true if path.is_none() => {}
                true => self.count(*span, lasts_if, path),
                false => self.count(*span, lasts_if, None),
            }
        }
        if let AssignmentTarget::AssignmentTargetIdentifier(name) = left {
            self.imply(self.value_lasts(right, 0), Fact::Lasts(self.names.of_variable(name)));
        } else if let AssignmentTarget::ComputedMemberExpression(member) = left {
            self.grow(*span, &member.object);
        }
        [keepers, self.assigned_names(left).into_iter().map(Fact::Kept).collect()].concat()
    }

    /// All that a target assigns, if it is a pattern.
    fn targets(&self, target: &AssignmentTarget<'_>) -> Vec<(Option<Path>, Vec<Fact>)> {
        let inner = |it: &AssignmentTargetMaybeDefault<'_>| match it {
            AssignmentTargetMaybeDefault::AssignmentTargetWithDefault(it) => {
                self.targets(&it.binding)
            }
            other => other.as_assignment_target().map(|it| self.targets(it)).unwrap_or_default(),
        };
        let property = |it: &AssignmentTargetProperty<'_>| match it {
            AssignmentTargetProperty::AssignmentTargetPropertyIdentifier(it) => {
                let path = Path::new(self.names.of_variable(&it.binding));
                vec![(Some(path), self.variable_lasts(&it.binding))]
            }
            AssignmentTargetProperty::AssignmentTargetPropertyProperty(it) => inner(&it.binding),
        };
        match target {
            AssignmentTarget::ArrayAssignmentTarget(it) => {
                it.elements.iter().flatten().flat_map(inner).collect()
            }
            AssignmentTarget::ObjectAssignmentTarget(it) => {
                it.properties.iter().flat_map(property).collect()
            }
            other => Vec::from_iter(other.as_simple_assignment_target().map(|it| self.target(it))),
        }
    }

    /// The names by which what is assigned to a target may be called.
    fn assigned_names(&self, target: &AssignmentTarget<'_>) -> Vec<String> {
        match (target, target.as_member_expression()) {
            (AssignmentTarget::AssignmentTargetIdentifier(name), _) => {
                vec![self.names.of_variable(name)]
            }
            (_, Some(it)) if it.is_specific_member_access("module", "exports") => {
                vec!["default".into()]
            }
            (_, Some(it)) => {
                let root = self.names.member_path(it, 0).map(|it| it.root().to_owned());
                it.static_property_name().map(String::from).into_iter().chain(root).collect()
            }
            _ => Vec::new(),
        }
    }

    fn pass_arguments(&mut self, callee: &Expression<'_>, arguments: &[Argument<'_>]) {
        let is_of_tx = as_member(callee).is_some_and(|it| it.object().is_specific_id("tx"));
        let Some(callee) = self.names.of_callee(callee).filter(|_| !is_of_tx) else { return };
        for (number, argument) in arguments.iter().enumerate() {
            let Some(value) = argument.as_expression() else { continue };
            self.give(value, parameter_of(&callee, number), FlowKind::Argument);
        }
    }

    /// Gives when its arguments are kept.
    fn call(&mut self, call: &CallExpression<'_>) -> Vec<Fact> {
        self.pass_arguments(&call.callee, &call.arguments);
        let Some((object, name)) = method(call) else { return Vec::new() };
        let lasts_if = self.value_lasts(object, 0);
        let arguments = Vec::from_iter(call.arguments.iter().filter_map(Argument::as_expression));
        match (name, &arguments[..]) {
            ("set", [key, value]) if !key.is_specific_id("tx") => {
                let path = self.names.path(object, 0).map(|it| it.and(self.names.key(key)));
                self.store(call.span, lasts_if.clone(), path, value);
            }
            ("assign", [target, values @ ..]) if object.is_specific_id("Object") => {
                let (path, lasts_if) = (self.names.path(target, 0), self.value_lasts(target, 0));
                values
                    .iter()
                    .for_each(|it| self.store(call.span, lasts_if.clone(), path.clone(), it));
            }
            ("next", []) => {
                let change = self.change(call.span, lasts_if.clone(), None);
                self.frame().advanced.push(change);
            }
            // `push` gives the new length.
            _ if (DRAWING.contains(&name) || name == "push" || name == "unshift")
                && !is_listing(object)
                && self.is_used(call.span) =>
            {
                self.count(call.span, lasts_if.clone(), None);
            }
            _ => {}
        }
        if !GROWING.contains(&name) {
            return Vec::new();
        }
        self.grow(call.span, object);
        lasts_if
    }

    fn store(
        &mut self,
        span: Span,
        lasts_if: Vec<Fact>,
        path: Option<Path>,
        value: &Expression<'_>,
    ) {
        let Some(path) = path else { return };
        self.flow(value, &path, FlowKind::Assignment);
        self.count(span, lasts_if, Some(path));
    }

    /// Whether the value of the node that is being entered does more than bound a cache.
    fn is_used(&self, span: Span) -> bool {
        match self.ancestor(1) {
            Some(
                AstKind::ExpressionStatement(_)
                | AstKind::IfStatement(_)
                | AstKind::WhileStatement(_),
            ) => false,
            Some(AstKind::UnaryExpression(it)) => it.operator.is_arithmetic(),
            Some(AstKind::BinaryExpression(it)) => !is_comparison(it.operator),
            Some(AstKind::ConditionalExpression(it)) => it.test.span() != span,
            Some(AstKind::AssignmentExpression(it)) => it.left.span() != span,
            Some(AstKind::CallExpression(it)) => !matches!(method(it), Some((_, "delete"))),
            Some(AstKind::ArrowFunctionExpression(_)) => !matches!(self.ancestor(2),
                Some(AstKind::CallExpression(it)) if matches!(method(it), Some((_, "forEach")))),
            _ => true,
        }
    }

    fn read_member(&mut self, object: &Expression<'_>, name: &str, span: Span) {
        self.frame().takes_value |= name == "value";
        if object.is_identifier_reference() {
            // The object may be another file's namespace.
            self.keep(name.to_owned());
        }
        if (name == "length" || name == "size") && self.is_used(span) {
            let listed = as_call(object)
                .filter(|it| method(it).is_some_and(|it| it.0.is_specific_id("Object")));
            let listed = listed.and_then(|it| it.arguments.first()?.as_expression());
            let path = self.names.path(listed.unwrap_or(object), 0);
            self.frame().measured.extend(path);
        }
    }

    /// Whether the node that is being entered is given to `workflow`, which calls nothing at load.
    fn is_part_of_definition(&self) -> bool {
        is_definition(self.ancestor(1))
            || matches!(self.ancestor(1), Some(AstKind::ObjectProperty(_)))
                && is_definition(self.ancestor(3))
    }

    /// Whether the function that is being entered is done with before the call around it returns.
    fn ends_in_place(&mut self, span: Span, parameters: &FormalParameters<'_>) -> bool {
        let Some(AstKind::CallExpression(call)) = self.ancestor(1) else { return false };
        if call.callee.without_parentheses().span() == span {
            for (parameter, argument) in parameters.items.iter().zip(&call.arguments) {
                argument.as_expression().inspect(|it| self.declare(&parameter.pattern, it));
            }
            return true;
        }
        let Some((object, name)) = method(call).filter(|it| CALLING_BACK.contains(&it.1)) else {
            return false;
        };
        let item = parameters.items.get(usize::from(name == "reduce"));
        for name in item.iter().flat_map(|it| self.variables(&it.pattern)).collect::<Vec<_>>() {
            self.imply(self.value_lasts(object, 0), Fact::Lasts(name));
        }
        true
    }

    /// The names by which the function or class that is being entered may be called.
    fn own_names(&self, symbol: Option<SymbolId>) -> Vec<String> {
        let given = match self.ancestor(1) {
            Some(AstKind::VariableDeclarator(it)) => self.variables(&it.id),
            Some(AstKind::AssignmentExpression(it)) => {
                self.assigned_names(&it.left).into_iter().take(1).collect()
            }
            Some(AstKind::ObjectProperty(it)) => Vec::from_iter(it.key.name().map(String::from)),
            Some(AstKind::MethodDefinition(it)) => Vec::from_iter(it.key.name().map(String::from)),
            Some(AstKind::PropertyDefinition(it)) => {
                Vec::from_iter(it.key.name().map(String::from))
            }
            Some(AstKind::ExportDefaultDeclaration(_)) => vec!["default".into()],
            _ => Vec::new(),
        };
        given.into_iter().chain(symbol.map(|it| self.names.of_symbol(it))).collect()
    }

    /// A fact of its own for the function or class that is being entered.
    fn kept_if_called(&mut self, span: Span, names: &[String]) -> Fact {
        let kept = Fact::Kept(format!("{}@{}", self.names.file, span.start));
        let is_member = matches!(
            self.ancestor(1),
            Some(
                AstKind::ObjectProperty(_)
                    | AstKind::MethodDefinition(_)
                    | AstKind::PropertyDefinition(_)
            )
        );
        let by_name = names.iter().filter(|_| !is_member).cloned().map(Fact::Kept);
        self.imply(self.keepers().into_iter().chain(by_name), kept.clone());
        kept
    }

    fn this_of_function(&mut self, is_arrow: bool) -> Vec<Fact> {
        let is_static = match self.ancestor(1) {
            Some(AstKind::MethodDefinition(it)) if it.kind == MethodDefinitionKind::Constructor => {
                return Vec::new();
            }
            Some(AstKind::MethodDefinition(it)) => it.r#static,
            Some(AstKind::PropertyDefinition(it)) => it.r#static,
            // One that a constructor makes outlives it.
            _ if is_arrow && self.frame().this.is_empty() => false,
            _ if is_arrow => return self.frame().this.clone(),
            _ => return [self.keepers(), vec![self.frame().kept.clone()]].concat(),
        };
        if is_static {
            vec![self.frame().kept.clone()]
        } else {
            Vec::from_iter(self.classes.last().cloned())
        }
    }

    /// Gives when what it mentions is kept.
    fn enter_function(
        &mut self,
        node: AstKind<'_>,
        symbol: Option<SymbolId>,
        parameters: &FormalParameters<'_>,
    ) -> Vec<Fact> {
        let span = node.span();
        if self.ends_in_place(span, parameters) {
            return self.keepers();
        }
        let first = parameters.items.first().and_then(|it| it.pattern.get_identifier_name());
        let is_run = self.is_part_of_definition() || first.is_some_and(|it| it == "tx");
        let names = self.own_names(symbol);
        let kept = match is_run {
            true => Fact::Kept(format!("{}@{}", self.names.file, span.start)),
            false => self.kept_if_called(span, &names),
        };
        let this = self.this_of_function(matches!(node, AstKind::ArrowFunctionExpression(_)));
        for (number, parameter) in parameters.items.iter().enumerate() {
            for variable in self.variables(&parameter.pattern) {
                for name in &names {
                    self.pass(parameter_of(name, number), variable.clone(), FlowKind::Assignment);
                }
                parameter
                    .initializer
                    .as_ref()
                    .inspect(|it| self.give(it, variable, FlowKind::Assignment));
            }
        }
        self.frames.push(Frame { span, names, ..Frame::new(kept.clone(), this) });
        vec![kept]
    }

    fn give_result(&mut self, value: &Expression<'_>) {
        for name in self.frame().names.clone() {
            self.give(value, result_of(&name), FlowKind::Result);
        }
    }

    fn leave_function(&mut self) {
        let Some(Frame { grown, measured, advanced, takes_value, .. }) = self.frames.pop() else {
            return;
        };
        let grown = grown.into_iter().filter(|it| measured.contains(&it.0)).map(|it| it.1);
        self.found.changes.extend(grown.chain(advanced.into_iter().filter(|_| takes_value)));
    }

    /// Notes what a node does, and gives when what is mentioned within it is kept.
    fn note(&mut self, node: AstKind<'a>) -> Vec<Fact> {
        let mut keepers = self.keepers();
        let when_called = Vec::from_iter((self.frames.len() == 1).then_some(Fact::Always));
        match node {
            AstKind::Function(it) => {
                let name = it.id.as_ref().and_then(|it| it.symbol_id.get());
                return self.enter_function(node, name, &it.params);
            }
            AstKind::ArrowFunctionExpression(it) => {
                return self.enter_function(node, None, &it.params);
            }
            AstKind::Class(it) => {
                let names = self.own_names(it.id.as_ref().and_then(|it| it.symbol_id.get()));
                let kept = self.kept_if_called(it.span, &names);
                self.classes.push(kept.clone());
                return vec![kept];
            }
            AstKind::PropertyDefinition(it) if !it.r#static => {
                // Its value is made with each instance, as if by a function.
                let kept = self.classes.last().cloned().unwrap_or(Fact::Always);
                self.frames.push(Frame { span: it.span, ..Frame::new(kept, Vec::new()) });
            }
            AstKind::BindingIdentifier(it) => {
                let is_name_of_function = matches!(self.ancestor(1), Some(AstKind::Function(it)) if it.span == self.frame().span);
                let home = &self.frames[self.frames.len() - 1 - usize::from(is_name_of_function)];
                self.homes.extend(it.symbol_id.get().map(|it| (it, home.kept.clone())));
            }
            AstKind::IdentifierReference(it) if !self.is_part_of_definition() => {
                self.keep(self.names.of_variable(it));
            }
            AstKind::VariableDeclarator(it) => {
                it.init.as_ref().inspect(|value| self.declare(&it.id, value));
                if let Some(AstKind::ForOfStatement(each)) = self.ancestor(2) {
                    self.declare(&it.id, &each.right);
                }
                if it.init.as_ref().and_then(as_call).is_some_and(|it| it.is_require_call()) {
                    self.variables(&it.id).iter().for_each(|name| self.alias(name, "default"));
                    return Vec::new();
                }
                keepers.extend(self.variables(&it.id).into_iter().map(Fact::Kept));
            }
            AstKind::AssignmentExpression(it) => keepers.extend(self.assign(it)),
            AstKind::UpdateExpression(it) => self.count(it.span, self.target(&it.argument).1, None),
            AstKind::CallExpression(it) => keepers.extend([when_called, self.call(it)].concat()),
            AstKind::NewExpression(it) => {
                self.pass_arguments(&it.callee, &it.arguments);
                keepers.extend(when_called);
            }
            AstKind::StaticMemberExpression(it) => {
                self.read_member(&it.object, &it.property.name, it.span)
            }
            AstKind::ReturnStatement(it) => {
                let is_function = |it: &&AstKind<'_>| it.is_function_like();
                let function = self.ancestors.iter().rfind(is_function).map(GetSpan::span);
                if let Some(value) = &it.argument
                    && function == Some(self.frame().span)
                {
                    self.give_result(value);
                }
            }
            AstKind::ExportDefaultDeclaration(it) => {
                let name =
                    it.declaration.as_expression().and_then(Expression::get_identifier_reference);
                name.inspect(|it| self.alias("default", &it.name));
                keepers.push(Fact::Kept("default".into()));
            }
            _ => self.note_aliases(node),
        }
        keepers
    }

    /// Notes the other names that an import or an export gives.
    fn note_aliases(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::ImportDeclaration(import) => {
                for it in import.specifiers.iter().flatten() {
                    match it {
                        ImportDeclarationSpecifier::ImportSpecifier(it) => {
                            self.alias(&it.local.name, &it.imported.name())
                        }
                        other => self.alias(&other.local().name, "default"),
                    }
                }
            }
            AstKind::ExportSpecifier(it) => self.alias(&it.exported.name(), &it.local.name()),
            _ => {}
        }
    }
}

fn is_primitive(value: &Expression<'_>) -> bool {
    value.is_literal()
        || matches!(value, Expression::TemplateLiteral(_) | Expression::BinaryExpression(_))
}

impl<'a> Visit<'a> for Finder<'a, '_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        let mut keepers = self.note(node);
        keepers.drain(..keepers.len().saturating_sub(DEPTH_MAX));
        self.keepers.push(keepers);
        self.ancestors.push(node);
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.keepers.pop();
        self.ancestors.pop();
        let owns_frame = self.frames.len() > 1 && self.frame().span == node.span();
        match node {
            AstKind::Class(_) => drop(self.classes.pop()),
            AstKind::ArrowFunctionExpression(it) if owns_frame => {
                it.get_expression().inspect(|it| self.give_result(it));
                self.leave_function();
            }
            AstKind::Function(_) | AstKind::PropertyDefinition(_) if owns_frame => {
                self.leave_function()
            }
            _ => {}
        }
    }
}
