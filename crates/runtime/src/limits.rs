//! What one call of user code may use, and what it is told when it uses more.

use leaseflow_protocol::limits::{KEY_BYTES_MAX, RESULT_BYTES_MAX, VALUE_BYTES_MAX};

/// What one call of user code may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The thread's CPU time, so that being paused or starved costs nothing.
    /// A call is stopped within about 10 ms of passing it. One that reads or
    /// writes large values is allowed up to 400 ms more.
    pub cpu_ms: u32,
    /// Memory, beyond what the loaded module and the arguments hold.
    pub memory_bytes: usize,
    /// The interpreter's stack.
    pub stack_bytes: usize,
    /// CPU time for parsing a bundle and running its top-level code.
    pub load_cpu_ms: u32,
    /// Memory for the same.
    pub load_memory_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            cpu_ms: 100,
            memory_bytes: 32 << 20,
            stack_bytes: 4 << 20,
            load_cpu_ms: 2_000,
            load_memory_bytes: 64 << 20,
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
}

impl Limits {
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
            Limit::KeySize => ("key size", KEY_BYTES_MAX, "bytes", "use a shorter name"),
            Limit::ValueSize => ("value size", VALUE_BYTES_MAX, "bytes", "split it over keys"),
            Limit::ResultSize => ("result size", RESULT_BYTES_MAX, "bytes", "return less"),
        };
        format!("passed the {name} limit of {amount} {unit}; {advice}")
    }
}
