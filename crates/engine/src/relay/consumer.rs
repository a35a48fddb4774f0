//! Receiving and acknowledging messages: a topic's for a client, and the timers for the worker.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::{Key, Value};

use super::clock::lone_clock;
use super::host::{Host, step, steps};
use super::reading::Now;
use super::state::Queues;
use crate::layers::queues::chunks::{ByChunk, Opened, Removed, is_tried_alone};
use crate::layers::queues::format::{
    Message, MessageId, Stamp, TIMERS, event_id, index_key, parse_event_id,
};
use crate::layers::queues::index::{Due, Name, Pointer};
use crate::layers::queues::steps::{QueueStep, STEP_CHUNKS_MAX, Taken};
use crate::stats::Counter;

/// One may wait for a page in a lost group, and give up before that is known. These outlast that.
const TAKE_TRIES_MAX: usize = 3;
/// A delivery's lease may be short of what was asked for by a tenth, within these limits.
const LEASE_SLACK_MS: [u64; 2] = [10, 100];
/// After so many that were too slow, the events are left to come again.
const RENEWALS_MAX: usize = 4;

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
    /// How often it has been delivered, this time included. A delivery that is released does not count.
    pub attempt: u16,
    /// When its lease ends, by the logical clock. That tells this delivery from any later one.
    pub receipt: u64,
    /// Where it came from, if that was kept.
    pub stamp: Option<Stamp>,
}

