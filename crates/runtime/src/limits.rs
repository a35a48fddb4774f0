//! What one call of user code may use, and what it is told when it uses more.

use leaseflow_protocol::limits::{
    ARGUMENTS_BYTES_MAX, KEY_BYTES_MAX, RESULT_BYTES_MAX, VALUE_BYTES_CEILING, VALUE_BYTES_MAX,
    WORKFLOW_BYTES_CEILING, WORKFLOW_KEYS_CEILING, WORKFLOW_KEYS_MAX,
};
use serde_json::{Map, Value as Json};

use crate::timers::EarlyTimes;

/// A run may hold up its worker's renewals, and two seconds of that would cost it its leases.
pub(crate) const CPU_MS_CEILING: usize = 500;
pub(crate) const MEMORY_BYTES_CEILING: usize = 128 << 20;
/// A URL is parsed outside the call's memory, and without a pause, so it needs a bound of its own.
pub(crate) const URL_BYTES_MAX: usize = 256 << 10;
/// Longer messages, stacks and lines of output are cut here.
pub(crate) const MESSAGE_BYTES_MAX: usize = 4 << 10;
/// Longer abort codes and step names are cut here.
pub(crate) const NAME_BYTES_MAX: usize = 256;
/// No machine is this much slower than another, yet a load that went astray would still end.
const ACCEPTED_CPU_FACTOR: u32 = 100;
/// Showing console output takes some, and a trial drops that.
const ACCEPTED_MEMORY_FACTOR: usize = 2;

/// What one call of user code may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The thread's CPU time, so that being paused or starved costs nothing.
    /// A call is stopped within about 10 ms of passing it. One that reads or
    /// writes large values is allowed up to 400 ms more.
    pub cpu_ms: u32,
    /// Memory, beyond what the loaded module and the arguments hold.
    pub memory_bytes: usize,
    /// The distinct keys that it touches.
    pub keys: usize,
    /// A key's name.
    pub key_bytes: usize,
    /// A value that it writes, as JSON.
    pub value_bytes: usize,
    /// Its arguments, as JSON.
    pub arguments_bytes: usize,
    /// Its result, as JSON.
    pub result_bytes: usize,
    /// The interpreter's stack.
    pub stack_bytes: usize,
    /// CPU time for parsing its arguments. The densest 1 MiB takes a few hundred milliseconds.
    pub input_cpu_ms: u32,
    /// The same for `keys`, which may be given arguments of any size on the thread that renews.
    /// A run there has only small ones, and to cut that short would abort it for good.
    pub hint_input_cpu_ms: u32,
    /// CPU time for parsing a bundle and running its top-level code.
    pub load_cpu_ms: u32,
    /// Memory for the same.
    pub load_memory_bytes: usize,
    /// Whether a cluster has taken the bundle before. It then loads even if it seeds itself.
    pub is_accepted: bool,
    /// Whether top-level code that would otherwise fail may run with its locales ignored, with QuickJS's
    /// own dates, and without the web's globals.
    /// Deployments are stored that were accepted when all code ran so.
    pub may_load_leniently: bool,
    /// Which times before 2001 throw. A bundle from before cluster version 26 keeps its own rule.
    pub early_times: EarlyTimes,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            cpu_ms: 100,
            memory_bytes: 32 << 20,
            keys: WORKFLOW_KEYS_MAX,
            key_bytes: KEY_BYTES_MAX,
            value_bytes: VALUE_BYTES_MAX,
            arguments_bytes: ARGUMENTS_BYTES_MAX,
            result_bytes: RESULT_BYTES_MAX,
            stack_bytes: 4 << 20,
            input_cpu_ms: 2_000,
            hint_input_cpu_ms: 200,
            load_cpu_ms: 2_000,
            load_memory_bytes: 64 << 20,
            is_accepted: false,
            may_load_leniently: false,
            early_times: EarlyTimes::Refused,
        }
    }
}

/// A limit that was passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Limit {
    Cpu,
    Memory,
    Stack,
    KeySize,
    ValueSize,
    ResultSize,
    UrlSize,
}

impl Limits {
    /// These, with the changes in a workflow's `limits`, which are given as JSON.
    pub(crate) fn with(mut self, changes: &[u8]) -> Result<Self, String> {
        let changes: Map<String, Json> =
            serde_json::from_slice(changes).map_err(|_| "they must be an object".to_owned())?;
        let mut cpu_ms = self.cpu_ms as usize;
        let mut settable = [
            ("keys", &mut self.keys, WORKFLOW_KEYS_CEILING),
            ("keyBytes", &mut self.key_bytes, KEY_BYTES_MAX),
            ("valueBytes", &mut self.value_bytes, VALUE_BYTES_CEILING),
            ("argumentsBytes", &mut self.arguments_bytes, ARGUMENTS_BYTES_MAX),
            ("resultBytes", &mut self.result_bytes, VALUE_BYTES_CEILING),
            ("cpuMs", &mut cpu_ms, CPU_MS_CEILING),
            ("memoryBytes", &mut self.memory_bytes, MEMORY_BYTES_CEILING),
        ];
        for (name, amount) in changes {
            let Some((_, limit, ceiling)) = settable.iter_mut().find(|it| it.0 == name) else {
                let names = settable.map(|(name, ..)| name).join(", ");
                return Err(format!("there is no limit {name}; there are {names}"));
            };
            let amount =
                amount.as_u64().map(|it| it as usize).filter(|it| (1..=*ceiling).contains(it));
            **limit = amount
                .ok_or_else(|| format!("{name} must be a whole number from 1 to {ceiling}"))?;
        }
        if self.keys * self.value_bytes > WORKFLOW_BYTES_CEILING {
            return Err(format!(
                "keys times valueBytes is over {WORKFLOW_BYTES_CEILING}; lower one"
            ));
        }
        Ok(Self { cpu_ms: cpu_ms as u32, ..self })
    }

    /// These, for a bundle that has loaded within them once. Loading does the same every time, so
    /// to refuse it on a slower machine would only keep that worker out for good.
    pub fn once_accepted(self) -> Self {
        Self {
            load_cpu_ms: self.load_cpu_ms.saturating_mul(ACCEPTED_CPU_FACTOR),
            load_memory_bytes: self.load_memory_bytes * ACCEPTED_MEMORY_FACTOR,
            is_accepted: true,
            may_load_leniently: true,
            ..self
        }
    }

    /// The limits that hold while a bundle loads.
    pub(crate) fn while_loading(self) -> Self {
        Self { cpu_ms: self.load_cpu_ms, memory_bytes: self.load_memory_bytes, ..self }
    }

    /// Names the limit, and says what to do about it.
    pub(crate) fn explain(&self, limit: Limit) -> String {
        let (name, amount, unit, advice) = match limit {
            Limit::Cpu => ("CPU", self.cpu_ms as usize, "ms", "look for an endless loop"),
            Limit::Memory => ("memory", self.memory_bytes >> 10, "KiB", "keep less at once"),
            Limit::Stack => ("stack", self.stack_bytes >> 10, "KiB", "look for endless recursion"),
            Limit::KeySize => ("key size", self.key_bytes, "bytes", "use a shorter name"),
            Limit::ValueSize => ("value size", self.value_bytes, "bytes", "split it over keys"),
            Limit::ResultSize => ("result size", self.result_bytes, "bytes", "return less"),
            Limit::UrlSize => ("URL size", URL_BYTES_MAX >> 10, "KiB", "use a shorter one"),
        };
        format!("passed the {name} limit of {amount} {unit}; {advice}")
    }
}
