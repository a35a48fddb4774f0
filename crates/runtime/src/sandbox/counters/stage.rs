//! The transaction of a rehearsal: what the real run read, in memory.

use std::collections::BTreeMap;
use std::iter;
use std::rc::Rc;

use foldhash::HashSet;
use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Range, SortKey};
use leaseflow_protocol::workflow::{
    Deadline, NotACounter, Schedule, Scheduled, SortedCall, Stop, Transaction, count_of,
};
use serde_json::Value as Json;

use super::effects::{Effects, shared_bytes};
use super::log::Logged;
use super::pages::{entries_of, page_like};
use super::parsing::{Budget, parse};

/// A rehearsal that passes more than this is stopped, since no limit of the real transaction holds.
const WRITTEN_BYTES_MAX: usize = 32 << 20;

/// A key, or an entry of the collection of that name.
type Address = (String, Option<SortKey>);
type Values = BTreeMap<Address, Option<Value>>;

#[derive(Clone)]
pub(in crate::sandbox) struct Stage<'a> {
    calls: Rc<[(&'a str, &'a Logged)]>,
    id: Option<String>,
    /// A key that the real run did not read then has the value of the most similar that it did.
    is_for_neighbour: bool,
    read: Values,
    written: Values,
    /// Each of `written`, in the order of their first writes.
    order: Vec<Address>,
    deadlines: BTreeMap<String, Option<Deadline>>,
    /// Those that are in no key: events, timers, and the amounts of takes.
    queued: Vec<(&'static str, String, Value)>,
    timers: usize,
    written_bytes: usize,
}

impl<'a> Stage<'a> {
    /// The keys as the run that made these calls found them.
    pub(in crate::sandbox) fn before(
        calls: Vec<(&'a str, &'a Logged)>,
        id: Option<&'a str>,
    ) -> Self {
        let (mut read, mut replaced) = (Values::new(), HashSet::default());
        // For each key that was counted in: by how much so far, and the least that it had.
        let mut counts = BTreeMap::<&str, (i128, i128)>::new();
        for &(name, call) in &calls {
            let mut saw = |entry: Option<SortKey>, value: Option<Value>| {
                if !replaced.contains(&(name, entry.as_ref().map(|it| it.encoded().to_vec()))) {
                    read.entry((name.to_owned(), entry)).or_insert(value);
                }
            };
            match call {
                Logged::Get(value) => match (counts.get(name), count_of(value.as_deref())) {
                    (Some((net, _)), Ok(count)) => {
                        saw(None, Some((count - net).to_string().into()))
                    }
                    _ => saw(None, value.clone()),
                },
                Logged::Set(..) => _ = replaced.insert((name, None)),
                Logged::Counted(amount) => {
                    let (net, least) = counts.entry(name).or_default();
                    *net += amount;
                    *least = (*least).max(-*net);
                }
                Logged::Sorted(call, answer) => match &**call {
                    SortedCall::Get(key) => saw(Some(key.clone()), answer.clone()),
                    SortedCall::Range(_) => (answer.iter().flat_map(|it| entries_of(it)))
                        .for_each(|(key, value)| saw(Some(key), Some(value))),
                    SortedCall::Put(entry) => {
                        replaced
                            .insert((name, Some(entry.clone().into_parts().0.encoded().into())));
                    }
                    SortedCall::Delete(key) => {
                        _ = replaced.insert((name, Some(key.encoded().into())))
                    }
                    SortedCall::Open => {}
                },
                _ => {}
            }
        }
        for (name, (_, least)) in counts {
            read.entry((name.to_owned(), None)).or_insert(Some(least.to_string().into()));
        }
        let (written, order, deadlines, queued) = Default::default();
        let (calls, id, is_for_neighbour) = (calls.into(), id.map(String::from), false);
        Self {
            calls,
            id,
            is_for_neighbour,
            read,
            written,
            order,
            deadlines,
            queued,
            timers: 0,
            written_bytes: 0,
        }
    }

