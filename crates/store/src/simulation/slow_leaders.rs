//! One leader after another turns slow. They are given time only if a long message is the cause.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use itertools::iproduct;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence};

use super::bad_links::{self, Harm, NARROW_BYTES_PER_SECOND};
use super::gray_failures::{CLIENTS, harm_links, under_load};
use super::narrow_links::insist;
use super::scripts::leads_all;
use super::world::{World, incompressible};
use crate::shape::NodeIndex;

const STEP_MS: u64 = 100;
/// Each long message has its own.
const SENDERS: Range<usize> = CLIENTS.end..CLIENTS.end + 3;

/// That of the journals.
fn leader(world: &World) -> Option<NodeIndex> {
    world.status(1).unwrap().groups[1].leader
}

/// Slows each leader of the journals once it has led for `sound_ms`, until `is_over`. Gives how
/// long each led, or `None` if that took over `limit_ms`.
fn slow_each_leader(
    world: &mut World,
    times: (u64, u64),
    is_over: impl Fn(&[u64]) -> bool,
) -> Option<Vec<u64>> {
    harm_each_leader(world, Harm::Delays, times, is_over)
}

fn harm_each_leader(
    world: &mut World,
    harm: Harm,
    (sound_ms, limit_ms): (u64, u64),
    is_over: impl Fn(&[u64]) -> bool,
) -> Option<Vec<u64>> {
    let (mut led, mut reigns_ms) = (None, Vec::new());
    while !is_over(&reigns_ms) {
        let leader = leader(world);
        if leader.is_some() && leader != led {
            bad_links::heal();
            for (sender, node) in iproduct!(SENDERS, &world.names[..CLIENTS.start]) {
                bad_links::harm(&format!("client-{sender}"), node, Harm::Narrows);
            }
            led = leader;
            reigns_ms.push(0);
        }
        let reign_ms = reigns_ms.last_mut().expect("it began with a leader");
        if let Some(node) = led.filter(|_| *reign_ms == sound_ms) {
            harm_links(world, node.into(), CLIENTS, harm);
        }
        world.run_for(STEP_MS);
        *reign_ms += STEP_MS;
        if reigns_ms.iter().sum::<u64>() > limit_ms {
            return None;
        }
    }
    Some(reigns_ms)
}

/// Begins a call that takes `seconds` to cross. What it returns says whether that has ended.
fn send_long_message(world: &mut World, seconds: usize) -> impl Fn(&[u64]) -> bool + use<> {
    let is_done = Rc::new(Cell::new(false));
    let done = is_done.clone();
    let sender = world.add_client(async move |client| {
        let entry = incompressible(seconds * NARROW_BYTES_PER_SECOND);
        let append = JournalRequest::Append { sequence: Sequence(1), entry };
        insist(&client, Request::Journal(Tenure(2), append)).await;
        done.set(true);
    });
    assert!(SENDERS.contains(&sender));
    move |_| is_done.get()
}

#[test]
fn a_long_message_that_slows_every_leader_is_begun_again_only_once() {
    for sound_ms in [0, 11_000] {
        let (mut world, _) = under_load(0);
        let is_done = send_long_message(&mut world, 15);
        let reigns_ms = slow_each_leader(&mut world, (sound_ms, 40_000), is_done);
        let reigns_ms = reigns_ms.expect("it never crossed");
        assert!(matches!(reigns_ms[..], [first, _] if first < sound_ms + 2000), "{reigns_ms:?}");
        bad_links::heal();
        world.run_until("led again", |world| leads_all(world, 0));
    }
}

/// Its own link may be narrow, and it is given its groups back whenever it has been rid of them.
#[test]
fn the_preferred_leader_gives_way_at_once_each_time_that_it_is_back() {
    let (mut world, _) = under_load(0);
    for _ in SENDERS {
        let is_done = send_long_message(&mut world, 8);
        let reigns_ms = slow_each_leader(&mut world, (0, 40_000), is_done).unwrap();
        assert!(matches!(reigns_ms[..], [first, _] if first < 2000), "{reigns_ms:?}");
        bad_links::heal();
        world.run_until("led again", |world| leads_all(world, 0) && leader(world) == Some(0));
    }
}

fn assert_crosses(seconds: usize, limit_ms: u64) {
    let (mut world, _) = under_load(0);
    let is_done = send_long_message(&mut world, seconds);
    slow_each_leader(&mut world, (0, limit_ms), is_done).expect("it never crossed");
}

#[test]
fn a_longer_one_is_given_longer_at_each_leader() {
    assert_crosses(30, 60_000);
}

/// The next may have a fault of its own.
#[test]
fn holds_that_were_long_enough_do_not_lengthen_the_next() {
    let (mut world, _) = under_load(0);
    for _ in 1..SENDERS.len() {
        let is_done = send_long_message(&mut world, 6);
        slow_each_leader(&mut world, (0, 40_000), is_done).unwrap();
        bad_links::heal();
        world.run_until("led again", |world| leads_all(world, 0));
    }
    let _ = send_long_message(&mut world, 60);
    slow_each_leader(&mut world, (0, 25_000), |reigns_ms| reigns_ms.len() > 2)
        .expect("the second was held for longer");
}

#[test]
fn a_leader_that_is_held_does_not_hand_its_group_back() {
    assert_crosses(70, 150_000);
}

/// The second leader is being given time for a long message.
fn world_with_a_held_leader() -> World {
    let (mut world, _) = under_load(0);
    let _ = send_long_message(&mut world, 60);
    let is_held = |reigns_ms: &[u64]| matches!(reigns_ms, [_, 3000]);
    slow_each_leader(&mut world, (0, 10_000), is_held).expect("the second was given no time");
    world
}

#[test]
fn a_leader_that_stops_taking_a_long_message_is_given_no_more_time() {
    let mut world = world_with_a_held_leader();
    let held = leader(&world);
    harm_links(&world, held.unwrap().into(), CLIENTS.chain([SENDERS.start]), Harm::Silent);
    world.run_for(6000);
    assert_ne!(leader(&world), held);
}

#[test]
fn a_held_leader_that_most_clients_cannot_reach_gives_way_though_a_long_message_still_crosses() {
    for harm in [Harm::Silent, Harm::LosesLargePackets] {
        let mut world = world_with_a_held_leader();
        let held = leader(&world);
        harm_links(&world, held.unwrap().into(), CLIENTS, harm);
        world.run_for(7000);
        assert_ne!(leader(&world), held, "{harm:?}");
    }
}

#[test]
fn a_long_message_crosses_though_it_silences_every_leader() {
    let (mut world, _) = under_load(0);
    let is_done = send_long_message(&mut world, 30);
    harm_each_leader(&mut world, Harm::Silent, (0, 90_000), is_done).expect("it never crossed");
}

#[test]
fn with_no_long_message_each_gives_way_as_soon_as_the_first() {
    let (mut world, _) = under_load(0);
    let reigns_ms = slow_each_leader(&mut world, (0, 60_000), |reigns_ms| reigns_ms.len() > 5);
    let reigns_ms = reigns_ms.expect("one never gave way");
    assert!(reigns_ms.iter().all(|reign_ms| *reign_ms <= 1500), "{reigns_ms:?}");
}
