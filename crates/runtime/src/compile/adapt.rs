//! Respelling what oxc or QuickJS would otherwise misread. Nothing here changes what code means.

use oxc::allocator::{Allocator, CloneIn, TakeIn, Vec};
use oxc::ast::ast::{
    AssignmentExpression, AssignmentTarget, ExportAllDeclaration, ExportFromDeclaration,
    ExportSpecifier, Expression, ImportDeclaration, ImportDeclarationSpecifier, ImportOrExportKind,
    ModuleExportName, NewExpression, NumberBase, NumericLiteral, Program, Statement, Str,
    StringLiteral, TaggedTemplateExpression,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::GetSpan;

use super::commonjs::{NAMESPACE, NAMESPACE_SUFFIX};

/// oxc prints `</script` in a template as `<\/script`, and a tag can tell them apart. So a tagged
/// template has this in place of each `</` while it is printed. It holds a noncharacter.
const MASKED_END_TAG: &str = "<\u{10ffff}/";

/// What is left to do once the program is printed.
pub(super) struct Adapted {
    has_masks: bool,
}

impl Adapted {
    pub(super) fn finish(self, code: String) -> String {
        if self.has_masks { code.replace(MASKED_END_TAG, "</") } else { code }
    }
}

pub(super) fn adapt<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    is_made: &dyn Fn(&str, bool) -> bool,
) -> Adapted {
    for statement in &mut program.body {
        name_namespace(allocator, statement, is_made);
    }
    Adapter(AstBuilder::new(allocator), program.source_text).visit_program(program);
    let mut masker = Masker { allocator, has_masks: false };
    masker.visit_program(program);
    Adapted { has_masks: masker.has_masks }
}

/// A true namespace has only names that are known before anything runs. So `* as name` of a
/// CommonJS file is made to ask its facade for an object that has them all. `is_made` says
/// which namespaces are asked for so, from the specifier and whether it has attributes.
fn name_namespace<'a>(
    allocator: &'a Allocator,
    statement: &mut Statement<'a>,
    is_made: &dyn Fn(&str, bool) -> bool,
) {
    let (ast, kind) = (AstBuilder::new(allocator), ImportOrExportKind::Value);
    let namespace = |span| ModuleExportName::new_identifier_name(span, NAMESPACE, &ast);
    let facade = |source: &StringLiteral<'_>| {
        let specifier = allocator.alloc_str(&format!("{}{NAMESPACE_SUFFIX}", source.value));
        StringLiteral::new(source.span, Str::from(specifier), None, &ast)
    };
    match statement {
        Statement::ImportDeclaration(import) => {
            let ImportDeclaration { specifiers, source, with_clause, .. } = &mut **import;
            if let Some(last) = specifiers.iter_mut().flatten().last()
                && let ImportDeclarationSpecifier::ImportNamespaceSpecifier(all) = last
                && is_made(&source.value, with_clause.is_some())
            {
                let (span, local) = (all.span, all.local.clone_in(allocator));
                *last = ImportDeclarationSpecifier::new_import_specifier(
                    span,
                    namespace(span),
                    local,
                    kind,
                    &ast,
                );
                *source = facade(source);
            }
        }
        Statement::ExportAllDeclaration(all) => {
            if let Some(exported) = &all.exported
                && is_made(&all.source.value, all.with_clause.is_some())
            {
                let (span, exported) = (all.span, exported.clone_in(allocator));
                let named = ExportSpecifier::new(span, namespace(span), exported, kind, &ast);
                let source = facade(&all.source);
                *statement =
                    Statement::new_export_from_declaration(span, [named], source, kind, None, &ast);
            }
        }
        _ => {}
    }
}

struct Masker<'a> {
    allocator: &'a Allocator,
    has_masks: bool,
}

impl<'a> VisitMut<'a> for Masker<'a> {
    fn visit_tagged_template_expression(&mut self, tagged: &mut TaggedTemplateExpression<'a>) {
        walk_mut::walk_tagged_template_expression(self, tagged);
        for raw in tagged.quasi.quasis.iter_mut().map(|part| &mut part.value.raw) {
            if raw.to_ascii_lowercase().contains("</script") {
                *raw = Str::from(self.allocator.alloc_str(&raw.replace("</", MASKED_END_TAG)));
                self.has_masks = true;
            }
        }
    }
}

/// With the source's text.
struct Adapter<'a>(AstBuilder<'a>, &'a str);

impl<'a> VisitMut<'a> for Adapter<'a> {
    /// QuickJS reads `new new A().b()` as `new (new A().b())`. oxc prints no
    /// parentheses that the grammar can do without, except around a sequence.
    fn visit_new_expression(&mut self, new: &mut NewExpression<'a>) {
        walk_mut::walk_new_expression(self, new);
        if !new.callee.is_identifier_reference() {
            let span = new.callee.span();
            let alone = Vec::from_value_in(new.callee.take_in(&self.0), &self.0);
            new.callee = Expression::new_sequence_expression(span, alone, &self.0);
        }
    }

    /// oxc rounds a long number at each digit, unless it is a decimal.
    fn visit_numeric_literal(&mut self, number: &mut NumericLiteral<'a>) {
        let radix = match number.base {
            NumberBase::Binary => 2,
            NumberBase::Octal => 8,
            NumberBase::Hex => 16,
            NumberBase::Float | NumberBase::Decimal => return,
        };
        let Some(text) = number.raw else { return };
        let (mut leading, mut scale) = (0_u128, 1.0);
        for digit in text.chars().filter_map(|it| it.to_digit(radix)) {
            if leading >> 64 == 0 {
                leading = leading * u128::from(radix) + u128::from(digit);
            } else {
                (leading, scale) = (leading | u128::from(digit != 0), scale * f64::from(radix));
            }
        }
        number.value = leading as f64 * scale;
    }

    /// `(name) = () => {}` gives the function no name, and oxc drops the parentheses.
    fn visit_assignment_expression(&mut self, assignment: &mut AssignmentExpression<'a>) {
        walk_mut::walk_assignment_expression(self, assignment);
        if let AssignmentTarget::AssignmentTargetIdentifier(name) = &assignment.left
            && assignment.span.start < name.span.start
            && self.1[name.span.end as usize..].trim_start().starts_with(')')
            && assignment.right.is_anonymous_function_definition()
        {
            let span = assignment.right.span();
            let both =
                [Expression::new_null_literal(span, &self.0), assignment.right.take_in(&self.0)];
            assignment.right = Expression::new_sequence_expression(span, both, &self.0);
        }
    }

    // A file's name gives its type. QuickJS would load it again for each set of attributes.

    fn visit_import_declaration(&mut self, import: &mut ImportDeclaration<'a>) {
        import.with_clause = None;
    }

    fn visit_export_all_declaration(&mut self, export: &mut ExportAllDeclaration<'a>) {
        export.with_clause = None;
    }

    fn visit_export_from_declaration(&mut self, export: &mut ExportFromDeclaration<'a>) {
        export.with_clause = None;
    }
}
