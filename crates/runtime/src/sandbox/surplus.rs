//! Refusing the arguments that a function of the host's would ignore.
//!
//! `forEach` and its like add some of their own, which are no mistake. Traces leave every call with
//! a surplus to the interpreter. `surplus.js` does the same for the prelude's functions.

use std::ffi::{CStr, c_int};

use rquickjs_sys as sys;

use super::call::{Call, Failure};
use super::quickjs::{Context, Handle, Kind, Thrown, quickjs};

/// `given` counts the arguments up to the last that is not `undefined`.
pub(super) fn check(
    call: &Call<'_>,
    context: Context,
    function: &CStr,
    given: usize,
    [second, third]: [&Handle; 2],
) -> Result<(), Thrown> {
    let has_index = || matches!(second.kind(), Kind::Number(_));
    let rule = match (function.to_bytes(), given) {
        (b"get" | b"delete" | b"expiresAt", 2..) => match given {
            2 if has_index() && is_built_in(context, 1) => return Ok(()),
            3 if third.kind() == Kind::Object => return Ok(()),
            _ => c"tx.get, delete and expiresAt take one key, and no default or options",
        },
        (b"add" | b"take" | b"emit" | b"expire" | b"step", 3..) => match given {
            3 if has_index() && third.is_array() => return Ok(()),
            _ => c"tx.add, take, emit, expire and step take two arguments, and have no options",
        },
        // An exception could be caught, and would hide the abort.
        (b"abort", 3..) => {
            call.fail(Failure::Misused("abort takes a code and a message, and has no options"))
        }
        _ => return Ok(()),
    };
    Err(context.throw_type_error(rule))
}

/// Whether the function this many calls up the stack has no source, as `Array.from` has none.
pub(super) fn is_built_in(context: Context, levels_up: c_int) -> bool {
    let file = quickjs!(JS_GetScriptOrModuleName(context.0, levels_up));
    quickjs!(JS_FreeAtom(context.0, file));
    file == sys::JS_ATOM_NULL
}
