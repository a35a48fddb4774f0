//! The methods of `tx` that set and read deadlines. A bad one throws before anything is written.

use leaseflow_protocol::expiry::whole_ms;
use leaseflow_protocol::workflow::Deadline;

use super::access::{Arguments, access, access_with};
use super::call::Call;
use super::quickjs::{Context, Handle, Kind, Thrown};
use crate::timers::check_now;

/// The prelude gives the value, a number of milliseconds, and whether those count from now.
pub(super) fn put(
    call: &Call<'_>,
    context: Context,
    [key, rest]: Arguments<'_>,
) -> Result<Handle, Thrown> {
    let number = rest.item(1)?;
    let deadline = match rest.item(2)?.kind() {
        Kind::Boolean(true) => Deadline::After { ttl_ms: milliseconds_of(context, &number)? },
        _ => Deadline::At { unix_ms: time_of(call, context, [key, &number])? },
    };
    access_with(call, context, [key, &rest.item(0)?], |transaction, key, value| {
        transaction.set_expiring(key, value, deadline)
    })?;
    Ok(context.undefined())
}

pub(super) fn expire(
    call: &Call<'_>,
    context: Context,
    [key, at]: Arguments<'_>,
) -> Result<Handle, Thrown> {
    let at_ms = (at.kind() != Kind::Null).then(|| time_of(call, context, [key, at])).transpose()?;
    access(call, context, key, |transaction, key, _| match (transaction.get(key)?, at_ms) {
        (Some(value), Some(unix_ms)) => {
            transaction.set_expiring(key, value, Deadline::At { unix_ms })
        }
        (Some(value), None) => transaction.set(key, Some(value)),
        (None, _) => Ok(()),
    })?;
    Ok(context.undefined())
}

pub(super) fn expires_at(
    call: &Call<'_>,
    context: Context,
    [key, _]: Arguments<'_>,
) -> Result<Handle, Thrown> {
    let at_ms = access(call, context, key, |transaction, key, _| transaction.expires_at(key))?;
    Ok(at_ms.map_or(context.undefined(), |at_ms| context.number(at_ms as f64)))
}

fn time_of(call: &Call<'_>, context: Context, [key, number]: Arguments<'_>) -> Result<u64, Thrown> {
    let at_ms = milliseconds_of(context, number)?;
    if let Err(rule) = call.limits.early_times.check(at_ms, call.now_unix_ms, false) {
        access(call, context, key, |transaction, _, _| check_now(transaction, call.now_unix_ms))?;
        return Err(context.throw_type_error(rule));
    }
    Ok(at_ms)
}

fn milliseconds_of(context: Context, number: &Handle) -> Result<u64, Thrown> {
    match number.kind() {
        Kind::Number(number) if let Some(ms) = whole_ms(number) => Ok(ms),
        _ => Err(context
            .throw_type_error(c"a deadline must be a number of milliseconds, from 0 to 8.64e15")),
    }
}
