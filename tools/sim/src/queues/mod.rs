//! A last phase, in which workflows emit events and schedule timers while faults strike.
//!
//! Some of both throw, and so leave dead letters, which are consumed as events are.
//! Consumers use any worker, are slow to acknowledge or never do, and die with their worker.
//! On some seeds there are none until the end, so that the backlog spills out of its index.

mod check;
pub(crate) mod host;
pub(crate) mod log;
pub(crate) mod workflows;

use std::cell::RefCell;
use std::rc::Rc;

use leaseflow_engine::{Event, Host, Receive, Submission};
use leaseflow_protocol::request::{Answer, Operation, Outcome};
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::workflow::Secret;
use leaseflow_protocol::{Id, Key, Space};
use tracing::debug;

use self::host::{Mailbox, Tasks};
use self::log::{Flood, Log, SharedLog};
use self::workflows::{LETTER, POST, Post, Posted, TOPICS, json, parse, place_of, post_id};
use crate::agenda::MS;
use crate::clocks::CALM_MS;
use crate::dice::Dice;
use crate::network::Node;
use crate::violation::Checked;
use crate::world::World;

const TIMEOUT_MS: u32 = 3000;

impl World {
    pub(crate) fn run_with_queues(&mut self) -> Checked {
        debug!("{} phase: events and timers", self.now_us());
        let presence = self.dice.pick(&[0.0, 1.0, 1.0]);
        let diligence = self.dice.pick(&[0.5, 0.9, 1.0]);
        let log = Rc::new(RefCell::new(Log { presence, diligence, ..Log::default() }));
        (self.queue_log, self.history.snapshots) = (Some(Rc::clone(&log)), Vec::new());
        if presence == 0.0 && self.dice.chance(0.4) {
            log.borrow_mut().flood = Some(self.dice.pick(&[Flood::Events, Flood::Timers]));
        }
        if (self.groups.len() > 1 || self.splits.exist()) && self.dice.chance(0.4) {
            self.lose_a_shard(&log)?;
        }
        self.suffer()?;
        if self.dice.chance(0.3) {
            self.clients.expect_service = false;
            self.restart_everything()?;
        }
        self.await_clients()?;

        // What was scheduled or leased by a fast clock is due only when the others catch up.
        let lead_ms = log.borrow().lead_ms;
        let errors_ms = self.workers.iter().map(|worker| worker.wall_clock_error_ms);
        let leap_ms = lead_ms.abs_diff(errors_ms.fold(0, i64::min));
        self.store_clock_error_ms = lead_ms;
        self.workers.iter_mut().for_each(|worker| worker.wall_clock_error_ms = lead_ms);
        // To the workers, this is one clock that has leapt, and they doubt it for a while.
        // That holds back only timers, so consumers get none of this time.
        log.borrow_mut().presence = 0.0;
        self.run_for(leap_ms.min(CALM_MS) * MS)?;
        (log.borrow_mut().presence, log.borrow_mut().diligence) = (1.0, 1.0);
        self.run_for(u64::from(TIMEOUT_MS) * MS)?;
        self.await_empty_queues()?;
        log.borrow_mut().presence = 0.0;
        self.await_rest()?;
        self.tally.add("queue_pages", self.ledger.queue_keys_ever("p/", 3));
        self.tally.add("links_parked", self.ledger.queue_keys_ever("w/", 3));
        self.tally.add("spare_chunks", self.ledger.queue_keys_ever("c/", 4));
        self.tally.add("spare_lists", self.ledger.queue_keys_ever("l/", 3));
        let letters = log.borrow().acknowledged.keys().filter(|place| place.1 >= LETTER).count();
        self.tally.add("dead_letters", letters as u64);
        self.check_queues(&log.borrow())
    }

