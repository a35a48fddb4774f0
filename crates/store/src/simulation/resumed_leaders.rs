//! Scripts in which node 0 is put back with its memory, and leads on, while node 1 alone has a write.
//!
//! A seed replays exactly. So two worlds that are run alike up to the copy have the same node 0 in them.
//! Node 1 takes the write in the first, and its disk is then carried over to the second.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};
use leaseflow_protocol::version::ClusterVersion;
use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::departures::{ERASURE_MS, assert_fork_is_found_and_kept, log_ends};
use super::markers::{JOURNALS, beside_a_peer_that_cannot_lead, has_stopped, incarnation};
use super::moves::rearrange;
use super::running_copies::step_until;
use super::scripts::{SHAPE, append, call, isolate, leads_all};
use super::world::World;
use crate::state_machine::BACKLOG_MAX;
use crate::storage::{Disk, Header};

const SHORT_LOG_BYTES: u64 = 1 << 10;

fn header(world: &World, node: usize) -> Header {
    world.nodes[node].disk.header(JOURNALS).unwrap()
}

/// Node 3 has no replicas.
fn settled_at(version: ClusterVersion, log_retained_bytes: u64) -> World {
    let mut world = World::with_joiners(3, SHAPE, log_retained_bytes, 1);
    for node in &world.nodes {
        node.newest.set(version);
        let founded_at = &mut node.disk.state().durable.placement.founded_at;
        *founded_at = founded_at.and(Some(version));
    }
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    call(&mut world, &[0], append(1)).unwrap();
    world.run_for(1000);
    world
}

/// Has node 0 log at least so many entries, as fast as it can.
fn log_many(world: &mut World, count: u64) {
    let (disk, end) = (world.nodes[0].disk.clone(), header(world, 0).last.next_index() + count);
    world.add_client(async move |client| {
        let writers = (0..8).map(async |pause_ms| {
            while disk.header(JOURNALS).unwrap().last.next_index() < end {
                client.call(append(1)).await.ok();
                sleep(Duration::from_millis(pause_ms)).await;
            }
        });
        join_all(writers).await;
    });
    while let before = header(world, 0).last
        && before.next_index() < end
    {
        world.run_until("logged more", |world| header(world, 0).last > before);
    }
}

/// Returns once it has been answered, with node 2 down.
fn write_to_node_1(world: &mut World) {
    world.cut_power(&[2]);
    world.heal();
    let write = JournalRequest::Append { sequence: Sequence(1), entry: "the only copy".into() };
    assert!((0..5).any(|_| call(world, &[0], Request::Journal(Tenure(2), write.clone())).is_ok()));
}

fn carry_node_1_over(first: &World, second: &World) {
    let (from, mut to) = (first.nodes[1].disk.state(), second.nodes[1].disk.state());
    (to.durable, to.marks) = (from.durable.clone(), from.marks.clone());
    second.nodes[1].may_stop_a_replica.set(true);
}

/// Node 1 is left stopped.
fn resumed_from(copy: impl Fn() -> World) -> World {
    let mut first = copy();
    write_to_node_1(&mut first);
    let mut second = copy();
    second.cut_power(&[1]);
    second.heal();
    carry_node_1_over(&first, &second);
    second
}

/// Nothing is left in memory of what they sent or logged.
fn restart_the_others(world: &mut World) {
    world.kill(&[0, 2]);
    [0, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(1000);
    world.run_until("led again", |world| leads_all(world, 0));
}

fn leave_node_1_behind(mut world: World) -> World {
    log_many(&mut world, 40);
    restart_the_others(&mut world);
    log_many(&mut world, 100);
    world.run_for(1000);
    assert!(header(&world, 0).purged.index() > header(&world, 1).last.index());
    world
}

/// Node 1 was absent when the copy was made, and is back too briefly for that to be logged.
fn forked_in_a_brief_return(wait_ms: u64) -> World {
    leave_node_1_behind(resumed_from(|| {
        let mut world = settled_at(ClusterVersion::NEWEST, SHORT_LOG_BYTES);
        isolate(&mut world, 1);
        log_many(&mut world, 1);
        world.run_for(wait_ms);
        world
    }))
}

/// The others restart before they have logged that node 1 is silent.
fn forked_before_a_restart(version: ClusterVersion) -> World {
    leave_node_1_behind(resumed_from(|| settled_at(version, SHORT_LOG_BYTES)))
}

fn assert_node_1_stops_with_its_log(world: &mut World) {
    let (before, last) = (incarnation(world), header(world, 1).last);
    world.start(1);
    world.run_for(5000);
    assert_eq!(header(world, 1).last, last, "its log was overwritten");
    assert!(has_stopped(world, 1) && incarnation(world) != before);
}

#[test]
fn no_snapshot_overwrites_a_write_that_a_follower_took_in_a_brief_return() {
    for wait_ms in [1000, 1330, 1660] {
        assert_node_1_stops_with_its_log(&mut forked_in_a_brief_return(wait_ms));
    }
}

/// Node 1 comes back to a write that needs it, and hears no more once it has saved the commit. `None` if
/// it had saved a later one by then, which may have made room in its backlog.
fn saved_with_a_full_backlog(wait_ms: u64) -> Option<(World, Rc<Cell<bool>>)> {
    let mut world = settled_at(ClusterVersion::NEWEST, SHORT_LOG_BYTES);
    world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 1);
    world.sim.hold("store-0", "store-1");
    log_many(&mut world, BACKLOG_MAX as u64);
    world.run_for(200);
    world.cut_power(&[2]);
    let (is_answered, write) = (Rc::<Cell<bool>>::default(), header(&world, 0).last.next_index());
    let answered = is_answered.clone();
    world.add_client(async move |client| {
        while client.call(append(2)).await.is_err() {}
        answered.set(true);
    });
    world.run_until("logged it", |world| header(world, 0).last.next_index() > write);
    world.run_for(wait_ms);
    world.sim.release("store-0", "store-1");
    step_until(&mut world, |world| header(world, 1).committed.next_index() > write);
    world.cut(0, 1);
    world.run_for(1000);
    (header(&world, 1).committed.index() == Some(write)).then_some((world, is_answered))
}

