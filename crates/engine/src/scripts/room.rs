//! A job starts only when every party that it needs has room, and until then it sends nothing.

use std::collections::VecDeque;

use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::store::{Layout, Reply, Shard};

use super::lost_shard::names_in;
use super::packet::{Body, Kind, Packet};
use super::world::World;
use super::{A, B};
use crate::config::TICK_MS;
use crate::{Config, Counter, Ticket};

/// Leaves each of three workers the floor that it would have among 300.
fn among_hundreds(config: &mut Config) {
    config.cluster_jobs_min /= 100;
}

/// Requests for new keys, and the store's replies on their way back.
#[derive(Default)]
struct Load {
    requests: usize,
    open: Vec<(Ticket, usize, u64)>,
    /// Each with when it arrives.
    replies: VecDeque<(u64, Packet)>,
    /// How many more keys the store can give now.
    credit: isize,
}

#[derive(Default)]
struct Fates {
    /// Each with its worker.
    waits_ms: Vec<(u64, usize)>,
    refused: usize,
}

impl Fates {
    fn longest_ms(&self) -> u64 {
        self.waits_ms.iter().map(|(wait_ms, _)| *wait_ms).max().unwrap_or(u64::MAX)
    }
}

#[derive(Clone, Copy)]
struct Setting {
    workers: usize,
    requests_per_tick: usize,
    keys_per_request: usize,
    /// What the store gives all workers together.
    keys_per_tick: usize,
    round_trip_ms: u64,
}

const FAST: Setting = Setting {
    workers: 1,
    requests_per_tick: 13,
    keys_per_request: 2,
    keys_per_tick: 1 << 20,
    round_trip_ms: 0,
};

impl Load {
    fn submit(&mut self, world: &mut World, worker: usize, keys: usize) -> Ticket {
        self.requests += 1;
        let names = Vec::from_iter((0..keys).map(|key| format!("{}/{key}", self.requests)));
        world.submit(worker, "add", &Vec::from_iter(names.iter().map(String::as_str)), None)
    }

    fn offer(&mut self, world: &mut World, duration_ms: u64, setting: Setting) -> Fates {
        let (mut fates, kinds) = (Fates::default(), [Kind::ClaimReply, Kind::AppendReply]);
        for worker in 0..setting.workers {
            kinds.into_iter().for_each(|kind| world.hold(worker, kind));
        }
        for _ in 0..duration_ms / TICK_MS {
            for _ in 0..setting.requests_per_tick {
                let worker = self.requests % setting.workers;
                let ticket = self.submit(world, worker, setting.keys_per_request);
                self.open.push((ticket, worker, world.now_ms));
            }
            world.settle();
            let arrives_ms = world.now_ms + setting.round_trip_ms;
            for (worker, kind) in (0..setting.workers).flat_map(|it| kinds.map(|kind| (it, kind))) {
                let replies = world.intercept_all(worker, kind);
                self.replies.extend(replies.into_iter().map(|reply| (arrives_ms, reply)));
            }
            world.wait(TICK_MS);
            self.credit = self.credit.min(0) + setting.keys_per_tick as isize;
            let (now_ms, credit) = (world.now_ms, &mut self.credit);
            self.replies.retain(|(arrives_ms, reply)| {
                let keys = match &reply.body {
                    Body::Reply(_, Reply::Claimed(keys)) => keys.len() as isize,
                    _ => 0,
                };
                let arrives = now_ms >= *arrives_ms && (keys == 0 || *credit > 0);
                if arrives {
                    *credit -= keys;
                    world.deliver(reply.clone());
                }
                !arrives
            });
            self.open.retain(|(ticket, worker, sent_ms)| {
                match world.answer(*ticket) {
                    None => return true,
                    Some(answer) if answer.is_overloaded() => fates.refused += 1,
                    Some(_) => {
                        assert_eq!(world.result(*ticket), vec![1; setting.keys_per_request]);
                        fates.waits_ms.push((now_ms - sent_ms, *worker));
                    }
                }
                false
            });
        }
        fates
    }
}

