//! Too much work is turned away, a stall is waited out, and neither harms bystanders.

use std::collections::VecDeque;
use std::iter;

use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::store::{JournalRequest, Reply, Request};

use super::packet::{Body, Kind, Packet};
use super::world::World;
use super::{A, B, C};
use crate::config::TICK_MS;
use crate::{Counter, Ticket};

/// What one key's executor does in a tick, in the two parts that it has at once.
const BATCH_JOBS: usize = 8;
const BACKLOG_MAX: usize = 256;

fn small_world() -> World {
    World::with(|config| {
        // Only `A` is ever slow, so the keys must stay there.
        (config.batch_jobs_max, config.rebalances) = (BATCH_JOBS / 2, false);
        config.flow_jobs_min = 16;
    })
}

/// What became of one stream of requests.
#[derive(Debug, Default)]
struct Fates {
    served: usize,
    refused: usize,
    longest_ms: u64,
}

/// Each tick, every stream sends its worker so many requests for its key, and `slow` is let
/// through once at `A`.
fn offer<const N: usize>(
    world: &mut World,
    slow: Kind,
    ticks: usize,
    streams: [(usize, &str, usize); N],
) -> [Fates; N] {
    let mut fates = streams.map(|_| Fates::default());
    let mut open: Vec<(usize, Ticket, u64)> = Vec::new();
    world.hold(A, slow);
    for _ in 0..ticks {
        for (stream, (worker, key, count)) in streams.into_iter().enumerate() {
            for _ in 0..count {
                open.push((stream, world.submit(worker, "add", &[key], None), world.now_ms));
            }
        }
        world.settle();
        world.wait(TICK_MS);
        world.let_through(A, slow);
        open.retain(|(stream, ticket, sent_ms)| {
            let (fates, answer) = (&mut fates[*stream], world.answer(*ticket));
            match answer {
                Some(answer) if answer.is_overloaded() => fates.refused += 1,
                Some(_) => fates.served += world.result(*ticket).len(),
                None => fates.longest_ms = fates.longest_ms.max(world.now_ms - sent_ms),
            }
            answer.is_none()
        });
    }
    fates
}

#[test]
fn a_key_with_too_much_work_stays_busy_and_its_waits_stay_short() {
    let mut world = small_world();
    world.place(A, "hot");
    let flood = [(A, "hot", 4 * BATCH_JOBS)];
    offer(&mut world, Kind::Results, 200, flood);
    let [hot] = offer(&mut world, Kind::Results, 100, flood);
    assert!(hot.served >= 90 * BATCH_JOBS && hot.longest_ms <= 60, "{hot:?}");

    world.release(A, Kind::Results);
    let [calm] = offer(&mut world, Kind::Results, 100, [(A, "hot", BATCH_JOBS / 2)]);
    assert_eq!(calm.refused, 0);
    world.wait(3000);
    let [burst] = offer(&mut world, Kind::Results, 1, [(A, "hot", BACKLOG_MAX)]);
    assert_eq!(burst.refused, 0);
}

#[test]
fn a_flood_on_one_key_is_turned_away_where_it_enters_and_other_keys_are_served() {
    let mut world = small_world();
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2), (A, "warm", 1)]);
    let (flood, trickle) = (5 * BATCH_JOBS, 1);
    let streams =
        [(B, "hot", flood), (C, "hot", flood), (A, "warm", trickle), (B, "warm", trickle)];
    offer(&mut world, Kind::Results, 200, streams);
    let forwards = world.count(Counter::Forwards);
    let [one, other, local, forwarded] = offer(&mut world, Kind::Results, 100, streams);
    assert!(one.served + other.served >= 70 * BATCH_JOBS, "{one:?} {other:?}");
    assert_eq!((local.refused, forwarded.refused), (0, 0));
    let forwards = world.count(Counter::Forwards) - forwards;
    assert!(forwards < 150 * BATCH_JOBS as u64, "{forwards}");

    let mut room = world.room(B);
    let mut taken = |key: &str| {
        let arguments = serde_json::to_vec(&[key]).unwrap().into();
        let add = Operation::Run { workflow: "add".into(), arguments, id: None }.into();
        (0..flood).filter(|_| room.take(&add).is_ok()).count()
    };
    assert!(taken("hot") < flood / 2);
    assert_eq!(taken("warm"), flood);
}

