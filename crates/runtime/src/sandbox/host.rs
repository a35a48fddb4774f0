//! The functions that user code can call: `tx`'s methods, `abort`, the clock and the console.
//!
//! Each copies its arguments out of the guest before it calls the transaction
//! or the console, so the guest is never abandoned inside either. Traces do some of them
//! too, so a change to one of those needs the same in `trace/replay.rs`.

use std::ffi::{CStr, c_int, c_void};
use std::{array, ptr};

use leaseflow_protocol::Value;
use leaseflow_protocol::audit::is_reserved;
use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::workflow::{NotACounter, is_topic};
use rquickjs_sys as sys;

use super::access::{Arguments, access, access_with, read_value};
use super::call::{Call, Failure, lossy};
use super::patched::is_method_call;
use super::quickjs::{Context, Handle, Kind, Text, Thrown, quickjs};
use super::{collections, expiry, locale, surplus, web};
use crate::compile::MISSES;
use crate::limits::{Limit, MESSAGE_BYTES_MAX, NAME_BYTES_MAX};
use crate::timers;

/// Lines of console output from one call. Later ones are dropped.
const LINES_LOGGED_MAX: u32 = 100;
/// JavaScript's `Number.MAX_SAFE_INTEGER`.
const AMOUNT_MAX: f64 = ((1_u64 << f64::MANTISSA_DIGITS) - 1) as f64;

type Function = fn(&Call<'_>, Context, Arguments<'_>) -> Result<Handle, Thrown>;

const FUNCTIONS: &[(&CStr, Function)] = &[
    (c"get", get),
    (c"put", put),
    (c"putExpiring", expiry::put),
    (c"expire", expiry::expire),
    (c"expiresAt", expiry::expires_at),
    (c"delete", delete),
    (c"add", add),
    (c"take", take),
    (c"emit", emit),
    (c"schedule", schedule),
    (c"openSorted", collections::open),
    (c"getEntry", collections::get),
    (c"putEntry", collections::put),
    (c"deleteEntry", collections::delete),
    (c"range", collections::range),
    (c"id", id),
    (c"step", step),
    (c"abort", abort),
    (c"refuse", refuse),
    (c"collate", locale::collate),
    (c"zoneOffset", locale::zone_offset),
    (c"isLenient", |call, context, _| Ok(context.boolean(call.limits.may_load_leniently))),
    (c"parseDateAsUpstream", |_, context, [text, ..]| {
        super::patched::parse_date_as_upstream(context, text)
    }),
    (c"isAccepted", |call, context, _| Ok(context.boolean(call.limits.is_accepted))),
    (c"hasHolders", |call, context, _| {
        Ok(context.boolean(!call.bundle.is_from_before_version_27()))
    }),
    // Past itself and `checkSurplus`.
    (c"isMethodCall", |_, context, _| Ok(context.boolean(is_method_call(context, 2, false)))),
    (c"now", |call, context, _| Ok(context.number(call.now(context)))),
    (c"random", |call, context, _| Ok(context.number(call.random(context)))),
    (c"isLogging", |call, context, _| Ok(context.number(u8::from(is_logging(call)).into()))),
    (c"log", log),
    (c"allowAtLoad", allow_at_load),
    (c"beginTrial", begin_trial),
    (c"randomBytes", web::random_bytes),
    (c"encodeUtf8", web::encode_utf8),
    (c"decodeUtf8", web::decode_utf8),
    (c"parseUrl", web::parse_url),
    (c"changeUrl", web::change_url),
    (c"refuseTimeZone", |call, _, _| call.fail(web::NO_TIME_ZONES)),
];

/// An object with all these functions, for the prelude to hand out.
pub(super) fn functions(context: Context) -> Result<Handle, Thrown> {
    let host = context.object();
    let entry = sys::JSCFunctionType { generic_magic: Some(dispatch) };
    // SAFETY: QuickJS takes every kind of function as this one, and is told the real kind.
    let (entry, kind) = (unsafe { entry.generic }, sys::JSCFunctionEnum_JS_CFUNC_generic_magic);
    for (index, (name, _)) in (0..).zip(FUNCTIONS) {
        let function = quickjs!(JS_NewCFunction2(context.0, entry, name.as_ptr(), 0, kind, index));
        host.define(&context.atom(name.to_bytes()), context.adopt(function)?);
    }
    Ok(host)
}

/// Which of these a C function is, from its address and QuickJS's "magic" number.
pub(super) fn name_of(address: usize, index: c_int) -> Option<&'static str> {
    let (name, _) = FUNCTIONS.get(usize::try_from(index).ok()?)?;
    name.to_str().ok().filter(|_| address == dispatch as *const () as usize)
}

