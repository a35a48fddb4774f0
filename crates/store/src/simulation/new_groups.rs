//! Scripts in which a node is lost just as a group is added.

use leaseflow_protocol::store::Shard;

use super::deposits::reboot;
use super::scripts::settled;
use super::world::World;
use crate::command::SplitStep;
use crate::shape::Group;
use crate::status::{GroupStatus, Phase};

const CHILD: Group = Group::Records(Shard(1));

fn add_child(world: &mut World) {
    world.add_client(async |client| {
        let step = SplitStep::CreateChild(CHILD, [0, 1, 2].into());
        while client.take(Group::Records(Shard(0)), step.clone()).await.is_err() {}
    });
}

fn child_at(world: &World, node: usize) -> Option<GroupStatus> {
    world.status(node)?.groups.into_iter().find(|group| group.name == CHILD.to_string())
}

fn await_service(world: &mut World, nodes: [usize; 2]) {
    let serves = |it: GroupStatus| {
        it.phase == Phase::Voting && it.leader.is_some_and(|it| nodes.contains(&it.into()))
    };
    world.run_until("served", |world| {
        nodes.iter().all(|node| child_at(world, *node).is_some_and(serves))
    });
}

#[test]
fn a_new_group_starts_though_one_of_its_nodes_dies_at_any_moment() {
    for ms in (0..300).step_by(15) {
        let mut world = settled();
        add_child(&mut world);
        world.run_for(ms);
        world.cut_power(&[2]);
        await_service(&mut world, [0, 1]);
    }
}

#[test]
fn a_node_that_missed_a_new_group_makes_a_majority_of_it_on_its_marker() {
    let mut world = settled();
    world.kill(&[2]);
    add_child(&mut world);
    await_service(&mut world, [0, 1]);
    world.run_for(3000);
    world.kill(&[0]);
    world.start(2);
    await_service(&mut world, [1, 2]);
}

/// With node 2, which never heard of the group, it would begin the group again.
#[test]
fn a_disk_from_before_a_group_does_not_pass_for_new_to_it() {
    let mut world = settled();
    let old = world.nodes[1].disk.state().durable.clone();
    world.kill(&[2]);
    add_child(&mut world);
    await_service(&mut world, [0, 1]);
    world.kill(&[1]);
    world.nodes[1].disk.state().durable = old;
    // Node 0 tells them of the group, and gives no report.
    world.nodes[0].disk.state().sync_ms_max = 1 << 40;
    add_child(&mut world);
    world.run_for(100);
    reboot(&mut world, 1);
    world.start(2);
    world.run_for(10_000);
    assert_eq!(child_at(&world, 1).unwrap().phase, Phase::Waiting);
}

#[test]
fn a_node_can_be_rebooted_while_a_new_group_waits_for_a_dead_founder() {
    for ms in [500, 1500, 2500, 3500] {
        let mut world = settled();
        world.kill(&[2]);
        add_child(&mut world);
        world.run_until("began a founding", |world| child_at(world, 1).is_some());
        world.run_for(ms);
        world.stop_cleanly(1);
        reboot(&mut world, 1);
        await_service(&mut world, [0, 1]);
    }
}