#[test]
fn any_number_of_flooded_keys_are_turned_away_before_they_are_parsed_and_share_a_short_queue() {
    const KEYS: usize = 24;
    let mut world = small_world();
    let keys: [String; KEYS] = std::array::from_fn(|index| format!("hot{index:02}"));
    for key in &keys {
        offer(&mut world, Kind::Results, 20, [(A, key, 2)]);
    }
    let flood = keys.each_ref().map(|key| (A, key.as_str(), 2));
    offer(&mut world, Kind::Results, 300, flood);
    let fates = offer(&mut world, Kind::Results, 50, flood);
    assert!(fates.iter().all(|it| it.served > 0 && it.longest_ms <= 150), "{fates:?}");

    let mut room = world.room(A);
    for key in keys {
        let arguments = serde_json::to_vec(&[&key]).unwrap().into();
        let add = Operation::Run { workflow: "add".into(), arguments, id: None }.into();
        assert!((0..BACKLOG_MAX).any(|_| room.take(&add).is_err()), "{key}");
    }
}

#[test]
fn a_workflow_is_turned_away_before_it_is_parsed_only_if_its_hot_keys_would_not_suffer() {
    for has_hot_key in [false, true] {
        let mut world = small_world();
        offer(&mut world, Kind::Results, 20, [(A, "hot", 2)]);
        for tick in 0..100 {
            for number in 0..2 * BATCH_JOBS {
                world.submit(A, "add", &[&format!("{tick}/{number}")], None);
            }
            offer(&mut world, Kind::Results, 1, [(A, "hot", usize::from(has_hot_key))]);
        }
        assert!(world.count(Counter::Overloaded) > 0);
        let (mut room, arguments) = (world.room(A), r#"["hot"]"#.into());
        let add = Operation::Run { workflow: "add".into(), arguments, id: None }.into();
        assert_eq!((0..BACKLOG_MAX).all(|_| room.take(&add).is_ok()), has_hot_key);
    }
}

#[test]
fn a_flooded_key_is_not_told_by_a_value_that_other_keys_requests_have_too() {
    let mut world = small_world();
    world.hold(A, Kind::Results);
    for tick in 0..400 {
        let flood = if tick < 300 { 2 } else { 4 * BATCH_JOBS };
        for city in iter::repeat_n("oslo", flood).chain(["rome"; 3]) {
            world.submit(A, "add_joined", &["europe", city], None);
        }
        world.settle();
        world.wait(TICK_MS);
        world.let_through(A, Kind::Results);
    }
    assert!(world.count(Counter::Overloaded) > 0);
    let (mut room, arguments) = (world.room(A), r#"["europe","bern"]"#.into());
    let add = Operation::Run { workflow: "add_joined".into(), arguments, id: None }.into();
    assert!((0..BACKLOG_MAX).all(|_| room.take(&add).is_ok()));
}

#[test]
fn a_worker_that_takes_over_a_flooded_key_is_not_held_to_what_its_last_holder_could_do() {
    let mut world = small_world();
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2)]);
    let flood = [B, C].map(|worker| (worker, "hot", 8 * BATCH_JOBS));
    offer(&mut world, Kind::Results, 200, flood);
    world.leave(A);
    offer(&mut world, Kind::Results, 20, flood);
    let [one, other] = offer(&mut world, Kind::Results, 10, flood);
    assert_eq!(one.refused.min(other.refused), 0, "{one:?} {other:?}");
}