    /// For long enough that the queues go round it, and into the time of the other faults.
    /// On some seeds it has an index that nobody holds yet, for which many links then wait.
    fn lose_a_shard(&mut self, log: &SharedLog) -> Checked {
        self.clients.expect_service = false;
        let (dice, index) = (&mut self.dice, Key::new(Space::Queue, &format!("i/{}", TOPICS[0])));
        let (has_index, lost_us) = (dice.chance(0.25), dice.within(3..=12) * 1000 * MS);
        let (shard, before_us, count) = if has_index {
            (self.store.layout().shard_of(&index), 0, 1000)
        } else {
            let shard = Shard(dice.below(self.groups.len()) as u16);
            (shard, dice.pick(&[0, 500 * MS]), dice.pick(&[50, 200, 600]))
        };
        log.borrow_mut().are_plain = has_index;
        for _ in 0..count {
            let delay_us = self.dice.within(0..=before_us + lost_us);
            self.plan_new_request(delay_us);
        }
        self.run_for(before_us)?;
        let until_us = self.now_us() + lost_us;
        debug!("{} fault: {shard:?} is lost until {until_us}", self.now_us());
        self.faults.over_us = until_us;
        if let Some(group) = self.splits.lose(shard, &index, until_us) {
            debug!("but only {group:?} of it");
            self.tally.add("split_groups_lost", 1);
        } else {
            let workers = (0..self.workers.len()).map(Node::Worker).collect();
            self.cut(workers, vec![Node::Records(shard)], until_us);
        }
        let alone_us = self.dice.within(lost_us / 2..=lost_us);
        self.run_for(alone_us)?;
        log.borrow_mut().are_plain = false;
        Ok(())
    }

    /// Has a client send a workflow that posts. One with an id goes to two workers at once.
    pub(crate) fn post(&mut self, log: &SharedLog) {
        let (dice, has_window) = (&mut self.dice, self.clients.id_window_ms.is_some());
        let (number, are_plain) = (log.borrow().posts.len(), log.borrow().are_plain);
        let (event_count, padding_bytes, timer_count) = match log.borrow().flood {
            Some(Flood::Events) if number < 100 => (7, 33_000, 0),
            Some(Flood::Timers) if number < 24 => (0, 0, 200),
            _ if are_plain => (3, 0, 0),
            _ if dice.chance(0.01) => (3, 60_000, 40),
            _ => (dice.within(0..=3), dice.below(40), number % 3),
        };
        let topics = (0..event_count).map(|_| dice.below(TOPICS.len() - 1)).collect();
        let timer = |place| {
            // An id that has been forgotten may well be scheduled again.
            let owner = if has_window { number } else { number - dice.below(3).min(number) };
            let id = (place < 2 && dice.chance(0.5)).then(|| format!("alarm-{owner}-{place}"));
            (dice.magnitude(1..=6000) - 1, id)
        };
        let timers = (0..timer_count).map(timer).collect();
        let (is_hot, commits, throws) = (dice.chance(0.3), dice.chance(0.85), dice.chance(0.6));
        let post = Post { number, topics, padding_bytes, timers, is_hot, commits, throws };
        let (has_id, cancels, arguments) =
            (!are_plain && dice.chance(0.7), dice.chance(0.2), json(&post));
        log.borrow_mut().posts.push(post);
        let first_sent_ms = Some(self.unix_ms());
        let id = has_id.then(|| Id { name: post_id(number), first_sent_ms });
        let run = Operation::Run { workflow: POST.into(), arguments, id };
        for _ in 0..=u8::from(has_id) {
            let (worker, run, log) =
                (self.dice.below(self.workers.len()), run.clone(), log.clone());
            if let Some(tasks) = self.workers[worker].tasks() {
                tasks.spawn(async move |host| produce(host, run, cancels, &log).await);
            }
        }
    }

