//! A client whose path to the store is only late keeps its connections.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use tokio::time::sleep;

use super::bad_links::{self, Harm};
use super::leader_changes::{await_more, call_for_ever, claim};
use super::scripts::{append, settled};
use super::soft_claims::add_crowd;
use super::world::{CLIENT_DIALS, CLIENT_DIALS_HANG, World};

fn harm_worker(world: &World, harm: Harm) {
    let worker = world.names.last().unwrap();
    for node in &world.names[..3] {
        bad_links::harm(worker, node, harm);
        bad_links::harm(node, worker, harm);
    }
}

/// Gives the progress of a worker at each kind of group. It can open no more connections.
fn connected(call_interval_ms: usize) -> (World, [Rc<Cell<u64>>; 3]) {
    bad_links::enable(0);
    let (mut world, done) = (settled(), <[Rc<Cell<u64>>; 3]>::default());
    add_crowd(&mut world, call_interval_ms);
    let counts = done.clone();
    world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        let requests = [claim, append, |_| Request::Meta(MetaRequest::View)].into_iter();
        join_all(requests.zip(&counts).map(|(it, count)| call_for_ever(&worker, it, count))).await;
    });
    world.run_for(3000);
    CLIENT_DIALS_HANG.set(true);
    (world, done)
}

#[test]
fn a_worker_whose_path_is_seconds_late_goes_on_with_no_new_connection() {
    for (call_interval_ms, one_way_ms) in [(0, 700), (1, 700), (1, 1300)] {
        let (mut world, done) = connected(call_interval_ms);
        harm_worker(&world, Harm::Takes(one_way_ms));
        world.run_for(8000);
        let before = done.each_ref().map(|done| done.get());
        world.run_for(12_000);
        let more =
            Vec::from_iter(done.iter().zip(before).map(|(done, before)| done.get() - before));
        assert!(more.iter().all(|more| *more >= 2), "{more:?} at {one_way_ms} ms");
    }
}

#[test]
fn a_worker_that_was_cut_off_for_three_seconds_needs_no_new_connection_even_for_a_failover() {
    let (mut world, done) = connected(1);
    harm_worker(&world, Harm::Silent);
    world.run_for(3000);
    bad_links::heal();
    done.iter().for_each(|done| await_more(&mut world, done));
    world.run_for(2000);
    CLIENT_DIALS.take();
    world.end_process(0);
    world.run_for(1000);
    done.iter().for_each(|done| await_more(&mut world, done));
    assert!(CLIENT_DIALS.take().iter().all(|address| address == "store-0"));
}

/// Each append's answer names its own number, so one that went to another call would show.
#[test]
fn the_late_answer_to_a_call_that_has_failed_goes_to_no_other() {
    bad_links::enable(0);
    let (mut world, outcomes) = (settled(), Rc::new(Cell::new(Vec::new())));
    let told = outcomes.clone();
    world.add_client(async move |client| {
        let call = async |(sequence, at_ms)| {
            sleep(Duration::from_millis(at_ms)).await;
            match client.call(append(sequence)).await {
                Ok(Reply::Journal { end, .. }) => Some(end.0),
                _ => None,
            }
        };
        told.set(join_all([(1, 0), (2, 2100), (3, 2900), (4, 3300)].map(call)).await);
    });
    world.run_for(2000);
    CLIENT_DIALS_HANG.set(true);
    harm_worker(&world, Harm::Silent);
    world.run_for(1500);
    bad_links::heal();
    world.run_for(2000);
    assert_eq!(outcomes.take(), [Some(1), None, Some(3), Some(4)]);
}
