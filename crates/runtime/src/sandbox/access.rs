//! How `tx`'s methods reach the transaction, with their arguments copied out of the guest.

use leaseflow_protocol::Value;
use leaseflow_protocol::limits::KEY_BYTES_MAX;
use leaseflow_protocol::workflow::{Stop, Transaction};

use super::call::{Call, Failure};
use super::json::{self, Purpose};
use super::quickjs::{Context, Handle, Kind, Thrown};
use crate::isolate::meter_unless;
use crate::limits::Limit;

/// Missing arguments are `undefined`.
pub(super) type Arguments<'a> = [&'a Handle; 2];

/// Checks `key`, then gives `operation` the transaction, the key and the JSON written so far.
pub(super) fn access<T>(
    call: &Call<'_>,
    context: Context,
    key: &Handle,
    operation: impl FnOnce(&mut dyn Transaction, &str, &[u8]) -> Result<T, Stop>,
) -> Result<T, Thrown> {
    if key.kind() != Kind::String {
        return Err(context.throw_type_error(c"a key must be a string; check the arguments"));
    }
    call.copy_text(key, KEY_BYTES_MAX, Limit::KeySize)?;
    let buffers = call.buffers.borrow();
    let Ok(key) = str::from_utf8(&buffers.text) else {
        drop(buffers);
        return Err(context.throw_type_error(c"a key must be Unicode, but has a lone surrogate"));
    };
    let mut borrowed = call.transaction.borrow_mut();
    let Some(transaction) = borrowed.as_deref_mut() else {
        call.fail(Failure::Misused("tx was used after run had returned; remove async and await"))
    };
    let done = meter_unless(|| {
        let chores = transaction.chores();
        (operation(transaction, key, &buffers.json), transaction.chores() > chores)
    });
    let done = done.map_err(|Stop| transaction.take_misuse());
    // Making an error may run user code.
    drop((buffers, borrowed));
    done.map_err(|misuse| {
        context.throw_type_error(misuse.unwrap_or_else(|| call.fail(Failure::Stopped)))
    })
}

/// Does as [`access`] does, and gives `operation` the JSON of `value`.
pub(super) fn access_with<T>(
    call: &Call<'_>,
    context: Context,
    [key, value]: Arguments<'_>,
    operation: impl FnOnce(&mut dyn Transaction, &str, Value) -> Result<T, Stop>,
) -> Result<T, Thrown> {
    let start = call.buffers.borrow().json.len();
    let done = json::write(call, value, Purpose::Value).and_then(|()| {
        access(call, context, key, |transaction, key, json| {
            call.allow_for(json.len() - start);
            operation(transaction, key, Value::from(&json[start..]))
        })
    });
    call.buffers.borrow_mut().json.truncate(start);
    done
}

/// Gives the guest a value that the transaction has read, or `undefined`.
pub(super) fn read_value(
    call: &Call<'_>,
    context: Context,
    json: Option<Value>,
) -> Result<Handle, Thrown> {
    let Some(json) = json else { return Ok(context.undefined()) };
    call.allow_for(json.len());
    let mut held = call.progress.value_read.borrow_mut();
    *held = json;
    let value = json::read(call, context, &held);
    drop(held);
    value.map_err(|refusal| refusal.throw(context))
}