    /// Gives a worker's tasks their turn. Says whether they should soon have another.
    pub(crate) fn poll_tasks(&mut self, index: usize, now_ms: u64, unix_ms: u64) -> Checked<bool> {
        let Some(log) = self.queue_log.clone() else { return Ok(false) };
        let (now_us, true_ms, worker) = (self.now_us(), self.unix_ms(), &mut self.workers[index]);
        {
            let log = &mut *log.borrow_mut();
            log.store_lead_ms = log.store_lead_ms.max(self.store_clock_error_ms);
            log.lead_ms = log.lead_ms.max(log.store_lead_ms).max(worker.wall_clock_error_ms);
        }
        let (engine, tasks) = worker.engine_and_tasks();
        let tasks = tasks.get_or_insert_with(|| {
            let mut tasks = Tasks::new(self.store.layout().clone());
            for topic in 0..TOPICS.len() {
                let (dice, log) = (Dice::new(self.dice.seed()), Rc::clone(&log));
                tasks.spawn(async move |host| consume(host, topic, dice, &log).await);
            }
            tasks
        });
        let host = Rc::clone(&tasks.host);
        host.now_us.set(now_us);
        host.unix_ms.set(unix_ms);
        if host.queues.observe(engine) {
            host.wake();
        }
        tasks.poll();
        for (ticket, command, unix_ms, timeout_ms) in host.requests.take() {
            debug!("{now_us} worker {index} asks itself {ticket:?}, {command:?}");
            log.borrow_mut().notice_if_early(&command, unix_ms, true_ms);
            let (seed, runner) = (self.dice.seed(), &mut self.history);
            let submission =
                Submission::new(command, timeout_ms, unix_ms, seed, Secret::default(), runner);
            engine.handle_request(now_ms, ticket, submission.expect("it is within the limits"));
        }
        let calls = host.calls.take();
        for (ticket, request) in &calls {
            let is_lost = self.faults.are_on && self.dice.chance(0.1);
            let reply = if is_lost { None } else { Some(self.apply(request.clone())?) };
            host.replies.borrow_mut().insert(*ticket, reply);
        }
        Ok(!calls.is_empty())
    }
}

async fn produce(host: &Mailbox, run: Operation, cancels: bool, log: &SharedLog) {
    let answer = host.perform(vec![run.into()], host.unix_ms(), TIMEOUT_MS).await.pop();
    if let Some(Answer::Decided { outcome: Outcome::Committed { result }, .. }) = answer
        && let Some((name, at_ms)) = parse::<Posted>(&result).pop().flatten().filter(|_| cancels)
    {
        log.borrow_mut().cancelling.insert(name.clone());
        let id = Id { name: name.clone(), first_sent_ms: Some(host.unix_ms().min(at_ms)) };
        let answer =
            host.perform(vec![Operation::Cancel { id }.into()], host.unix_ms(), TIMEOUT_MS).await;
        if let [Answer::Decided { outcome: Outcome::Aborted { code, .. }, .. }] = &answer[..]
            && code == "cancelled"
        {
            log.borrow_mut().cancelled.insert(name);
        }
    }
}

async fn consume(host: &Mailbox, topic: usize, mut dice: Dice, log: &SharedLog) {
    loop {
        host.wait(Some(dice.magnitude(10..=400)), || false).await;
        let mut has_more = dice.chance(log.borrow().presence);
        while has_more {
            let ask = Receive { max: dice.pick(&[1, 5, 1000]), lease_ms: dice.magnitude(1..=2000) };
            let asked_us = host.now_us.get();
            let Ok((events, more)) = host.queues.receive(host, TOPICS[topic], ask).await else {
                break;
            };
            assert!(events.len() <= ask.max, "a consumer gets no more than it asks for");
            let (mut ids, mut places) = (Vec::new(), Vec::new());
            for Event { id, value, .. } in events {
                let (log, place) = (&mut *log.borrow_mut(), place_of(TOPICS[topic], &value));
                log.deliveries.push((topic, asked_us, id.clone(), place));
                if dice.chance(log.diligence) {
                    log.acknowledged.entry(place).or_default();
                    ids.push(id);
                    places.push(place);
                }
            }
            if host.queues.acknowledge(host, TOPICS[topic], &ids).await.is_ok() {
                for place in places {
                    let acknowledged = &mut log.borrow_mut().acknowledged;
                    acknowledged.entry(place).or_default().get_or_insert(host.now_us.get());
                }
            }
            has_more = more;
        }
    }
}
