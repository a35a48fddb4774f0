//! Refusing the classes to which oxc would give another meaning than `tsc` does.

use oxc::ast::ast::{
    Class, ClassElement, Decorator, FormalParameter, Function, IdentifierReference, Program,
    ThisExpression,
};
use oxc::ast_visit::{Visit, walk};
use oxc::diagnostics::{Diagnostics, OxcDiagnostic};
use oxc::semantic::{ScopeFlags, ScopeId, Scoping};
use oxc::span::{GetSpan, Span};

use super::settings::Fields;

/// For a program that has not been transformed.
pub(super) fn check(program: &Program<'_>, scoping: &Scoping, fields: Fields) -> Diagnostics {
    let mut checker = Checker { scoping, fields, flaws: Diagnostics::default() };
    checker.visit_program(program);
    checker.flaws
}

struct Checker<'a> {
    scoping: &'a Scoping,
    fields: Fields,
    flaws: Diagnostics,
}

impl Checker<'_> {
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
        let mut early = EarlyThis(None);
        if !oxc_moves_them && fields.clone().next().is_some() {
            early.visit_formal_parameters(&constructor.params);
        }
        for value in fields.filter_map(|it| it.value.as_ref()) {
            if oxc_moves_them {
                let (scoping, constructor) = (self.scoping, constructor.scope_id());
                let mut hidden = Hidden { scoping, constructor, value: value.span(), found: None };
                hidden.visit_expression(value);
                let message = "by tsconfig.json this field is set in the constructor, which has \
                               a variable of the same name as this one; rename either";
                self.refuse(hidden.found, message);
            } else if has_properties && !value.is_function() {
                early.visit_expression(value);
            }
        }
        let message = "by tsconfig.json, fields are set after the constructor's parameters, and \
                       this may depend on that; move it into the constructor's body";
        self.refuse(early.0, message);
    }
}

impl<'a> Visit<'a> for Checker<'_> {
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
struct EarlyThis(Option<Span>);

impl<'a> Visit<'a> for EarlyThis {
    fn visit_this_expression(&mut self, this: &ThisExpression) {
        self.0.get_or_insert(this.span);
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