#[inline(never)]
unsafe extern "C" fn dispatch(
    context: *mut sys::JSContext,
    this: sys::JSValue,
    count: c_int,
    values: *mut sys::JSValue,
    function: c_int,
) -> sys::JSValue {
    let context = Context(context);
    let argument = |index: usize| {
        // SAFETY: QuickJS passes `count` values.
        let given = (index < count as usize).then(|| unsafe { values.add(index).read_volatile() });
        context.borrow(given.unwrap_or(sys::JS_UNDEFINED))
    };
    let ([first, second, third], this) = (array::from_fn(argument), context.borrow(this));
    // SAFETY: this returns before the guest does.
    let call = unsafe { Call::attached(context) };
    let (name, function) = FUNCTIONS[function as usize];
    let is_given = |index: &usize| argument(*index).kind() != Kind::Undefined;
    let result = ((1..count as usize).rfind(is_given))
        .map_or(Ok(()), |last| {
            surplus::check(call, context, name, last + 1, [&this, &second, &third])
        })
        .and_then(|()| function(call, context, [&first, &second]));
    result.map_or(sys::JS_EXCEPTION, Handle::into_raw)
}

/// From now on, counts the promises that are rejected with nothing to handle it.
pub(super) fn track_rejections(context: Context) {
    quickjs!(JS_SetHostPromiseRejectionTracker(
        context.runtime(),
        Some(on_rejection),
        ptr::null_mut()
    ));
}

unsafe extern "C" fn on_rejection(
    context: *mut sys::JSContext,
    _promise: sys::JSValue,
    reason: sys::JSValue,
    is_handled: bool,
    _: *mut c_void,
) {
    let context = Context(context);
    // SAFETY: this returns before the guest does.
    let progress = &unsafe { Call::attached(context) }.progress;
    if is_handled {
        progress.unhandled_rejections.update(|count| count.saturating_sub(1));
    } else {
        progress.unhandled_rejections.update(|count| count.saturating_add(1));
        progress.latest_rejection.keep(&context.borrow(reason));
    }
}

fn get(call: &Call<'_>, context: Context, [key, _]: Arguments<'_>) -> Result<Handle, Thrown> {
    let value = access(call, context, key, |transaction, key, _| transaction.get(key))?;
    read_value(call, context, value)
}

fn put(call: &Call<'_>, context: Context, [key, value]: Arguments<'_>) -> Result<Handle, Thrown> {
    access_with(call, context, [key, value], |transaction, key, value| {
        transaction.set(key, Some(value))
    })?;
    Ok(context.undefined())
}

fn emit(call: &Call<'_>, context: Context, arguments: Arguments<'_>) -> Result<Handle, Thrown> {
    let is_named = arguments[0].kind() == Kind::String
        && access_with(call, context, arguments, |transaction, topic, value| {
            (is_topic(topic) && !is_reserved(topic))
                .then(|| transaction.emit(topic, value))
                .transpose()
        })?
        .is_some();
    if !is_named {
        let rule = c"a topic's name must be 1 to 128 letters, digits and the marks - _ . :, \
                     and not leaseflow.dead-letters or the audit log's";
        return Err(context.throw_type_error(rule));
    }
    Ok(context.undefined())
}

fn schedule(call: &Call<'_>, context: Context, arguments: Arguments<'_>) -> Result<Handle, Thrown> {
    let scheduled = access_with(call, context, arguments, |transaction, options, arguments| {
        let early_times = call.limits.early_times;
        let id = timers::schedule(transaction, options, arguments, call.now_unix_ms, early_times)?;
        Ok(id.map(|id| *call.progress.value_read.borrow_mut() = id.into()))
    })?;
    scheduled.map_err(|rule| context.throw_type_error(rule))?;
    Ok(context.string(&call.progress.value_read.borrow()))
}

fn id(call: &Call<'_>, context: Context, _: Arguments<'_>) -> Result<Handle, Thrown> {
    let id = call.transaction.borrow().as_ref().and_then(|it| it.id().map(Value::from));
    let Some(id) = id else { return Ok(context.undefined()) };
    *call.progress.value_read.borrow_mut() = id;
    Ok(context.string(&call.progress.value_read.borrow()))
}

fn delete(call: &Call<'_>, context: Context, [key, _]: Arguments<'_>) -> Result<Handle, Thrown> {
    access(call, context, key, |transaction, key, _| transaction.set(key, None))?;
    Ok(context.undefined())
}

fn add(call: &Call<'_>, context: Context, [key, amount]: Arguments<'_>) -> Result<Handle, Thrown> {
    let amount = amount_of(context, amount)?;
    let added = access(call, context, key, |transaction, key, _| transaction.add(key, amount))?;
    added.map(|()| context.undefined()).map_err(|NotACounter| throw_not_a_counter(context))
}

fn take(call: &Call<'_>, context: Context, [key, amount]: Arguments<'_>) -> Result<Handle, Thrown> {
    let amount = amount_of(context, amount)?;
    let taken = access(call, context, key, |transaction, key, _| transaction.take(key, amount))?;
    taken
        .map(|taken| context.number(taken as f64))
        .map_err(|NotACounter| throw_not_a_counter(context))
}

fn amount_of(context: Context, amount: &Handle) -> Result<u64, Thrown> {
    match amount.kind() {
        Kind::Number(number @ 0.0..=AMOUNT_MAX) if number.fract() == 0.0 => Ok(number as u64),
        _ => Err(context.throw_type_error(c"an amount must be a whole number from 0 to 2^53 - 1")),
    }
}

