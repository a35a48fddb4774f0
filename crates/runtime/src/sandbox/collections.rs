//! The host's side of `tx.sorted`. Each function takes the collection's name first.

use leaseflow_protocol::collection::{Entry, Misuse, Range, SortKey};
use leaseflow_protocol::item_texts;
use leaseflow_protocol::workflow::{SortedCall, Stop};

use super::access::{Arguments, access, access_with, read_value};
use super::call::Call;
use super::quickjs::{Context, Handle, Thrown};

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
    perform(call, context, arguments, |key| SortKey::parse(key).map(SortedCall::Get))
}

/// The prelude has put the sort key and the value in an array.
pub(super) fn put(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, |pair| {
        let key = item_texts(pair).next().unwrap_or_default();
        let sort_key = SortKey::parse(key)?;
        Entry::new(sort_key, pair["[,".len() + key.len()..pair.len() - 1].into())
            .map(SortedCall::Put)
    })
}

pub(super) fn delete(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, |key| SortKey::parse(key).map(SortedCall::Delete))
}

pub(super) fn range(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
) -> Result<Handle, Thrown> {
    perform(call, context, arguments, |options| Range::parse(options).map(SortedCall::Range))
}

fn perform(
    call: &Call<'_>,
    context: Context,
    arguments: Arguments<'_>,
    parse: fn(&[u8]) -> Result<SortedCall, Misuse>,
) -> Result<Handle, Thrown> {
    let found =
        access_with(call, context, arguments, |transaction, name, json| match parse(&json) {
            Ok(parsed) => transaction.sorted(name, parsed).map(Ok),
            Err(misuse) => Ok::<_, Stop>(Err(misuse)),
        })?;
    read_value(call, context, found.map_err(|misuse| context.throw_type_error(misuse))?)
}
