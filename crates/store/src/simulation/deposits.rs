//! Scripts in which a node stops cleanly while node 2 is dead, and the usual faults amid such stops.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::disk::Durable;
use super::faults::{Run, Story};
use super::markers::has_the_write;
use super::scripts::{append, call, settled};
use super::world::World;
use crate::status::{NodeStatus, Phase};

pub(super) fn reboot(world: &mut World, node: usize) {
    world.nodes[node].disk.state().marks.clear();
    world.start(node);
}

fn copy_of(world: &World, node: usize) -> Durable {
    world.nodes[node].disk.state().durable.clone()
}

fn assert_journals_never_vote(world: &mut World, node: usize) {
    for _ in 0..800 {
        world.run_for(10);
        assert!(world.status(node).is_none_or(|it| it.groups[1].phase == Phase::Waiting));
    }
}

/// A bare majority is left, and one of it stops, and comes back with any disk that it ever stopped with.
pub(super) fn run(seed: u64) -> Story {
    let (mut run, mut random) = (Run::start(seed, 0), SmallRng::seed_from_u64(!seed));
    let mut nodes = Vec::from_iter(0..run.world.nodes.len());
    let mut copies = Vec::from_iter(nodes.iter().map(|node| copy_of(&run.world, *node)));
    let mut reached = Vec::new();
    for _ in 0..4 {
        nodes.shuffle(&mut random);
        let (node, dead) = (nodes[0], &nodes[run.world.shape.majority()..]);
        run.world.cut_power(dead);
        run.pass_time();
        run.world.nodes[node].parting.notify_waiters();
        run.world.run_for(random.random_range(1000..3000));
        run.world.cut_power(&[node]);
        let older = std::mem::replace(&mut copies[node], copy_of(&run.world, node));
        if random.random_ratio(1, 3) {
            run.world.nodes[node].disk.state().durable = older;
        }
        reboot(&mut run.world, node);
        run.world.run_for(random.random_range(0..8000));
        let is_back = run.world.status(node).as_ref().is_some_and(NodeStatus::is_ready);
        reached.extend(is_back.then_some("a rebooted node served beside a dead one"));
        run.mend(&nodes);
        run.world.run_for(100);
        run.world.run_until("became ready", World::is_ready);
    }
    run.audit(seed);
    Story { reached: reached.into_iter().collect(), ..run.into_story() }
}

#[test]
fn with_one_node_dead_either_other_can_be_rebooted_again_and_again() {
    let mut world = settled();
    world.cut_power(&[2]);
    call(&mut world, &[0, 1], append(1)).unwrap();
    let incarnation = copy_of(&world, 0).placement.incarnation;
    for node in [0, 1, 1, 0] {
        world.stop_cleanly(node);
        reboot(&mut world, node);
        world.run_until("served", |world| {
            world.statuses().filter(NodeStatus::is_ready).count() == 2
        });
        assert_eq!(has_the_write(&mut world), Some(true));
    }
    assert_eq!(copy_of(&world, 0).placement.incarnation, incarnation);
}

#[test]
fn nobody_vouches_for_an_old_or_empty_disk() {
    for is_empty in [false, true] {
        let mut world = settled();
        world.cut_power(&[2]);
        let old = if is_empty { Durable::default() } else { copy_of(&world, 1) };
        call(&mut world, &[0, 1], append(1)).unwrap();
        world.stop_cleanly(1);
        world.nodes[1].disk.state().durable = old;
        reboot(&mut world, 1);
        assert_journals_never_vote(&mut world, 1);
    }
}

#[test]
fn a_deposit_vouches_only_once() {
    let mut world = settled();
    world.cut_power(&[2]);
    world.stop_cleanly(1);
    let mut old = copy_of(&world, 1);
    reboot(&mut world, 1);
    world.run_for(8000);
    call(&mut world, &[0, 1], append(1)).unwrap();
    world.cut_power(&[1]);
    // Or the boot that it lacks would give it away too.
    old.placement = copy_of(&world, 1).placement;
    world.nodes[1].disk.state().durable = old;
    reboot(&mut world, 1);
    assert_journals_never_vote(&mut world, 1);
}

/// If nodes 1 and 2 took a write, node 0 would later vouch for a copy that lacks it.
#[test]
fn a_marker_waits_for_the_holder_of_its_deposit_and_only_at_the_next_start() {
    let mut world = settled();
    world.cut_power(&[2]);
    world.stop_cleanly(1);
    super::scripts::isolate(&mut world, 0);
    [1, 2].into_iter().for_each(|node| world.start(node));
    assert_journals_never_vote(&mut world, 1);
    assert_eq!(world.status(1).unwrap().awaiting(), [0].into());
    world.heal();
    world.run_until("became ready", World::is_ready);
    world.kill(&[0, 1]);
    world.start(1);
    world.run_for(5000);
    call(&mut world, &[1, 2], append(1)).unwrap();
}

#[test]
fn after_the_whole_store_is_stopped_in_turn_any_majority_starts_on_its_markers() {
    let mut world = settled();
    (0..3).for_each(|node| world.stop_cleanly(node));
    (0..2).for_each(|node| world.start(node));
    world.run_for(5000);
    call(&mut world, &[0, 1], append(1)).unwrap();
}