#[test]
fn a_long_round_trip_turns_nothing_away_even_after_a_stall() {
    let (mut world, mut load) = (World::with(among_hundreds), Load::default());
    let far = Setting { round_trip_ms: 160, ..FAST };
    load.offer(&mut world, 2000, Setting { requests_per_tick: 4, ..far });
    load.offer(&mut world, 3000, far);
    load.offer(&mut world, 500, Setting { keys_per_tick: 0, ..far });
    load.offer(&mut world, 4000, far);
    let longest_ms = load.offer(&mut world, 1000, far).longest_ms();
    assert_eq!(world.count(Counter::Overloaded), 0);
    assert!(longest_ms <= 3 * far.round_trip_ms, "{longest_ms} ms");
}

#[test]
fn room_grows_to_fill_a_round_trip_that_is_longer_than_the_target() {
    let (mut world, mut load) = (World::with(among_hundreds), Load::default());
    let far = Setting { round_trip_ms: 400, ..FAST };
    load.offer(&mut world, 8000, far);
    let fates = load.offer(&mut world, 2000, far);
    assert_eq!(fates.refused, 0);
    assert!(fates.longest_ms() <= 3 * far.round_trip_ms, "{} ms", fates.longest_ms());
}

#[test]
fn a_store_that_turns_slow_but_is_not_full_has_a_crowd_turn_nothing_away() {
    let (mut world, mut load) = (World::new(), Load::default());
    world.grow_to(60);
    let near = Setting { requests_per_tick: 2, keys_per_request: 1, ..FAST };
    load.offer(&mut world, 500, near);
    let starved = Setting { round_trip_ms: 400, ..near };
    assert_eq!(load.offer(&mut world, 4000, starved).refused, 0);
    let longest_ms = load.offer(&mut world, 1000, starved).longest_ms();
    assert!(longest_ms <= 3 * starved.round_trip_ms, "{longest_ms} ms");
}

#[test]
fn a_crowd_at_five_times_what_its_store_can_do_keeps_it_busy_and_is_normal_at_once_afterwards() {
    const WORKERS: usize = 60;
    let adjust = |config: &mut Config| config.cluster_jobs_min = 0;
    let (mut world, mut load) = (World::with(adjust), Load::default());
    world.grow_with(WORKERS, adjust);
    let calm = Setting {
        workers: WORKERS,
        requests_per_tick: 10,
        keys_per_request: 1,
        keys_per_tick: 20,
        round_trip_ms: 0,
    };
    assert_eq!(load.offer(&mut world, 500, calm).refused, 0);
    let flood = Setting { requests_per_tick: 100, ..calm };
    load.offer(&mut world, 4000, flood);
    let fates = load.offer(&mut world, 2000, flood);
    let (served, longest_ms) = (fates.waits_ms.len(), fates.longest_ms());
    assert!(served >= 3600 && longest_ms <= 600, "{served} within {longest_ms} ms");
    for worker in 0..WORKERS {
        let own = fates.waits_ms.iter().filter(|(_, it)| *it == worker).count();
        assert!(own >= served / WORKERS / 3, "worker {worker} served {own}");
    }
    load.offer(&mut world, 1000, calm);
    let fates = load.offer(&mut world, 500, calm);
    assert!(fates.refused == 0 && fates.longest_ms() <= 30, "{} ms", fates.longest_ms());
}

