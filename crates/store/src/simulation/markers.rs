//! Scripts in which a node comes back with an old disk, and a marker that is just as old.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence};

use super::scripts::{append, call, settled};
use super::world::World;

/// Only nodes 0 and 1 take a write. Then all stop, and node 1 is put back as it was before that.
fn forget_a_write(has_restarted_since: bool) -> World {
    let mut world = settled();
    if has_restarted_since {
        world.kill(&[1]);
    }
    let disk = world.nodes[1].disk.clone();
    let durable = disk.state().durable.clone();
    let marks = disk.state().marks.clone();
    world.start(1);
    world.run_for(1000);
    world.kill(&[2]);
    call(&mut world, &[0, 1], append(1)).unwrap();
    world.kill(&[0, 1]);
    disk.state().durable = durable;
    disk.state().marks = marks;
    world
}

/// `None` if no answer comes.
fn has_the_write(world: &mut World) -> Option<bool> {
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

/// To nodes 1 and 2, all is just as if node 1 had crashed when the copy was made.
#[test]
#[should_panic(expected = "known issue")]
fn a_copy_of_a_running_node_loses_no_write_though_all_who_know_better_are_down() {
    let mut world = forget_a_write(false);
    [1, 2].into_iter().for_each(|node| world.start(node));
    assert_ne!(has_the_write(&mut world), Some(false), "known issue: its marker is believed");
}
