//! What a workflow's commit adds to the queues, and what a restore does.
//!
//! Messages are collected while the workflow runs, and reach an outbox only if it commits.

use std::sync::Once;

use leaseflow_protocol::id::{
    PLACEHOLDER, encode_date, is_id, is_pinned, pinned, placeholder, split_date,
};
use leaseflow_protocol::limits::{
    KEY_BYTES_MAX, VALUE_BYTES_MAX, WORKFLOW_MESSAGE_BYTES_MAX, WORKFLOW_MESSAGES_MAX,
};
use leaseflow_protocol::request::Mode;
use leaseflow_protocol::workflow::{self, NotACounter, Schedule, Scheduled, Stop, is_topic};
use leaseflow_protocol::{Fingerprint, Key, Space, Tenure, Value, check_json};
use xxhash_rust::xxh3::xxh3_64;

use super::emptying::write_chunks;
use super::format::{
    Guard, Message, Names, OUTBOXES, Post, TIMERS, Timer, chunk_key, decode, encode, is_backed_up,
    outbox_key, outbox_of, parse_chunk, pointer_to, push, try_decode,
};
use super::lists::{register, site_for_list};
use super::sites::Site;
use super::sorting::{Sorting, Waiting, messages_in};
use super::steps::write;
use crate::decision::first_use;
use crate::execute::{Transaction, stored_name};
use crate::ids::Priority;
use crate::submission::Submission;

/// An outbox takes no more once it has this much. When all are full, workflows are refused.
const OUTBOX_BYTES_MAX: usize = 256 << 10;
/// Runs with no outbox ask for one of the first few. If they asked for any, their backlog would
/// keep every one busy, and so all later runs would miss too.
const MISSED_OUTBOXES: usize = 4;

/// A workflow's transaction, with the events and timers that it has made so far.
pub(crate) struct Posting<'a, 'b> {
    transaction: &'a mut Transaction<'b>,
    submission: &'a Submission,
    /// Encoded [`Post`]s.
    events: Vec<u8>,
    timers: Vec<(Timer, Option<Fingerprint>)>,
    count: usize,
    bytes: usize,
}

impl<'a, 'b> Posting<'a, 'b> {
    pub(crate) fn new(transaction: &'a mut Transaction<'b>, submission: &'a Submission) -> Self {
        Self { transaction, submission, events: Vec::new(), timers: Vec::new(), count: 0, bytes: 0 }
    }

    fn admit(&mut self, body: &Value) -> Result<(), Stop> {
        (self.count, self.bytes) = (self.count + 1, self.bytes + body.len());
        let transaction = &mut *self.transaction;
        transaction.check("bytes in an event or a timer", body.len(), VALUE_BYTES_MAX)?;
        transaction.check("events and timers in a workflow", self.count, WORKFLOW_MESSAGES_MAX)?;
        transaction.check("bytes of events and timers", self.bytes, WORKFLOW_MESSAGE_BYTES_MAX)
    }

    /// For the latest message. Any id will do, so it is one whose group answers.
    fn make_up_id(&self) -> String {
        let Priority { unix_ms, seed } = self.submission.priority;
        let numbers = (self.count..).step_by(WORKFLOW_MESSAGES_MAX);
        let mut ids = numbers.map(|it| with_checksum(&format!("timer-{unix_ms}-{seed:016x}-{it}")));
        let outage = self.transaction.outage();
        let is_sound = |id: &String| outage.lost().is_empty() || !outage.covers(&Key::id(id));
        ids.find(is_sound).expect("some shard is not lost")
    }

    /// If `id` has been used, what it stands for, where that is known.
    fn earlier_use(&mut self, id: &str) -> Option<Option<Fingerprint>> {
        if Some(id) == self.submission.operation.id() {
            return Some(self.submission.fingerprint);
        }
        if let Some((_, fingerprint)) = self.timers.iter().find(|(timer, _)| timer.id == id) {
            return Some(*fingerprint);
        }
        // A miss does not stop the run, so that one miss finds all of its timers' ids.
        let stored = self.transaction.read(Space::Id, id).ok().flatten();
        // Whoever has an id that was made up was given it by a call that scheduled it.
        stored.map(|stored| first_use(&stored)).or(is_made_up(id).then_some(None))
    }

    /// For a run that commits: adds its messages to its writes. Says whether there was room.
    pub(crate) fn finish(self, tenure: Tenure) -> Result<bool, Stop> {
        let Self { transaction, submission, events: mut posts, timers, .. } = self;
        for (timer, fingerprint) in timers {
            // All are touched before any stops the run, so that one miss finds them all.
            let Ok(None) = transaction.read(Space::Id, &timer.id) else { continue };
            transaction.write(Space::Id, &timer.id, Some(placeholder(fingerprint)));
            let (due_ms, body) = (timer.at_ms, encode(&timer));
            push(&mut posts, &Post::Message { queue: TIMERS, due_ms, body });
        }
        // A run that has missed has no effects, and need not gather this outbox for its next try.
        if posts.is_empty() || transaction.has_missed() {
            return Ok(true);
        }
        append(transaction, tenure, submission.priority, Names::of(submission.priority), &posts)
    }
}