#[test]
fn other_keys_go_before_image_a_backlog_though_there_is_only_one_executor() {
    let mut world = World::with(|config| {
        // Only `A` is ever slow, so the keys must stay there.
        (config.executors, config.batch_jobs_max, config.rebalances) = (1, BATCH_JOBS / 2, false);
    });
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2), (A, "warm", 1)]);
    offer(&mut world, Kind::Results, 1, [(A, "hot", BACKLOG_MAX)]);
    let [warm] = offer(&mut world, Kind::Results, 20, [(A, "warm", 1)]);
    assert!(warm.served >= 16 && warm.longest_ms <= 4 * TICK_MS, "{warm:?}");
}

#[test]
fn a_flooded_key_serves_other_workers_clients_as_well_as_its_holders() {
    let mut world = small_world();
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2)]);
    let streams = [A, B, C].map(|worker| (worker, "hot", 4 * BATCH_JOBS));
    offer(&mut world, Kind::Results, 200, streams);
    let fates = offer(&mut world, Kind::Results, 100, streams);
    assert!(fates.iter().all(|fates| fates.served >= 20 * BATCH_JOBS), "{fates:?}");
}

/// For 6 s, asks `A` for three tickets in the time of one claim. Gives the last number issued.
fn issue_slowly(world: &mut World) -> u64 {
    world.hold(A, Kind::Claim);
    let mut requests = Vec::new();
    for step in 0..450 {
        let count = if step < 150 { 3 } else { 0 };
        requests.extend((0..count).map(|_| world.submit(A, "issue_counter", &["tickets"], None)));
        world.wait(40);
        world.let_through(A, Kind::Claim);
    }
    assert_eq!(world.count(Counter::TimedOut), 0);
    requests.retain(|ticket| !world.answer(*ticket).unwrap().is_overloaded());
    requests.iter().map(|ticket| world.result(*ticket)[0]).max().unwrap()
}

#[test]
fn workflows_that_take_turns_at_the_store_are_turned_away_rather_than_timed_out() {
    let mut world = World::new();
    world.place(A, "tickets");
    let issued = issue_slowly(&mut world);
    assert!(issued > 200, "{issued}");
}

#[test]
fn workflows_that_take_turns_with_no_hottest_are_turned_away_too() {
    let mut world = World::with(|config| config.hot_keys_max = 0);
    let issued = issue_slowly(&mut world);
    assert!(issued > 200, "{issued}");
}

#[test]
fn a_backlog_from_a_stall_of_the_store_is_served_in_full() {
    let mut world = small_world();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    let mut backlog = Vec::new();
    for _ in 0..50 {
        backlog.extend([(); 4].map(|()| world.submit(A, "add", &["x"], None)));
        world.wait(TICK_MS);
    }
    world.release(A, Kind::Append);
    assert_eq!(backlog.iter().map(|ticket| world.result(*ticket)[0]).max(), Some(201));
    let [after] = offer(&mut world, Kind::Append, 100, [(A, "x", 4)]);
    assert_eq!(after.refused, 0);
}

#[test]
fn a_holder_that_was_full_for_a_moment_is_soon_sent_all_its_work_again() {
    // The key must stay with the holder that was full.
    let mut world =
        World::with(|config| (config.job_bytes_max, config.rebalances) = (400_000, false));
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2)]);
    let [_, forwarded] = offer(&mut world, Kind::Results, 1, [(A, "hot", 400), (B, "hot", 1)]);
    assert_eq!(forwarded.refused, 1);
    world.release(A, Kind::Results);
    world.wait(300);
    let [burst] = offer(&mut world, Kind::Results, 1, [(B, "hot", 50)]);
    assert_eq!(burst.refused, 0);
}

#[test]
fn a_slow_store_is_not_taken_for_overload() {
    let mut world = World::with(|config| {
        (config.flow_jobs_min, config.delay_target_ms) = (16, 0);
    });
    world.place(A, "x");
    offer(&mut world, Kind::AppendReply, 100, [(A, "x", 1)]);
    let [fates] = offer(&mut world, Kind::AppendReply, 100, [(A, "x", 64)]);
    assert_eq!(fates.refused, 0);
}

