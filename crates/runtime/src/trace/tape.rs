//! What a run asked of its transaction, and was told. Another way of running it must ask the same.

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::Misuse;
use leaseflow_protocol::portion::Places;
use leaseflow_protocol::workflow::{
    Deadline, NotACounter, Proof, Schedule, Scheduled, SortedCall, Stop, Transaction,
};

use super::registers::ARENA_BYTES;

/// No trace makes more calls, or carries more text, so a longer run is not written down.
const CALLS_MAX: usize = 2_000;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Request {
    Get(String),
    Set(String, Option<Value>),
    SetExpiring(String, Value, Deadline),
    ExpiresAt(String),
    Add(String, u64),
    Take(String, u64),
    Sorted(String, SortedCall),
    Emit(String, Value),
    Schedule(String, Value, u64, Option<String>),
    IsTimer,
    Start,
}

#[derive(Clone, Debug)]
pub(super) enum Reply {
    Value(Option<Value>),
    Done,
    Deadline(Option<u64>),
    Counted(Result<u64, NotACounter>),
    Scheduled(Scheduled),
    IsTimer(bool),
    Start(u64),
}

pub(super) type Call = (Request, Result<Reply, Stop>);

/// A transaction that first answers from the calls that it is given, and has no effects meanwhile.
pub(super) struct Tape<'a> {
    calls: Vec<Call>,
    /// How many of them have been made.
    position: usize,
    value_bytes: usize,
    beyond: Beyond<'a>,
    differs: bool,
    /// Every call so far is among `calls`.
    is_whole: bool,
}

