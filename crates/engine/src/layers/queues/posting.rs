//! What a workflow's commit adds to the queues.
//!
//! Messages are collected while the workflow runs, and reach an outbox only if it commits.

use std::sync::Once;

use leaseflow_protocol::audit::{AUDIT_RECORD, AUDIT_TOPIC};
use leaseflow_protocol::id::{
    PLACEHOLDER, Posted, encode_date, is_pinned, pinned, placeholder, posted, split_date,
    waiting_timer,
};
use leaseflow_protocol::limits::{
    KEY_BYTES_MAX, VALUE_BYTES_MAX, WORKFLOW_MESSAGE_BYTES_MAX, WORKFLOW_MESSAGES_MAX,
};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::workflow::{Schedule, Scheduled, Stop, is_topic};
use leaseflow_protocol::{Fingerprint, Key, Space, Tenure, Value, check_json};
use xxhash_rust::xxh3::xxh3_64;

use super::format::{
    Guard, Names, OUTBOXES, Post, Stamp, TIMERS, Timer, encode, is_backed_up, outbox_key,
    outbox_of, push, try_decode,
};
use super::lists::{register, site_for_list};
use super::sites::Site;
use super::sorting::{Waiting, messages_in};
use crate::decision::first_use;
use crate::health::Outage;
use crate::ids::Priority;
use crate::transaction::Transaction;

/// An outbox takes no more once it has this much. When all are full, workflows are refused.
const OUTBOX_BYTES_MAX: usize = 256 << 10;
/// Runs with no outbox ask for one of the first few. If they asked for any, their backlog would
/// keep every one busy, and so all later runs would miss too.
const MISSED_OUTBOXES: usize = 4;

/// The request that a run is for.
#[derive(Clone, Copy)]
pub(crate) struct Sender<'a> {
    pub priority: Priority,
    pub id: Option<&'a str>,
    pub fingerprint: Option<Fingerprint>,
    /// It was made by a timer that came due, and not by a client.
    pub is_due_timer: bool,
    pub traceparent: Option<&'a str>,
}

impl Sender<'_> {
    /// Whether it has the id of a timer, given that it has no outcome yet.
    pub(crate) fn is_timer(self, transaction: &mut Transaction<'_>) -> Result<bool, Stop> {
        let Some(id) = self.id else { return Ok(false) };
        let has_placeholder = transaction.read(Space::Id, id)?.is_some();
        Ok(has_placeholder || self.is_due_timer)
    }
}

/// The events and timers that a run has made so far.
pub(crate) struct Posting<'a> {
    pub sender: Sender<'a>,
    /// Unless it sets no timers.
    view: Option<&'a View>,
    /// Encoded [`Post`]s.
    events: Vec<u8>,
    timers: Vec<(Timer, Option<Fingerprint>)>,
    count: usize,
    bytes: usize,
}

impl<'a> Posting<'a> {
    pub(crate) fn new(sender: Sender<'a>) -> Self {
        Self { sender, view: None, events: Vec::new(), timers: Vec::new(), count: 0, bytes: 0 }
    }

    /// For a run that may set timers.
    pub(crate) fn in_view(self, view: &'a View) -> Self {
        Self { view: Some(view), ..self }
    }

    fn admit(&mut self, transaction: &mut Transaction<'_>, body: &Value) -> Result<(), Stop> {
        (self.count, self.bytes) = (self.count + 1, self.bytes + body.len());
        transaction.check("bytes in an event or a timer", body.len(), VALUE_BYTES_MAX)?;
        transaction.check("events and timers in a workflow", self.count, WORKFLOW_MESSAGES_MAX)?;
        transaction.check("bytes of events and timers", self.bytes, WORKFLOW_MESSAGE_BYTES_MAX)
    }

    /// For the latest message. Any id will do, so it is one whose group answers.
    fn make_up_id(&self, outage: &Outage) -> String {
        let Priority { unix_ms, seed } = self.sender.priority;
        let numbers = (self.count..).step_by(WORKFLOW_MESSAGES_MAX);
        let mut ids = numbers.map(|it| with_checksum(&format!("timer-{unix_ms}-{seed:016x}-{it}")));
        let is_sound = |id: &String| outage.lost().is_empty() || !outage.covers(&Key::id(id));
        ids.find(is_sound).expect("some shard is not lost")
    }

    /// If `id` has been used, what it stands for, where that is known.
    fn earlier_use(
        &self,
        transaction: &mut Transaction<'_>,
        id: &str,
    ) -> Option<Option<Fingerprint>> {
        if Some(id) == self.sender.id {
            return Some(self.sender.fingerprint);
        }
        if let Some((_, fingerprint)) = self.timers.iter().find(|(timer, _)| timer.id == id) {
            return Some(*fingerprint);
        }
        // A miss does not stop the run, so that one miss finds all of its timers' ids.
        let stored = transaction.read(Space::Id, id).ok().flatten();
        // Whoever has an id that was made up was given it by a call that scheduled it.
        stored.map(|stored| first_use(&stored)).or(is_made_up(id).then_some(None))
    }

