//! Writing down a run's calls of its transaction, in case it must be rehearsed.
//!
//! Whether it must is known only at its end. So this allocates nothing for the usual call.

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::Misuse;
use leaseflow_protocol::portion::Places;
use leaseflow_protocol::workflow::{
    Deadline, NotACounter, Proof, Schedule, Scheduled, SortedCall, Stop, Transaction,
};

/// A run that passes more than this through its transaction is not rehearsed.
const BYTES_MAX: usize = 16 << 20;
/// Room for more calls than this is given back after the run that took it.
const CALLS_KEPT: usize = 1024;

/// A call that succeeded, with its answer.
pub(in crate::sandbox) enum Logged {
    Get(Option<Value>),
    Set(Option<Value>, Option<Deadline>),
    ExpiresAt(Option<u64>),
    /// By `add`, or by `take` if it is negative.
    Counted(i128),
    /// What a `take` asked for.
    Asked(u64),
    Sorted(Box<SortedCall>, Option<Value>),
    Emit(Value),
    Schedule {
        arguments: Value,
        at_ms: u64,
        id: Option<String>,
        answer: Box<Scheduled>,
    },
    IsTimer(bool),
    Start(u64),
}

#[derive(Default)]
pub(in crate::sandbox) struct Log {
    /// The calls' keys, topics and workflows, end to end.
    names: String,
    /// Each with the length of its name.
    calls: Vec<(usize, Logged)>,
    bytes: usize,
}

impl Log {
    pub(in crate::sandbox) fn around<'a>(
        &'a mut self,
        transaction: &'a mut dyn Transaction,
    ) -> impl Transaction {
        Logging { log: self, transaction }
    }

    pub(in crate::sandbox) fn clear(&mut self) {
        self.names.clear();
        self.names.shrink_to(64 * CALLS_KEPT);
        self.calls.clear();
        self.calls.shrink_to(CALLS_KEPT);
        self.bytes = 0;
    }

    /// Gives nothing if some were left out.
    pub(in crate::sandbox) fn calls(&self) -> Option<Vec<(&str, &Logged)>> {
        let mut names = self.names.as_str();
        let calls = self.calls.iter().map(|(length, call)| {
            let name;
            (name, names) = names.split_at(*length);
            (name, call)
        });
        (self.bytes <= BYTES_MAX).then(|| calls.collect())
    }

    fn push(&mut self, name: &str, value_bytes: usize, call: Logged) {
        self.bytes += size_of::<Logged>() + name.len() + value_bytes;
        if self.bytes <= BYTES_MAX {
            self.names.push_str(name);
            self.calls.push((name.len(), call));
        }
    }
}

struct Logging<'a> {
    log: &'a mut Log,
    transaction: &'a mut dyn Transaction,
}

fn bytes_of(value: &Option<Value>) -> usize {
    value.as_ref().map_or(0, |it| it.len())
}

// A method that was left to its default would never reach the real transaction.
#[deny(clippy::missing_trait_methods)]
impl Transaction for Logging<'_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        let value = self.transaction.get(key)?;
        self.log.push(key, bytes_of(&value), Logged::Get(value.clone()));
        Ok(value)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.transaction.set(key, value.clone())?;
        self.log.push(key, bytes_of(&value), Logged::Set(value, None));
        Ok(())
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        self.transaction.set_expiring(key, value.clone(), deadline)?;
        self.log.push(key, value.len(), Logged::Set(Some(value), Some(deadline)));
        Ok(())
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        self.transaction.expires_at(key).inspect(|it| self.log.push(key, 0, Logged::ExpiresAt(*it)))
    }

    fn start_ms(&mut self, now_ms: u64) -> Result<u64, Stop> {
        self.transaction.start_ms(now_ms).inspect(|it| self.log.push("", 0, Logged::Start(*it)))
    }

    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        let added = self.transaction.add(key, amount)?;
        Ok(added.inspect(|()| self.log.push(key, 0, Logged::Counted(amount.into()))))
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        let taken = self.transaction.take(key, amount)?;
        self.log.push(key, 0, Logged::Asked(amount));
        Ok(taken.inspect(|it| self.log.push(key, 0, Logged::Counted(-i128::from(*it)))))
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        if call == SortedCall::Open {
            return self.transaction.sorted(name, call);
        }
        let answer = self.transaction.sorted(name, call.clone())?;
        let bytes = bytes_of(&answer) + leaseflow_protocol::limits::COLLECTION_ENTRY_BYTES_MAX;
        self.log.push(name, bytes, Logged::Sorted(call.into(), answer.clone()));
        Ok(answer)
    }

    fn emit(&mut self, topic: &str, value: Value) -> Result<(), Stop> {
        self.transaction.emit(topic, value.clone())?;
        self.log.push(topic, value.len(), Logged::Emit(value));
        Ok(())
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let answer = self.transaction.schedule(timer.clone())?;
        let Schedule { workflow, arguments, at_ms, id } = timer;
        let (bytes, id) = (arguments.len(), id.map(String::from));
        let call = Logged::Schedule { arguments, at_ms, id, answer: answer.clone().into() };
        self.log.push(workflow, bytes, call);
        Ok(answer)
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        self.transaction.is_timer().inspect(|it| self.log.push("", 0, Logged::IsTimer(*it)))
    }

    fn may_need_proof(&self) -> bool {
        self.transaction.may_need_proof()
    }

    fn proof(&self) -> Proof {
        self.transaction.proof()
    }

    fn prove(&mut self, key: &str, calls: u32, places: Places) {
        self.transaction.prove(key, calls, places);
    }

    fn take_misuse(&mut self) -> Option<Misuse> {
        self.transaction.take_misuse()
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        self.transaction.set_limits(keys, key_bytes, value_bytes);
    }

    fn chores(&self) -> usize {
        self.transaction.chores()
    }

    fn id(&self) -> Option<&str> {
        self.transaction.id()
    }
}
