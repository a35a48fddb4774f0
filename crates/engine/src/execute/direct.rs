//! Reading and importing keys, with no workflow.

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Entry, Range};
use leaseflow_protocol::expiry::split_deadline;
use leaseflow_protocol::request::{Answer, Code, Problem};
use leaseflow_protocol::workflow::{Deadline, SortedCall, Stop};

use crate::layers::collections::Collections;
use crate::layers::counters::replace;
use crate::layers::expiry::Expiry;
use crate::transaction::Transaction;

pub(super) fn get(
    name: &str,
    expiry: Expiry<'_>,
    keys: &mut Transaction<'_>,
) -> Result<Answer, Stop> {
    Collections::new(expiry.view)
        .check_plain(keys, name)
        .map_err(|Stop| refuse_misuse(name, keys))?;
    Ok(Answer::Found(expiry.read(keys, name)?.map(|(json, _)| json)))
}

pub(super) fn range(
    name: &str,
    options: &[u8],
    expiry: Expiry<'_>,
    keys: &mut Transaction<'_>,
) -> Result<Answer, Stop> {
    let range = Range::parse(options).expect("a submission has been checked");
    expiry.read_if_expiring(keys, name)?;
    let page = Collections::new(expiry.view).call(keys, name, SortedCall::Range(range));
    page.map(Answer::Found).map_err(|Stop| refuse_misuse(name, keys))
}

/// The batch is refused if it would put a value over a collection, or an entry into a value.
pub(super) fn import(
    pairs: &[(String, Value)],
    expiry: Expiry<'_>,
    keys: &mut Transaction<'_>,
) -> Result<(), Stop> {
    let mut collections = Collections::for_import(expiry.view);
    for (name, value) in pairs {
        let written = match Entry::from_import(value) {
            Some(entry) => {
                expiry.read_if_expiring(keys, name)?;
                collections.call(keys, name, SortedCall::Put(entry)).map(drop)
            }
            None => {
                (collections.check_plain(keys, name)).and_then(|()| put(name, value, expiry, keys))
            }
        };
        written.map_err(|Stop| refuse_misuse(name, keys))?;
    }
    collections.flush(keys)
}

fn put(
    name: &str,
    value: &Value,
    expiry: Expiry<'_>,
    keys: &mut Transaction<'_>,
) -> Result<(), Stop> {
    if let Some((unix_ms, json)) = split_deadline(value) {
        return expiry.write(keys, name, json.into(), Deadline::At { unix_ms });
    }
    replace(keys, name, Some(value.clone()));
    Ok(())
}

/// Where no workflow runs, nothing can be thrown.
fn refuse_misuse(name: &str, keys: &mut Transaction<'_>) -> Stop {
    let Some(misuse) = keys.take_misuse() else { return Stop };
    keys.refuse(Problem::new(Code::BadRequest, format!("{name:?}: {}", misuse.to_string_lossy())))
}
