//! Scripts in which a node comes back with an old disk, and a marker that is just as old.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{
    Incarnation, JournalRequest, MetaRequest, Reply, Request, Sequence,
};

use openraft::{EntryPayload, LogIdOptionExt};

use super::disk::SimulatedDisk;
use super::moves::rearrange;
use super::scripts::{SHAPE, append, call, leads_all, settled};
use super::world::{World, incompressible};
use crate::consensus::Entry;
use crate::shape::{Group, Shape};
use crate::status::Phase;
use crate::storage::{Disk, Header, LogWrite};

pub(super) const JOURNALS: Group = Group::Journals(0);
/// Longer than a replica waits for a peer whose log may never have been acknowledged.
const LOG_CHECK_MS: u64 = 20_000;

/// Only nodes 0 and 1 take a write. Then all stop, and node 1 is put back as it was before that.
pub(super) fn forget_a_write(has_restarted_since: bool) -> World {
    let mut world = settled();
    if has_restarted_since {
        world.kill(&[1]);
    }
    forget_writes(world, 1)
}

pub(super) fn forget_writes(world: World, count: u64) -> World {
    forget(world, (1..=count).map(append), 0)
}

/// The nodes stop `idle_ms` after the last write.
pub(super) fn forget(
    mut world: World,
    writes: impl IntoIterator<Item = Request>,
    idle_ms: u64,
) -> World {
    let marks = world.nodes[1].disk.state().marks.clone();
    forget_on_disk(&mut world, writes, idle_ms);
    world.nodes[1].disk.state().marks = marks;
    world.nodes[1].may_restart.set(true);
    world
}

/// Leaves node 1 its marker, which shows the loss.
fn forget_on_disk(world: &mut World, writes: impl IntoIterator<Item = Request>, idle_ms: u64) {
    let durable = world.nodes[1].disk.state().durable.clone();
    world.start(1);
    world.run_for(1000);
    world.kill(&[2]);
    for write in writes {
        call(world, &[0, 1], write).unwrap();
    }
    world.run_for(idle_ms);
    world.kill(&[0, 1]);
    world.nodes[1].disk.state().durable = durable;
}

/// Node 3 has no replicas, and node 0 leads every group.
pub(super) fn with_a_bystander(log_retained_bytes: u64) -> World {
    let mut world = World::with_joiners(1, SHAPE, log_retained_bytes, 1);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    world
}

/// `None` if no answer comes.
pub(super) fn has_the_write(world: &mut World) -> Option<bool> {
    let read = Request::Journal(Tenure(1), JournalRequest::Read { after: Sequence(0) });
    match (0..3).find_map(|_| call(world, &[0, 1, 2], read.clone()).ok())? {
        Reply::Entries { entries, .. } => Some(!entries.is_empty()),
        reply => panic!("{reply:?}"),
    }
}

#[test]
fn a_marker_vouches_for_nothing_if_a_peer_knows_of_a_later_run() {
    let mut world = forget_a_write(true);
    // However often it starts.
    for _ in 0..2 {
        world.kill(&[1]);
        [1, 2].into_iter().for_each(|node| world.start(node));
        assert_eq!(has_the_write(&mut world), None);
        assert_eq!(world.status(1).unwrap().awaiting(), [0].into());
    }
    world.start(0);
    assert_eq!(has_the_write(&mut world), Some(true));
}

#[test]
fn a_node_with_a_marker_helps_elect_nobody_over_a_slow_peer_that_has_more() {
    let mut world = forget_a_write(false);
    world.nodes[0].disk.state().sync_ms_max = 600;
    (0..3).for_each(|node| world.start(node));
    world.run_until("became ready", World::is_ready);
    world.nodes[0].disk.state().sync_ms_max = 1;
    assert_eq!(has_the_write(&mut world), Some(true));
}

/// Node 0 has rebooted, and so waits for the bystander.
pub(super) fn beside_a_peer_that_cannot_lead(mut world: World) -> World {
    world.kill(&[3]);
    world.nodes[0].disk.state().marks.clear();
    (0..3).for_each(|node| world.start(node));
    world.run_for(LOG_CHECK_MS);
    world
}

