//! Judging what became of events and timers. The ledger says which posts committed.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_engine::{Waiting, messages_in};
use leaseflow_judge::Findings;
use leaseflow_judge::events::Events;
use leaseflow_protocol::id::is_placeholder;
use leaseflow_protocol::{Key, Space, Tenure};

use super::log::Log;
use super::workflows::{
    LETTER, Place, Posted, TOPICS, fired_key, parse, place_of, post_id, posted_key, timer_throws,
};
use crate::agenda::MS;
use crate::check::verdict;
use crate::history::Snapshot;
use crate::violation::{Checked, require};
use crate::world::World;

/// Longer than any timer's delay, lease or retry, and the time for a retirement.
const STANDSTILL_US_MAX: u64 = 20_000 * MS;

impl World {
    /// A long backlog may take its time, but must keep shrinking until nothing at all is left.
    pub(super) fn await_empty_queues(&mut self) -> Checked {
        let (mut least, mut since_us) = (usize::MAX, self.now_us());
        loop {
            let left: BTreeMap<_, _> = (self.ledger.queue_values())
                .filter(|(name, _)| !name.starts_with(['r', 'i', 'q']))
                .filter(|(name, value)| !is_empty(name, value) || self.is_of_a_retired_tenure(name))
                .map(|(name, value)| (name, value.len()))
                .collect();
            let bytes = left.values().sum();
            if bytes == 0 {
                return Ok(());
            } else if bytes < least {
                (least, since_us) = (bytes, self.now_us());
            }
            let is_moving = self.now_us() < since_us + STANDSTILL_US_MAX;
            require!(is_moving, Progress, "the queues never emptied: {left:?}");
            self.run_for(200 * MS)?;
        }
    }

    fn is_of_a_retired_tenure(&self, name: &str) -> bool {
        let number = name.split('/').nth(1).and_then(|number| number.parse().ok());
        number.is_some_and(|it| self.store.meta().view().is_retired(Tenure(it)))
    }

    pub(super) fn check_queues(&self, log: &Log) -> Checked {
        let posted =
            |number| self.ledger.value(&Key::user(&posted_key(number))).map(parse::<Posted>);
        check_events(log, |number| posted(number).is_some())?;
        require!(log.early.is_none(), Invariant, "{:?} ran early by the store's clock", log.early);
        let mut pinned = self.ledger.pinned_ids();
        let committed = log.posts.iter().filter(|post| posted(post.number).is_some());
        let chosen = committed.flat_map(|post| &post.timers).filter_map(|(_, id)| id.as_deref());
        for id in BTreeSet::from_iter(chosen) {
            require!(pinned.remove(id), ExactlyOnce, "a window may forget the timer {id}");
        }
        require!(pinned.is_empty(), Progress, "{pinned:?} are still pinned, with no timer queued");
        for post in &log.posts {
            let timers = posted(post.number);
            let is_decided = self.ledger.has_had_a_value(&Key::id(&post_id(post.number)));
            let has_failed = is_decided && !post.commits && post.throws;
            let has_letter = log.acknowledged.contains_key(&(post.number, LETTER));
            require!(has_letter == has_failed, ExactlyOnce, "{post:?} has a letter: {has_letter}");
            for timer in 0..post.timers.len() {
                let scheduled = timers.as_ref().and_then(|timers| timers[timer].as_ref());
                self.check_timer(log, (post.number, timer), scheduled)?;
            }
        }
        let has_window = self.clients.id_window_ms.is_some();
        assert_eq!(self.history.snapshots.len(), log.excused_from_snapshots.len());
        let mut snapshots = self.history.snapshots.iter().zip(&log.excused_from_snapshots);
        snapshots
            .try_for_each(|(snapshot, excused)| check_snapshot(log, has_window, snapshot, excused))
    }