    /// When the timer that waits under `id` is due, if the store may have lost its message.
    fn time_if_in_doubt(
        &self,
        transaction: &Transaction<'_>,
        id: &str,
        asked_ms: u64,
    ) -> Option<u64> {
        let view = self.view?;
        let has_spare = self.timers.iter().any(|(timer, _)| timer.id == id);
        let stored = transaction.peek(Space::Id, id)?.filter(|_| !has_spare)?;
        match posted(&stored) {
            Some(Posted { salt, at_ms }) => (salt != view.salt).then_some(at_ms),
            // The check of the queues would have completed it, if it had a message.
            None => waiting_timer(&stored).filter(|_| !view.has_unchecked_queues).map(|_| asked_ms),
        }
    }

    /// For a run that commits: adds its messages to its writes. Says whether there was room.
    pub(crate) fn finish(
        &mut self,
        transaction: &mut Transaction<'_>,
        tenure: Tenure,
    ) -> Result<bool, Stop> {
        let Self { sender, view, events: posts, timers, .. } = self;
        let salt = view.map_or(0, |view| view.salt);
        for (timer, fingerprint) in &*timers {
            // All are touched before any stops the run, so that one miss finds them all.
            let Ok(_) = transaction.read(Space::Id, &timer.id) else { continue };
            let placeholder = placeholder(*fingerprint, Posted { salt, at_ms: timer.at_ms });
            transaction.write(Space::Id, &timer.id, Some(placeholder));
            let (due_ms, body) = (timer.at_ms, encode(timer));
            push(posts, &Post::Message { queue: TIMERS, due_ms, body });
        }
        // A run that has missed has no effects, and need not gather this outbox for its next try.
        if posts.is_empty() || transaction.has_missed() {
            return Ok(true);
        }
        append(transaction, tenure, sender.priority, Names::of(sender.priority), posts)
    }

    pub(crate) fn emit(
        &mut self,
        transaction: &mut Transaction<'_>,
        topic: &str,
        body: Value,
    ) -> Result<(), Stop> {
        assert!(is_topic(topic), "the runner checks a topic's name");
        self.admit(transaction, &body)?;
        let body = if self.view.is_some() {
            let Sender { priority: Priority { unix_ms, .. }, traceparent, .. } = self.sender;
            Stamp { unix_ms, traceparent: traceparent.map(String::from) }.before(&body)
        } else {
            body
        };
        push(&mut self.events, &Post::Message { queue: topic, due_ms: 0, body });
        Ok(())
    }

    /// Adds an event of the audit log to the writes. Says whether there was room.
    pub(crate) fn audit(
        mut self,
        transaction: &mut Transaction<'_>,
        tenure: Tenure,
        event: Value,
    ) -> Result<bool, Stop> {
        self.emit(transaction, AUDIT_RECORD, event.clone())?;
        self.emit(transaction, AUDIT_TOPIC, event)?;
        self.finish(transaction, tenure)
    }

    /// Its id is the name that its outcome would be stored under.
    pub(crate) fn schedule(
        &mut self,
        transaction: &mut Transaction<'_>,
        timer: Schedule<'_>,
    ) -> Result<Scheduled, Stop> {
        let Schedule { workflow, arguments, at_ms, id } = timer;
        self.admit(transaction, &arguments)?;
        let fingerprint = Fingerprint::of(workflow, &arguments).ok();
        if let Some(id) = id
            && let Some(first) = self.earlier_use(transaction, id)
        {
            if first.zip(fingerprint).is_some_and(|(first, now)| first != now) {
                return Ok(Scheduled::IdReused);
            }
            if Some(id) == self.sender.id {
                // It may be meant, and so be in every run.
                static WARNING: Once = Once::new();
                let advice = "a timer schedules its own id, which changes nothing; to run again \
                              it needs another";
                WARNING.call_once(|| tracing::warn!(id, workflow, "{advice}"));
            }
            if let Some(at_ms) = self.time_if_in_doubt(transaction, id, at_ms) {
                let (id, workflow) = (id.to_owned(), workflow.to_owned());
                let spare = Timer { id, guard: Guard::Placeholder, at_ms, workflow, arguments };
                self.timers.push((spare, fingerprint));
            }
            if Some(id) != self.sender.id && !is_made_up(id) {
                // A client or an earlier release may have left its outcome to the id window. A miss
                // does not stop the run, as above.
                _ = pin(transaction, id);
            }
            return Ok(Scheduled::Repeat(id.to_owned()));
        }
        let (guard, id) = (
            Guard::Placeholder,
            id.map_or_else(|| self.make_up_id(transaction.outage()), str::to_owned),
        );
        let timer =
            Timer { id: id.clone(), guard, at_ms, workflow: workflow.to_owned(), arguments };
        self.timers.push((timer, fingerprint));
        Ok(Scheduled::New(id))
    }
}