impl workflow::Transaction for Posting<'_, '_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.transaction.get(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.transaction.set(key, value)
    }

    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        self.transaction.add(key, amount)
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        self.transaction.take(key, amount)
    }

    fn chores(&self) -> usize {
        self.transaction.chores()
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        self.transaction.set_limits(keys, key_bytes, value_bytes);
    }

    fn id(&self) -> Option<&str> {
        self.submission.operation.id()
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        is_timer(self.submission, self.transaction)
    }

    fn emit(&mut self, topic: &str, body: Value) -> Result<(), Stop> {
        assert!(is_topic(topic), "the runner checks a topic's name");
        self.admit(&body)?;
        push(&mut self.events, &Post::Message { queue: topic, due_ms: 0, body });
        Ok(())
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let Schedule { workflow, arguments, at_ms, id } = timer;
        assert!(id.is_none_or(is_id), "the runner checks an id");
        let id = id.map(|spelled| stored_name(spelled, self.transaction)).transpose()?;
        let id = id.as_deref();
        self.admit(&arguments)?;
        let fingerprint = Fingerprint::of(workflow, &arguments).ok();
        if let Some(id) = id
            && let Some(first) = self.earlier_use(id)
        {
            if first.zip(fingerprint).is_some_and(|(first, now)| first != now) {
                return Ok(Scheduled::IdReused);
            }
            if Some(id) == self.id() {
                // It may be meant, and so be in every run.
                static WARNING: Once = Once::new();
                let advice = "a timer schedules its own id, which changes nothing; to run again \
                              it needs another";
                WARNING.call_once(|| tracing::warn!(id, workflow, "{advice}"));
            }
            return Ok(Scheduled::Repeat(id.to_owned()));
        }
        let (guard, id) = (Guard::Placeholder, id.map_or_else(|| self.make_up_id(), str::to_owned));
        let timer =
            Timer { id: id.clone(), guard, at_ms, workflow: workflow.to_owned(), arguments };
        self.timers.push((timer, fingerprint));
        Ok(Scheduled::New(id))
    }
}

/// Whether a request that has no outcome yet has the id of a timer.
pub(crate) fn is_timer(
    submission: &Submission,
    transaction: &mut Transaction<'_>,
) -> Result<bool, Stop> {
    let Some(id) = submission.operation.id() else { return Ok(false) };
    let has_placeholder = transaction.read(Space::Id, id)?.is_some();
    Ok(has_placeholder || submission.mode.as_deref() == Some(&Mode::Timer))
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
fn is_made_up(id: &str) -> bool {
    id.rsplit_once('-')
        .is_some_and(|(stem, _)| stem.starts_with("timer-") && with_checksum(stem) == id)
}

fn with_checksum(stem: &str) -> String {
    format!("{stem}-{:016x}", xxh3_64(stem.as_bytes()))
}

/// Whether a key from a backup is fit to [`restore`].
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

/// Chunks get the names that they had or would have had, and so events keep their ids.
/// Says whether there was room.
pub(crate) fn restore(
    transaction: &mut Transaction<'_>,
    tenure: Tenure,
    priority: Priority,
    pairs: &[(String, Value)],
) -> Result<bool, Stop> {
    let (mut sorting, mut links) = (Sorting::default(), Vec::new());
    for (name, value) in pairs {
        if let Some((queue, name)) = parse_chunk(name) {
            let mut messages: Vec<Message> = decode(value);
            // An event's lease was by the other cluster's clock.
            messages.iter_mut().filter(|_| queue != TIMERS).for_each(|event| event.due_ms = 0);
            if let Some(pointer) = pointer_to(name, Site::HOME, &messages) {
                write(transaction, &chunk_key(queue, name), Some(&messages));
                links.push((queue.to_owned(), pointer));
            }
        } else if name.starts_with("o/") {
            sorting.take_all(name, value).expect("a submission has been checked");
        } else if let Some(id) = name.strip_prefix("t/") {
            pin_old_timer(transaction, id);
        }
    }
    // Any links that the outboxes had are to chunks that the backup has too.
    let mut names = Names::of(priority);
    links.extend(write_chunks(transaction, sorting, &mut names, |_| Site::HOME));
    let mut posts = Vec::new();
    links.into_iter().for_each(|link| push(&mut posts, &Post::Link(link)));
    Ok(posts.is_empty() || append(transaction, tenure, priority, names, &posts)?)
}

/// A backup from before placeholders has none, and an outcome in it may be a waiting timer's
/// without being pinned. A miss does not stop the run, so that one miss finds all such ids.
fn pin_old_timer(transaction: &mut Transaction<'_>, id: &str) {
    let Ok(stored) = transaction.read(Space::Id, id) else { return };
    if let Some(value) = stored.map_or(Some(PLACEHOLDER[..].into()), |it| with_pin(&it)) {
        transaction.write(Space::Id, id, Some(value));
    }
}

/// An id's value once it is pinned, unless it is already.
pub(crate) fn with_pin(value: &[u8]) -> Option<Value> {
    let (date_ms, outcome) = split_date(value).filter(|(date_ms, _)| !is_pinned(*date_ms))?;
    Some([&encode_date(pinned(date_ms)), outcome].concat().into())
}
