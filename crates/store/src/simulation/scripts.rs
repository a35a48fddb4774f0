//! One short script for each race that random faults would seldom hit.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::store::{
    JournalRequest, RecordRequest, Reply, Request, Sequence, Shard, Store, Unavailable,
};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};

use super::world::{HANDSHAKE, World, directory};
use crate::consensus::{self, LogId};
use crate::shape::{Group, Shape};
use crate::state_machine::Saved;
use crate::storage::Disk;

pub(super) const SHAPE: Shape =
    Shape { nodes: 3, replicas: 3, journal_groups: 1, record_groups: 1 };

/// Node 0 leads every group.
pub(super) fn settled() -> World {
    let mut world = World::new(1, SHAPE, 1 << 20);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    world
}

pub(super) fn leads_all(world: &World, node: usize) -> bool {
    let status = world.status(node).unwrap();
    status.groups.iter().all(|group| group.leader == Some(status.index))
}

/// Makes one call from a new client, which can reach only the nodes in `reachable`.
pub(super) fn call(
    world: &mut World,
    reachable: &[usize],
    request: Request,
) -> Result<Reply, Unavailable> {
    let reply = Rc::new(RefCell::new(None));
    let slot = reply.clone();
    let client = world.add_client(async move |client| {
        slot.replace(Some(client.call(request).await));
    });
    (0..3).filter(|node| !reachable.contains(node)).for_each(|node| world.cut(client, node));
    world.run_until("ended the call", |_| reply.borrow().is_some());
    reply.take().unwrap()
}

pub(super) fn isolate(world: &mut World, node: usize) {
    for other in (0..3).filter(|other| *other != node) {
        world.cut(node, other);
        world.cut(other, node);
    }
}

pub(super) fn claim(tenure: u32) -> Request {
    let (tenure, keys) = (Tenure(tenure), vec![Key::user("key")]);
    Request::Records(Shard(0), RecordRequest::claim(tenure, keys, Vec::new()))
}

pub(super) fn append(sequence: u64) -> Request {
    let (sequence, entry) = (Sequence(sequence), "entry".into());
    Request::Journal(Tenure(1), JournalRequest::Append { sequence, entry })
}

#[test]
fn rule_11_a_deposed_leader_answers_nothing_even_if_it_changes_nothing() {
    let mut world = settled();
    let harmless = [
        // Of a key that it holds. What a claim says of other tenures' keys may be stale.
        claim(1),
        Request::Records(Shard(0), RecordRequest::Read(vec![Key::user("key")])),
        Request::Journal(Tenure(1), JournalRequest::Read { after: Sequence(0) }),
        append(9),
    ];
    call(&mut world, &[0], claim(1)).unwrap();
    harmless.iter().for_each(|request| drop(call(&mut world, &[0], request.clone()).unwrap()));

    isolate(&mut world, 0);
    call(&mut world, &[1, 2], append(1)).unwrap();
    for request in harmless {
        assert!(call(&mut world, &[0], request).is_err());
    }
    let term = |node| world.status(node).unwrap().groups[1].term;
    assert!(term(0) < term(1), "node 0 was meant not to know");
}

#[test]
fn a_leader_is_replaced_before_any_timeout_only_if_it_is_seen_to_be_gone() {
    let is_replaced_early = |harm: fn(&mut World)| {
        let mut world = settled();
        harm(&mut world);
        world.run_for(consensus::config().election_timeout_min);
        let groups = world.status(1).unwrap().groups;
        groups.iter().all(|group| group.leader.is_some_and(|leader| leader != 0))
    };
    assert!(is_replaced_early(|world| world.end_process(0)));
    assert!(!is_replaced_early(|world| isolate(world, 0)));
}

#[test]
fn what_one_start_applies_again_the_next_need_not() {
    let (mut world, group) = (settled(), Group::Journals(0));
    call(&mut world, &[0], append(1)).unwrap();
    world.kill(&[0]);
    let last = world.nodes[0].disk.header(group).unwrap().last;
    world.start(0);
    world.run_for(5000);
    world.cut_power(&[0]);
    let table = world.nodes[0].disk.open_table(group).unwrap();
    assert!(Saved::read(table).unwrap().applied.last_log_id >= last);
}

