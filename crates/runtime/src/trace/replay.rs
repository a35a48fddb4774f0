//! Doing one operation of a trace.
//!
//! Whatever would throw or pass a limit, or is unusual, *leaves* the trace before it has had any
//! effect. The calls made until then are remembered, so that the interpreter need not repeat them.

use leaseflow_protocol::Value;
use leaseflow_protocol::audit::is_reserved;
use leaseflow_protocol::expiry::whole_ms;
use leaseflow_protocol::limits::KEY_BYTES_MAX;
use leaseflow_protocol::number::EXACT_INTEGER_MAX;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{
    Deadline, Ending, Invocation, NotACounter, SortedCall, Stop, Transaction, is_topic,
};

use super::op::{Op, Register};
use super::registers::{ARENA_BYTES, Registers};
use super::tape::{Beyond, Call, Reply, Request, Tape};
use crate::limits::{Limits, MESSAGE_BYTES_MAX, NAME_BYTES_MAX};
use crate::timers;

/// What a run may reach.
pub(super) struct Host<'a> {
    pub invocation: Invocation<'a>,
    pub limits: &'a Limits,
    pub transaction: &'a mut dyn Transaction,
}

/// Why the next operation does not follow.
pub(super) enum Turn {
    GuardFailed,
    Leave,
    End(Ending),
}

impl From<Stop> for Turn {
    fn from(Stop: Stop) -> Self {
        Self::End(Ending::Stopped)
    }
}

fn usual<T>(value: Option<T>) -> Result<T, Turn> {
    value.ok_or(Turn::Leave)
}

/// A call of the transaction. The usual ones leave their text in the registers.
enum Made {
    Get { key: Register, value: Option<Value> },
    Put { key: Register, json: Option<Register> },
    PutExpiring { key: Register, json: Register, deadline: Deadline },
    Count { key: Register, amount: u64, takes: bool, counted: Result<u64, NotACounter> },
    Other(Box<Call>),
}

pub(super) struct Replay {
    pub registers: Box<Registers>,
    made: Vec<Made>,
    /// Where in its tree the last run ended.
    pub last_node: usize,
}

impl Replay {
    pub(super) fn new() -> Self {
        Self { registers: Registers::new(), made: Vec::new(), last_node: 0 }
    }

    pub(super) fn begin(&mut self, arguments: &[u8]) -> Option<()> {
        self.made.clear();
        self.registers.begin(arguments)
    }

    /// What the run has asked of its transaction so far.
    pub(super) fn take_calls(&mut self) -> Vec<Call> {
        let text = |register| self.registers.text(register);
        let name = |key| String::from_utf8_lossy(text(key)).into_owned();
        let call = |made| match made {
            Made::Get { key, value } => (Request::Get(name(key)), Ok(Reply::Value(value))),
            Made::Put { key, json } => {
                (Request::Set(name(key), json.map(|json| text(json).into())), Ok(Reply::Done))
            }
            Made::PutExpiring { key, json, deadline } => {
                (Request::SetExpiring(name(key), text(json).into(), deadline), Ok(Reply::Done))
            }
            Made::Count { key, amount, takes, counted } => {
                let request = if takes { Request::Take } else { Request::Add };
                (request(name(key), amount), Ok(Reply::Counted(counted)))
            }
            Made::Other(call) => *call,
        };
        self.made.drain(..).map(call).collect()
    }

    #[inline(always)]
    pub(super) fn step(&mut self, op: &Op, host: &mut Host<'_>) -> Result<(), Turn> {
        let (registers, limits) = (&mut *self.registers, host.limits);
        match *op {
            Op::Match { text, ref parts } => {
                registers.fill(text, parts).ok_or(Turn::GuardFailed)?
            }
            Op::Test { test, a, b, is } if registers.test(test, a, b) == is => {}
            Op::Pin { number, is } if registers.number(number) == f64::from(is) => {}
            Op::Test { .. } | Op::Pin { .. } => return Err(Turn::GuardFailed),
            Op::Const { to, bits } => registers.set_number(to, f64::from_bits(bits)),
            Op::Math { math, to, a, b } => {
                registers.set_number(to, math.of(registers.number(a), registers.number(b)));
            }
            Op::Join { to, ref parts } => usual(registers.join(to, parts))?,
            Op::Length { to, text } => {
                let text = usual(registers.string(text, ARENA_BYTES))?;
                let units = if text.is_ascii() { text.len() } else { text.encode_utf16().count() };
                registers.set_number(to, units as f64);
            }
            Op::Edit { edit, to, text } => usual(registers.edit(edit, to, text))?,
            Op::Search { to, ref pattern, text } => {
                registers.set_number(to, usual(pattern.matches(registers.text(text)))?.into());
            }
            Op::Now { to } => registers.set_number(to, host.invocation.now_unix_ms as f64),
            Op::Id { to } => self.take_in_id(to, host.transaction.id())?,
            Op::Get { to, key } => {
                let value = host.transaction.get(usual(registers.string(key, KEY_BYTES_MAX))?)?;
                let taken = registers.take_in(to, value.as_deref());
                self.made.push(Made::Get { key, value });
                usual(taken)?;
            }
            Op::Put { key, json } => {
                let value = json.map(|json| usual(registers.within(json, limits.value_bytes)));
                let name = usual(registers.string(key, KEY_BYTES_MAX))?;
                host.transaction.set(name, value.transpose()?.map(Into::into))?;
                self.made.push(Made::Put { key, json });
            }
            Op::PutExpiring { key, json, milliseconds, is_ttl } => {
                let deadline = match usual(whole_ms(registers.number(milliseconds)))? {
                    ttl_ms if is_ttl => Deadline::After { ttl_ms },
                    at_ms => {
                        let now_ms = host.invocation.now_unix_ms;
                        usual(limits.early_times.check(at_ms, now_ms, false).ok())?;
                        Deadline::At { unix_ms: at_ms }
                    }
                };
                let value = usual(registers.within(json, limits.value_bytes))?.into();
                let name = usual(registers.string(key, KEY_BYTES_MAX))?;
                host.transaction.set_expiring(name, value, deadline)?;
                self.made.push(Made::PutExpiring { key, json, deadline });
            }
            Op::ExpiresAt { to, key } => self.expires_at(to, key, host)?,
            Op::Sorted { to, method, key, json } => {
                let call =
                    usual(method.with(usual(registers.within(json, limits.value_bytes))?).ok())?;
                self.sorted(to, key, call, host)?;
            }
            Op::Count { to, key, amount, takes } => self.count(to, key, amount, takes, host)?,
            Op::Emit { topic, json } => self.emit(topic, json, host)?,
            Op::Schedule { to, options, json } => self.schedule(to, options, json, host)?,
            Op::Return { json } => {
                let result = usual(registers.within(json, limits.result_bytes))?.into();
                return Err(Turn::End(Ending::Finished(Outcome::Committed { result })));
            }
            Op::Abort { code, message } => {
                let outcome = usual(self.aborted(code, message))?;
                return Err(Turn::End(Ending::Finished(outcome)));
            }
        }
        Ok(())
    }