/// Each tick `A` is sent `count` requests for new keys, and its network brings it ten keys.
/// Gives the waits of those that were served.
fn offer_through_a_bottleneck(world: &mut World, ticks: usize, count: usize) -> Vec<u64> {
    let (mut open, mut waits_ms, mut credit) = (Vec::new(), Vec::new(), 0);
    world.hold(A, Kind::ClaimReply);
    for _ in 0..ticks {
        for index in 0..count {
            let key = format!("{}-{index}", world.now_ms);
            open.push((world.submit(A, "add", &[&key], None), world.now_ms));
        }
        world.wait(TICK_MS);
        credit = credit.min(0) + 10;
        while credit > 0 && world.is_in_flight(A, Kind::ClaimReply) {
            let packet = world.intercept(A, Kind::ClaimReply);
            let Body::Reply(_, Reply::Claimed(keys)) = &packet.body else { unreachable!() };
            credit -= keys.len() as isize;
            world.inject(packet);
        }
        open.retain(|(ticket, sent_ms)| {
            let answer = world.answer(*ticket);
            if answer.is_some_and(|answer| !answer.is_overloaded()) {
                assert_eq!(world.result(*ticket), [1]);
                waits_ms.push(world.now_ms - sent_ms);
            }
            answer.is_none()
        });
    }
    waits_ms
}

#[test]
fn a_congested_network_is_kept_busy_and_is_given_no_backlog() {
    for target_ms in [None, Some(125)] {
        // As if it were one of hundreds.
        let mut world = World::with(|config| {
            config.cluster_jobs_min = 0;
            config.latency_target_ms = target_ms.unwrap_or(config.latency_target_ms);
        });
        offer_through_a_bottleneck(&mut world, 500, 20);
        let waits_ms = offer_through_a_bottleneck(&mut world, 200, 20);
        let (served, longest_ms) = (waits_ms.len(), waits_ms.into_iter().max().unwrap_or(u64::MAX));
        assert!(served >= 1700 && longest_ms <= 300, "{served} within {longest_ms} ms");

        offer_through_a_bottleneck(&mut world, 100, 5);
        assert_eq!(offer_through_a_bottleneck(&mut world, 100, 5).len(), 500);
    }
}

#[test]
fn one_of_hundreds_of_workers_starts_little_while_nothing_commits_and_all_of_it_afterwards() {
    let mut world = World::with(|config| (config.cluster_jobs_min, config.party_room) = (3 * 8, 0));
    world.hold(A, Kind::Append);
    let mut requests = Vec::new();
    for tick in 0..100 {
        let keys = (0..10).map(|index| format!("{tick}-{index}"));
        requests.extend(keys.map(|key| world.submit(A, "add", &[&key], None)));
        world.wait(TICK_MS);
    }
    assert_eq!(world.count(Counter::Claims), 8);
    world.release(A, Kind::Append);
    requests.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1]));
}

#[test]
fn a_lull_in_a_flood_does_not_let_the_next_burst_in() {
    let mut world = small_world();
    world.place(A, "hot");
    offer(&mut world, Kind::Results, 100, [(A, "hot", 4 * BATCH_JOBS)]);
    offer(&mut world, Kind::Results, 25, [(A, "hot", 1)]);
    let [burst] = offer(&mut world, Kind::Results, 1, [(A, "hot", 4 * BACKLOG_MAX)]);
    assert!(burst.refused > 3 * BACKLOG_MAX, "{burst:?}");
}

