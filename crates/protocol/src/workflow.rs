//! The boundary between the engine and user code.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::collection::{Entry, Misuse, Range, SortKey};
use crate::expiry::StoreTime;
use crate::failure::{Failure, Fault};
use crate::limits::TOPIC_BYTES_MAX;
use crate::membership::DeploymentId;
use crate::number::whole_number;
use crate::portion::Places;
use crate::request::{Outcome, Problem};
use crate::trial::Finding;
use crate::{Key, Value};

/// One call of a workflow. Running it again on the same values touches the same keys.
#[derive(Clone, Copy, Debug)]
pub struct Invocation<'a> {
    /// The name that the workflow is exported under.
    pub workflow: &'a str,
    /// JSON text, already known to be well formed.
    pub arguments: &'a [u8],
    /// `tx.now`, and the only clock that the workflow sees.
    pub now_unix_ms: u64,
    /// The source of `Math.random`. It is no secret, since the ids of timers and events show it.
    pub seed: u64,
    /// With the seed and the time, the source of `crypto`'s values.
    pub secret: Secret,
}

/// Random bytes that go with a request to whichever worker runs it, and are never stored or shown.
/// The default is for what must be the same everywhere, and anybody can guess it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Secret(pub [u8; 16]);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret")
    }
}

/// The transaction cannot go on, and knows why. User code must not be able to catch this, unless
/// it is a [misuse](Transaction::take_misuse).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stop;

/// The keys, as a running workflow sees them.
///
/// The transaction enforces the limits on the number of keys and on the sizes
/// of names and values.
pub trait Transaction {
    /// The key's JSON value, with this transaction's own writes applied.
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop>;

    /// Writes a JSON value, or deletes the key if there is none.
    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop>;

    /// Writes a JSON value that [expires](crate::expiry). A transaction with no clocks behind it stops.
    fn set_expiring(&mut self, _key: &str, _value: Value, _deadline: Deadline) -> Result<(), Stop> {
        Err(Stop)
    }

    /// The key's deadline in Unix milliseconds, if it has one.
    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        self.get(key).map(|_| None)
    }

    /// What a delay counts from: `now_ms`, which is `tx.now`, unless the clock that gave it is behind.
    fn start_ms(&mut self, now_ms: u64) -> Result<u64, Stop> {
        Ok(now_ms)
    }

    /// Adds to a counter. An implementation may be cleverer than this, but no different.
    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        let Ok(count) = count_of(self.get(key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        if amount > 0 {
            set_count(self, key, count + i128::from(amount))?;
        }
        Ok(Ok(()))
    }

    /// Takes as much of `amount` as a counter has above zero, and gives what it took.
    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        let Ok(count) = count_of(self.get(key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        let taken = count.clamp(0, amount.into());
        if taken > 0 {
            set_count(self, key, count - taken)?;
        }
        Ok(Ok(taken as u64))
    }

    /// Whether a proof may turn out to be [needed](Proof::Needed).
    fn may_need_proof(&self) -> bool {
        false
    }

    /// Whether the runner should [prove](Self::prove) what it can, now that the workflow has ended.
    fn proof(&self) -> Proof {
        Proof::Needless
    }

    /// Vouches for this many of the run's `get`s and `set`s of `key`. Nothing depended on the numbers
    /// at `places`, but that each `set` has them in the same places, plus or minus
    /// [small whole amounts](crate::portion::AMOUNT_MAX). No call may be vouched for twice.
    fn prove(&mut self, _key: &str, _calls: u32, _places: Places) {}

    /// Makes a call on the sorted collection `name`, and gives its result as JSON, if it has one.
    fn sorted(&mut self, _name: &str, _call: SortedCall) -> Result<Option<Value>, Stop> {
        Err(Stop)
    }

    /// After a [`Stop`], the rule that the call broke, if that is why. The call then had no effects.
    /// The runner throws that as an exception, and the transaction may go on.
    fn take_misuse(&mut self) -> Option<Misuse> {
        None
    }

    /// Replaces the default limits on the number of keys, and the sizes of names and values.
    fn set_limits(&mut self, _keys: usize, _key_bytes: usize, _value_bytes: usize) {}

    /// How many calls so far did work whose amount the workflow has no say in, such as finding or
    /// merging a counter's escrows. They do not count towards its CPU limit, so there are few for each key.
    fn chores(&self) -> usize {
        0
    }

    /// The id of the request, if it has one.
    fn id(&self) -> Option<&str> {
        None
    }

    /// Whether that id has been scheduled, as it has in a timer's own run.
    fn is_timer(&mut self) -> Result<bool, Stop> {
        Ok(false)
    }

    /// Adds a JSON value to a [topic](is_topic), if the workflow commits. A transaction with no
    /// queues behind it stops.
    fn emit(&mut self, _topic: &str, _value: Value) -> Result<(), Stop> {
        Err(Stop)
    }

    /// The same for a timer.
    fn schedule(&mut self, _timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        Err(Stop)
    }
}

/// What a transaction would do with a [proof](Transaction::prove).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Nothing.
    Needless,
    /// Learn whether a key could be split.
    Wanted,
    /// A `get` gave only a [portion](crate::portion), so with no proof the run is made again.
    Needed,
}