impl Event {
    pub(super) fn of(
        (name, Message { number, deliveries, due_ms, body, .. }): (Name, Message),
    ) -> Self {
        let (stamp, value) = Stamp::split(body);
        Self { id: event_id(name, number), value, attempt: deliveries, receipt: due_ms, stamp }
    }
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
        // A lease that ran out before it could be renewed would pass from consumer to consumer, and
        // reach none.
        let margin_for = |took_ms| if 2 * took_ms > receive.lease_ms { 2 * took_ms } else { 0 };
        let (margin_ms, began_ms) = (margin_for(self.state().leasing_ms), host.steady_ms());
        let lease_ms = receive.lease_ms + margin_ms;
        let (mut messages, _, next) =
            self.lease(host, topic, Receive { lease_ms, ..receive }).await?;
        if let Some(from_ms) = messages.first().map(|(_, message)| message.due_ms) {
            let took_ms = host.steady_ms() - began_ms;
            self.state().leasing_ms = took_ms;
            if margin_ms > 2 * margin_for(took_ms) {
                let now = self.clock.now(host).await?;
                let until_ms = now.uptime_ms + now.lag_ms + receive.lease_ms + margin_for(took_ms);
                let places = messages.iter().map(|(name, it)| (*name, it.number)).collect();
                messages = cut_short(host, topic, places, [from_ms, until_ms]).await?;
            }
        }
        let messages = self.with_whole_lease(host, topic, messages, receive.lease_ms).await?;
        self.state().stats.add(Counter::EventsDelivered, messages.len());
        Ok((messages.into_iter().map(Event::of).collect(), matches!(next, Some(Due::Ready(_)))))
    }

    /// A lease is dated before the steps that take it, which may wait long for their keys. So it is
    /// renewed if much of it has gone. Gives the messages that no other consumer has taken meanwhile.
    async fn with_whole_lease(
        &self,
        host: &impl Host,
        topic: &str,
        mut leased: Vec<(Name, Message)>,
        wanted_ms: u64,
    ) -> Result<Vec<(Name, Message)>, Problem> {
        let slack_ms = (wanted_ms / 10).clamp(LEASE_SLACK_MS[0], LEASE_SLACK_MS[1]);
        let (mut renewals, mut renewed_ms) = (0..RENEWALS_MAX, None);
        while let Some(from_ms) = leased.first().map(|(_, message)| message.due_ms) {
            let now = self.clock.now(host).await?;
            let now_ms = now.uptime_ms;
            if from_ms + slack_ms >= now_ms + wanted_ms {
                break;
            }
            if renewals.next().is_none() {
                return Ok(Vec::new());
            }
            // This renewal may be as slow as the last.
            let last_took_ms = renewed_ms.replace(now_ms).map_or(0, |it| now_ms.saturating_sub(it));
            let lease_ms = wanted_ms + now.lag_ms + 2 * last_took_ms;
            let messages = by_chunk(leased.iter().map(|(name, it)| (*name, it.number)).collect());
            let renew =
                QueueStep::Renew { queue: topic.into(), messages, from_ms, now_ms, lease_ms };
            // Their pointers come due early, and whoever takes those puts them right.
            Opened { messages: leased, .. } = step(host, renew, now.unix_ms).await?;
        }
        Ok(leased)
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

    /// Offers again at once some events of one delivery, which no handler has seen. Only the
    /// `receipt` makes a late copy of this call harmless, since the next delivery has the same attempt.
    pub async fn release(
        &self,
        host: &impl Host,
        topic: &str,
        ids: &[String],
        receipt: u64,
    ) -> Result<(), Problem> {
        let places = ids.iter().filter_map(|id| parse_event_id(id)).collect();
        let renewal = |messages| QueueStep::Renew {
            queue: topic.into(),
            messages,
            from_ms: receipt,
            now_ms: 0,
            lease_ms: 0,
        };
        change_leases(host, topic, in_steps(places).map(renewal).collect()).await.map(drop)
    }

    /// Makes the leases of these events, each given by its id and attempt, end `lease_ms` from now.
    /// Gives the ids of those that are lost: delivered again, acknowledged, or out of reach.
    pub async fn set_leases(
        &self,
        host: &impl Host,
        topic: &str,
        events: Vec<(String, u16)>,
        lease_ms: u64,
    ) -> Result<Vec<String>, Problem> {
        let now = self.clock.after(host, self.clock.mark()).await?;
        // A lease that ends at 0 would look like none.
        let until_ms = (now.uptime_ms + now.lag_ms + lease_ms).max(1);
        let mut by_attempt = BTreeMap::<u16, Vec<MessageId>>::new();
        for (id, attempt) in &events {
            by_attempt.entry(*attempt).or_default().extend(parse_event_id(id));
        }
        let changes = by_attempt.into_iter().flat_map(|(deliveries, places)| {
            in_steps(places).map(move |messages| QueueStep::Lease {
                queue: topic.into(),
                messages,
                deliveries,
                until_ms,
            })
        });
        let held = change_leases(host, topic, changes.collect()).await?;
        let held: BTreeSet<_> =
            held.iter().map(|(name, it)| ((*name, it.number), it.deliveries)).collect();
        let is_lost = |(id, attempt): &(String, u16)| {
            parse_event_id(id).is_none_or(|place| !held.contains(&(place, *attempt)))
        };
        Ok(events.into_iter().filter(is_lost).map(|(id, _)| id).collect())
    }

    pub(super) async fn lease(
        &self,
        host: &impl Host,
        queue: &str,
        ask: Receive,
    ) -> Result<Batch, Problem> {
        let (max, mut tries, called) = (ask.max, 1..TAKE_TRIES_MAX, self.clock.mark());
        let by_queues_clock = |now: Now| match queue {
            TIMERS if !now.is_known => Err(lone_clock()),
            TIMERS => Ok((now.unix_ms, ask.lease_ms)),
            _ => Ok((now.uptime_ms, ask.lease_ms + now.lag_ms)),
        };
        let (Taken { pointers: taken, mut next }, now_ms) = loop {
            let (now, outage) = (self.clock.now(host).await?, self.outage());
            let (now_ms, _) = by_queues_clock(now)?;
            let take =
                QueueStep::Take { queue: queue.into(), max, now_ms, lost: outage.lost().to_vec() };
            match step(host, take, now.unix_ms).await {
                Err(Problem { code: Code::Timeout, .. })
                    if !outage.covers(&index_key(queue)) && tries.next().is_some() => {}
                taken => break (taken?, now_ms),
            }
        };
        if taken.is_empty() {
            return Ok((Vec::new(), now_ms, next));
        }
        // An estimate has said where to look. What is due, and when its lease ends, takes a reading.
        let now = self.clock.after(host, called).await?;
        let (now_ms, lease_ms) = by_queues_clock(now)?;
        let open =
            QueueStep::Open { queue: queue.into(), chunks: taken.clone(), max, now_ms, lease_ms };
        let Opened { messages, pointers: left } = step(host, open, now.unix_ms).await?;
        // A chunk keeps its place in line, but not for events that only keep coming back. Those
        // that are tried alone take a call each, which new events must not wait for.
        let is_alone = messages.iter().any(|(_, message)| is_tried_alone(message));
        let keeps_its_place = |left: &Pointer| {
            let gave_a_failure =
                messages.iter().any(|(name, message)| *name == left.name && message.failures > 0);
            left.due <= Due::At(if is_alone { 0 } else { now_ms }) && !gave_a_failure
        };
        let (mut pointers, mut emptied) = (Vec::new(), Vec::new());
        for (taken, left) in taken.into_iter().zip(left) {
            match left {
                Some(left) if keeps_its_place(&left) => {
                    pointers.push(Pointer { due: taken.due, ..left });
                }
                Some(left) => pointers.push(left),
                None => emptied.push(taken.name),
            }
        }
        next = pointers.iter().map(|pointer| pointer.due).chain(next).min();
        // If this fails, the pointers come back by themselves.
        let link = QueueStep::Relink { queue: queue.into(), pointers, emptied };
        drop(step::<()>(host, link, now.unix_ms).await);
        Ok((messages, now_ms, next))
    }
}