/// Sends one key four times what it can do, in a burst every `period` ticks. Gives the fates of
/// those that were admitted, and the most that were inside.
fn offer_bursts(world: &mut World, period: usize, count: usize) -> (Fates, usize) {
    let (mut admitted, mut jobs_max) = (Vec::new(), 0);
    for _ in 0..count {
        let burst = (0..4 * BATCH_JOBS * period).map(|_| world.submit(A, "add", &["hot"], None));
        let burst = Vec::from_iter(burst);
        world.settle();
        admitted.extend(burst.into_iter().filter(|it| world.answer(*it).is_none()));
        jobs_max = jobs_max.max(world.gauges(A).jobs);
        offer(world, Kind::Results, period, []);
    }
    let answers = admitted.into_iter().filter_map(|ticket| world.answer(ticket));
    let (refused, served): (Vec<_>, Vec<_>) = answers.partition(|it| it.is_overloaded());
    (Fates { served: served.len(), refused: refused.len(), longest_ms: 0 }, jobs_max)
}

#[test]
fn a_flood_that_comes_in_bursts_is_refused_as_it_arrives_and_builds_no_backlog() {
    for period in [15, 20, 25] {
        let mut world = small_world();
        offer(&mut world, Kind::Results, 100, [(A, "hot", 2)]);
        offer_bursts(&mut world, period, 10);
        let (admitted, jobs_max) = offer_bursts(&mut world, period, 20);
        let capacity = period * BATCH_JOBS;
        assert!(admitted.refused == 0 && jobs_max < 6 * capacity, "{admitted:?}, {jobs_max}");
        assert!(admitted.served > 20 * capacity * 2 / 3, "{admitted:?} at {period}");
    }
}

#[test]
fn a_request_that_a_full_holder_refuses_teaches_its_client_the_route() {
    let mut world =
        World::with(|config| (config.job_bytes_max, config.rebalances) = (400_000, false));
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2)]);
    offer(&mut world, Kind::Results, 5, [(B, "hot", 1)]);
    offer(&mut world, Kind::Results, 5, []);
    (0..400).for_each(|_| _ = world.submit(A, "add", &["hot"], None));
    world.settle();
    world.last_advice = None;
    let refused = world.start(B, "add", &["hot"]);
    assert!(world.answer(refused).unwrap().is_overloaded());
    assert_eq!(world.last_advice.take().map(|advice| advice.url), Some(A.to_string()));
}

#[test]
fn one_of_a_few_workers_turns_nothing_away_for_a_link_that_is_only_slow() {
    let mut world = World::new();
    world.hold(A, Kind::ClaimReply);
    let mut requests = Vec::new();
    for tick in 0..500 {
        let keys = (0..10).map(|index| format!("{tick}-{index}"));
        requests.extend(keys.map(|key| world.submit(A, "add", &[&key], None)));
        world.wait(TICK_MS);
        if tick % 30 == 0 {
            world.let_through(A, Kind::ClaimReply);
        }
    }
    world.release(A, Kind::ClaimReply);
    requests.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1]));
}

#[test]
fn jobs_that_wait_for_a_lost_worker_leave_room_for_the_others() {
    let mut world = small_world();
    world.place(B, "lost");
    world.pause(B);
    let [lost, free] = offer(&mut world, Kind::Results, 150, [(A, "lost", 4), (A, "free", 1)]);
    assert_eq!((lost.served, lost.refused, free.refused), (0, 0, 0));
}

#[test]
fn a_backlog_that_is_shrinking_turns_nothing_away_however_late_it_ends() {
    let mut world = small_world();
    offer(&mut world, Kind::Results, 100, [(A, "hot", 2)]);
    offer(&mut world, Kind::Results, 1, [(A, "hot", BACKLOG_MAX)]);
    let [during] = offer(&mut world, Kind::Results, 150, [(A, "hot", BATCH_JOBS - 2)]);
    assert!(during.refused == 0 && during.longest_ms > 200, "{during:?}");
}

