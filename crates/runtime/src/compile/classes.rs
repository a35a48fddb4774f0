//! Mending or refusing the classes to which oxc would give another meaning than `tsc` does.

use oxc::allocator::{Allocator, TakeIn, Vec as ArenaVec};
use oxc::ast::ast::{
    ArrowFunctionExpression, CallExpression, Class, ClassElement, Decorator, Expression,
    FormalParameter, Function, IdentifierReference, MethodDefinition, Program, PropertyDefinition,
    Statement, StaticMemberExpression, ThisExpression,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::{ScopeFlags, ScopeId, Scoping};
use oxc::span::{GetSpan, Span};

use super::settings::Fields;

/// For a program that has not been transformed.
pub(super) fn check(program: &Program<'_>, scoping: &Scoping, fields: Fields) -> Diagnostics {
    let mut checker =
        Checker { scoping, fields, is_repeated: false, flaws: Diagnostics::default() };
    checker.visit_program(program);
    checker.flaws
}

/// Has oxc work out a field's `[name]` once, with the class. It would do so in the constructor.
pub(super) fn fix_keys<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    KeyFixer(AstBuilder::new(allocator)).visit_program(program);
}

struct KeyFixer<'a>(AstBuilder<'a>);

impl<'a> VisitMut<'a> for KeyFixer<'a> {
    fn visit_property_definition(&mut self, field: &mut PropertyDefinition<'a>) {
        walk_mut::walk_property_definition(self, field);
        if let Some(key) = field.key.as_expression_mut().filter(|it| it.is_identifier_reference())
            && field.value.is_some()
            && !field.r#static
        {
            *key = Expression::new_sequence_expression(key.span(), [key.take_in(&self.0)], &self.0);
        }
    }
}

/// oxc sets fields first of all if `super()` is in a `try`, or in parentheses.
pub(super) fn assign_after_super(program: &mut Program<'_>) {
    AssignmentMover.visit_program(program);
}

struct AssignmentMover;

impl<'a> VisitMut<'a> for AssignmentMover {
    fn visit_method_definition(&mut self, method: &mut MethodDefinition<'a>) {
        walk_mut::walk_method_definition(self, method);
        let Some(body) = method.value.body.as_mut() else { return };
        let made = body.statements.iter().take_while(
            |it| matches!(it, Statement::ExpressionStatement(it) if it.span.is_unspanned()),
        );
        let count = made.count();
        if body.statements[count..].iter().any(calls_super) {
            let assignments = body.statements.drain(..count).collect();
            put_after_super(&mut body.statements, assignments);
        }
    }
}

fn calls_super(statement: &Statement<'_>) -> bool {
    match statement {
        Statement::ExpressionStatement(it) => {
            it.expression.without_parentheses().is_super_call_expression()
        }
        Statement::TryStatement(it) => it.block.body.iter().any(calls_super),
        _ => false,
    }
}

fn put_after_super<'a>(block: &mut ArenaVec<'a, Statement<'a>>, assignments: Vec<Statement<'a>>) {
    let at = block.iter().position(calls_super).expect("the block calls it");
    match &mut block[at] {
        Statement::TryStatement(it) => put_after_super(&mut it.block.body, assignments),
        _ => drop(block.splice(at + 1..at + 1, assignments)),
    }
}

struct Checker<'a> {
    scoping: &'a Scoping,
    fields: Fields,
    /// This place may run many times for one run of the block around it, which is where oxc
    /// declares the variable that holds a field's `[name]`.
    is_repeated: bool,
    flaws: Diagnostics,
}

impl Checker<'_> {
    fn within(&mut self, is_repeated: bool, visit: impl FnOnce(&mut Self)) {
        let outer = std::mem::replace(&mut self.is_repeated, is_repeated);
        visit(self);
        self.is_repeated = outer;
    }

    fn refuse(&mut self, span: Option<Span>, message: &'static str) {
        self.flaws.extend(span.map(|span| OxcDiagnostic::error(message).with_label(span)));
    }

    /// `tsc` moves the values of fields into the constructor, after its parameters.
    fn check_moved_fields(&mut self, class: &Class<'_>, constructor: &Function<'_>) {
        let fields = class.body.body.iter().filter_map(|element| match element {
            ClassElement::PropertyDefinition(it) if !it.r#static && !it.declare => Some(it),
            _ => None,
        });
        let oxc_moves_them = self.fields == Fields::Assigned
            && fields.clone().any(|it| it.value.is_some() && !it.key.is_private_identifier());
        let has_properties = constructor.params.items.iter().any(FormalParameter::has_modifier);
        let mut early = EarlyThis::default();
        if !oxc_moves_them && fields.clone().next().is_some() {
            early.visit_formal_parameters(&constructor.params);
        }
        for field in fields {
            let Some(value) = &field.value else { continue };
            if oxc_moves_them {
                let (scoping, constructor) = (self.scoping, constructor.scope_id());
                let mut hidden = Hidden { scoping, constructor, value: value.span(), found: None };
                hidden.visit_expression(value);
                let message = "by tsconfig.json this field is set in the constructor, which has \
                               a variable of the same name as this one; rename either";
                self.refuse(hidden.found, message);
            } else if has_properties && !value.is_function() {
                early.visit_expression(value);
                early.settled.extend(field.key.static_name().map(String::from));
            }
        }
        let message = "by tsconfig.json, fields are set after the constructor's parameters, and \
                       this may depend on that; move it into the constructor's body";
        self.refuse(early.found, message);
    }
}