/// Ends at `until_ms` those leases that still end at `from_ms`, and gives their messages.
pub(super) async fn cut_short(
    host: &impl Host,
    queue: &str,
    places: Vec<MessageId>,
    [from_ms, until_ms]: [u64; 2],
) -> Result<Vec<(Name, Message)>, Problem> {
    let (messages, now_ms) = (by_chunk(places), until_ms);
    let renew = QueueStep::Renew { queue: queue.into(), messages, from_ms, now_ms, lease_ms: 0 };
    change_leases(host, queue, vec![renew]).await
}

/// Takes steps that change leases, tells the index, and gives the messages that were changed.
async fn change_leases(
    host: &impl Host,
    queue: &str,
    changes: Vec<QueueStep>,
) -> Result<Vec<(Name, Message)>, Problem> {
    let (mut messages, mut earliest) = (Vec::new(), BTreeMap::<Name, Pointer>::new());
    for reply in steps::<Opened>(host, changes, host.unix_ms()).await {
        let opened = reply?;
        messages.extend(opened.messages);
        // Steps on one chunk may run in any order, and a pointer may be early but not late.
        for pointer in opened.pointers.into_iter().flatten() {
            let kept = earliest.entry(pointer.name).or_insert(pointer);
            kept.due = kept.due.min(pointer.due);
        }
    }
    if !earliest.is_empty() {
        // If this fails, they come again when their old leases end.
        let pointers = earliest.into_values().collect();
        let link = QueueStep::Relink { queue: queue.into(), pointers, emptied: Vec::new() };
        drop(step::<()>(host, link, host.unix_ms()).await);
    }
    Ok(messages)
}

/// As many messages at a time as one step may change.
fn in_steps(places: Vec<MessageId>) -> impl Iterator<Item = ByChunk> {
    let parts: Vec<_> = by_chunk(places).chunks(STEP_CHUNKS_MAX).map(<[_]>::to_vec).collect();
    parts.into_iter()
}

pub(super) fn by_chunk(mut places: Vec<MessageId>) -> ByChunk {
    places.sort_unstable();
    let mut chunks = BTreeMap::<Name, Vec<u16>>::new();
    places.into_iter().for_each(|(name, number)| chunks.entry(name).or_default().push(number));
    chunks.into_iter().collect()
}

/// Gives how many there were to remove.
pub(super) async fn remove(
    host: &impl Host,
    queue: &str,
    places: Vec<MessageId>,
    mut timer_keys: Vec<Key>,
) -> Result<usize, Problem> {
    let removal = |messages| QueueStep::Remove {
        queue: queue.into(),
        messages,
        timer_keys: std::mem::take(&mut timer_keys),
    };
    let removals = in_steps(places).map(removal).collect();
    let (mut count, mut emptied, mut is_partial) = (0, Vec::new(), false);
    for reply in steps::<Removed>(host, removals, host.unix_ms()).await {
        let removed = reply?;
        count += removed.count;
        is_partial |= removed.is_partial;
        emptied.extend(removed.emptied);
    }
    if !emptied.is_empty() {
        // If this fails, whoever next takes those pointers finds their chunks gone.
        let unlink = QueueStep::Relink { queue: queue.into(), pointers: Vec::new(), emptied };
        drop(step::<()>(host, unlink, host.unix_ms()).await);
    }
    if is_partial {
        let message = "some of these may be in a group of the store that is out of reach; the \
                       others are acknowledged; try again later";
        return Err(Problem::new(Code::Unavailable, message));
    }
    Ok(count)
}