#[test]
fn a_full_worker_refuses_requests_before_they_are_parsed_though_they_queue_for_groups() {
    let mut world = World::with(|config| {
        among_hundreds(config);
        (config.party_room, config.batch_jobs_max) = (0, 4);
    });
    world.hold(A, Kind::Results);
    let (mut load, flood) = (Load::default(), Setting { requests_per_tick: 100, ..FAST });
    let mut longest_ms = 0;
    for tick in 0..300 {
        let fates = load.offer(&mut world, TICK_MS, flood);
        world.let_through(A, Kind::Results);
        if tick >= 200 && !fates.waits_ms.is_empty() {
            longest_ms = longest_ms.max(fates.longest_ms());
        }
    }
    assert!((1..=150).contains(&longest_ms), "{longest_ms} ms");
    let (mut room, arguments) = (world.room(A), r#"["new"]"#.into());
    let add = Operation::Run { workflow: "add".into(), arguments, id: None }.into();
    assert!((0..256).any(|_| room.take(&add).is_err()));
}

#[test]
fn jobs_beyond_a_lost_groups_room_claim_nothing_and_are_all_served_when_it_returns() {
    let mut world = World::with(among_hundreds);
    world.lost_shard = Some(Shard(0));
    let (mut lost, mut sound) = (names_in(Shard(0)), names_in(Shard(1)));
    let mut waiting = Vec::new();
    for _ in 0..200 {
        for (lost, sound) in lost.by_ref().zip(sound.by_ref()).take(5) {
            waiting.push(world.start(A, "add", &[&lost, &sound]));
        }
        assert_eq!(world.run(A, "add", &[&sound.next().unwrap()]), [1]);
        world.wait(TICK_MS);
    }
    let claims = world.count(Counter::Claims);
    assert!(claims <= 200 + 2 * 300, "{claims} keys were claimed");
    world.lost_shard = None;
    world.wait(100);
    waiting.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1, 1]));
}

#[test]
fn nothing_more_is_forwarded_to_a_worker_that_ignores_pings_until_it_answers() {
    let mut world = World::with_hot_keys_staying();
    (0..40).for_each(|_| drop(world.run(B, "add", &["hot"])));
    world.run(A, "add", &["hot"]);
    world.pause(B);
    let mut requests = vec![world.start(A, "add", &["hot"])];
    world.wait(300);
    let forwards = world.count(Counter::Forwards);
    requests.extend([(); 50].map(|()| world.start(A, "add", &["hot"])));
    assert_eq!(world.count(Counter::Forwards), forwards);
    world.resume(B);
    world.wait(20);
    assert_eq!(requests.into_iter().map(|ticket| world.result(ticket)[0]).max(), Some(92));
}

#[test]
fn a_job_that_needs_every_group_is_served_though_they_never_all_have_room() {
    let mut world = World::of(Layout::even(8), |config| {
        // Nothing is refused, so every group always has a queue.
        (config.cluster_jobs_min, config.party_room, config.delay_target_ms) = (0, 0, 10_000);
    });
    let mut load = Load::default();
    let flood = Setting { requests_per_tick: 22, keys_per_request: 1, keys_per_tick: 20, ..FAST };
    load.offer(&mut world, 2000, flood);
    let wide = load.submit(&mut world, A, 64);
    load.offer(&mut world, 6000, flood);
    assert_eq!(world.answer(wide).map(Answer::is_overloaded), Some(false));
    assert_eq!(world.result(wide), [1; 64]);
}

#[test]
fn a_burst_of_wide_writes_runs_a_few_at_a_time_however_many_executors_are_idle() {
    let mut world = World::with(|config| {
        (config.executors, config.fetched_bytes_max) = (32, 6 << 20);
    });
    world.hold(A, Kind::Results);
    let names = Vec::from_iter((0..60 * 32).map(|number| number.to_string()));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let burst = Vec::from_iter(names.chunks(32).map(|keys| world.start(A, "bloat", keys)));
    for _ in 0..100 {
        world.wait(TICK_MS);
        let parts = world.intercept_all(A, Kind::Results);
        assert!(parts.len() <= 4, "{} runs have 2 MiB each", parts.len());
        parts.into_iter().for_each(|part| world.inject(part));
    }
    burst.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1; 32]));
}
