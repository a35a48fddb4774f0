//! Which key has the outcome of an id, whether or not it was spelled in quotes.
//!
//! New outcomes go under the [`unquoted`] name. But a store or a backup may have one under a name
//! with its quotes, which is as final as any, so a request that is spelled so looks there first.
//! A second key would slow every commit, so a run with a bare id reads one only where
//! [the view](leaseflow_protocol::membership::View::has_quoted_ids) calls for it.

use std::borrow::Cow;

use leaseflow_protocol::Space;
use leaseflow_protocol::id::{encode_date, is_id, is_placeholder, quoted, split_date};
use leaseflow_protocol::id::{unpinned, unquoted};
use leaseflow_protocol::workflow::Stop;

use crate::transaction::Transaction;

/// The name of the key that decides the id that is `spelled` so.
pub(super) fn stored_name<'a>(
    spelled: &'a str,
    transaction: &mut Transaction<'_>,
) -> Result<Cow<'a, str>, Stop> {
    let name = unquoted(spelled);
    let is_kept_as_spelled =
        name.len() < spelled.len() && transaction.read(Space::Id, spelled)?.is_some();
    Ok(if is_kept_as_spelled { spelled.into() } else { name })
}

/// The name with quotes, if only that has an outcome or a timer.
pub(super) fn used_twin(
    name: &str,
    transaction: &mut Transaction<'_>,
) -> Result<Option<String>, Stop> {
    let twin = quoted(name);
    let is_used = is_id(&twin)
        && transaction.read(Space::Id, name)?.is_none()
        && transaction.read(Space::Id, &twin)?.is_some();
    Ok(is_used.then_some(twin))
}

/// Copies any outcome of `twin` to `name`, so that a later run finds it too.
pub(super) fn adopt_outcome(
    (name, twin): (&str, &str),
    date_ms: u64,
    transaction: &mut Transaction<'_>,
) -> Result<(), Stop> {
    if let Some(stored) = transaction.read(Space::Id, twin)?
        && !is_placeholder(&stored)
        && let Some((old_ms, decision)) = split_date(&stored)
    {
        let date = encode_date(date_ms.max(unpinned(old_ms)));
        transaction.write(Space::Id, name, Some([&date, decision].concat().into()));
    }
    Ok(())
}
