//! Turning some of a key's transactions into lines, with the values before and after each.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_archive::feed::{Cursor, spelled_time};
use leaseflow_archive::{Error, unless_lost};
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::expiry::split_deadline;
use leaseflow_protocol::feed::{Abort, Edit, Transaction};
use leaseflow_protocol::history::{Held, Line, Transition};
use leaseflow_protocol::workflow::count_of;
use leaseflow_protocol::{Key, Value, on_one_line};
use serde_json::value::RawValue;

use super::values::Past;

/// A transaction that changed the key, or aborted over it. It has been resolved.
pub(super) struct Step {
    pub cursor: Cursor,
    pub unix_ms: u64,
    pub transaction: Transaction,
    /// Otherwise an earlier page had it, and it is here only for the value that it left.
    pub is_due: bool,
}

/// The key's value under `None`, and each entry's under its sort key. Whatever it lacks is unknown.
type Known = BTreeMap<Option<Value>, Option<Value>>;

/// `steps` are all that the key has after the cut `before`, up to the last of them.
pub(super) async fn of(before: &Past, key: &Key, steps: Vec<Step>) -> Result<Vec<Line>, Error> {
    let (start, mut found) = match unless_lost(first_known(before, key, &steps).await)? {
        Some(first) => first,
        // A folder that is not mounted lacks everything.
        None => before.archive.identity().await.map(|_| (0, Known::new()))?,
    };
    let (mut lines, mut known) = (Vec::new(), Known::new());
    for (place, Step { cursor, unix_ms, transaction, is_due }) in steps.into_iter().enumerate() {
        if place == start {
            known.append(&mut found);
        }
        let edits = transaction.changes().filter(|(changed, _)| *changed == key);
        let changes = edits.filter_map(|(_, edit)| apply(&mut known, edit, is_due)).collect();
        if !is_due {
            continue;
        }
        let (mut workflow, mut aborted) = (transaction.workflow.clone(), None);
        if let Some(Abort { workflow: ran, code, .. }) = transaction.abort() {
            (workflow, aborted) = (Some(ran), Some(code));
        }
        let caller = match transaction.caller() {
            Some(mark) => Some(before.archive.caller(cursor.timeline, cursor.tick(), mark).await?),
            None => None,
        };
        lines.push(Line {
            cursor: cursor.to_string(),
            at: Some(spelled_time(unix_ms)),
            deployment: workflow.as_ref().map(|(_, deployment)| deployment.0),
            workflow: workflow.map(|(name, _)| String::from_utf8_lossy(&name).into_owned()),
            id: transaction.id().map(str::to_owned),
            caller: caller.map(|name| name.to_string()),
            aborted,
            changes,
            gap: None,
        });
    }
    Ok(lines)
}

/// The first step before whose cut some base is good, and what the key held then. What is added to a
/// counter never shows its value, so without this a whole page would lack it.
async fn first_known(before: &Past, key: &Key, steps: &[Step]) -> Result<(usize, Known), Error> {
    let mut start = 0;
    for of_cut in steps.chunk_by(|one, next| one.cursor.tick() == next.cursor.tick()) {
        let cut = (before.cut.0, of_cut[0].cursor.tick().previous());
        let past = Past { cut, ..before.clone() };
        if let Some(known) = known_before(&past, key, &steps[start..]).await? {
            return Ok((start, known));
        }
        start += of_cut.len();
    }
    Ok((0, Known::new()))
}

/// `None` if no base is good by then.
async fn known_before(before: &Past, key: &Key, steps: &[Step]) -> Result<Option<Known>, Error> {
    let due = steps.iter().filter(|step| step.is_due);
    let changed =
        BTreeSet::from_iter(due.flat_map(|it| it.transaction.changes()).map(|it| match it.1 {
            Edit::SetEntry { sort_key, .. } => Some(sort_key),
            Edit::Set(_) | Edit::Add(_) => None,
        }));
    if changed.is_empty() {
        return Ok(Some(Known::new()));
    }
    let Some(value) = before.value(key).await? else { return Ok(None) };
    let sort_keys = changed.into_iter().flatten().collect();
    let entries = before.entries((key, value.clone()), sort_keys).await?.unwrap_or_default();
    let entries = entries.into_iter().map(|(sort_key, value)| (Some(sort_key), value));
    Ok(Some(entries.chain([(None, value.filter(|value| !is_collection(value)))]).collect()))
}

/// Gives the change only if it `is_shown`.
fn apply(known: &mut Known, edit: Edit, is_shown: bool) -> Option<Transition> {
    let (name, add, after) = match edit {
        Edit::Set(value) => (None, None, Some(value)),
        Edit::SetEntry { sort_key, value } => (Some(sort_key), None, Some(value)),
        Edit::Add(add) => {
            // The feed adds to a key with a deadline only once that has passed.
            let sum = known.get(&None).and_then(|before| {
                let count = count_of(before.as_deref().filter(|it| split_deadline(it).is_none()));
                Some(Some((count.ok()? + add).to_string().into()))
            });
            (None, Some(add), sum)
        }
    };
    let before = known.remove(&name);
    known.extend(after.clone().map(|after| (name.clone(), after)));
    is_shown.then(|| Transition {
        sort_key: name.as_deref().map(raw),
        add,
        before: before.map(|it| held(it.as_deref())),
        after: after.map(|it| held(it.as_deref())),
    })
}

pub(super) fn held(stored: Option<&[u8]>) -> Held {
    let dated = stored.and_then(split_deadline);
    Held { value: dated.map(|it| it.1).or(stored).map(raw), expires_at_ms: dated.map(|it| it.0) }
}

fn raw(json: &[u8]) -> Box<RawValue> {
    let text = String::from_utf8_lossy(&on_one_line(json)).into_owned();
    RawValue::from_string(text).expect("a user's value is JSON")
}
