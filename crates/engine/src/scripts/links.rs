//! Work and leases get round a broken link between two workers, and a slow link fences nobody.

use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::workflow::Secret;

use super::packet::{Body, Kind};
use super::workflows::Workflows;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::config::TICK_MS;
use crate::ids::JobId;
use crate::peers::{Message, Task};
use crate::{Counter, Submission};

#[test]
fn keys_and_work_go_through_a_third_worker_until_the_link_is_mended() {
    for links in [vec![(A, B)], vec![(B, A)], vec![(A, B), (B, A)]] {
        let mut world = World::with_hot_keys_staying();
        ["first", "cold", "later"].into_iter().for_each(|key| world.place(A, key));
        (0..200).for_each(|_| drop(world.run(A, "add", &["hot"])));
        world.broken_links = links;
        let first = world.start(B, "add", &["first"]);
        world.wait(1000);
        assert_eq!(world.result(first), [2]);
        world.wait(3000);
        assert_eq!([world.run(B, "add", &["cold"]), world.run(B, "add", &["hot"])], [[2], [201]]);
        assert_eq!(world.count(Counter::TenuresEnded), 0);
        assert_eq!(world.links_reported_by(B), [A.to_string()]);

        world.broken_links.clear();
        world.wait(300);
        assert!(world.links_reported_by(B).is_empty());
        let relayed = world.count(Counter::Relayed);
        assert_eq!(world.run(B, "add", &["later"]), [2]);
        assert_eq!(world.count(Counter::Relayed), relayed);
    }
}

/// Every worker shares the key, so its writer must reach each of the zone that is cut off.
#[test]
fn a_cut_between_two_large_zones_holds_up_no_zone_for_long() {
    const ZONE: usize = 19;
    let across = || (0..ZONE).flat_map(|near| (ZONE..2 * ZONE).map(move |far| (near, far)));
    let (out, back) = (Vec::from_iter(across()), Vec::from_iter(across().map(|(a, b)| (b, a))));
    for links in [[&out[..], &back].concat(), out, back] {
        let mut world = World::with_hot_keys_staying();
        world.grow_to(3 * ZONE);
        world.place(A, "tariff");
        (0..3 * ZONE).for_each(|worker| assert_eq!(world.run(worker, "read", &["tariff"]), [1]));
        world.broken_links = links;
        let change = world.start(A, "add", &["tariff"]);
        world.wait(3000);
        assert_eq!(world.result(change), [2]);
        let reads = [1, ZONE, 2 * ZONE].map(|worker| world.start(worker, "read", &["tariff"]));
        world.wait(2000);
        assert_eq!(reads.map(|read| world.result(read)), [[2]; 3]);
        // One whose probers are mostly across the cut is voted out instead.
        let fenced = world.count(Counter::TenuresEnded) as usize;
        assert!(fenced < 3 && world.links_reported_by(A).len() + fenced >= ZONE, "{fenced}");
    }
}

#[test]
fn work_for_a_worker_that_is_only_slow_is_not_sent_through_others() {
    let mut world = World::new();
    (0..20).for_each(|_| drop(world.run(A, "add", &["hot"])));
    world.run(B, "add", &["hot"]);
    world.pause(A);
    world.start(B, "add", &["hot"]);
    world.wait(500);
    let relayed = world.count(Counter::Relayed);
    world.start(B, "add", &["hot"]);
    assert_eq!(world.count(Counter::Relayed), relayed);
    world.resume(A);
    assert_eq!(world.run(C, "read", &["hot"]), [23]);
}

#[test]
fn a_forwarded_request_keeps_its_secret() {
    let mut world = World::with_hot_keys_staying();
    (0..199).for_each(|_| drop(world.run(A, "add", &["hot"])));
    let ticket = world.start(B, "add_and_draw", &["hot"]);
    assert_eq!((world.result(ticket), world.count(Counter::Forwards)), (vec![ticket.0], 1));
}

