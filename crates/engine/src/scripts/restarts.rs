//! A worker that is stopped, and one that starts, keep nobody waiting for a timer.

use std::collections::BTreeSet;

use leaseflow_protocol::store::{JournalRequest, MetaRequest, Reply, Request, Sequence};

use super::world::World;
use super::{A, B, C};
use crate::config::TICK_MS;
use crate::{Counter, Redo, Ticket};

/// Ends the worker's tenure as its shell does, and closes its port.
fn stop(world: &mut World, worker: usize) {
    let tenure = world.tenure(worker);
    world.ask(Request::Meta(MetaRequest::Resign(tenure)));
    let mut redo = Redo::recovery(tenure, world.layout().clone());
    while let Some((call, request)) = redo.poll(0) {
        redo.handle(0, call, Ok(world.ask(request)));
    }
    let now_ms = world.now_ms;
    world.engine(B).handle_peer_gone(now_ms, tenure);
}

/// Makes one world for each tick between two renewals.
fn at_every_phase(prepare: impl Fn(&mut World)) -> impl Iterator<Item = World> {
    (0..200).step_by(TICK_MS as usize).map(move |phase_ms| {
        let mut world = World::with_hot_keys_staying();
        prepare(&mut world);
        world.wait(phase_ms);
        world
    })
}

/// Says how long that took, on the script's clock.
fn await_answers(world: &mut World, tickets: &[Ticket]) -> u64 {
    let began_ms = world.now_ms;
    while tickets.iter().any(|ticket| world.answer(*ticket).is_none()) {
        world.wait(TICK_MS);
    }
    world.now_ms - began_ms
}

#[test]
fn a_stopped_workers_keys_and_work_are_taken_over_as_soon_as_its_port_closes() {
    let prepare = |world: &mut World| {
        world.place(A, "cold");
        for worker in [A, B] {
            for _ in 0..100 {
                world.run(worker, "add", &["hot"]);
                world.wait(10);
            }
        }
    };
    let waits_ms = at_every_phase(prepare).map(|mut world| {
        assert_eq!(world.holder("hot"), Some(A));
        world.pause(A);
        let waiting = ["cold", "hot"].map(|key| world.submit(B, "add", &[key], Some(key)));
        assert!(waiting.iter().all(|ticket| world.answer(*ticket).is_none()));
        stop(&mut world, A);
        let wait_ms = await_answers(&mut world, &waiting);
        assert_eq!(waiting.map(|ticket| world.result(ticket)), [[2], [201]]);
        wait_ms
    });
    assert_eq!(waits_ms.max(), Some(TICK_MS));
}

#[test]
fn a_worker_that_has_just_joined_is_given_keys_at_once() {
    let waits_ms = at_every_phase(|world| world.place(B, "x")).map(|mut world| {
        world.restart(C, "new");
        world.settle();
        let ticket = world.start(C, "add", &["x"]);
        let wait_ms = await_answers(&mut world, &[ticket]);
        assert_eq!(world.result(ticket), [2]);
        wait_ms
    });
    assert_eq!(waits_ms.max(), Some(TICK_MS));
}

#[test]
fn a_worker_that_is_leaving_keeps_its_journal_empty() {
    let mut world = World::with(|config| config.write_back_delay_ms_max = 10_000);
    world.place(A, "x");
    world.leave(A);
    world.run(A, "add", &["x"]);
    world.wait(2 * TICK_MS);
    assert_eq!(world.stored("x"), 2);
    let read = Request::Journal(world.tenure(A), JournalRequest::Read { after: Sequence(0) });
    let reply = world.ask(read);
    assert!(matches!(&reply, Reply::Entries { entries, .. } if entries.is_empty()), "{reply:?}");
}

const CITIES: [[&str; 2]; 4] = [["a", "a1"], ["b", "b1"], ["c", "c1"], ["d", "d1"]];

/// A is the home of each city's key and of its promo, and has begun to leave.
fn with_a_leaver() -> World {
    let mut world = World::new();
    for _ in 0..200 {
        for keys in CITIES {
            world.run(A, "add", &keys);
            world.run(A, "add", &keys[..1]);
        }
        world.wait(10);
    }
    world.leave(A);
    world
}

/// It would refuse each request that followed the advice, and each retry that did.
#[test]
fn no_client_is_advised_to_go_to_a_worker_that_is_leaving() {
    let (mut world, mut advised) = (with_a_leaver(), BTreeSet::new());
    for _ in 0..100 {
        for worker in [B, C] {
            world.run(worker, "add", &["a"]);
            advised.extend(world.last_advice.take().map(|advice| advice.url));
        }
        world.wait(10);
    }
    assert_eq!(advised, [world.holder("a").unwrap().to_string()].into());
}

#[test]
fn the_keys_that_a_hot_key_leads_leave_with_it_and_are_never_lent() {
    let mut world = with_a_leaver();
    for _ in 0..20 {
        CITIES.iter().for_each(|keys| drop(world.run(A, "add", keys)));
        world.wait(10);
    }
    assert_eq!(world.count(Counter::Loans), 0);
    for [city, promo] in CITIES.map(|keys| keys.map(|key| world.holder(key))) {
        assert!(city == promo && city != Some(A));
    }
}