#[test]
fn entries_are_copied_from_a_peer_that_has_more_and_cannot_lead() {
    let mut world = beside_a_peer_that_cannot_lead(forget_writes(with_a_bystander(1 << 20), 20));
    assert_eq!(has_the_write(&mut world), Some(true));
}

#[test]
fn nobody_is_elected_without_entries_that_a_peer_has_checkpointed_and_dropped() {
    let world = forget_writes(with_a_bystander(1 << 10), 100);
    let header = |node: usize| world.nodes[node].disk.header(JOURNALS).unwrap();
    assert!(header(0).purged > header(1).last);
    let mut world = beside_a_peer_that_cannot_lead(world);
    assert_eq!(has_the_write(&mut world), None);
    world.start(3);
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(&mut world), Some(true));
}

/// Each start is over before any other replica is heard, just as if the processes had resumed.
#[test]
fn a_peer_that_has_more_is_heeded_however_long_after_a_start() {
    let mut world = forget_writes(with_a_bystander(1 << 20), 1);
    world.nodes[0].disk.state().sync_ms_max = 600;
    itertools::iproduct!(0..3, 0..3).for_each(|(from, to)| world.cut(from, to));
    (0..3).for_each(|node| world.start(node));
    world.run_for(LOG_CHECK_MS);
    world.heal();
    world.run_until("became ready", World::is_ready);
    world.nodes[0].disk.state().sync_ms_max = 1;
    assert_eq!(has_the_write(&mut world), Some(true));
}

pub(super) fn incarnation(world: &World) -> Incarnation {
    world.nodes[2].disk.state().durable.placement.incarnation
}

/// Only node 0 knows that node 1 has run since. The others have gone on by the time that it is back.
#[test]
fn a_later_run_that_is_heard_of_late_makes_workers_start_afresh() {
    let mut world = settled();
    world.kill(&[1, 2]);
    let mut world = forget_writes(world, 1);
    // Or its log would give the loss away too.
    world.nodes[0].disk.state().marks.values_mut().for_each(|mark| mark.committed = None);
    let header = Header { committed: None, ..world.nodes[0].disk.header(JOURNALS).unwrap() };
    let write = LogWrite { group: JOURNALS, entries: Vec::new(), header, index: None };
    world.nodes[0].disk.state().durable.apply([&write]);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(3000);
    let before = incarnation(&world);
    world.start(0);
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
    world.run_for(1000);
    world.run_until("became ready", World::is_ready);
}

/// Two of three then lose their markers or their data at once.
#[test]
fn a_store_goes_on_after_a_node_has_both_told_of_a_later_run_and_set_its_data_aside() {
    let mut world = settled();
    world.kill(&[1, 2]);
    let mut world = forget_writes(world, 1);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(3000);
    assert_eq!(has_the_write(&mut world), Some(false));
    world.nodes[0].may_stop_a_replica.set(true);
    world.start(0);
    world.run_until("stopped a replica", |world| has_stopped(world, 0));
    world.run_for(5000);
    world.nodes[0].has_forked.set(true);
    world.add_client(async |client| drop(client.go_on_without(0).await));
    world.run_until("condemned it", |world| world.nodes[0].disk.state().condemned.is_some());
    world.kill(&[0]);
    world.nodes[0].disk.state().durable = Default::default();
    world.start(0);
    world.run_for(1000);
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(&mut world), Some(false));
}

/// Only the bystander knows that node 1 has run since, and it is back before there is a quorum.
#[test]
fn a_later_run_that_is_heard_of_late_ends_the_trust_in_a_marker() {
    let mut world = with_a_bystander(1 << 20);
    world.kill(&[1, 2]);
    let mut world = forget_writes(world, 1);
    world.kill(&[3]);
    world.nodes[2].disk.state().sync_ms_max = 1_000_000;
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(3000);
    world.kill(&[2]);
    world.nodes[2].disk.state().sync_ms_max = 1;
    world.start(3);
    world.run_for(5000);
    world.start(2);
    world.run_for(3000);
    assert_eq!(has_the_write(&mut world), None);
    world.start(0);
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(&mut world), Some(true));
}

