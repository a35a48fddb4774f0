//! A crowd's [standing connections](crate::net::standing): a failover opens no other.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_contract::insist;
use leaseflow_protocol::store::{MetaRequest, Request};
use leaseflow_protocol::version::ClusterVersion;
use openraft::EntryPayload;
use tokio::time::sleep;

use super::leader_changes::{await_more, call_for_ever, claim};
use super::markers::{JOURNALS, incarnation, with_a_bystander};
use super::scripts::{SHAPE, append, call, settled};
use super::soft_claims::add_crowd;
use super::witnesses::last_entry;
use super::world::{CLIENT_DIALS, CLIENT_DIALS_HANG, World};
use crate::consensus::Entry;
use crate::fingerprint::Fingerprint;
use crate::net::Purpose;
use crate::status::NodeStatus;

/// Node 0 leads. Gives the progress of a worker at each kind of group.
fn crowded() -> (World, [Rc<Cell<u64>>; 3]) {
    let mut world = settled();
    add_crowd(&mut world, 1);
    let done: [Rc<Cell<u64>>; 3] = Default::default();
    let counts = done.clone();
    world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        let requests = [claim, append, |_| Request::Meta(MetaRequest::View)].into_iter();
        join_all(requests.zip(&counts).map(|(it, count)| call_for_ever(&worker, it, count))).await;
    });
    world.run_for(3000);
    CLIENT_DIALS.take();
    (world, done)
}

fn dials_of_survivors() -> usize {
    CLIENT_DIALS.take().iter().filter(|address| *address != "store-0").count()
}

#[test]
fn a_failover_opens_no_connection_whether_the_leader_is_killed_or_falls_silent() {
    for lose in [|it: &mut World| it.end_process(0), |it: &mut World| it.cut_power(&[0])] {
        let (mut world, done) = crowded();
        lose(&mut world);
        world.run_for(1000);
        done.iter().for_each(|done| await_more(&mut world, done));
        assert_eq!(dials_of_survivors(), 0);
    }
}

#[test]
fn clients_that_find_no_leader_for_seconds_open_no_connection() {
    let (mut world, _) = crowded();
    world.cut(1, 2);
    world.end_process(0);
    world.run_for(5000);
    assert_eq!(dials_of_survivors(), 0);
}

#[test]
fn a_node_that_is_down_is_dialled_only_by_probes_and_seldom() {
    let (mut world, done) = crowded();
    world.end_process(0);
    world.run_for(2000);
    CLIENT_DIALS.take();
    world.run_for(10_000);
    let dials = CLIENT_DIALS.take().iter().filter(|address| *address == "store-0").count();
    assert!((10..=50).contains(&dials), "{dials}");
    done.iter().for_each(|done| await_more(&mut world, done));
}

#[test]
fn a_node_that_was_down_is_used_again_by_a_worker_that_has_testimony_for_it() {
    let (mut world, is_down) = (settled(), Rc::new(Cell::new(false)));
    add_crowd(&mut world, 1);
    let told = is_down.clone();
    world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        insist(&worker, append(1)).await;
        loop {
            told.set(worker.directory.detector.is_left_to_probes(0));
            sleep(Duration::from_millis(100)).await;
        }
    });
    world.run_for(3000);
    world.end_process(0);
    world.run_for(2000);
    assert!(is_down.get());
    world.nodes[0].has_exited.set(false);
    world.sim.bounce("store-0");
    world.run_for(3000);
    assert!(!is_down.get());
}

/// A journal takes no append out of turn, so the appends show that the calls stayed in order.
#[test]
fn each_session_later_dials_once_for_itself_and_goes_on() {
    let (mut world, [_, appended, _]) = crowded();
    world.end_process(0);
    for _ in 0..60 {
        world.run_for(250);
        await_more(&mut world, &appended);
    }
    // The record group's only session was for a resend, and has ended.
    assert_eq!(dials_of_survivors(), 2);
}