fn throw_not_a_counter(context: Context) -> Thrown {
    context.throw_type_error(c"the key's value is not a whole number; give a counter its own key")
}

fn step(call: &Call<'_>, context: Context, [name, body]: Arguments<'_>) -> Result<Handle, Thrown> {
    if name.kind() != Kind::String || !body.is_function() {
        return Err(context.throw_type_error(c"tx.step takes a name and a function"));
    }
    let name = name.text()?;
    let start = call.buffers.borrow().steps.len();
    name.append_to(&mut call.buffers.borrow_mut().steps, NAME_BYTES_MAX);
    let outer_start = call.progress.step_start.replace(start);

    let result = body.call(&context.undefined(), []).map_err(|thrown| {
        let error = context.catch(thrown);
        if !call.progress.failed_step_error.is(&error) {
            call.progress.failed_step_error.keep(&error);
            let failed_step = &mut call.buffers.borrow_mut().failed_step;
            failed_step.clear();
            name.append_to(failed_step, NAME_BYTES_MAX);
        }
        context.throw(error)
    });
    if result.as_ref().is_ok_and(Handle::is_promise) {
        call.fail(Failure::Misused("a step returned a promise; remove async and await"));
    }
    call.buffers.borrow_mut().steps.truncate(start);
    call.progress.step_start.set(outer_start);
    result
}

fn abort(call: &Call<'_>, context: Context, parts: Arguments<'_>) -> Result<Handle, Thrown> {
    let Some(program) = call.program else {
        return Err(context.throw_type_error(c"abort was called outside a workflow"));
    };
    // An exception from here could be caught, and would hide the abort.
    let [code, message] = parts.map(|part| match part.kind() {
        Kind::Undefined => None,
        _ => part.text().map_err(|thrown| context.catch(thrown)).ok(),
    });
    let says_nothing = |text: &Text| text.is("[object Object]");
    let Some(code) = code.filter(|code| !says_nothing(code)) else {
        call.fail(Failure::Misused(
            "abort needs a code, as a string: abort(\"no_funds\", \"a message\")",
        ))
    };
    let message = if message.as_ref().is_some_and(says_nothing) {
        let shown = program.show.call(&context.undefined(), [parts[1]]);
        shown.and_then(|shown| shown.text()).ok()
    } else {
        message
    };
    let mut buffers = call.buffers.borrow_mut();
    code.append_to(&mut buffers.code, NAME_BYTES_MAX);
    if let Some(message) = &message {
        message.append_to(&mut buffers.message, MESSAGE_BYTES_MAX);
    }
    let is_ours = code.is(Fault::Exception.code()) && is_called_from(context, MISSES);
    call.fail(if is_ours { Failure::Fault(Fault::Exception) } else { Failure::Aborted })
}

/// Whether the running host function's caller is in that module.
fn is_called_from(context: Context, module: &str) -> bool {
    let caller = quickjs!(JS_GetScriptOrModuleName(context.0, 1));
    let named = quickjs!(JS_NewAtomLen(context.0, module.as_ptr().cast(), module.len() as _));
    quickjs!(JS_FreeAtom(context.0, caller));
    quickjs!(JS_FreeAtom(context.0, named));
    caller == named
}

/// A refusal leaves the id free, so it must hold for every copy of the request. If the schema may
/// say otherwise to the next, this is an abort, which settles the id for them all.
fn refuse(call: &Call<'_>, _: Context, [message, _]: Arguments<'_>) -> Result<Handle, Thrown> {
    message.text()?.append_to(&mut call.buffers.borrow_mut().message, MESSAGE_BYTES_MAX);
    let is_impure = call.progress.is_impure.get();
    call.fail(if is_impure { Failure::Fault(Fault::Arguments) } else { Failure::Refused })
}

fn is_logging(call: &Call<'_>) -> bool {
    call.console.borrow().is_some() && call.progress.lines_logged.get() < LINES_LOGGED_MAX
}

fn log(call: &Call<'_>, context: Context, [line, _]: Arguments<'_>) -> Result<Handle, Thrown> {
    let line = line.text()?;
    let text = &mut call.buffers.borrow_mut().text;
    text.clear();
    line.append_to(text, MESSAGE_BYTES_MAX);
    call.progress.lines_logged.update(|lines| lines.saturating_add(1));
    if let Some(console) = call.console.borrow_mut().as_mut() {
        console(&lossy(text));
    }
    Ok(context.undefined())
}

/// Once the bundle has loaded there is nothing left to allow.
fn allow_at_load(
    call: &Call<'_>,
    context: Context,
    [name, _]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    if let Some(loading) = call.loading {
        call.copy_text(name, MESSAGE_BYTES_MAX, Limit::Memory)?;
        loading.allow(call.bundle, &call.buffers.borrow().text);
    }
    Ok(context.undefined())
}

fn begin_trial(
    call: &Call<'_>,
    context: Context,
    [number, _]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    let (Some(loading), Kind::Number(number)) = (call.loading, number.kind()) else {
        return Ok(context.boolean(false));
    };
    Ok(context.boolean(loading.begin_trial(number as u32)))
}