/// Node 1's marker fits its disk in the groups that took no write. Only the bystander knows that it has run since.
#[test]
fn a_later_run_that_is_heard_of_late_does_not_undo_going_on_without_a_node() {
    let mut world = with_a_bystander(1 << 20);
    world.kill(&[1, 2]);
    forget_on_disk(&mut world, [append(1)], 0);
    world.kill(&[3]);
    world.nodes[1].may_restart.set(true);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(3000);
    for node in [0, 3] {
        world.add_client(async move |client| drop(client.go_on_without(node).await));
        world.run_for(5000);
    }
    assert_eq!(has_the_write(&mut world), Some(false));
    world.start(3);
    world.run_for(5000);
    assert_eq!(has_the_write(&mut world), Some(false));
}

/// Node 1's marker is as old as its disk, and it is node 2, which has rebooted, that waits for the operator.
/// Only node 3 knows that node 1 has run since. All but nodes 1 and 2 are given up on.
fn go_on_beside_an_old_marker(mut world: World) -> World {
    world.kill(&[1, 2]);
    let mut world = forget_writes(world, 1);
    let bystanders = Vec::from_iter(3..world.nodes.len());
    world.kill(&bystanders);
    world.nodes[2].disk.state().marks.clear();
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(3000);
    for node in [0].into_iter().chain(bystanders) {
        world.add_client(async move |client| drop(client.go_on_without(node as u16).await));
        world.run_for(5000);
    }
    assert_eq!(has_the_write(&mut world), Some(false));
    world
}

fn bring_late_news(world: &mut World) {
    world.start(3);
    world.run_for(5000);
    assert!(!world.nodes[1].may_restart.get(), "it was never found out");
}

#[test]
fn late_news_of_a_marker_as_old_as_its_disk_does_not_undo_going_on_without_a_node() {
    let mut world = go_on_beside_an_old_marker(with_a_bystander(1 << 20));
    bring_late_news(&mut world);
    assert_eq!(has_the_write(&mut world), Some(false));
}

#[test]
fn late_news_does_not_undo_going_on_without_a_node_that_has_no_replicas() {
    let mut world = World::with_joiners(1, SHAPE, 1 << 20, 2);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    let mut world = go_on_beside_an_old_marker(world);
    bring_late_news(&mut world);
    assert_eq!(has_the_write(&mut world), Some(false));
}

#[test]
fn a_node_that_was_given_up_on_is_awaited_again_after_any_other_restart() {
    let mut world = go_on_beside_an_old_marker(with_a_bystander(1 << 20));
    bring_late_news(&mut world);
    world.kill(&[1]);
    world.nodes[1].disk.state().marks.clear();
    world.start(1);
    assert_eq!(has_the_write(&mut world), None);
    assert_eq!(world.status(1).unwrap().awaiting(), [0].into());
}

#[test]
fn a_node_that_was_given_up_on_is_awaited_again_once_it_has_been_back() {
    let mut world = go_on_beside_an_old_marker(with_a_bystander(1 << 20));
    world.nodes[0].disk.state().durable = Default::default();
    world.start(0);
    world.run_for(5000);
    world.kill(&[0]);
    bring_late_news(&mut world);
    assert_eq!(has_the_write(&mut world), None);
    assert_eq!(world.status(1).unwrap().awaiting(), [0].into());
}

/// Stops node 0 in the very millisecond in which `holds` comes true.
fn crash_once(world: &mut World, holds: impl Fn(&SimulatedDisk) -> bool) {
    let has_come = (0..20_000).any(|_| {
        world.run_for(1);
        holds(&world.nodes[0].disk)
    });
    assert!(has_come);
    world.cut_power(&[0]);
}

