//! A command, checked and ready for the engine.

use std::sync::Arc;

use leaseflow_protocol::access::Bearer;
use leaseflow_protocol::collection::{Entry, Range, is_collection};
use leaseflow_protocol::expiry::{ClockLag, DEADLINE_MS_MAX, StoreTime, split_deadline};
use leaseflow_protocol::id::{is_id, is_placeholder, quoted, unquoted};
use leaseflow_protocol::limits::{
    ARGUMENTS_BYTES_MAX, ID_BYTES_MAX, IMPORT_BYTES_MAX, IMPORT_KEYS_MAX, KEY_BYTES_MAX,
    VALUE_BYTES_CEILING, WORKFLOW_KEYS_CEILING,
};
use leaseflow_protocol::portion::Portion;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use leaseflow_protocol::restore::{Batch, Kind};
use leaseflow_protocol::workflow::count_of;
use leaseflow_protocol::workflow::{Invocation, Runner, Secret};
use leaseflow_protocol::{Fingerprint, Key, Space, Value, check_json, prefetch};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::command::Command::{self, Client};
use crate::decision::Decision;
use crate::execute::Tried;
use crate::ids::Priority;
use crate::layers::collections::{collection_of_page, is_sound_page};
use crate::layers::counters::Split;
use crate::layers::queues::Requeue;
use crate::layers::queues::{self, QueueStep, Sender};

/// An id dated further ahead than this is surely a mistake, and would outstay the window.
const FIRST_SENT_LEAD_MS_MAX: u64 = 24 * 3600 * 1000;
/// Arguments with more members than this all have one shape.
const MEMBERS_MAX: usize = 16;
/// What the engine keeps for a job, and for each of its keys.
const JOB_OVERHEAD_BYTES: usize = 512;
const KEY_OVERHEAD_BYTES: usize = 192;

/// A [`Command`] that is within the limits, with the keys that it is expected to touch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub(crate) command: Command,
    /// What a later request with the same id must match.
    pub(crate) fingerprint: Option<Fingerprint>,
    /// The id's key comes first, if there is one.
    pub(crate) keys: Vec<Key>,
    pub(crate) priority: Priority,
    pub(crate) secret: Secret,
    pub(crate) timeout_ms: u32,
    pub(crate) bearer: Option<Bearer>,
    /// See [`workflow_hash`].
    pub(crate) workflow: u64,
    /// See [`shape_hash`].
    pub(crate) shape: u16,
    /// Roughly the memory that it takes as a job.
    pub(crate) bytes: u32,
    #[serde(skip)]
    pub(crate) is_timed: bool,
    /// How often this worker has dated it anew.
    #[serde(skip)]
    pub(crate) datings: u8,
    /// It travels beside the submission, whose layout cannot grow.
    #[serde(skip)]
    pub(crate) lag: ClockLag,
    /// The time and lag that this worker has given it anew (`execute/dating.rs`). It keeps its priority.
    #[serde(skip)]
    pub(crate) new_date: Option<(u64, ClockLag)>,
    /// How far a trial has got with it on this worker.
    #[serde(skip)]
    pub(crate) tried: Option<Arc<Tried>>,
}

