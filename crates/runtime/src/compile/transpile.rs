//! From one TypeScript, JavaScript or JSON file to one JavaScript module.

use std::path::Path;

use corosensei::on_stack;
use oxc::allocator::Allocator;
use oxc::codegen::{Codegen, CodegenOptions, CommentOptions};
use oxc::diagnostics::Diagnostics;
use oxc::parser::{ParseOptions, Parser};
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{TransformOptions, Transformer};
use oxc::transformer_plugins::{ReplaceGlobalDefines, ReplaceGlobalDefinesConfig};

use super::Flaw;
use super::adapt::adapt;
use super::usage::Usage;
use crate::bundle::Origin;
use crate::machine::Stack;

/// oxc recurses without a bound, but each level takes at least a byte of
/// source. Only the part of a stack that is used costs memory.
const STACK_BYTES_PER_SOURCE_BYTE: usize = 4 << 10;
const STACK_BYTES_MIN: usize = 8 << 20;

/// What packages expect a bundler to fill in.
const DEFINES: [(&str, &str); 2] =
    [("process.env.NODE_ENV", "'production'"), ("global", "globalThis")];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Module,
    CommonJs,
    Json,
}

pub(super) struct Output {
    pub code: String,
    pub origins: Vec<Origin>,
    pub format: Format,
    pub usage: Usage,
}

pub(super) fn transpile(file: &Path, text: &str) -> Result<Output, Flaw> {
    let language = match file.extension().and_then(|extension| extension.to_str()) {
        Some("json") => return json_module(text),
        Some("ts" | "mts") => SourceType::ts().with_module(true),
        Some("mjs") => SourceType::mjs(),
        Some("cjs") => SourceType::cjs(),
        // It is CommonJS unless it has `import` or `export`.
        Some("js") => SourceType::unambiguous(),
        _ => {
            let message = "is not a .ts, .mts, .js, .mjs, .cjs or .json file".to_owned();
            return Err(Flaw { line: None, message });
        }
    };
    let stack = Stack::new(STACK_BYTES_MIN + text.len() * STACK_BYTES_PER_SOURCE_BYTE)?;
    on_stack(&stack, || script_module(file, text, language))
}

fn json_module(text: &str) -> Result<Output, Flaw> {
    if let Err(error) = serde_json::from_str::<serde::de::IgnoredAny>(text) {
        return Err(Flaw { line: error.line().try_into().ok(), message: error.to_string() });
    }
    // As a literal, a member named `__proto__` would set the prototype instead.
    let code = format!("export default JSON.parse({});", serde_json::Value::from(text));
    Ok(Output { code, origins: Vec::new(), format: Format::Json, usage: Usage::default() })
}

fn script_module(file: &Path, text: &str, language: SourceType) -> Result<Output, Flaw> {
    let allocator = Allocator::default();
    let options =
        ParseOptions { allow_return_outside_function: !language.is_module(), ..Default::default() };
    let parsed = Parser::new(&allocator, text, language).with_options(options).parse();
    check(text, &parsed.diagnostics)?;
    let mut program = parsed.program;
    let format = if program.source_type.is_module() { Format::Module } else { Format::CommonJs };
    program.hashbang = None;

    let analysis = SemanticBuilder::new_compiler().with_enum_eval(true);
    let analysed = analysis.with_check_syntax_error(true).build(&program);
    check(text, &analysed.diagnostics)?;
    let scoping = analysed.semantic.into_scoping();

    let options = TransformOptions::default();
    let transformer = Transformer::new(&allocator, file, &options);
    let transformed = transformer.build_with_scoping(scoping, &mut program);
    check(text, &transformed.diagnostics)?;
    let defines = ReplaceGlobalDefinesConfig::new(&DEFINES).expect("they are well formed");
    let _ = ReplaceGlobalDefines::new(&allocator, defines).build(transformed.scoping, &mut program);
    adapt(&allocator, &mut program);

    let options = CodegenOptions {
        source_map_path: Some(file.to_owned()),
        comments: CommentOptions::disabled(),
        ..Default::default()
    };
    let generated = Codegen::new().with_options(options).build(&program);
    let mut origins: Vec<Origin> = (generated.map.iter())
        .flat_map(|map| map.get_tokens())
        .map(|token| Origin {
            line: token.get_dst_line() + 1,
            column: token.get_dst_col() + 1,
            source_line: token.get_src_line() + 1,
        })
        .collect();
    origins.dedup_by_key(|origin| (origin.line, origin.source_line));
    let usage = Usage::of(&program, format == Format::CommonJs);
    Ok(Output { code: generated.code, origins, format, usage })
}

fn check(text: &str, diagnostics: &Diagnostics) -> Result<(), Flaw> {
    let Some(error) = diagnostics.errors().next() else { return Ok(()) };
    let label = error.labels.iter().find(|label| label.primary()).or(error.labels.last());
    let help = error.help.as_ref().map(|help| format!(". {help}")).unwrap_or_default();
    Err(Flaw {
        line: label.map(|label| line_at(text, label.offset())),
        message: format!("{}{help}", error.message),
    })
}

pub(super) fn line_at(text: &str, offset: u32) -> u32 {
    text.bytes().take(offset as usize).fold(1, |line, byte| line + u32::from(byte == b'\n'))
}