#[test]
fn a_flood_that_waits_for_a_lost_worker_leaves_memory_for_other_keys() {
    // The key must stay with the worker that will be lost.
    let mut world =
        World::with(|config| (config.job_bytes_max, config.rebalances) = (400_000, false));
    (0..20).for_each(|_| {
        [B, A].into_iter().for_each(|worker| drop(world.run(worker, "add", &["hot"])))
    });
    world.wait(100);
    let holder = world.holder("hot").unwrap();
    let entry = if holder == A { B } else { A };
    world.pause(holder);
    let [flood, other] =
        offer(&mut world, Kind::Pong, 100, [(entry, "hot", 20), (entry, "free", 1)]);
    assert!(flood.refused > 1500 && other.served == 100, "{flood:?} {other:?}");
}

#[test]
fn a_burst_that_drains_too_slowly_is_refused_and_does_not_time_out() {
    // Room that grows would serve all of these.
    assert!(drain_slowly(1000, |config| config.latency_target_ms = 0) > 0);
}

#[test]
fn room_that_grows_serves_that_burst_in_time() {
    assert_eq!(drain_slowly(1000, |_| {}), 0);
}

#[test]
fn a_burst_that_is_too_much_for_room_that_grows_is_refused_too() {
    assert!(drain_slowly(30_000, |_| {}) > 0);
}

#[test]
fn no_burst_between_those_two_times_out() {
    for jobs in [2000, 4000, 8000, 16_000] {
        assert!(drain_slowly(jobs, |_| {}) < jobs, "none of {jobs} was served");
    }
}

/// Gives how many were refused. All the others must be served.
fn drain_slowly(jobs: usize, adjust: fn(&mut crate::Config)) -> usize {
    let mut world = World::with(|config| {
        (config.party_room, config.cluster_jobs_min) = (1, 0);
        adjust(config);
    });
    world.hold(A, Kind::ClaimReply);
    let burst: Vec<_> =
        (0..jobs).map(|index| world.submit(A, "add", &[&index.to_string()], None)).collect();
    for _ in 0..110 {
        world.wait(100);
        world.let_through(A, Kind::ClaimReply);
    }
    let (refused, served): (Vec<_>, Vec<_>) =
        burst.into_iter().partition(|it| world.answer(*it).is_some_and(Answer::is_overloaded));
    assert!(served.len() >= 70, "{} were served", served.len());
    served.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1]));
    refused.len()
}

#[test]
fn a_burst_that_is_too_large_for_the_link_to_the_store_is_refused_and_does_not_time_out() {
    let (mut world, mut link) = (World::new(), VecDeque::new());
    world.hold(A, Kind::Append);
    let burst: Vec<_> =
        (0..1000).map(|index| world.submit(A, "bloat", &[&index.to_string()], None)).collect();
    // An entry has about a megabyte, so this is 20 Mbit/s.
    for _ in 0..27 {
        world.wait(400);
        link.extend(world.intercept_all(A, Kind::Append));
        link.pop_front().into_iter().for_each(|append| world.inject(append));
    }
    let answers: Vec<_> = burst.into_iter().map(|it| world.answer(it).unwrap()).collect();
    let served = answers.iter().filter(|it| matches!(it, Answer::Decided { .. })).count();
    let refused = answers.iter().filter(|it| it.is_overloaded()).count();
    assert!(served >= 300, "{served} were served");
    assert_eq!(served + refused, 1000);
}

/// The appends of `A` cross it in turn, each for as long as its size takes.
#[derive(Default)]
struct Link {
    appends: VecDeque<Packet>,
    crossed_bytes: usize,
}

impl Link {
    fn carry(&mut self, world: &mut World, bytes_per_ms: usize, duration_ms: u64) {
        let Self { appends, crossed_bytes } = self;
        let bytes_of = |packet: &Packet| match &packet.body {
            Body::Call(_, Request::Journal(_, JournalRequest::Append { entry, .. })) => entry.len(),
            _ => unreachable!(),
        };
        for _ in 0..duration_ms / TICK_MS {
            appends.extend(world.intercept_all(A, Kind::Append));
            world.wait(TICK_MS);
            world.show_journal_progress(A);
            *crossed_bytes += bytes_per_ms * TICK_MS as usize;
            while let Some(append) = appends.pop_front_if(|it| bytes_of(it) <= *crossed_bytes) {
                *crossed_bytes -= bytes_of(&append);
                world.inject(append);
            }
            *crossed_bytes *= usize::from(!appends.is_empty());
        }
    }
}