#[test]
fn a_merge_that_is_owed_is_asked_for_though_every_entry_has_been_saved() {
    let (mut world, forget) = (settled(), RecordRequest::ForgetIds { before_ms: 1, cursor: None });
    call(&mut world, &[0], Request::Records(Shard(0), forget)).unwrap();
    world.run_for(1000);
    world.kill(&[2]);
    world.nodes[2].disk.state().compactions_asked = 0;
    world.start(2);
    world.run_for(5000);
    assert_eq!(world.nodes[2].disk.state().compactions_asked, 1);
}

#[test]
fn the_store_serves_without_a_node_only_while_a_majority_is_left() {
    let mut world = settled();
    for (dead, expected) in [(0, true), (1, false)] {
        world.kill(&[dead]);
        world.run_for(5000);
        let answer = Rc::new(Cell::new(None));
        let slot = answer.clone();
        world.add_client(async move |_| slot.set(Some(directory(SHAPE).serves_without(0).await)));
        world.run_until("asked", |_| answer.get().is_some());
        assert_eq!(answer.get(), Some(expected));
    }
}

#[test]
fn the_others_do_not_stand_in_for_a_log_that_is_longer_than_theirs() {
    let (mut world, group) = (settled(), Group::Journals(0));
    world.run_for(100);
    let last = world.nodes[0].disk.header(group).unwrap().last.unwrap();
    for (index, expected) in [(last.index, true), (last.index + 1, false)] {
        let (answer, ends) = (Rc::new(Cell::new(None)), [(group, LogId { index, ..last })].into());
        let slot = answer.clone();
        world
            .add_client(async move |_| slot.set(Some(directory(SHAPE).has_all_of(0, &ends).await)));
        world.run_until("asked", |_| answer.get().is_some());
        assert_eq!(answer.get(), Some(expected));
    }
}

#[test]
fn an_old_disk_does_not_revive_a_deposed_leader() {
    start_an_old_disk_beside_a_deposed_leader(false);
}

/// No marker is left to show that the disk is old.
#[test]
fn an_old_disk_does_not_revive_a_deposed_leader_after_a_reboot() {
    start_an_old_disk_beside_a_deposed_leader(true);
}

fn start_an_old_disk_beside_a_deposed_leader(has_rebooted: bool) {
    let mut world = settled();
    let backup = world.nodes[1].disk.state().durable.clone();
    isolate(&mut world, 0);
    call(&mut world, &[1, 2], claim(1)).unwrap();

    world.kill(&[1]);
    world.nodes[1].disk.state().durable = backup;
    if has_rebooted {
        world.nodes[1].disk.state().marks.clear();
    }
    world.heal();
    isolate(&mut world, 2);
    world.start(1);
    for _ in 0..3 {
        assert!(call(&mut world, &[0, 1], claim(2)).is_err());
    }
    assert_eq!(world.status(1).unwrap().awaiting(), [2].into());
}

#[test]
fn a_replica_that_is_catching_up_refuses_the_leader_that_it_once_deposed() {
    let mut world = settled();
    let backup = world.nodes[1].disk.state().durable.clone();
    isolate(&mut world, 0);
    call(&mut world, &[1, 2], claim(1)).unwrap();

    // Node 2 restarts too, so that node 0 is the only leader to be heard for a while.
    world.kill(&[1, 2]);
    world.nodes[1].disk.state().durable = backup;
    world.heal();
    world.cut(0, 2);
    world.cut(2, 0);
    world.start(1);
    world.start(2);
    assert!(call(&mut world, &[0], claim(2)).is_err());
}

#[test]
fn a_replica_that_is_still_catching_up_elects_nobody() {
    lose_the_leader_while_catching_up(false);
}

/// Its placement map has its last run, so no peer can tell it that it has lost anything.
#[test]
fn a_replica_that_kept_only_its_placement_map_and_is_still_catching_up_elects_nobody() {
    lose_the_leader_while_catching_up(true);
}