impl Submission {
    /// Checks `command`, and asks `runner` for a workflow's keys. That is
    /// user code, so call this where a wait does no harm. `seed` and `secret` are random.
    pub fn new(
        command: impl Into<Command>,
        timeout_ms: u32,
        now_unix_ms: u64,
        seed: u64,
        secret: Secret,
        runner: &mut dyn Runner,
    ) -> Result<Self, Problem> {
        let command: Command = command.into();
        check_contents(&command)?;
        let command = command.or_query(|workflow| runner.is_query(workflow));
        let (mut keys, mut fingerprint, mut members) = (Vec::new(), None, None);
        if let Some((workflow, arguments)) = command.call() {
            check_size("the workflow's name", workflow.len(), KEY_BYTES_MAX)?;
            check_size("the arguments", arguments.len(), ARGUMENTS_BYTES_MAX)?;
            let parsed = Fingerprint::with_members(workflow, arguments).map_err(|error| {
                Problem::new(Code::BadRequest, format!("the arguments are refused: {error}"))
            })?;
            (fingerprint, members) = (Some(parsed.0), Some(parsed.1));
            keys = runner.keys(Invocation { workflow, arguments, now_unix_ms, seed, secret });
            keys.retain(|key| key.encoded().len() <= 1 + KEY_BYTES_MAX);
            keys.truncate(WORKFLOW_KEYS_CEILING);
        }
        match &command {
            Client(Operation::Get { key }) | Command::Range(key, _) => {
                check_size("the key", key.len(), KEY_BYTES_MAX)?;
                keys.push(Key::user(key));
            }
            Client(Operation::Import { pairs, .. }) => {
                fingerprint = Some(Fingerprint::of_pairs(pairs));
                keys.extend(pairs.iter().map(|(name, _)| Key::user(name)));
            }
            Client(Operation::Restore { pairs, .. }) => {
                fingerprint = Some(Fingerprint::of_pairs(pairs));
                keys.extend(pairs.iter().map(|(name, _)| Key::id(name)));
            }
            Command::Queue(step) => {
                keys = QueueStep::decode(step).ok_or_else(|| damaged("the step"))?.keys();
            }
            _ => {}
        }
        if let Some(id) = command.id() {
            keys.insert(0, Key::id(id));
            let name = unquoted(id);
            keys.extend((name.len() < id.len()).then(|| Key::id(&name)));
        }
        let priority = Priority { unix_ms: now_unix_ms, seed };
        let key_bytes: usize =
            keys.iter().map(|key| key.encoded().len() + KEY_OVERHEAD_BYTES).sum();
        let bytes = (JOB_OVERHEAD_BYTES + command.size_bytes() + key_bytes) as u32;
        let workflow = workflow_hash(&command);
        let shape = shape_hash(workflow, members);
        Ok(Self {
            command,
            fingerprint,
            keys,
            priority,
            secret,
            timeout_ms,
            bearer: None,
            workflow,
            shape,
            bytes,
            is_timed: false,
            datings: 0,
            lag: ClockLag::NONE,
            new_date: None,
            tried: None,
        })
    }

    /// Its `tx.now`.
    pub(crate) fn now_ms(&self) -> u64 {
        self.date().0
    }

    /// The same, and the lag of the clock that gave it.
    pub(crate) fn date(&self) -> (u64, ClockLag) {
        self.new_date.unwrap_or((self.priority.unix_ms, self.lag))
    }

    /// The same request, as if it had only just been taken, and no sooner than `passed_ms`. `None` if
    /// the time is unknown.
    pub(crate) fn dated_anew(&self, time: StoreTime, passed_ms: u64) -> Option<Self> {
        let latest_ms = time.latest?.after_ms(0);
        let now_ms = time.earliest.passed_ms(latest_ms).max(self.now_ms()).max(passed_ms);
        let new_date = Some((now_ms, ClockLag::between(now_ms, latest_ms)));
        Some(Self { new_date, datings: self.datings.saturating_add(1), ..self.clone() })
    }

    /// Lets it begin only while `bearer`'s credential is good, at whichever worker it has come to.
    pub fn on_behalf_of(self, bearer: Option<Bearer>) -> Self {
        Self { bearer, ..self }
    }

    /// Makes it a query with no id. For a command that calls one.
    pub(crate) fn drop_id(&mut self) {
        self.command = self.command.clone().sparing_lookup(|_| true);
        self.keys.retain(|key| key.space() != Space::Id);
    }

    /// Has a run with a bare id look under the name with quotes too.
    pub(crate) fn declare_quoted_id(&mut self) {
        let twin = self.command.id().filter(|id| unquoted(id) == *id).map(quoted);
        self.keys.extend(twin.filter(|twin| is_id(twin)).map(|twin| Key::id(&twin)));
    }

    /// Whether it is a run that gathers its id both with quotes and without.
    pub(crate) fn declares_both_ids(&self) -> bool {
        self.command.call().is_some()
            && self.keys.iter().filter(|it| it.space() == Space::Id).count() > 1
    }

    /// Asks to be told where its time goes.
    pub fn timed(self, is_timed: bool) -> Self {
        Self { is_timed, ..self }
    }

    /// Says how far behind the clock was that dated it.
    pub fn lagging(self, lag: ClockLag) -> Self {
        Self { lag, ..self }
    }

    /// What was asked for.
    pub fn command(&self) -> &Command {
        &self.command
    }