fn append_over_a_link(world: &mut World, bytes_per_ms: usize, duration_ms: u64) {
    let mut link = Link::default();
    link.carry(world, bytes_per_ms, duration_ms);
    assert!(link.appends.is_empty(), "the journal has yet to drain");
}

#[test]
fn a_link_of_any_speed_is_kept_busy_by_a_burst_and_what_is_refused_has_no_effects() {
    for (bytes_per_ms, served_min) in [(250, 16), (500, 32), (2500, 250), (10_000, 1000)] {
        let mut world = World::new();
        world.hold(A, Kind::Append);
        let keys: Vec<_> = (0..1000).map(|index| index.to_string()).collect();
        let burst: Vec<_> = keys.iter().map(|key| world.submit(A, "bloat", &[key], None)).collect();
        append_over_a_link(&mut world, bytes_per_ms, 10_100);
        world.release(A, Kind::Append);
        assert_eq!(world.count(Counter::TimedOut), 0, "at {bytes_per_ms} bytes a millisecond");
        let mut served = 0;
        for (key, ticket) in keys.iter().zip(burst) {
            let count = u64::from(!world.answer(ticket).unwrap().is_overloaded());
            assert_eq!(world.run(A, "read", &[key]), [count]);
            served += count;
        }
        assert!(served >= served_min, "{served} were served at {bytes_per_ms}");
    }
}

#[test]
fn large_writes_that_are_held_back_by_a_stall_of_the_store_are_served_in_full() {
    let mut world = World::with(|config| config.profile.lease_timeout_ms = 8000);
    world.hold(A, Kind::Append);
    let burst: Vec<_> =
        (0..200).map(|index| world.submit(A, "bloat", &[&index.to_string()], None)).collect();
    world.wait(5000);
    world.release(A, Kind::Append);
    burst.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1]));
}

#[test]
fn handoffs_share_entries_in_a_congested_journal_however_small_those_are_meant_to_be() {
    let mut world = World::with(|config| {
        (config.entry_bytes_max, config.appends_in_flight_max) = (1, 1);
        // An early release waits for no entry.
        config.releases_early = false;
    });
    let keys: Vec<_> = (0..200).map(|index| index.to_string()).collect();
    keys.iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Append);
    let burst: Vec<_> = keys.iter().map(|key| world.submit(B, "add", &[key], None)).collect();
    for _ in 0..40 {
        world.wait(20);
        world.let_through(A, Kind::Append);
    }
    burst.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [2]));
}

#[test]
fn a_link_that_is_only_long_is_soon_filled() {
    let mut world = World::new();
    world.hold(A, Kind::Append);
    let burst: Vec<_> =
        (0..400).map(|index| world.start(A, "bloat", &[&index.to_string()])).collect();
    // At 1 MiB each, there would be 25 round trips.
    for _ in 0..10 {
        world.wait(300);
        world.let_through(A, Kind::Append);
    }
    burst.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1]));
}

#[test]
fn a_stall_that_is_over_is_not_taken_for_a_slow_link() {
    let mut world = World::with(|config| config.profile.lease_timeout_ms = 8000);
    world.hold(A, Kind::Append);
    let burst: Vec<_> =
        (0..200).map(|index| world.start(A, "bloat", &[&index.to_string()])).collect();
    world.wait(5000);
    // The backlog crosses in a fraction of a second, but not in no time.
    append_over_a_link(&mut world, 10_000, 2000);
    burst.into_iter().for_each(|ticket| assert_eq!(world.result(ticket), [1]));
}

