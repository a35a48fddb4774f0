//! The host's side of `tx.sorted`. Each function takes the collection's name first.

use leaseflow_protocol::workflow::{SortedCall, Stop};

use super::access::{Arguments, access, access_with, read_value};
use super::call::Call;
use super::quickjs::{Context, Handle, Thrown};
use crate::sorted::SortedMethod;

pub(super) fn open(
    call: &Call<'_>,
    context: Context,
    [name, _]: Arguments<'_>,
) -> Result<Handle, Thrown> {
    access(call, context, name, |transaction, name, _| transaction.sorted(name, SortedCall::Open))?;
    Ok(context.undefined())
}

pub(super) fn get(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, SortedMethod::Get)
}

pub(super) fn put(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, SortedMethod::Put)
}

pub(super) fn delete(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, SortedMethod::Delete)
}

pub(super) fn range(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, SortedMethod::Range)
}

fn perform(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
    method: SortedMethod,
) -> Result<Handle, Thrown> {
    let found = access_with(call, context, arguments, |transaction, name, json| {
        match method.with(&json) {
            Ok(parsed) => transaction.sorted(name, parsed).map(Ok),
            Err(misuse) => Ok::<_, Stop>(Err(misuse)),
        }
    })?;
    read_value(call, context, found.map_err(|misuse| context.throw_type_error(misuse))?)
}
