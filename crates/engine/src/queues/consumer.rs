//! Receiving and acknowledging messages: a topic's for a client, and the timers for the worker.
//!
//! A message is due only when this worker's clock and the store's both say so. Otherwise one
//! clock that jumped a year ahead would run a year's timers, and lease events for as long.

use std::collections::BTreeMap;

use leaseflow_protocol::id::Id;
use leaseflow_protocol::request::{Answer, Code, Mode, Operation, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::{Key, Value};

use super::format::{Message, TIMERS, Timer, decode, event_id, parse_event_id};
use super::index::{Due, Name, Pointer};
use super::relay::{Host, Queues, RETRY_PAUSE_MS, sleep, step, steps};
use super::steps::{Opened, Removed, STEP_CHUNKS_MAX, Step, Taken};
use crate::stats::Counter;

/// The store's clock is read again once ours has moved this far, either way.
const CLOCK_READING_MS: u64 = 1000;
/// A lead this small may only be the time that the reading took.
const CLOCK_TOLERANCE_MS: u64 = 100;
/// While there are timers, their index is looked at no more and no less often than this.
const TIMER_PAUSE_MS_MIN: u64 = 20;
const TIMER_PAUSE_MS_MAX: u64 = 1000;
const TIMER_BATCH_MAX: usize = 512;
/// A timer with no outcome, such as one whose workflow is not deployed, is tried this often.
const TIMER_LEASE_MS: u64 = 5000;
const TIMER_TIMEOUT_MS: u32 = 2000;
/// A batch is sent this many times at most while the cluster is overloaded.
const TIMER_TRIES_MAX: usize = 8;

/// What a consumer asks for.
#[derive(Clone, Copy, Debug)]
pub struct Receive {
    /// The most events to give.
    pub max: usize,
    /// How long they are kept from other consumers.
    pub lease_ms: u64,
}

/// One delivery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The same at each delivery, and no other event's.
    pub id: String,
    /// JSON text.
    pub value: Value,
}

/// Messages that have been leased, the time that they were due by, and when more may be.
type Batch = (Vec<(Name, Message)>, u64, Option<Due>);

impl Queues {
    /// Leases some of a topic's events, without waiting for any. Also says whether more are due.
    pub async fn receive(
        &self,
        host: &impl Host,
        topic: &str,
        receive: Receive,
    ) -> Result<(Vec<Event>, bool), Problem> {
        let (messages, _, next) = self.lease(host, topic, receive).await?;
        self.state().stats.add(Counter::EventsDelivered, messages.len());
        let event = |(name, Message { number, body, .. })| Event {
            id: event_id(name, number),
            value: body,
        };
        Ok((messages.into_iter().map(event).collect(), matches!(next, Some(Due::Ready(_)))))
    }

    /// Removes events for good. After an error, any of them may have been removed.
    pub async fn acknowledge(
        &self,
        host: &impl Host,
        topic: &str,
        ids: &[String],
    ) -> Result<(), Problem> {
        let places = ids.iter().filter_map(|id| parse_event_id(id)).collect();
        let count = remove(host, topic, places, Vec::new()).await?;
        self.state().stats.add(Counter::EventsAcknowledged, count);
        Ok(())
    }

    async fn lease(&self, host: &impl Host, queue: &str, ask: Receive) -> Result<Batch, Problem> {
        let (Receive { max, lease_ms }, now_ms) = (ask, self.now_ms(host).await?);
        let take = Step::Take { queue: queue.into(), max };
        let Taken { pointers: taken, mut next } = step(host, take, now_ms).await?;
        if taken.is_empty() {
            return Ok((Vec::new(), now_ms, next));
        }
        let chunks = taken.iter().map(|pointer| pointer.name).collect();
        let open = Step::Open { queue: queue.into(), chunks, max, lease_ms };
        let Opened { messages, pointers: left } = step(host, open, now_ms).await?;
        let (mut pointers, mut emptied) = (Vec::new(), Vec::new());
        for (taken, left) in taken.into_iter().zip(left) {
            match left {
                // It keeps its place in line.
                Some(left) if left.due <= Due::At(now_ms) => {
                    pointers.push(Pointer { due: taken.due, ..left });
                }
                Some(left) => pointers.push(left),
                None => emptied.push(taken.name),
            }
        }
        next = pointers.iter().map(|pointer| pointer.due).chain(next).min();
        // If this fails, the pointers come back by themselves.
        drop(step::<()>(host, Step::Link { queue: queue.into(), pointers, emptied }, now_ms).await);
        Ok((messages, now_ms, next))
    }