#[test]
fn a_job_whose_key_was_slow_to_come_waits_for_an_executor_and_is_not_refused() {
    let mut world = World::with(|config| config.executors = 1);
    world.place(A, "other");
    world.hold(A, Kind::ClaimReply);
    let late = world.start(A, "add", &["slow"]);
    world.wait(8000);
    world.run(A, "add", &["other"]);
    world.hold(A, Kind::Results);
    world.start(A, "add", &["other"]);
    world.release(A, Kind::ClaimReply);
    world.wait(50);
    world.release(A, Kind::Results);
    assert_eq!(world.result(late), [1]);
}

#[test]
fn idle_keys_wait_for_room_in_the_journal_and_do_not_keep_jobs_from_it() {
    let mut world = World::with(|config| {
        (config.idle_timeout_ms, config.births_per_second_max) = (20_000, u32::MAX)
    });
    (0..400).for_each(|index| drop(world.run(A, "bloat", &[&index.to_string()])));
    assert_eq!(world.count(Counter::Evictions), 0);
    world.wait(20_000);
    world.hold(A, Kind::Append);
    let mut link = Link::default();
    let mut jobs = Vec::new();
    for _ in 0..40 {
        jobs.push(world.start(A, "add", &["busy"]));
        link.carry(&mut world, 1250, 1000);
    }
    world.release(A, Kind::Append);
    assert!(world.count(Counter::Evictions) >= 400);
    jobs.into_iter().for_each(|ticket| drop(world.result(ticket)));
}

/// Each of sixteen executors has run a job that writes 2 MiB, and the results come back `after_ms` later.
fn large_commits_side_by_side(after_ms: u64) -> (World, Vec<(Ticket, Vec<String>)>) {
    let mut world = World::with(|config| config.executors = 16);
    world.hold(A, Kind::Results);
    let keys: Vec<_> = (0..16 * 32).map(|index| index.to_string()).collect();
    let mut jobs = Vec::new();
    for keys in keys.chunks(32) {
        let ticket = world.start(A, "bloat", &Vec::from_iter(keys.iter().map(String::as_str)));
        jobs.push((ticket, keys.to_vec()));
        world.wait(TICK_MS);
    }
    world.wait(after_ms);
    world.hold(A, Kind::Append);
    world.release(A, Kind::Results);
    (world, jobs)
}

#[test]
fn large_commits_that_run_side_by_side_do_not_time_out_behind_each_other() {
    let (mut world, jobs) = large_commits_side_by_side(0);
    // Each would cross in under a second.
    append_over_a_link(&mut world, 2500, 15_000);
    assert_eq!(world.count(Counter::TimedOut), 0, "each executor passes the window");
    world.release(A, Kind::Append);
    let mut served = 0;
    for (ticket, keys) in jobs {
        let count = u64::from(!world.answer(ticket).unwrap().is_overloaded());
        let keys: Vec<_> = keys.iter().map(String::as_str).collect();
        assert_eq!(world.run(A, "read", &keys), [count; 32]);
        assert_eq!(world.run(B, "add", &keys), [count + 1; 32]);
        served += count;
    }
    assert!((8..16).contains(&served), "{served} were served");
}

#[test]
fn none_of_them_is_refused_on_a_fast_link_however_slow_they_were_to_run() {
    for after_ms in [0, 2000, 8000] {
        let (mut world, jobs) = large_commits_side_by_side(after_ms);
        append_over_a_link(&mut world, 100_000, 1000);
        jobs.into_iter().for_each(|(ticket, _)| assert_eq!(world.result(ticket), [1; 32]));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_burst_does_not_time_out_when_its_link_slows_down() {
    let (mut world, mut link) = (World::new(), Link::default());
    world.hold(A, Kind::Append);
    for index in 0..1000 {
        world.submit(A, "bloat", &[&index.to_string()], None);
    }
    link.carry(&mut world, 10_000, 2000);
    link.carry(&mut world, 500, 8100);
    assert_eq!(world.count(Counter::TimedOut), 0, "known issue: the window goes by the past");
}