#[test]
fn a_crash_as_uncommitted_entries_are_dropped_does_not_make_a_disk_look_old() {
    let mut world = settled();
    world.run_for(1000);
    itertools::iproduct!([0], [1, 2]).for_each(|(from, to)| world.cut(from, to));
    call(&mut world, &[0], append(1)).unwrap_err();
    let last = world.nodes[0].disk.header(JOURNALS).unwrap().last;
    world.heal();
    crash_once(&mut world, |disk| disk.header(JOURNALS).unwrap().last < last);
    world.kill(&[2]);
    world.start(0);
    world.run_for(5000);
    let phases = Vec::from_iter(world.status(0).unwrap().groups.iter().map(|group| group.phase));
    assert_eq!(phases, [Phase::Voting; 3]);
}

#[test]
fn a_crash_as_an_erased_replica_moves_back_does_not_make_a_disk_look_old() {
    let shape = Shape { nodes: 1, replicas: 1, ..SHAPE };
    let mut world = World::with_joiners(1, shape, 1 << 20, 1);
    world.run_until("became ready", World::is_ready);
    rearrange(&mut world, &[1], &[0]);
    world.run_for(2000);
    world.kill(&[0]);
    world.start(0);
    world.run_until("became ready", World::is_ready);
    let before = world.nodes[0].disk.placement().incarnation;

    // The other groups are back by then.
    world.add_informed_client(async |client| drop(client.rearrange(&[0], &[1], drop).await));
    crash_once(&mut world, |disk| {
        disk.placement().membership(shape, Group::Meta).learners.contains(&0)
    });
    world.start(0);
    world.run_for(5000);
    assert_eq!(world.nodes[0].disk.placement().incarnation, before);
}

/// A simulation cannot put a process back. So node 1 is given what its leader, node 0, would have sent
/// it after the copy was made: `rewrite` makes that of the two that it lacks, a write and the note of
/// its own absence. Node 1 is left stopped.
pub(super) fn fork_node_1(mut world: World, rewrite: impl Fn(&mut Vec<Entry>)) -> World {
    world.run_for(1000);
    world.kill(&[1]);
    call(&mut world, &[0], append(1)).unwrap();
    world.run_for(1000);
    let (leader, disk) = (world.nodes[0].disk.clone(), world.nodes[1].disk.clone());
    let [start, end] = [&disk, &leader].map(|it| it.header(JOURNALS).unwrap().last.next_index());
    let mut entries = leader.entries(JOURNALS, start..end, usize::MAX).unwrap();
    rewrite(&mut entries);
    let last = entries.last().map(|entry| entry.log_id);
    let header = Header { last, ..disk.header(JOURNALS).unwrap() };
    disk.state().durable.apply([&LogWrite { group: JOURNALS, entries, header, index: None }]);
    disk.state().marks.insert(JOURNALS, header.hard_state());
    world
}

pub(super) fn has_stopped(world: &World, node: usize) -> bool {
    world.status(node).is_some_and(|status| status.has_stopped_replicas())
}

/// Gives whose replica stops, and whether that node quarantines its data.
fn resume_a_leader(rewrite: fn(&mut Vec<Entry>)) -> [(bool, bool); 2] {
    let mut world = fork_node_1(settled(), rewrite);
    let before = incarnation(&world);
    world.nodes[..2].iter().for_each(|node| node.has_forked.set(true));
    world.start(1);
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
    world.run_for(2000);
    [0, 1]
        .map(|node| (has_stopped(&world, node), world.nodes[node].disk.state().condemned.is_some()))
}

#[test]
fn a_leader_that_has_forgotten_what_it_sent_sets_its_data_aside() {
    let add_one = |entries: &mut Vec<Entry>| {
        entries.push(entries[1].clone());
        entries[2].log_id.index += 1;
    };
    assert_eq!(resume_a_leader(add_one), [(true, true), (false, false)]);
}

#[test]
fn a_follower_does_not_pass_other_entries_off_as_those_that_were_committed() {
    let ends = resume_a_leader(|entries| {
        entries.truncate(1);
        entries[0].payload = EntryPayload::Blank;
    });
    assert_eq!(ends, [(false, false), (true, false)]);
}