impl<'a> Visit<'a> for Checker<'_> {
    fn visit_statements(&mut self, block: &ArenaVec<'a, Statement<'a>>) {
        self.within(false, |it| walk::walk_statements(it, block));
    }

    fn visit_arrow_function_expression(&mut self, arrow: &ArrowFunctionExpression<'a>) {
        self.within(false, |it| walk::walk_arrow_function_expression(it, arrow));
    }

    fn visit_statement(&mut self, statement: &Statement<'a>) {
        let is_repeated = self.is_repeated || statement.is_iteration_statement();
        self.within(is_repeated, |it| walk::walk_statement(it, statement));
    }

    fn visit_formal_parameter(&mut self, parameter: &FormalParameter<'a>) {
        self.within(true, |it| walk::walk_formal_parameter(it, parameter));
    }

    fn visit_property_definition(&mut self, field: &PropertyDefinition<'a>) {
        let is_moved = self.fields == Fields::Assigned && field.value.is_some() && !field.r#static;
        if is_moved && self.is_repeated {
            let key = field.key.as_expression().filter(|it| !it.is_literal());
            let message = "the classes that are made here would share this field's name; make the \
                           class inside the braces of a loop's or a function's body";
            self.refuse(key.map(GetSpan::span), message);
        }
        let is_repeated = self.is_repeated || !field.r#static;
        self.within(is_repeated, |it| walk::walk_property_definition(it, field));
    }

    /// oxc drops those of a parameter, and of a field that it removes.
    fn visit_decorator(&mut self, decorator: &Decorator<'a>) {
        self.refuse(
            Some(decorator.span),
            "decorators are not supported; call the function instead",
        );
    }

    fn visit_class(&mut self, class: &Class<'a>) {
        for element in &class.body.body {
            if let ClassElement::MethodDefinition(method) = element
                && method.kind.is_constructor()
                && method.value.body.is_some()
                && self.fields != Fields::Kept
            {
                self.check_moved_fields(class, &method.value);
            }
        }
        walk::walk_class(self, class);
    }
}

/// Finds a use of the object that is being made.
#[derive(Default)]
struct EarlyThis {
    found: Option<Span>,
    /// The earlier fields, which are the same whenever the parameters are set.
    settled: Vec<String>,
}

impl<'a> Visit<'a> for EarlyThis {
    fn visit_this_expression(&mut self, this: &ThisExpression) {
        self.found.get_or_insert(this.span);
    }

    fn visit_static_member_expression(&mut self, member: &StaticMemberExpression<'a>) {
        let is_settled = self.settled.iter().any(|it| member.property.name == it.as_str());
        if !(is_settled && matches!(member.object, Expression::ThisExpression(_))) {
            self.visit_expression(&member.object);
        }
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        // A method is given its object, but to bind one runs nothing.
        if call.callee_name() != Some("bind") || call.arguments.len() != 1 {
            self.visit_expression(
                call.callee.get_member_expr().map_or(&call.callee, |it| it.object()),
            );
            self.visit_arguments(&call.arguments);
        }
    }

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}
}

/// Finds a name in a field's value that would mean something else inside the constructor.
struct Hidden<'a> {
    scoping: &'a Scoping,
    constructor: ScopeId,
    value: Span,
    found: Option<Span>,
}

impl<'a> Visit<'a> for Hidden<'_> {
    fn visit_identifier_reference(&mut self, used: &IdentifierReference<'a>) {
        let reference = used.reference_id.get().map(|id| self.scoping.get_reference(id));
        let Some(reference) = reference.filter(|it| it.is_value()) else { return };
        let declared = reference.symbol_id().map(|it| self.scoping.symbol_span(it));
        if !declared.is_some_and(|it| self.value.contains_inclusive(it))
            && self.scoping.get_binding(self.constructor, used.name).is_some()
        {
            self.found.get_or_insert(used.span);
        }
    }
}