#[test]
fn an_idle_session_whose_own_dial_fails_dials_no_more_until_it_is_used() {
    let (mut world, answers) = (settled(), Rc::new(Cell::new(0)));
    add_crowd(&mut world, 1);
    let count = answers.clone();
    world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        sleep(Duration::from_secs(3)).await;
        CLIENT_DIALS_HANG.set(true);
        for sequence in 1.. {
            insist(&worker, append(sequence)).await;
            count.set(sequence);
            sleep(Duration::from_secs(30)).await;
        }
    });
    world.run_for(18_000);
    CLIENT_DIALS.take();
    world.run_for(16_000);
    assert_eq!((CLIENT_DIALS.take().len(), answers.get()), (0, 2));
}

#[test]
fn a_stream_is_refused_by_a_leader_that_lacks_what_its_worker_has_witnessed_since_it_connected() {
    let (mut world, answers) = (with_a_bystander(1 << 20), Rc::new(Cell::new(0)));
    add_crowd(&mut world, 1);
    call(&mut world, &[0], append(1)).unwrap();
    world.run_for(1000);
    let other = Fingerprint::of(&Entry { payload: EntryPayload::Blank, ..last_entry(&world) });
    let (count, before) = (answers.clone(), incarnation(&world));
    world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        sleep(Duration::from_secs(3)).await;
        CLIENT_DIALS_HANG.set(true);
        worker.router().directory.record_commit(JOURNALS, other);
        insist(&worker, append(1)).await;
        count.set(1);
    });
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
    assert_eq!(answers.get(), 0);
}

/// What the simulated network drops is never sent again, and here that is only a stream's greeting.
#[test]
fn a_standing_connection_that_has_stuck_is_replaced() {
    let (mut world, answers) = (settled(), Rc::new(Cell::new(Vec::new())));
    add_crowd(&mut world, 1);
    let told = answers.clone();
    world.add_client(async move |client| {
        client.status().await;
        let is_answered =
            async || client.directory.ask::<NodeStatus>(1, Purpose::Status).await.is_ok();
        sleep(Duration::from_millis(3030)).await;
        turmoil::partition_oneway("client-4", "store-1");
        let (first, ()) = tokio::join!(biased; is_answered(), async {
            sleep(Duration::from_millis(1)).await;
            turmoil::repair_oneway("client-4", "store-1");
        });
        let second = is_answered().await;
        sleep(Duration::from_secs(2)).await;
        CLIENT_DIALS_HANG.set(true);
        told.set(vec![first, second, is_answered().await]);
    });
    world.run_for(10_000);
    assert_eq!(answers.take(), [false, true, true]);
}

#[test]
fn version_25_is_offered_no_standing_connection() {
    let (mut world, old) = (World::new(1, SHAPE, 1 << 20), ClusterVersion(25));
    for node in &world.nodes {
        node.newest.set(old);
        node.disk.state().durable.placement.founded_at = Some(old);
    }
    world.run_until("became ready", World::is_ready);
    add_crowd(&mut world, 1);
    world.run_for(1000);
    world.add_client(async |client| {
        client.status().await;
        // For its probes.
        sleep(Duration::from_millis(100)).await;
        CLIENT_DIALS.take();
        sleep(Duration::from_secs(10)).await;
    });
    world.run_for(5000);
    assert_eq!(CLIENT_DIALS.take(), [""; 0]);
}

#[test]
fn a_worker_that_was_cut_off_is_still_in_a_crowd_and_its_sessions_share_one_dial_to_each_node() {
    let (mut world, dials) = (settled(), Rc::new(Cell::new(None)));
    add_crowd(&mut world, 1);
    let told = dials.clone();
    world.add_client(async move |client| {
        client.status().await;
        sleep(Duration::from_secs(3)).await;
        CLIENT_DIALS_HANG.set(true);
        let nodes = ["store-0", "store-1", "store-2"];
        nodes.iter().for_each(|node| turmoil::partition("client-4", *node));
        sleep(Duration::from_secs(5)).await;
        nodes.iter().for_each(|node| turmoil::repair("client-4", *node));
        CLIENT_DIALS_HANG.set(false);
        CLIENT_DIALS.take();
        let ask = |_| client.directory.ask::<NodeStatus>(1, Purpose::Status);
        assert!(join_all((0..20).map(ask)).await.iter().all(Result::is_ok));
        told.set(Some(CLIENT_DIALS.take().iter().filter(|it| *it == "store-1").count()));
    });
    world.run_for(10_000);
    // Its probes may have dialled meanwhile.
    assert!(matches!(dials.get(), Some(1 | 2)), "{dials:?}");
}