#[test]
fn a_marker_waits_for_no_holder_that_has_seen_the_dead_node_return() {
    let mut world = settled();
    world.cut_power(&[2]);
    world.stop_cleanly(1);
    world.start(2);
    world.run_for(5000);
    super::scripts::isolate(&mut world, 0);
    world.start(1);
    world.run_for(8000);
    call(&mut world, &[1, 2], append(1)).unwrap();

    // What node 2 was told says nothing of the next deposit.
    world.heal();
    world.run_until("became ready", World::is_ready);
    super::scripts::isolate(&mut world, 2);
    world.stop_cleanly(1);
    world.heal();
    super::scripts::isolate(&mut world, 0);
    world.start(1);
    assert_journals_never_vote(&mut world, 1);
}

fn lose_the_holder() -> World {
    let mut world = deposited();
    world.kill(&[0]);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(8000);
    world
}

#[test]
#[should_panic(expected = "known issue")]
fn two_markers_serve_though_a_holder_dies_before_the_dead_node_returns() {
    let found = has_the_write(&mut lose_the_holder());
    assert_eq!(found, Some(true), "known issue: they wait for the holder");
}

#[test]
fn going_on_without_a_holder_loses_nothing() {
    let mut world = lose_the_holder();
    world.add_client(async |client| drop(client.go_on_without(0).await));
    world.run_for(10_000);
    assert_eq!(has_the_write(&mut world), Some(true));
}

fn assert_two_serve(world: &mut World) {
    let is_ready = |world: &World, node| world.status(node).is_some_and(|it| it.is_ready());
    world.run_until("served", |world| is_ready(world, 0) && is_ready(world, 1));
    assert_eq!(has_the_write(world), Some(true));
}

#[test]
fn a_node_can_be_rebooted_beside_a_log_that_hangs_even_if_that_is_idle_or_then_stopped() {
    for (is_idle, is_stopped) in [(false, false), (true, false), (false, true)] {
        let mut world = settled();
        call(&mut world, &[0, 1], append(1)).unwrap();
        world.run_for(3000);
        world.nodes[2].disk.state().sync_ms_max = 1 << 40;
        if !is_idle {
            call(&mut world, &[0, 1], append(2)).unwrap();
            call(&mut world, &[0, 1], super::scripts::claim(1)).unwrap();
        }
        if is_stopped {
            world.nodes[2].parting.notify_waiters();
            world.run_for(500);
        }
        world.stop_cleanly(1);
        world.run_for(3000);
        reboot(&mut world, 1);
        assert_two_serve(&mut world);
    }
}

#[test]
fn a_node_can_be_rebooted_beside_one_that_cannot_save_its_placement_map() {
    let mut world = settled();
    call(&mut world, &[0, 1], append(1)).unwrap();
    world.run_for(3000);
    let _hung = world.nodes[2].saving_placement.borrow().clone().try_lock_owned().unwrap();
    world.stop_cleanly(1);
    reboot(&mut world, 1);
    assert_two_serve(&mut world);
}

/// Node 0 holds a deposit of node 1's, and node 2 is dead.
fn deposited() -> World {
    let mut world = settled();
    world.cut_power(&[2]);
    call(&mut world, &[0, 1], append(1)).unwrap();
    world.stop_cleanly(1);
    world
}

#[test]
fn a_deposit_outlasts_restarts_of_its_holder() {
    let mut world = deposited();
    world.kill(&[0]);
    world.start(0);
    world.run_for(3000);
    world.stop_cleanly(0);
    reboot(&mut world, 1);
    world.start(0);
    assert_two_serve(&mut world);
}

#[test]
fn a_rebooted_node_may_crash_at_any_moment_of_its_start() {
    for ms in (0..4000).step_by(130) {
        let mut world = deposited();
        reboot(&mut world, 1);
        world.run_for(ms);
        world.kill(&[1]);
        world.start(1);
        assert_two_serve(&mut world);
    }
}

#[test]
fn a_node_has_its_marker_back_before_its_deposit_is_gone() {
    let mut world = deposited();
    reboot(&mut world, 1);
    for _ in 0..6000 {
        world.run_for(1);
        let held = world.nodes[0].disk.state().notes.held.clone();
        let marks = world.nodes[1].disk.state().marks.clone();
        assert!(world.shape.groups().all(|it| !held[&it].is_empty() || marks.contains_key(&it)));
    }
    assert_two_serve(&mut world);
}

#[test]
fn a_start_on_an_empty_folder_does_not_use_a_deposit_up() {
    let mut world = deposited();
    world.nodes[1].disk.state().durable = Durable::default();
    reboot(&mut world, 1);
    assert_journals_never_vote(&mut world, 1);
    let held = world.nodes[0].disk.state().notes.held.clone();
    assert!(world.shape.groups().all(|group| held[&group].contains_key(&1)));
}

/// The holder comes back, with its own disk, to a marker that it left before the deposit was used.
#[test]
fn a_deposit_in_a_marker_that_missed_a_boot_vouches_for_nothing() {
    let mut world = deposited();
    let (mut old, notes) = (copy_of(&world, 1), world.nodes[0].disk.state().notes.clone());
    world.kill(&[0]);
    [0, 1].into_iter().for_each(|node| world.start(node));
    assert_two_serve(&mut world);
    call(&mut world, &[0, 1], append(2)).unwrap();
    world.kill(&[0, 1]);
    old.placement = copy_of(&world, 1).placement;
    world.nodes[1].disk.state().durable = old;
    world.nodes[0].disk.state().notes = notes;
    world.start(0);
    reboot(&mut world, 1);
    assert_journals_never_vote(&mut world, 1);
}

#[test]
fn word_of_a_release_outlasts_a_restart() {
    let mut world = deposited();
    world.start(2);
    world.run_for(5000);
    world.kill(&[0, 2]);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(8000);
    assert_eq!(has_the_write(&mut world), Some(true));
}
