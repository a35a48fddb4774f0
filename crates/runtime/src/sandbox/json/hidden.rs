//! Finding the instances that JSON would write without their state.
//!
//! Traces leave every object that might be one to the interpreter: see `may_hide_state`.

use rquickjs_sys::{JS_GPN_ENUM_ONLY, JS_GPN_PRIVATE_MASK, JS_GPN_STRING_MASK, JS_GPN_SYMBOL_MASK};

use crate::sandbox::patched::has_weak_value;
use crate::sandbox::quickjs::{Context, Handle, Kind, Thrown};

const PUBLIC: u32 = JS_GPN_STRING_MASK | JS_GPN_SYMBOL_MASK;
/// How `tsc`, esbuild, Babel and SWC begin a private field, for a target that has none.
const WEAK_FIELD_MAKERS: [&str; 4] = [
    ".set(this,",
    "__privateAdd(this,",
    "_classPrivateFieldInitSpec(this,",
    "_class_private_field_init(this,",
];
const SOURCE_BYTES_MAX: usize = 1 << 20;

/// Whether it has a value in a private field, or has members and would yet be written as `{}`.
pub(super) fn hides_state(context: Context, object: &Handle) -> Result<bool, Thrown> {
    if class_of(object)?.is_none() {
        return Ok(false);
    }
    let mut has_private_value =
        has_weak_value(context, object) && makes_weak_field(context, object)?;
    object.for_each_name(JS_GPN_PRIVATE_MASK, |name| {
        let value = object.get(name)?;
        has_private_value |= value.kind() != Kind::Undefined && !value.is_function();
        Ok(())
    })?;
    if has_private_value || count(object, JS_GPN_STRING_MASK | JS_GPN_ENUM_ONLY)? > 0 {
        return Ok(has_private_value);
    }
    // Every prototype has its `constructor`.
    let (mut holder, mut needless) = (Some(object.clone()), 0);
    while let Some(object) = holder {
        if count(&object, PUBLIC)? > needless || count(&object, PUBLIC | JS_GPN_ENUM_ONLY)? > 0 {
            return Ok(true);
        }
        (holder, needless) = (class_of(&object)?, 1);
    }
    Ok(false)
}

/// Whether a constructor of its own puts it in a `WeakMap`. Anything else that does is only a cache.
fn makes_weak_field(context: Context, object: &Handle) -> Result<bool, Thrown> {
    let mut holder = object.clone();
    while let Some(prototype) = class_of(&holder)? {
        let text = prototype.get(&context.atom(b"constructor"))?.text()?;
        let mut source = Vec::new();
        text.append_to(&mut source, SOURCE_BYTES_MAX);
        let source = String::from_utf8_lossy(&source);
        if WEAK_FIELD_MAKERS.iter().any(|it| constructor_in(&source).contains(it)) {
            return Ok(true);
        }
        holder = prototype;
    }
    Ok(false)
}

/// The compiler has printed the class, so a method ends at the first brace that is as far indented.
fn constructor_in(source: &str) -> &str {
    if !source.starts_with("class") {
        return source;
    }
    let Some((before, rest)) = source.split_once("\tconstructor(") else { return "" };
    let indent = &before[before.trim_end_matches('\t').len()..];
    rest.split_once(&format!("\n{indent}\t}}\n")).map_or(rest, |(body, _)| body)
}

/// Its prototype, unless that is the last, as `Object.prototype` is.
fn class_of(object: &Handle) -> Result<Option<Handle>, Thrown> {
    let Some(prototype) = object.prototype()? else { return Ok(None) };
    Ok(prototype.prototype()?.map(|_| prototype))
}

fn count(object: &Handle, which: u32) -> Result<usize, Thrown> {
    let mut count = 0;
    object.for_each_name(which, |_| {
        count += 1;
        Ok(())
    })?;
    Ok(count)
}