fn lose_the_leader_while_catching_up(keeps_placement: bool) {
    let mut world = settled();
    world.kill(&[2]);
    call(&mut world, &[0], claim(1)).unwrap();
    world.kill(&[1]);
    let lost = std::mem::take(&mut world.nodes[1].disk.state().durable);
    if keeps_placement {
        world.nodes[1].disk.state().durable.placement = lost.placement;
    }
    // Node 1 hears from everyone, but its disk is too slow to catch up before node 0 dies.
    world.nodes[1].disk.state().sync_ms_max = 100;
    world.cut(0, 2);
    world.start(1);
    world.start(2);
    world.run_until("found a floor", |world| {
        world.status(1).is_some_and(|status| status.groups[2].term > 0)
    });
    world.cut_power(&[0]);
    world.nodes[1].disk.state().sync_ms_max = 1;
    for _ in 0..3 {
        assert!(call(&mut world, &[1, 2], claim(2)).is_err());
    }
    assert_eq!(world.status(1).unwrap().awaiting(), [0].into());
}

#[test]
fn a_call_outlives_a_leader_that_goes_silent() {
    let mut world = settled();
    let replies = Rc::new(RefCell::new(Vec::new()));
    let log = replies.clone();
    world.add_client(async move |client| {
        for sequence in 1..=100 {
            let reply = client.call(append(sequence)).await;
            log.borrow_mut().push(reply);
        }
    });
    world.run_until("got going", |_| replies.borrow().len() >= 10);
    world.cut_power(&[0]);
    world.run_until("finished", |_| replies.borrow().len() == 100);
    assert!(replies.borrow().iter().all(Result::is_ok));
}

#[test]
fn elections_end_though_a_sync_outlasts_their_timeout() {
    let mut world = settled();
    world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 500);
    world.kill(&[0]);
    assert!((0..10).any(|_| call(&mut world, &[1, 2], append(1)).is_ok()));
}

#[test]
fn a_store_starts_and_fails_over_though_every_dial_outlasts_its_timeout() {
    for (seed, nodes) in (0..).zip([3, 3, 3, 5, 5]) {
        let mut world = World::new(seed, Shape { nodes, replicas: nodes, ..SHAPE }, 1 << 20);
        HANDSHAKE.set(Duration::from_millis(1500));
        let appended = Rc::new(RefCell::new(0));
        let count = appended.clone();
        world.add_client(async move |client| {
            for sequence in 1.. {
                while client.call(append(sequence)).await.is_err() {}
                count.replace(sequence);
            }
        });
        world.run_for(10_000);
        world.run_until("served", |_| *appended.borrow() > 0);
        world.run_for(10_000);
        let leader = world.status(0).unwrap().groups[1].leader.unwrap();
        world.kill(&[leader.into()]);
        let before = *appended.borrow();
        world.run_until("served again", |_| *appended.borrow() > before + 1);
    }
}

#[test]
fn a_leader_that_is_only_slow_is_not_asked_twice() {
    let mut world = settled();
    world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 900);
    let last_index = |world: &World| world.status(0).unwrap().groups[1].last_index.unwrap();
    let before = last_index(&world);
    for sequence in 1..=10 {
        call(&mut world, &[0, 1, 2], append(sequence)).unwrap();
    }
    assert_eq!(last_index(&world), before + 10);
}

#[test]
fn a_replay_goes_ahead_of_the_backlog_at_a_slow_new_leader() {
    const BACKLOG: usize = 80;
    let mut world = settled();
    let (has_claimed, written_by_then) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(None)));
    let (claimed, outcome) = (has_claimed.clone(), written_by_then.clone());
    world.add_client(async move |client| {
        client.call(claim(1)).await.unwrap();
        claimed.set(true);
        // The leader dies meanwhile.
        tokio::time::sleep(Duration::from_millis(50)).await;
        let record = Record { value: Some(vec![b'1'; 500_000].into()), ..Record::default() };
        let images = vec![AfterImage { key: Key::user("large"), record }];
        let (large, written) = (RecordRequest::WriteBack(images.into()), Cell::new(0));
        let write_back = async |_| {
            while client.call(Request::Records(Shard(0), large.clone())).await.is_err() {}
            written.set(written.get() + 1);
        };
        let claim_another = async {
            let other = RecordRequest::claim(Tenure(1), vec![Key::user("other")], Vec::new());
            while client.call(Request::Records(Shard(0), other.clone())).await.is_err() {}
            outcome.set(Some(written.get()));
        };
        futures::join!(join_all((0..BACKLOG).map(write_back)), claim_another);
    });
    world.run_until("claimed", |_| has_claimed.get());
    world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 100);
    world.kill(&[0]);
    world.run_until("granted again", |_| written_by_then.get().is_some());
    assert!(written_by_then.get() < Some(BACKLOG / 2), "{written_by_then:?}");
}