#[test]
fn a_forward_that_is_lost_in_a_broken_link_does_not_wait_out_its_time() {
    for (link, count) in [((B, A), 201), ((A, B), 202)] {
        let mut world = World::with_hot_keys_staying();
        (0..199).for_each(|_| drop(world.run(A, "add", &["hot"])));
        world.run(B, "add", &["hot"]);
        world.broken_links = vec![link];
        let without_id = world.start(B, "add", &["hot"]);
        let with_id = world.submit(B, "add", &["hot"], Some("id"));
        world.wait(1500);
        assert!(matches!(world.answer(without_id), Some(Answer::Unknown(_))));
        assert_eq!(world.result(with_id), [count]);
        let repeat = world.submit(A, "add", &["hot"], Some("id"));
        world.wait(1500);
        let is_replay =
            |it| matches!(world.answer(it), Some(Answer::Decided { replayed: true, .. }));
        assert_eq!([with_id, repeat].map(is_replay), [false, true]);
    }
}

/// Has B take one of A's keys every two seconds, while all that peers send A is so late in turn.
fn taking_keys_from_a_late_worker(delays_ms: &[u64]) -> World {
    let (mut world, kinds) = (World::new(), [Kind::Other, Kind::Pong, Kind::Forward]);
    world.grow_to(8);
    let keys = Vec::from_iter((0..delays_ms.len()).map(|number| format!("key-{number}")));
    keys.iter().for_each(|key| world.place(A, key));
    kinds.into_iter().for_each(|kind| world.hold(A, kind));
    let mut late = Vec::new();
    for (key, delay_ms) in keys.iter().zip(delays_ms) {
        let ticket = world.start(B, "add", &[key]);
        for _ in 0..2000 / TICK_MS {
            for packet in kinds.into_iter().flat_map(|kind| world.intercept_all(A, kind)) {
                late.push((matches!(packet.body, Body::Peer(_)).then_some(*delay_ms), packet));
            }
            for (left_ms, _) in &mut late {
                *left_ms = left_ms.and_then(|left_ms| left_ms.checked_sub(TICK_MS));
            }
            late.extract_if(.., |(left_ms, _)| left_ms.is_none())
                .for_each(|(_, it)| world.inject(it));
            world.wait(TICK_MS);
        }
        assert_eq!(world.result(ticket), [2]);
    }
    world
}

#[test]
fn a_worker_that_grows_later_and_later_is_not_voted_out() {
    let world = taking_keys_from_a_late_worker(&[300, 1800, 1800, 1800]);
    assert_eq!(world.count(Counter::TenuresEnded), 0);
}

#[test]
fn a_worker_that_is_known_to_be_late_is_sent_nothing_more_for_that() {
    let [first, all] = [1, 5].map(|keys| taking_keys_from_a_late_worker(&vec![400; keys]));
    let added = |counter| all.count(counter) - first.count(counter);
    assert_eq!([Counter::LeaseRequestsTimedOut, Counter::Relayed].map(added), [0, 0]);
    assert_eq!(added(Counter::PeerMessages), 4 * 2);
}

/// All that comes to A is 600 ms late. Its direct pongs to B are later still, so the relayed ones win.
#[test]
fn a_link_that_is_only_slow_is_not_taken_for_broken() {
    let mut world = World::with_hot_keys_staying();
    (0..199).for_each(|_| drop(world.run(A, "add", &["hot"])));
    world.run(B, "add", &["hot"]);
    let delays = [
        (A, Kind::Forward, 600),
        (A, Kind::AppendReply, 600),
        (A, Kind::Other, 600),
        (B, Kind::Pong, 400),
    ];
    delays.into_iter().for_each(|(worker, kind, _)| world.hold(worker, kind));
    let (ticket, mut late) = (world.start(B, "add", &["hot"]), Vec::new());
    for _ in 0..2000 / TICK_MS {
        for (worker, kind, delay_ms) in delays {
            let due_ms = world.now_ms + delay_ms;
            late.extend(world.intercept_all(worker, kind).into_iter().map(|it| (due_ms, it)));
        }
        world.wait(TICK_MS);
        let now_ms = world.now_ms;
        late.extract_if(.., |(due_ms, _)| *due_ms <= now_ms).for_each(|(_, it)| world.inject(it));
    }
    assert_eq!(world.result(ticket), [201]);
}