/// What answers once the calls have run out.
pub(super) enum Beyond<'a> {
    /// The calls are written down, if `is_kept`.
    Live { transaction: &'a mut dyn Transaction, is_kept: bool },
    /// The run was over by then.
    Nothing { id: Option<&'a str> },
}

impl<'a> Tape<'a> {
    pub(super) fn new(calls: Vec<Call>, beyond: Beyond<'a>) -> Self {
        Self { calls, position: 0, value_bytes: 0, beyond, differs: false, is_whole: true }
    }

    /// Whether it was asked only what it expected.
    pub(super) fn agrees_so_far(&self) -> bool {
        !self.differs
    }

    /// Whether it was asked all of that, too.
    pub(super) fn agrees(&self) -> bool {
        !self.differs && self.position == self.calls.len()
    }

    /// Those that were written down, and whether they are all.
    pub(super) fn into_calls(self) -> (Vec<Call>, bool) {
        (self.calls, self.is_whole)
    }

    /// The real transaction, for a call that is not to be written down.
    fn live(&mut self) -> Result<&mut dyn Transaction, Stop> {
        self.is_whole = false;
        self.differs |= self.position < self.calls.len();
        match &mut self.beyond {
            Beyond::Live { transaction, .. } if !self.differs => Ok(*transaction),
            _ => {
                self.differs = true;
                Err(Stop)
            }
        }
    }

    fn call(
        &mut self,
        request: impl FnOnce() -> Request,
        make: impl FnOnce(&mut dyn Transaction) -> Result<Reply, Stop>,
    ) -> Result<Reply, Stop> {
        if let Some((expected, reply)) = self.calls.get(self.position) {
            self.position += 1;
            self.differs |= *expected != request();
            return if self.differs { Err(Stop) } else { reply.clone() };
        }
        let is_kept = matches!(self.beyond, Beyond::Live { is_kept: true, .. })
            && self.is_whole
            && self.position < CALLS_MAX
            && self.value_bytes <= ARENA_BYTES;
        let reply = make(self.live()?);
        if is_kept {
            let request = request();
            if let (Request::Set(_, Some(value)) | Request::Emit(_, value), _)
            | (Request::Schedule(_, value, ..) | Request::SetExpiring(_, value, _), _)
            | (_, Ok(Reply::Value(Some(value)))) = (&request, &reply)
            {
                self.value_bytes += value.len();
            }
            self.calls.push((request, reply.clone()));
            (self.position, self.is_whole) = (self.calls.len(), true);
        }
        reply
    }
}

/// Equal requests get replies of one kind, so the other arm is never taken.
macro_rules! reply {
    ($call:expr, $kind:path) => {
        match $call? {
            $kind(reply) => Ok(reply),
            _ => Err(Stop),
        }
    };
}

// A method that was left to its default would never reach the real transaction.
// One that traces do not follow is `self.live()?.method(..)`.
#[deny(clippy::missing_trait_methods)]
impl Transaction for Tape<'_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        let call = self.call(|| Request::Get(key.into()), |it| it.get(key).map(Reply::Value));
        reply!(call, Reply::Value)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        let make = |it: &mut dyn Transaction| it.set(key, value.clone()).map(|()| Reply::Done);
        self.call(|| Request::Set(key.into(), value.clone()), make).map(drop)
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        let make = |it: &mut dyn Transaction| {
            it.set_expiring(key, value.clone(), deadline).map(|()| Reply::Done)
        };
        self.call(|| Request::SetExpiring(key.into(), value.clone(), deadline), make).map(drop)
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        let make = |it: &mut dyn Transaction| it.expires_at(key).map(Reply::Deadline);
        reply!(self.call(|| Request::ExpiresAt(key.into()), make), Reply::Deadline)
    }

    fn start_ms(&mut self, now_ms: u64) -> Result<u64, Stop> {
        let call = self.call(|| Request::Start, |it| it.start_ms(now_ms).map(Reply::Start));
        reply!(call, Reply::Start)
    }

    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        let make = |it: &mut dyn Transaction| Ok(Reply::Counted(it.add(key, amount)?.map(|()| 0)));
        let call = self.call(|| Request::Add(key.into(), amount), make);
        reply!(call, Reply::Counted).map(|counted| counted.map(drop))
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        let make = |it: &mut dyn Transaction| it.take(key, amount).map(Reply::Counted);
        reply!(self.call(|| Request::Take(key.into(), amount), make), Reply::Counted)
    }

    fn emit(&mut self, topic: &str, value: Value) -> Result<(), Stop> {
        let make = |it: &mut dyn Transaction| it.emit(topic, value.clone()).map(|()| Reply::Done);
        self.call(|| Request::Emit(topic.into(), value.clone()), make).map(drop)
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let Schedule { workflow, ref arguments, at_ms, id } = timer;
        let request =
            || Request::Schedule(workflow.into(), arguments.clone(), at_ms, id.map(Into::into));
        let make = |it: &mut dyn Transaction| it.schedule(timer.clone()).map(Reply::Scheduled);
        reply!(self.call(request, make), Reply::Scheduled)
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        let call = self.call(|| Request::IsTimer, |it| it.is_timer().map(Reply::IsTimer));
        reply!(call, Reply::IsTimer)
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        let make = |it: &mut dyn Transaction| it.sorted(name, call.clone()).map(Reply::Value);
        reply!(self.call(|| Request::Sorted(name.into(), call.clone()), make), Reply::Value)
    }

    /// The tracer gives its proofs to the real transaction.
    fn may_need_proof(&self) -> bool {
        false
    }

    fn proof(&self) -> Proof {
        Proof::Needless
    }

    fn prove(&mut self, _key: &str, _calls: u32, _places: Places) {}

    fn take_misuse(&mut self) -> Option<Misuse> {
        self.live().ok()?.take_misuse()
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        if let Beyond::Live { transaction, .. } = &mut self.beyond {
            transaction.set_limits(keys, key_bytes, value_bytes);
        }
    }

    fn chores(&self) -> usize {
        match &self.beyond {
            Beyond::Live { transaction, .. } => transaction.chores(),
            Beyond::Nothing { .. } => 0,
        }
    }

    fn id(&self) -> Option<&str> {
        match &self.beyond {
            Beyond::Live { transaction, .. } => transaction.id(),
            Beyond::Nothing { id } => *id,
        }
    }
}
