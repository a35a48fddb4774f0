//! Reading and importing keys, with no workflow.

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Entry, Range};
use leaseflow_protocol::request::{Answer, Code, Problem};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::workflow::{SortedCall, Stop};

use crate::layers::collections::Collections;
use crate::layers::counters::{read_whole, replace};
use crate::transaction::Transaction;

pub(super) fn get(
    name: &str,
    version: ClusterVersion,
    keys: &mut Transaction<'_>,
) -> Result<Answer, Stop> {
    Collections::new(version).check_plain(keys, name).map_err(|Stop| refuse_misuse(name, keys))?;
    read_whole(keys, name).map(Answer::Found)
}

pub(super) fn range(
    name: &str,
    options: &[u8],
    version: ClusterVersion,
    keys: &mut Transaction<'_>,
) -> Result<Answer, Stop> {
    let range = Range::parse(options).expect("a submission has been checked");
    let page = Collections::new(version).call(keys, name, SortedCall::Range(range));
    page.map(Answer::Found).map_err(|Stop| refuse_misuse(name, keys))
}

/// The batch is refused if it would put a value over a collection, or an entry into a value.
pub(super) fn import(
    pairs: &[(String, Value)],
    version: ClusterVersion,
    keys: &mut Transaction<'_>,
) -> Result<(), Stop> {
    let mut collections = Collections::for_import(version);
    for (name, value) in pairs {
        let written = match Entry::from_import(value) {
            Some(entry) => collections.call(keys, name, SortedCall::Put(entry)).map(drop),
            None => (collections.check_plain(keys, name))
                .map(|()| replace(keys, name, Some(value.clone()))),
        };
        written.map_err(|Stop| refuse_misuse(name, keys))?;
    }
    collections.flush(keys)
}

/// Where no workflow runs, nothing can be thrown.
fn refuse_misuse(name: &str, keys: &mut Transaction<'_>) -> Stop {
    let Some(misuse) = keys.take_misuse() else { return Stop };
    keys.refuse(Problem::new(Code::BadRequest, format!("{name:?}: {}", misuse.to_string_lossy())))
}