    /// With the real run's effects.
    pub(super) fn after(&self) -> Self {
        let mut stage = self.clone();
        for &(name, call) in self.calls.iter() {
            // The log's bound is the lower, so none of these stops.
            let _ = match call {
                Logged::Set(Some(value), Some(at)) => stage.set_expiring(name, value.clone(), *at),
                Logged::Set(value, _) => stage.set(name, value.clone()),
                Logged::Counted(added @ 0..) => stage.add(name, *added as u64).map(drop),
                Logged::Counted(taken) => stage.subtract(name, -taken as u64).map(drop),
                Logged::Asked(amount) => stage.ask(name, *amount),
                Logged::Sorted(call, None) => stage.sorted(name, (**call).clone()).map(drop),
                Logged::Emit(value) => stage.emit(name, value.clone()),
                Logged::Schedule { arguments, at_ms, id, .. } => {
                    let (arguments, at_ms, id) = (arguments.clone(), *at_ms, id.as_deref());
                    stage.schedule(Schedule { workflow: name, arguments, at_ms, id }).map(drop)
                }
                _ => Ok(()),
            };
        }
        stage
    }

    /// What a later run may find: first all that `other` has written, then each write alone.
    pub(super) fn with_writes_of(&self, other: &Self) -> impl Iterator<Item = Self> {
        let each = other.written.iter().map(|(at, value)| [(at.clone(), value.clone())].into());
        iter::once(other.written.clone()).chain(each).map(|writes: Values| {
            let mut stage = self.clone();
            stage.read.extend(writes);
            stage
        })
    }

    pub(super) fn serve_neighbour(&mut self, id: Option<String>) {
        (self.id, self.is_for_neighbour) = (id, true);
    }

    pub(super) fn effects(&self, result: &[u8], keeps_order: bool) -> Effects {
        let (mut effects, mut budget) = (Effects::new(keeps_order), Budget::default());
        effects.note("result", String::new(), budget.parse(result));
        for address @ (name, entry) in &self.order {
            let value = self.written[address].as_deref().map_or(Json::Null, |it| budget.parse(it));
            match entry {
                Some(key) => {
                    effects.note("entry", format!("{name} {}", parse(&key.to_json())), value)
                }
                None => effects.note("key", name.clone(), value),
            }
        }
        for (kind, name, item) in &self.queued {
            effects.append(kind, name, budget.parse(item));
        }
        for (name, deadline) in &self.deadlines {
            if let Some(Deadline::At { unix_ms: ms } | Deadline::After { ttl_ms: ms }) = deadline {
                effects.note("deadline of", name.clone(), (*ms).into());
            }
        }
        effects
    }

    fn value(&self, address: &Address) -> Option<Value> {
        let nearest = || {
            let around =
                [self.read.range(address..).next(), self.read.range(..address).next_back()];
            let alike = around
                .into_iter()
                .flatten()
                .filter(|(it, _)| it.1.is_some() == address.1.is_some());
            let (_, value) = alike.max_by_key(|(it, _)| shared_bytes(&it.0, &address.0))?;
            self.is_for_neighbour.then_some(value)
        };
        self.written.get(address).or(self.read.get(address)).or_else(nearest).cloned().flatten()
    }

    fn spend(&mut self, name: &str, value: &[u8]) -> Result<(), Stop> {
        self.written_bytes += size_of::<Logged>() + name.len() + value.len();
        if self.written_bytes > WRITTEN_BYTES_MAX { Err(Stop) } else { Ok(()) }
    }

    fn write(&mut self, address: Address, value: Option<Value>) -> Result<(), Stop> {
        self.spend(&address.0, value.as_deref().unwrap_or_default())?;
        if self.written.insert(address.clone(), value).is_none() {
            self.order.push(address);
        }
        Ok(())
    }

    fn queue(&mut self, kind: &'static str, name: &str, item: Value) {
        self.queued.push((kind, name.to_owned(), item));
    }

    /// A key is known to have only what the real run took, so its value would not show a larger take.
    fn ask(&mut self, key: &str, amount: u64) -> Result<(), Stop> {
        self.queue("takes of", key, amount.to_string().into());
        self.spend(key, &[])
    }