    /// An id that would need an escape makes no JSON string with one hole, and so matches nothing.
    fn take_in_id(&mut self, to: Register, id: Option<&str>) -> Result<(), Turn> {
        let quoted = id.map(|id| ["\"", id, "\""].concat());
        usual(self.registers.take_in(to, quoted.as_ref().map(String::as_bytes)))
    }

    fn expires_at(&mut self, to: Register, key: Register, host: &mut Host<'_>) -> Result<(), Turn> {
        let name = usual(self.registers.string(key, KEY_BYTES_MAX))?;
        let deadline_ms = host.transaction.expires_at(name)?;
        let call = (Request::ExpiresAt(name.into()), Ok(Reply::Deadline(deadline_ms)));
        self.made.push(Made::Other(call.into()));
        let json = deadline_ms.map(|unix_ms| unix_ms.to_string());
        usual(self.registers.take_in(to, json.as_ref().map(String::as_bytes)))
    }

    fn sorted(
        &mut self,
        to: Register,
        key: Register,
        call: SortedCall,
        host: &mut Host<'_>,
    ) -> Result<(), Turn> {
        let name = usual(self.registers.string(key, KEY_BYTES_MAX))?;
        let request = Request::Sorted(name.into(), call.clone());
        let found = host.transaction.sorted(name, call)?;
        let taken = self.registers.take_in(to, found.as_deref());
        self.made.push(Made::Other((request, Ok(Reply::Value(found))).into()));
        usual(taken)
    }

    fn count(
        &mut self,
        to: Register,
        key: Register,
        amount: Register,
        takes: bool,
        host: &mut Host<'_>,
    ) -> Result<(), Turn> {
        let name = usual(self.registers.string(key, KEY_BYTES_MAX))?;
        let is_amount = |it: &f64| (0.0..EXACT_INTEGER_MAX).contains(it) && it.fract() == 0.0;
        let amount = usual(Some(self.registers.number(amount)).filter(is_amount))? as u64;
        let counted = if takes {
            host.transaction.take(name, amount)?
        } else {
            host.transaction.add(name, amount)?.map(|()| 0)
        };
        self.made.push(Made::Count { key, amount, takes, counted });
        self.registers.set_number(to, usual(counted.ok())? as f64);
        Ok(())
    }

    fn emit(&mut self, topic: Register, json: Register, host: &mut Host<'_>) -> Result<(), Turn> {
        let topic = self.registers.string(topic, KEY_BYTES_MAX);
        let topic = usual(topic.filter(|topic| is_topic(topic) && !is_reserved(topic)))?;
        let value = Value::from(usual(self.registers.within(json, host.limits.value_bytes))?);
        host.transaction.emit(topic, value.clone())?;
        let call = (Request::Emit(topic.into(), value), Ok(Reply::Done));
        self.made.push(Made::Other(call.into()));
        Ok(())
    }

    fn schedule(
        &mut self,
        to: Register,
        options: Register,
        json: Register,
        host: &mut Host<'_>,
    ) -> Result<(), Turn> {
        let options = usual(self.registers.string(options, KEY_BYTES_MAX))?;
        let arguments = usual(self.registers.within(json, host.limits.value_bytes))?.into();
        let beyond = Beyond::Live { transaction: host.transaction, is_kept: true };
        let mut tape = Tape::new(Vec::new(), beyond);
        let (now_ms, early_times) = (host.invocation.now_unix_ms, host.limits.early_times);
        let id = timers::schedule(&mut tape, options, arguments, now_ms, early_times)?;
        let calls = tape.into_calls().0.into_iter();
        self.made.extend(calls.map(|call| Made::Other(call.into())));
        self.take_in_id(to, Some(&usual(id.ok())?))
    }

    fn aborted(&self, code: Register, message: Register) -> Option<Outcome> {
        let text = |register, bytes_max| {
            let text = self.registers.string(register, bytes_max);
            text.filter(|text| *text != "[object Object]").map(String::from)
        };
        let (code, message) = (text(code, NAME_BYTES_MAX)?, text(message, MESSAGE_BYTES_MAX)?);
        Some(Outcome::Aborted { code, message })
    }
}
