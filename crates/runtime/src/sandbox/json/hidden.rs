//! Finding the instances that JSON would write without their state.
//!
//! Traces leave every object that might be one to the interpreter: see `may_hide_state`.

use rquickjs_sys::{JS_GPN_ENUM_ONLY, JS_GPN_PRIVATE_MASK, JS_GPN_STRING_MASK, JS_GPN_SYMBOL_MASK};

use crate::sandbox::quickjs::{Handle, Kind, Thrown};

const PUBLIC: u32 = JS_GPN_STRING_MASK | JS_GPN_SYMBOL_MASK;

/// Whether it has a value in a private field, or has members and would yet be written as `{}`.
pub(super) fn hides_state(object: &Handle) -> Result<bool, Thrown> {
    if class_of(object)?.is_none() {
        return Ok(false);
    }
    let mut has_private_value = false;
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