    fn check_timer(&self, log: &Log, place: Place, scheduled: Option<&(String, u64)>) -> Checked {
        let fired = self.ledger.value(&Key::user(&fired_key(place)));
        let mut times: Vec<u64> = fired.map(parse).unwrap_or_default();
        let has_letter = log.acknowledged.contains_key(&(place.0, LETTER + 1 + place.1));
        let is_fitting = if timer_throws(place) { times.is_empty() } else { !has_letter };
        require!(is_fitting, NoEffects, "timer {place:?} both threw and committed");
        // The letter is the only trace of such a run.
        times.extend(has_letter.then_some(u64::MAX));
        let Some((id, at_ms)) = scheduled.filter(|(id, _)| !log.cancelled.contains(id)) else {
            require!(times.is_empty(), NoEffects, "timer {place:?} ran, as {scheduled:?}");
            return Ok(());
        };
        require!(times.len() <= 1, ExactlyOnce, "{id} ran at {times:?}");
        require!(times.iter().all(|now_ms| now_ms >= at_ms), Invariant, "{id} ran at {times:?}");
        require!(!times.is_empty() || log.cancelling.contains(id), Durability, "{id} never ran");
        Ok(())
    }
}

fn check_events(log: &Log, is_committed: impl Fn(usize) -> bool) -> Checked {
    let (mut events, mut findings) = <(Events<Place, u64>, Findings)>::default();
    for post in &log.posts {
        for event in 0..post.topics.len() {
            events.observe_emission((post.number, event), is_committed(post.number));
        }
    }
    for (place, acknowledged_us) in &log.acknowledged {
        events.observe_release(*place, *acknowledged_us);
    }
    for (topic, asked_us, id, place @ (number, event)) in &log.deliveries {
        let is_in_its_topic = *event >= LETTER || log.posts[*number].topics[*event] == *topic;
        require!(is_in_its_topic, Invariant, "{id} strayed");
        events.observe_delivery(*place, id, *asked_us, &mut findings);
    }
    events.check(&mut findings);
    verdict(&findings)
}

/// The lists and outboxes of live tenures stay, empty. A list has its length after the format.
fn is_empty(name: &str, value: &[u8]) -> bool {
    if name.starts_with("l/") { value[1] == 0 } else { value.len() <= 2 }
}

/// A snapshot has each event of just the posts that it has, once, unless that was acknowledged by
/// then. And it has each of their timers, unless it has that timer's outcome, or may have forgotten
/// that.
fn check_snapshot(
    log: &Log,
    has_window: bool,
    Snapshot { values, .. }: &Snapshot,
    excused: &BTreeSet<Place>,
) -> Checked {
    let posted = |number| values.get(&Key::user(&posted_key(number))).map(|it| parse::<Posted>(it));
    let is_decided = |number| values.contains_key(&Key::id(&post_id(number)));
    let (mut events, mut timers) = (BTreeSet::new(), Vec::new());
    for (key, value) in values.iter().filter(|(key, _)| key.space() == Space::Queue) {
        for Waiting { queue, id, body, .. } in
            messages_in(key.name(), value).expect("the engine wrote it")
        {
            if TOPICS.contains(&queue) {
                let place = place_of(queue, &body);
                let delivery = log.deliveries.iter().find(|(.., delivered)| *delivered == place);
                let is_same = delivery.is_none_or(|(_, _, seen, _)| *seen == id);
                require!(is_same, Snapshot, "a restore would give {delivery:?} the id {id}");
                require!(events.insert(place), Snapshot, "it has event {place:?} twice");
                let has_cause = match place.1 {
                    LETTER => has_window || is_decided(place.0),
                    _ => posted(place.0).is_some(),
                };
                require!(has_cause, Snapshot, "it has event {place:?} without its post");
            } else {
                timers.push(String::from_utf8_lossy(&body).into_owned());
            }
        }
    }
    for post in log.posts.iter().filter(|it| !it.commits && it.throws && is_decided(it.number)) {
        let place = (post.number, LETTER);
        let is_kept = events.contains(&place) || excused.contains(&place);
        require!(is_kept, Snapshot, "it lacks the dead letter of {post:?}");
    }
    for (post, scheduled) in log.posts.iter().filter_map(|it| Some((it, posted(it.number)?))) {
        for place in (0..post.topics.len()).map(|event| (post.number, event)) {
            let is_kept = events.contains(&place) || excused.contains(&place);
            require!(is_kept, Snapshot, "it lacks event {place:?}");
        }
        for (id, _) in scheduled.iter().flatten().filter(|_| !has_window) {
            let has_outcome = values.get(&Key::id(id)).is_some_and(|it| !is_placeholder(it));
            let is_kept = has_outcome || timers.iter().any(|it| it.contains(id));
            require!(is_kept, Snapshot, "it lacks the timer {id}");
        }
    }
    Ok(())
}