/// What a workflow can do with a sorted collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SortedCall {
    /// Only checks that the key holds nothing else, as every call does.
    Open,
    /// Gives an entry's value.
    Get(SortKey),
    /// Adds an entry, or replaces it.
    Put(Entry),
    /// Removes an entry, if it exists.
    Delete(SortKey),
    /// Gives `{ entries, next }`.
    Range(Range),
}

/// A counter keeps its deadline.
fn set_count(keys: &mut (impl Transaction + ?Sized), key: &str, count: i128) -> Result<(), Stop> {
    let value = count.to_string().into();
    match keys.expires_at(key)? {
        Some(unix_ms) => keys.set_expiring(key, value, Deadline::At { unix_ms }),
        None => keys.set(key, Some(value)),
    }
}

/// When a key expires. Neither number is above [the last deadline](crate::expiry::DEADLINE_MS_MAX).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    /// At a time.
    At {
        /// One that has passed deletes the key.
        unix_ms: u64,
    },
    /// A while after `tx.now`.
    After {
        /// How long.
        ttl_ms: u64,
    },
}

/// A workflow to run later.
#[derive(Clone, Debug)]
pub struct Schedule<'a> {
    /// The name that it is exported under.
    pub workflow: &'a str,
    /// JSON text.
    pub arguments: Value,
    /// In Unix milliseconds. A time that has passed means now.
    pub at_ms: u64,
    /// It must be [well formed](crate::id::is_id). Without one it is given one.
    pub id: Option<&'a str>,
}

/// What came of scheduling a timer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scheduled {
    /// It is set if the workflow commits, under this id.
    New(String),
    /// This id has been used in the same way, so nothing changes.
    Repeat(String),
    /// Its id has been used with another workflow or other arguments, so it could never run.
    IdReused,
}

/// Whether a topic can be called this.
pub fn is_topic(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
    (1..=TOPIC_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed)
}

/// The key's value is something other than a whole number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotACounter;

/// The count that a value stands for. A key with no value counts as zero.
pub fn count_of(value: Option<&[u8]>) -> Result<i128, NotACounter> {
    let Some(value) = value else { return Ok(0) };
    let count = str::from_utf8(value.trim_ascii()).ok().and_then(whole_number);
    // No sum of amounts gets this far, so arithmetic on counts cannot overflow.
    count.filter(|count| count.unsigned_abs() < 1 << 112).ok_or(NotACounter)
}

/// How a run of user code ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It returned, or called `abort` with any code at all.
    Finished(Outcome),
    /// It was aborted against its will, with this message.
    Failed(Fault, String),
    /// The transaction said [`Stop`].
    Stopped,
    /// There is no such workflow, so nothing ran.
    UnknownWorkflow,
    /// It does not take these arguments, so nothing ran. This deployment would always say so.
    Refused(Problem),
}

/// Runs user code, one workflow at a time. Nothing carries over between calls.
pub trait Runner {
    /// The keys that the workflow expects to touch. This is only a hint, so
    /// any failure gives an empty list.
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key>;

    /// Runs the workflow. The caller discards its writes unless it commits.
    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending;

    /// Whether the workflow is a *query*, which may only read.
    fn is_query(&self, _workflow: &str) -> bool {
        false
    }

    /// The deployment of the last run, and its stack if it threw. Failures are recorded only
    /// where the runner has this.
    fn backtrace(&self) -> Option<(DeploymentId, Vec<String>)> {
        None
    }

    /// The deployment of the last run, if it knows.
    fn deployment(&self) -> Option<DeploymentId> {
        None
    }

    /// The store's time just now, by which keys expire.
    fn store_time(&self) -> StoreTime {
        StoreTime::default()
    }

    /// Hears that the last run was not just a try, and has failed.
    fn report(&mut self, _failure: Failure) {}

    /// The runner of that [trial](crate::trial)'s code, if it is loaded and may still be used.
    fn trial(&mut self, _trial: DeploymentId) -> Option<&mut dyn Runner> {
        None
    }

    /// Whether the current code and the trial's both have the workflow, as the same kind.
    fn can_try(&self, _workflow: &str) -> bool {
        false
    }

    /// Hears what a run has shown of that trial.
    fn tell_trial(&mut self, _trial: DeploymentId, _workflow: &str, _finding: Finding<'_>) {}
}