#[test]
fn no_answer_rests_on_a_follower_whose_backlog_is_full() {
    let saved = (0..10).find_map(|step| saved_with_a_full_backlog(step * 17));
    let (mut world, is_answered) = saved.expect("room was always made first");
    assert!(!is_answered.get());
    world.heal();
    world.run_until("answered", |_| is_answered.get());
}

#[test]
fn no_snapshot_overwrites_a_write_though_the_others_restarted_before_they_missed_its_follower() {
    assert_node_1_stops_with_its_log(&mut forked_before_a_restart(ClusterVersion::NEWEST));
}

#[test]
fn a_replaced_node_keeps_a_write_that_no_note_of_its_absence_shows() {
    let forks =
        [|| forked_in_a_brief_return(1000), || forked_before_a_restart(ClusterVersion::NEWEST)];
    for fork in forks {
        let mut world = fork();
        rearrange(&mut world, &[3], &[1]);
        assert_fork_is_found_and_kept(&mut world, 1);
    }
}

#[test]
fn a_replaced_node_erases_nothing_that_cannot_be_compared() {
    let mut world = forked_before_a_restart(ClusterVersion::HEALING);
    rearrange(&mut world, &[3], &[1]);
    let ends = log_ends(&world, 1);
    world.start(1);
    world.run_for(ERASURE_MS);
    assert_eq!(log_ends(&world, 1), ends);
    assert_eq!(world.status(1).unwrap().uncompared, [JOURNALS.to_string()]);
}

#[test]
fn a_sound_node_that_was_replaced_long_ago_is_erased() {
    for version in [ClusterVersion::HEALING, ClusterVersion::NEWEST] {
        let mut world = settled_at(version, SHORT_LOG_BYTES);
        let before = incarnation(&world);
        world.cut_power(&[1]);
        log_many(&mut world, BACKLOG_MAX as u64 + 100);
        rearrange(&mut world, &[3], &[1]);
        world.start(1);
        world.run_until("erased it", |world| !world.nodes[1].disk.state().durable.has_a_log());
        assert_eq!(incarnation(&world), before);
    }
}

/// It needs no snapshot, and its leader has none of its entries to compare.
#[test]
fn a_fork_is_found_in_a_log_that_ends_just_where_its_leaders_begins() {
    let copy = || settled_at(ClusterVersion::NEWEST, 16 * SHORT_LOG_BYTES);
    let (mut first, mut second) = (copy(), copy());
    second.cut_power(&[1]);
    log_many(&mut second, 200);
    restart_the_others(&mut second);
    write_to_node_1(&mut first);
    first.run_for(1000);
    while header(&first, 1).last.index() < header(&second, 0).purged.index() {
        call(&mut first, &[0], append(0)).unwrap();
    }
    assert_eq!(header(&first, 1).last, header(&second, 0).purged);
    carry_node_1_over(&first, &second);
    assert_node_1_stops_with_its_log(&mut second);
}

/// Node 0 cannot lead, and node 2 has only so many entries of its second history, so logs are copied.
fn assert_node_1_takes_no_copy(entries_at_node_2: u64) {
    let mut world = resumed_from(|| settled_at(ClusterVersion::NEWEST, 1 << 20));
    log_many(&mut world, entries_at_node_2);
    let behind = world.nodes[2].disk.state().durable.clone();
    let marks = world.nodes[2].disk.state().marks.clone();
    log_many(&mut world, 40);
    world.kill(&[0, 2]);
    world.nodes[2].disk.state().durable = behind;
    world.nodes[2].disk.state().marks = marks;
    let last = header(&world, 1).last;
    let world = beside_a_peer_that_cannot_lead(world);
    assert_eq!(header(&world, 1).last, last);
}

/// Its last entries would then be its next leader's, and the fork would never show.
#[test]
fn a_longer_log_of_another_history_is_not_copied() {
    assert_node_1_takes_no_copy(10);
}

/// Node 2 copies the log, and leads. A page of its own ends where the entries in its memory begin.
#[test]
fn a_fork_is_found_beyond_the_first_page_that_a_leader_reads() {
    assert_node_1_takes_no_copy(0);
}
