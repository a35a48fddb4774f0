//! Refusing the arguments that a function of the host's would ignore.
//!
//! Whatever calls one back may add some of its own, which are no mistake. Traces leave every call
//! with a surplus to the interpreter. `surplus.js` does the same for the prelude's functions.

use std::ffi::CStr;

use super::call::{Call, Failure};
use super::patched::is_method_call;
use super::quickjs::{Context, Handle, Kind, Thrown};

/// `given` counts the arguments up to the last that is not `undefined`.
pub(super) fn check(
    call: &Call<'_>,
    context: Context,
    function: &CStr,
    given: usize,
    [this, second, third]: [&Handle; 3],
) -> Result<(), Thrown> {
    let has_object = given == 3 && third.kind() == Kind::Object;
    // A callback may pass on, with `...`, the index and the collection that it was given.
    let is_written_out = |has_index: bool| {
        call.program.is_some_and(|it| this.is(&it.tx))
            && is_method_call(context, 0, !has_index && !has_object)
    };
    let rule = match (function.to_bytes(), given) {
        (b"get" | b"delete" | b"expiresAt", 2..)
            if is_written_out(matches!(second.kind(), Kind::Number(_))) =>
        {
            c"tx.get, delete and expiresAt take one key, and no default or options"
        }
        (b"add" | b"take" | b"emit" | b"expire" | b"step", 3..)
            if is_written_out(false) || has_object && !third.is_array() =>
        {
            c"tx.add, take, emit, expire and step take two arguments, and have no options"
        }
        // An exception could be caught, and would hide the abort.
        (b"abort", 3..) => {
            call.fail(Failure::Misused("abort takes a code and a message, and has no options"))
        }
        _ => return Ok(()),
    };
    Err(context.throw_type_error(rule))
}