    pub(crate) fn sender(&self) -> Sender<'_> {
        let is_due_timer = matches!(self.command, Command::Timer(..));
        let (priority, fingerprint) = (self.priority, self.fingerprint);
        let (id, traceparent) = (self.command.id(), self.command.traceparent());
        Sender { priority, id, fingerprint, is_due_timer, traceparent }
    }

    /// For one that comes from another worker. Running it takes for granted what `new` checked.
    pub(crate) fn check_again(&self) -> Result<(), Problem> {
        match &self.command {
            Command::Queue(step) if QueueStep::decode(step).is_none() => Err(damaged("the step")),
            command => check_contents(command),
        }
    }

    /// Prefetches these, and then what they point to.
    pub fn prefetch_all<'a>(submissions: impl Iterator<Item = &'a Self> + Clone) {
        submissions.clone().for_each(prefetch);
        submissions.for_each(Self::prefetch);
    }

    /// Prefetches what it points to.
    pub(crate) fn prefetch(&self) {
        prefetch(&self.keys[..]);
        if let Some((workflow, arguments)) = self.command.call() {
            prefetch(workflow);
            prefetch(&arguments[..]);
            self.command.id().into_iter().for_each(prefetch);
        }
    }

    /// For a cluster with an id window. Only a lookup may leave the time out.
    pub(crate) fn check_first_sent(&self, store_ms: u64) -> Result<(), Problem> {
        let now_ms = self.lag.corrected_ms(self.priority.unix_ms).max(store_ms);
        let latest_ms = now_ms.saturating_add(FIRST_SENT_LEAD_MS_MAX);
        let message = match self.command.dated_id().map(|id| id.first_sent_ms) {
            Some(None) if !matches!(self.command, Client(Operation::Outcome { .. })) => {
                "this cluster has an id window, so an id needs the time that it was first sent \
                 (Leaseflow-First-Sent, --first-sent, or an SDK's firstSentMs, first_sent_ms or \
                 FirstSent); store that with the id, since a retry with a new time may run again"
            }
            Some(Some(first_sent_ms)) if first_sent_ms > latest_ms => {
                "Leaseflow-First-Sent is over a day ahead; it must be in Unix milliseconds"
            }
            _ => return Ok(()),
        };
        Err(Problem::new(Code::BadRequest, message))
    }

    /// The answer when this copy certainly has not run. With an id, another may have.
    pub(crate) fn not_run(&self, code: Code, message: &str) -> Answer {
        Answer::turned_away(self.command.id().is_some(), Problem::new(code, message))
    }
}

pub(crate) fn earlier_restore() -> Problem {
    Problem::new(
        Code::BadRequest,
        "restore with the same release of `leaseflow` as the workers run",
    )
}

/// Tells workflows apart, and the commands that run none, where a collision does no harm.
pub(crate) fn workflow_hash(command: &Command) -> u64 {
    match (command.call(), command) {
        (Some((workflow, _)), _) => xxh3_64(workflow.as_bytes()),
        _ if command.is_bulk() => 2,
        (_, Command::Queue(_)) => 3,
        (_, Client(Operation::Confirm(_))) => 4,
        _ => 1,
    }
}

/// Tells a workflow's requests apart by about how many members their arguments have. An optional
/// one may bring a key, and then the same place in `keys` is not the same kind of key.
fn shape_hash(workflow: u64, members: Option<usize>) -> u16 {
    let Some(members) = members else { return workflow as u16 };
    xxh3_64_with_seed(&[members.min(MEMBERS_MAX) as u8], workflow) as u16
}

/// Checks all that would be stored just as it came.
fn check_contents(command: &Command) -> Result<(), Problem> {
    command.id().map(check_id).transpose()?;
    match command {
        Client(Operation::Import { pairs, .. }) => {
            check_import(pairs, |entry| Entry::from_import(entry).is_some())
        }
        Command::Range(_, options) => Range::parse(options)
            .map(drop)
            .map_err(|misuse| Problem::new(Code::BadRequest, misuse.to_string_lossy())),
        Client(Operation::Restore { pairs, .. }) => {
            check_batch(pairs)?;
            pairs.iter().try_for_each(|(id, outcome)| check_outcome(id, outcome))
        }
        Client(Operation::RestoreStep(_)) => Err(earlier_restore()),
        _ => Ok(()),
    }
}

