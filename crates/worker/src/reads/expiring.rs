//! Which keys a reader of the records may leave out for their deadlines.
//!
//! A record cannot tell. Its deadline may have been put off in a journal, or may yet be by a run
//! that is still waiting, since that goes by its `tx.now`. So the key is read by a transaction,
//! which either finds it renewed or deletes it for good.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_engine::{Expired, Host};
use leaseflow_protocol::expiry::is_unexpired;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use tokio::time::{Instant, sleep};

use crate::clock::unix_ms;
use crate::reads::records::{READ_KEYS_MAX, read_named};
use crate::reads::snapshot::OUTAGE_MAX;
use crate::shell::{Shell, misfit};

const BATCHES_AT_ONCE_MAX: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Those of `names` that have been deleted, or have expired beyond any renewal.
pub(crate) async fn gone(
    shell: &Shell,
    names: &[String],
    expired: Expired,
) -> Result<BTreeSet<String>, Problem> {
    if names.is_empty() {
        return Ok(BTreeSet::new());
    }
    let view = shell.current_view().await?;
    let batches = names.chunks(READ_KEYS_MAX);
    let batches = Vec::from_iter(batches.map(|it| gone_of_batch(shell, &view, it, expired)));
    stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE_MAX).try_concat().await
}

async fn gone_of_batch(
    shell: &Shell,
    view: &View,
    names: &[String],
    mut expired: Expired,
) -> Result<BTreeSet<String>, Problem> {
    let (mut gone, mut in_doubt) = (BTreeSet::from_iter(names.iter().cloned()), Vec::new());
    for (key, record) in read_named(shell, names).await? {
        if is_pending(record.value.as_deref(), expired) {
            expired.through_ms = shell.queues.settle(&shell.host(), expired).await;
            expired.pending_ms = None;
        }
        let Some(value) = record.value else { continue };
        if is_unexpired(&value, expired.through_ms) {
            gone.remove(key.name());
        } else if !view.is_closed() {
            in_doubt.push(key.name().to_owned());
        }
    }
    Ok(&gone - &renewed(shell, in_doubt, expired.through_ms).await?)
}

/// Whether the key turns on a time that has yet to be settled.
fn is_pending(stored: Option<&[u8]>, expired: Expired) -> bool {
    stored.zip(expired.pending_ms).is_some_and(|(stored, pending_ms)| {
        is_unexpired(stored, expired.through_ms) && !is_unexpired(stored, pending_ms)
    })
}

/// Those that a transaction finds, at `through_ms` or later.
async fn renewed(
    shell: &Shell,
    mut names: Vec<String>,
    through_ms: u64,
) -> Result<BTreeSet<String>, Problem> {
    let (mut found, began) = (BTreeSet::new(), Instant::now());
    while !names.is_empty() {
        let gets = names.iter().map(|key| Operation::Get { key: key.clone() }.into()).collect();
        let now_ms = unix_ms().max(through_ms);
        let answers = shell.host().perform(gets, now_ms, TIMEOUT_MS_DEFAULT).await;
        for (name, answer) in std::mem::take(&mut names).into_iter().zip(answers) {
            match answer {
                Answer::Found(None) => {}
                // That refusal is of a key that has become a collection.
                Answer::Found(Some(_))
                | Answer::Refused(Problem { code: Code::BadRequest, .. }) => {
                    found.insert(name);
                }
                Answer::Refused(_) | Answer::Unknown(_) if began.elapsed() < OUTAGE_MAX => {
                    names.push(name);
                }
                Answer::Refused(problem) | Answer::Unknown(problem) => return Err(problem),
                _ => return Err(misfit()),
            }
        }
        if !names.is_empty() {
            sleep(RETRY_INTERVAL).await;
        }
    }
    Ok(found)
}

#[test]
fn a_listing_waits_only_for_a_key_whose_deadline_is_in_doubt() {
    let held = leaseflow_protocol::expiry::with_deadline("1".into(), Some(2000));
    let between = |through_ms, at_ms| Expired { through_ms, pending_ms: Some(at_ms), steady_ms: 0 };
    assert!(is_pending(Some(&held), between(0, 3000)));
    assert!(!is_pending(Some(&held), between(0, 1000)));
    assert!(!is_pending(Some(&held), between(2000, 3000)));
    assert!(!is_pending(Some(b"1"), between(0, 3000)));
    assert!(!is_pending(None, between(0, 3000)));
}