    /// This worker's clock, less whatever it is ahead of the store's.
    async fn now_ms(&self, host: &impl Host) -> Result<u64, Problem> {
        let (own_ms, reading) = (host.unix_ms(), self.state().clock);
        if let Some((read_ms, lead_ms)) = reading
            && own_ms.abs_diff(read_ms) < CLOCK_READING_MS
        {
            return Ok(own_ms.saturating_sub(lead_ms));
        }
        let Some(Reply::Clock(store_ms)) = host.call_store(Request::Meta(MetaRequest::Clock)).await
        else {
            return Err(Problem::new(Code::Unavailable, "the store cannot be reached; try again"));
        };
        let own_ms = host.unix_ms();
        let lead_ms = own_ms.saturating_sub(store_ms + CLOCK_TOLERANCE_MS);
        self.state().clock = Some((own_ms, lead_ms));
        Ok(own_ms - lead_ms)
    }

    /// Makes sure that this worker looks at the timers' index by about `due_ms`.
    pub(super) fn look_for_timers(&self, host: &impl Host, due_ms: u64) {
        let (own_ms, mut state) = (host.unix_ms(), self.state());
        let due_ms = due_ms.saturating_add(state.clock.map_or(0, |(_, lead_ms)| lead_ms));
        let due_ms = due_ms.clamp(own_ms, own_ms + TIMER_PAUSE_MS_MAX);
        if state.timers_due_ms.is_none_or(|planned_ms| due_ms < planned_ms) {
            state.timers_due_ms = Some(due_ms);
            drop(state);
            host.wake();
        }
    }

    /// Runs timers as they come due, for ever. With several of these, a slow batch delays no other.
    pub async fn run_timers(&self, host: &impl Host) {
        loop {
            let (own_ms, planned_ms) = (host.unix_ms(), self.state().timers_due_ms);
            // A longer wait means that the clock has jumped back.
            let wait_ms = planned_ms.map(|planned_ms| planned_ms.saturating_sub(own_ms));
            if wait_ms.is_none_or(|wait_ms| (1..=TIMER_PAUSE_MS_MAX).contains(&wait_ms)) {
                host.wait(wait_ms, || self.state().timers_due_ms != planned_ms).await;
                continue;
            }
            self.state().timers_due_ms = None;
            if self.run_due_timers(host).await.is_err() {
                sleep(host, RETRY_PAUSE_MS).await;
                self.look_for_timers(host, 0);
            }
        }
    }

    /// Runs one batch. Says when more may be due, unless there are none at all.
    pub async fn run_due_timers(&self, host: &impl Host) -> Result<Option<u64>, Problem> {
        let ask = Receive { max: TIMER_BATCH_MAX, lease_ms: TIMER_LEASE_MS };
        let (messages, now_ms, next) = self.lease(host, TIMERS, ask).await?;
        let next_ms = next.map(Due::unix_ms);
        if let Some(next_ms) = next_ms {
            let soonest_ms = if next_ms > now_ms { now_ms + TIMER_PAUSE_MS_MIN } else { 0 };
            self.look_for_timers(host, next_ms.max(soonest_ms));
        }
        if messages.is_empty() {
            return Ok(next_ms);
        }
        self.run_batch(host, messages, now_ms).await;
        Ok(Some(now_ms))
    }