/// Refuses a run that sets a timer under `id`, while nobody knows which timer waits there.
pub(crate) fn check_identified(
    transaction: &mut Transaction<'_>,
    id: &str,
    view: &View,
) -> Result<(), Stop> {
    if !transaction.holds(Space::Id, id, |value| value == PLACEHOLDER) {
        return Ok(());
    }
    transaction.read(Space::Id, id)?;
    if view.has_unchecked_queues {
        let message = "a timer under the id of an earlier release's timer waits until those have \
                       been read; try again";
        return Err(transaction.refuse(Problem::new(Code::Unavailable, message)));
    }
    Ok(())
}

/// Uses any of the tenure's outboxes that is at hand. With none, the run misses one. If it is
/// empty, its events' chunks will have `names`.
fn append(
    transaction: &mut Transaction<'_>,
    tenure: Tenure,
    priority: Priority,
    names: Names,
    posts: &[u8],
) -> Result<bool, Stop> {
    let has_room = |value: Option<&Value>| value.is_none_or(|it| it.len() < OUTBOX_BYTES_MAX);
    let at_hand = transaction.find_gathered(|key, value| {
        key.space() == Space::Queue && outbox_of(key, tenure).is_some() && has_room(value)
    });
    let key = at_hand.unwrap_or_else(|| outbox_to_miss(transaction, tenure, priority));
    let outbox = transaction.read(Space::Queue, key.name())?;
    if !has_room(outbox.as_ref()) {
        return Ok(false);
    }
    if outbox.is_none() {
        let site = site_for_list(transaction, tenure).unwrap_or(Site::HOME);
        register(transaction, tenure, site)?;
    }
    let value = match outbox.filter(|outbox| outbox.len() > 1) {
        Some(outbox) => [&outbox[..], posts].concat(),
        None => [&encode(&Post::Names(names))[..], posts].concat(),
    };
    transaction.write(Space::Queue, key.name(), Some(value.into()));
    Ok(true)
}

fn outbox_to_miss(transaction: &Transaction<'_>, tenure: Tenure, priority: Priority) -> Key {
    let keys = (0..OUTBOXES).map(|number| outbox_key(tenure, number));
    let near = keys.filter(|key| transaction.can_reach(key));
    let chosen = near.take(1 + priority.seed as usize % MISSED_OUTBOXES).last();
    chosen.unwrap_or_else(|| outbox_key(tenure, 0))
}

/// Whether [`Posting`] made `id` up. No id of a user's own does by chance, however alike it looks.
pub(super) fn is_made_up(id: &str) -> bool {
    id.rsplit_once('-')
        .is_some_and(|(stem, _)| stem.starts_with("timer-") && with_checksum(stem) == id)
}

fn with_checksum(stem: &str) -> String {
    format!("{stem}-{:016x}", xxh3_64(stem.as_bytes()))
}

/// Whether a key from a backup is fit to be restored.
pub(crate) fn check_restored(name: &str, value: &[u8]) -> bool {
    let is_fit = |Waiting { queue, due_ms, body, .. }: &Waiting<'_>| match *queue {
        TIMERS => try_decode::<Timer>(body).is_some_and(|timer| timer.at_ms <= *due_ms),
        _ => is_topic(queue) && body.len() <= VALUE_BYTES_MAX && check_json(body).is_ok(),
    };
    is_backed_up(name)
        && name.len() <= KEY_BYTES_MAX
        && messages_in(name, value).is_some_and(|messages| messages.iter().all(is_fit))
        && (!name.starts_with("t/") || try_decode::<u64>(value).is_some())
}

/// Keeps the id's outcome, if it has one, from any id window.
pub(super) fn pin(transaction: &mut Transaction<'_>, id: &str) -> Result<(), Stop> {
    if let Some(pinned) = transaction.read(Space::Id, id)?.as_deref().and_then(with_pin) {
        transaction.write(Space::Id, id, Some(pinned));
    }
    Ok(())
}

/// An id's value once it is pinned, unless it is already.
pub(crate) fn with_pin(value: &[u8]) -> Option<Value> {
    let (date_ms, outcome) = split_date(value).filter(|(date_ms, _)| !is_pinned(*date_ms))?;
    Some([&encode_date(pinned(date_ms)), outcome].concat().into())
}