    fn subtract(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        let Ok(count) = count_of(self.get(key)?.as_deref()) else { return Ok(Err(NotACounter)) };
        let taken = count.clamp(0, amount.into());
        if taken > 0 {
            let left = (count - taken).to_string().into();
            match self.expires_at(key)? {
                Some(unix_ms) => self.set_expiring(key, left, Deadline::At { unix_ms })?,
                None => self.set(key, Some(left))?,
            }
        }
        Ok(Ok(taken as u64))
    }

    fn range(&self, name: &str, range: &Range) -> Value {
        let is_within = |key: &SortKey| (&*range.start..&*range.end).contains(&key.encoded());
        let all = self.read.iter().chain(&self.written).filter(|((it, _), _)| it == name);
        let all = BTreeMap::from_iter(all.filter_map(|((_, key), it)| Some((key.as_ref()?, it))));
        let present = all.into_iter().filter_map(|(key, value)| Some((key, value.as_ref()?)));
        let mut entries = Vec::from_iter(present.filter(|(key, _)| is_within(key)));
        if range.reverse {
            entries.reverse();
        }
        let has_more = entries.len() > range.limit;
        entries.truncate(range.limit);
        // The real run may have been told of more than it went on to read.
        let asked = SortedCall::Range(range.clone());
        let real = self.answer(|it, call| match call {
            Logged::Sorted(call, Some(page)) if it == name && **call == asked => Some(page.clone()),
            _ => None,
        });
        page_like(real.as_deref().unwrap_or_default(), &entries, has_more)
    }

    /// The first answer that the real run was given to such a call.
    fn answer<T>(&self, of: impl Fn(&str, &Logged) -> Option<T>) -> Option<T> {
        self.calls.iter().find_map(|(name, call)| of(name, call))
    }
}

impl Transaction for Stage<'_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        Ok(self.value(&(key.to_owned(), None)))
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.deadlines.insert(key.to_owned(), None);
        self.write((key.to_owned(), None), value)
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        self.deadlines.insert(key.to_owned(), Some(deadline));
        self.write((key.to_owned(), None), Some(value))
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        self.ask(key, amount)?;
        self.subtract(key, amount)
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        Ok(match self.deadlines.get(key) {
            Some(None) => None,
            Some(Some(Deadline::At { unix_ms })) => Some(*unix_ms),
            _ => self.answer(|name, call| match call {
                Logged::ExpiresAt(at_ms) if name == key => *at_ms,
                _ => None,
            }),
        })
    }

    fn start_ms(&mut self, now_ms: u64) -> Result<u64, Stop> {
        let real = self.answer(|_, it| if let Logged::Start(ms) = it { Some(*ms) } else { None });
        Ok(real.unwrap_or(now_ms))
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        let at = |key| (name.to_owned(), Some(key));
        match call {
            SortedCall::Open => Ok(None),
            SortedCall::Get(key) => Ok(self.value(&at(key))),
            SortedCall::Put(entry) => {
                let (key, value) = entry.into_parts();
                self.write(at(key), Some(value)).map(|()| None)
            }
            SortedCall::Delete(key) => self.write(at(key), None).map(|()| None),
            SortedCall::Range(range) => Ok(Some(self.range(name, &range))),
        }
    }

    fn id(&self) -> Option<&str> {
        self.id.as_deref()
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        Ok(self.calls.iter().any(|(_, call)| matches!(call, Logged::IsTimer(true))))
    }

    fn emit(&mut self, topic: &str, value: Value) -> Result<(), Stop> {
        self.spend(topic, &value)?;
        self.queue("events of", topic, value);
        Ok(())
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let Schedule { workflow, arguments, at_ms, id } = timer;
        self.spend(workflow, &arguments)?;
        let (name, arguments) = (Json::from(id), String::from_utf8_lossy(&arguments));
        let item = format!(r#"{{"id":{name},"atMs":{at_ms},"args":{arguments}}}"#);
        self.queue("timers of", workflow, item.into());
        let mut real = self.calls.iter().filter_map(|(_, call)| match call {
            Logged::Schedule { answer, .. } => Some((**answer).clone()),
            _ => None,
        });
        let answer = id.map(|id| Scheduled::New(id.to_owned())).or_else(|| real.nth(self.timers));
        self.timers += 1;
        answer.ok_or(Stop)
    }
}