/// Whether a worker would take this batch of a backup.
pub fn check_restorable(Batch { kind, pairs }: &Batch) -> Result<(), Problem> {
    check_batch(pairs)?;
    let prefix = match kind {
        Kind::Keys => return check_import(pairs, is_sound_page),
        Kind::Pages => return pairs.iter().try_for_each(|(name, page)| check_page(name, page)),
        Kind::Ids => return pairs.iter().try_for_each(|(id, outcome)| check_outcome(id, outcome)),
        Kind::Markers => "t/",
        Kind::Chunks => "c/",
    };
    let is_fit =
        |name: &str, value| name.starts_with(prefix) && queues::check_restored(name, value);
    let unfit = pairs.iter().find(|(name, value)| !is_fit(name, value));
    unfit.map_or(Ok(()), |(name, _)| Err(damaged(&format!("the key {name:?}"))))
}

/// Whether a worker would load this key, of any space.
pub fn check_loaded(key: &Key, value: Option<&Value>) -> Result<(), Problem> {
    let (name, Some(value)) = (key.name(), value) else { return Ok(()) };
    let is_fit = match key.space() {
        Space::User if Split::is_split(value) => Split::decode(value).is_some(),
        Space::User => return check_import(&[(name.to_owned(), value.clone())], is_sound_page),
        Space::Id => return check_outcome(name, value),
        Space::Page => return check_page(name, value),
        Space::Escrow => count_of(Some(value)).is_ok() || Portion::decode(value).is_some(),
        Space::Queue => Requeue::could_make(name, value),
    };
    is_fit.then_some(()).ok_or_else(|| damaged(&format!("the key {name:?}")))
}

fn check_page(name: &str, page: &[u8]) -> Result<(), Problem> {
    let is_named = collection_of_page(name).is_some_and(|it| it.len() <= KEY_BYTES_MAX);
    (is_named && is_sound_page(page))
        .then_some(())
        .ok_or_else(|| damaged(&format!("the page {name:?}")))
}

fn check_outcome(id: &str, stored: &[u8]) -> Result<(), Problem> {
    check_id(id)?;
    let is_whole = is_placeholder(stored) || Decision::decode(stored).is_some();
    is_whole.then_some(()).ok_or_else(|| damaged(&format!("the outcome of {id:?}")))
}

fn damaged(what: &str) -> Problem {
    Problem::new(Code::BadRequest, format!("{what} is damaged, or in a newer format"))
}

fn check_id(id: &str) -> Result<(), Problem> {
    // Quotes do not count towards the limit.
    if is_id(id) || id.len() <= KEY_BYTES_MAX && is_id(&unquoted(id)) {
        return Ok(());
    }
    let message = format!("an id must be 1 to {ID_BYTES_MAX} visible ASCII characters");
    Err(Problem::new(Code::BadRequest, message))
}

fn check_size(what: &str, bytes: usize, bytes_max: usize) -> Result<(), Problem> {
    if bytes <= bytes_max {
        return Ok(());
    }
    let message = format!("{what}: {bytes} bytes is over the limit of {bytes_max}");
    Err(Problem::new(Code::TooLarge, message))
}

fn import_bytes(pairs: &[(String, Value)]) -> usize {
    pairs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

fn check_batch(pairs: &[(String, Value)]) -> Result<(), Problem> {
    if pairs.len() > IMPORT_KEYS_MAX {
        let message = format!("a batch may import at most {IMPORT_KEYS_MAX} keys; split it");
        return Err(Problem::new(Code::TooLarge, message));
    }
    check_size("the batch", import_bytes(pairs), IMPORT_BYTES_MAX)
}

/// `is_sound` judges each value that is part of a collection.
fn check_import(pairs: &[(String, Value)], is_sound: fn(&[u8]) -> bool) -> Result<(), Problem> {
    check_batch(pairs)?;
    for (name, value) in pairs {
        check_size("a key", name.len(), KEY_BYTES_MAX)?;
        let expiring = split_deadline(value).filter(|(at_ms, _)| *at_ms <= DEADLINE_MS_MAX);
        let json = expiring.map_or(&**value, |(_, json)| json);
        check_size("a value", json.len(), VALUE_BYTES_CEILING)?;
        if is_collection(value) {
            is_sound(value)
                .then_some(())
                .ok_or_else(|| damaged(&format!("the collection {name:?}")))?;
            continue;
        }
        check_json(json).map_err(|error| {
            Problem::new(Code::BadRequest, format!("the value of {name:?} is not JSON: {error}"))
        })?;
    }
    Ok(())
}