#[test]
fn a_broken_link_is_got_round_though_the_way_through_the_third_is_slow() {
    // From about 600 ms, C takes B for silent too, and B is voted out.
    for delay_ms in [100, 300, 450] {
        let mut world = World::with_hot_keys_staying();
        world.place(A, "x");
        world.broken_links = vec![(A, B), (B, A)];
        world.hold(B, Kind::Other);
        let (ticket, mut late) = (world.start(B, "add", &["x"]), Vec::new());
        for _ in 0..(500 + 3 * delay_ms) / TICK_MS {
            let due_ms = world.now_ms + delay_ms;
            late.extend(world.intercept_all(B, Kind::Other).into_iter().map(|it| (due_ms, it)));
            world.wait(TICK_MS);
            let now_ms = world.now_ms;
            late.extract_if(.., |(due_ms, _)| *due_ms <= now_ms)
                .for_each(|(_, it)| world.inject(it));
        }
        assert_eq!(world.links_reported_by(B), [A.to_string()], "at {delay_ms} ms");
        world.release(B, Kind::Other);
        world.wait(1000);
        assert_eq!((world.result(ticket), world.count(Counter::TenuresEnded)), (vec![2], 0));
    }
}

#[test]
fn an_append_that_is_slow_to_cross_is_no_stall_until_it_stops() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    world.start(A, "add", &["x"]);
    for _ in 0..100 {
        world.wait(200);
        world.show_journal_progress(A);
    }
    assert_eq!(world.count(Counter::TenuresEnded), 0);
    world.wait(6000);
    assert_eq!(world.count(Counter::TenuresEnded), 1);
}

#[test]
fn a_link_that_is_busy_with_a_long_message_is_not_broken_until_that_stops() {
    let mut world = World::new();
    world.place(A, "x");
    world.broken_links = vec![(A, B)];
    let waiting = world.start(B, "add", &["x"]);
    for _ in 0..20 {
        world.wait(100);
        world.show_peer_progress(B, A);
    }
    assert_eq!((world.count(Counter::Relayed), world.count(Counter::TenuresEnded)), (0, 0));
    world.wait(3000);
    assert_eq!(world.result(waiting), [2]);
}

/// Has A's journal show progress, and no more, until `has_ended`.
pub(super) fn seconds_of_trickle(
    world: &mut World,
    has_ended: impl Fn(&mut World) -> bool,
) -> usize {
    let is_last = |_: &usize| {
        for _ in 0..5 {
            world.wait(200);
            world.show_journal_progress(A);
        }
        has_ended(world)
    };
    (0..120).find(is_last).expect("it kept its keys")
}

/// How many seconds A keeps its tenure, while an append gets on and never arrives.
fn seconds_excused(workflow: &str, keys: &[&str]) -> usize {
    let mut world = World::new();
    keys.iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Append);
    world.start(A, workflow, keys);
    seconds_of_trickle(&mut world, |world| world.count(Counter::TenuresEnded) > 0)
}

#[test]
fn an_append_that_only_trickles_is_excused_for_as_long_as_its_size_earns() {
    let small = seconds_excused("add", &["x"]);
    assert!((30..40).contains(&small), "{small}");
    let large = seconds_excused("flood", &["a", "b", "c", "d", "e"]);
    assert!(large >= small + 15, "{large}");
}

#[test]
fn a_link_that_only_trickles_is_got_round_in_the_end() {
    let mut world = World::new();
    world.place(A, "x");
    world.broken_links = vec![(A, B)];
    world.start(B, "add", &["x"]);
    for _ in 0..350 {
        world.wait(100);
        world.show_peer_progress(B, A);
    }
    assert!(world.count(Counter::Relayed) > 0);
}

#[test]
fn a_forward_that_no_worker_would_have_sent_is_refused() {
    let mut world = World::new();
    world.pause(A);
    world.wait(FAILOVER_MS);
    world.hold(A, Kind::Pong);
    world.resume(A);
    world.wait(300);
    let envelope = world.intercept(A, Kind::Pong);
    let (get, mut workflows) = (Operation::Get { key: "x".into() }, Workflows::deployed());
    let mut submission =
        Submission::new(get, 1000, world.now_ms, 0, Secret::default(), &mut workflows).unwrap();
    submission.command = crate::Command::Queue("garbage".into());
    let (submission, entry) = (submission.into(), world.tenure(B));
    let task = Task { submission, discovered: Vec::new(), entry, hops: 1, restarts: 0 };
    let forward = Message::Forward { number: 1, job: JobId::default(), timeout_ms: 1000, task };
    world.inject(envelope.carrying(forward));
    assert_eq!(world.gauges(A).jobs, 0);
}