/// Node 0 has a write that the others went on without, and has just stopped that replica.
fn with_a_stopped_replica() -> World {
    let mut world = forget(settled(), [append(1)], 300);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    world.nodes[0].may_stop_a_replica.set(true);
    world.start(0);
    world.run_until("stopped a replica", |world| has_stopped(world, 0));
    world
}

#[test]
fn a_replica_that_is_contradicted_keeps_its_log_while_the_rest_of_its_node_serves() {
    let mut world = with_a_stopped_replica();
    let last = world.nodes[0].disk.header(JOURNALS).unwrap().last;
    for _ in 0..2 {
        world.run_for(10_000);
        assert_eq!(has_the_write(&mut world), Some(false));
        let phases = Vec::from_iter(world.status(0).unwrap().groups.iter().map(|it| it.phase));
        assert_eq!(phases, [Phase::Voting, Phase::Stopped, Phase::Voting]);
        assert_eq!(world.nodes[0].disk.header(JOURNALS).unwrap().last, last);
        world.kill(&[0]);
        world.start(0);
    }
}

#[test]
fn a_node_that_is_given_up_on_keeps_its_data_while_another_group_needs_it() {
    let mut world = with_a_stopped_replica();
    world.kill(&[1]);
    world.add_client(async |client| drop(client.go_on_without(0).await));
    world.run_for(10_000);
    call(&mut world, &[0, 2], Request::Meta(MetaRequest::View)).unwrap();
    world.nodes[0].has_forked.set(true);
    world.start(1);
    world.run_until("condemned it", |world| world.nodes[0].disk.state().condemned.is_some());
}

/// Node 0 has committed 60 writes, and its table has only the first `flushed`. The others have then
/// logged 30 in an earlier term, and are now led in a later one. So until the leader names an
/// entry of that last term, all that it names could be before node 0's last commit in one log.
fn assert_keeps_a_fork_in_a_later_term(flushed: u64) {
    let mut world = World::new(1, SHAPE, 64 << 20);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    let restart = |world: &mut World, node: usize| {
        world.kill(&[node]);
        world.start(node);
        world.run_for(5000);
    };
    let header = |world: &World, node: usize| world.nodes[node].disk.header(JOURNALS).unwrap();
    world.run_for(1000);
    let disk = world.nodes[1].disk.clone();
    let durable = disk.state().durable.clone();
    let marks = disk.state().marks.clone();
    world.kill(&[2]);
    restart(&mut world, 0);
    for sequence in 1..=60 {
        call(&mut world, &[0, 1], append(sequence)).unwrap();
        if sequence == flushed {
            restart(&mut world, 0);
        }
    }
    world.run_for(300);
    world.kill(&[0, 1]);
    let own = header(&world, 0);

    disk.state().durable = durable;
    disk.state().marks = marks;
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    // They are long, so that the leader needs several messages for them.
    for sequence in (1..=30).map(Sequence) {
        let write = JournalRequest::Append { sequence, entry: incompressible(200 << 10) };
        call(&mut world, &[1, 2], Request::Journal(Tenure(1), write)).unwrap();
    }
    assert!(header(&world, 1).last < own.committed);
    while header(&world, 1).last < own.last {
        let leader = header(&world, 1).hard_state().leadership().unwrap().node_id;
        restart(&mut world, leader.into());
    }

    // The other groups have forked too, and node 0 may win their elections.
    world.nodes.iter().for_each(|node| node.may_stop_a_replica.set(true));
    world.start(0);
    world.run_for(5000);
    assert_eq!(header(&world, 0).last, own.last, "some of its history was erased");
    assert_eq!(world.status(0).unwrap().groups[1].phase, Phase::Stopped);
}

#[test]
fn a_leader_that_probes_a_forked_log_truncates_no_committed_entry() {
    assert_keeps_a_fork_in_a_later_term(0);
}

#[test]
fn a_forked_log_takes_no_entry_of_an_earlier_term_after_its_own() {
    assert_keeps_a_fork_in_a_later_term(12);
}