    /// Those that get no outcome are left, and come again when their lease is over.
    async fn run_batch(&self, host: &impl Host, messages: Vec<(Name, Message)>, now_ms: u64) {
        let timer = |(name, it): (Name, Message)| ((name, it.number), decode::<Timer>(&it.body));
        let mut timers: Vec<_> = messages.into_iter().map(timer).collect();
        let (mut done, mut keys) = (Vec::new(), Vec::new());
        // The end of the lease, which the message keeps.
        let first_sent_ms = Some(now_ms + TIMER_LEASE_MS);
        for _ in 0..TIMER_TRIES_MAX {
            if timers.is_empty() {
                break;
            }
            let run = |(_, timer): &(_, Timer)| {
                assert!(timer.at_ms <= now_ms, "a timer never runs early");
                let id = Some(Id { name: timer.id.clone(), first_sent_ms });
                let (workflow, arguments) = (timer.workflow.clone(), timer.arguments.clone());
                Operation::RunWith { workflow, arguments, id, mode: Mode::Timer }
            };
            let runs = timers.iter().map(run).collect();
            let answers = host.perform(runs, now_ms, TIMER_TIMEOUT_MS).await;
            let mut overloaded = Vec::new();
            for ((place, timer), answer) in timers.into_iter().zip(answers) {
                if matches!(answer, Answer::Decided { .. } | Answer::IdReused { .. }) {
                    self.state().stats.count(Counter::TimersRun);
                    done.push(place);
                    keys.push(Key::id(&timer.id));
                } else {
                    self.defer(&timer, &answer, now_ms);
                    overloaded.extend(answer.is_overloaded().then_some((place, timer)));
                }
            }
            timers = overloaded;
            if !timers.is_empty() {
                sleep(host, RETRY_PAUSE_MS).await;
            }
        }
        drop(remove(host, TIMERS, done, keys).await);
    }

    /// A refusal, as when its workflow is gone, lasts until somebody acts. So it is logged.
    fn defer(&self, Timer { id, workflow, .. }: &Timer, answer: &Answer, now_ms: u64) {
        let mut state = self.state();
        state.stats.count(Counter::TimersDeferred);
        if let Answer::Refused(Problem { message, .. }) = answer
            && now_ms.abs_diff(state.warned_ms) >= TIMER_LEASE_MS
        {
            state.warned_ms = now_ms;
            drop(state);
            let advice =
                "a timer cannot run, and waits; deploy code that takes it, or cancel its id";
            tracing::warn!(id, workflow, error = message, "{advice}");
        }
    }
}

/// Gives how many there were to remove.
async fn remove(
    host: &impl Host,
    queue: &str,
    mut places: Vec<(Name, u16)>,
    mut timer_keys: Vec<Key>,
) -> Result<usize, Problem> {
    places.sort_unstable();
    let mut chunks = BTreeMap::<Name, Vec<u16>>::new();
    places.into_iter().for_each(|(name, number)| chunks.entry(name).or_default().push(number));
    let chunks: Vec<_> = chunks.into_iter().collect();
    if chunks.is_empty() {
        return Ok(0);
    }
    let removal = |messages: &[_]| Step::Remove {
        queue: queue.into(),
        messages: messages.to_vec(),
        timer_keys: std::mem::take(&mut timer_keys),
    };
    let removals = chunks.chunks(STEP_CHUNKS_MAX).map(removal).collect();
    let (mut count, mut emptied) = (0, Vec::new());
    for reply in steps::<Removed>(host, removals, host.unix_ms()).await {
        let removed = reply?;
        count += removed.count;
        emptied.extend(removed.emptied);
    }
    if !emptied.is_empty() {
        // If this fails, whoever next takes those pointers finds their chunks gone.
        let unlink = Step::Link { queue: queue.into(), pointers: Vec::new(), emptied };
        drop(step::<()>(host, unlink, host.unix_ms()).await);
    }
    Ok(count)
}
