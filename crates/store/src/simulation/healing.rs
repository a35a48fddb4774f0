//! A store with its controller on: scripts, and the usual faults beside a second controller that errs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_protocol::overview::HealingActivity as Activity;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::faults::{FAULTS, Run, Story};
use super::moves::rearrange;
use super::world::World;
use crate::control::healing::controller::Controller;
use crate::control::healing::decide::{Action, decide};
use crate::control::healing::state::HealingConfig;
use crate::control::healing::survey::Liveness;
use crate::status::NodeStatus;

pub(super) const DELAY_MS: u64 = 3000;

pub(super) fn config(delay_ms: u64) -> HealingConfig {
    HealingConfig { replace_after: Some(Duration::from_millis(delay_ms)), ..Default::default() }
}

/// There is one letter for each node's zone, or `-` for none. The first three are the founders.
pub(super) fn start(seed: u64, zones: &'static str, config: HealingConfig) -> Run {
    Run::prepared(seed, SmallRng::seed_from_u64(seed), 3, zones.len() as u16 - 3, |world| {
        for (place, node) in world.nodes.iter().enumerate() {
            node.healing.set(config);
            node.zone.set(Some(&zones[place..=place]).filter(|zone| *zone != "-"));
        }
    })
}

pub(super) fn is(world: &World, activity: Activity) -> bool {
    world.statuses().any(|status| status.healing.is_some_and(|it| it.activity == activity))
}

/// In how many groups the nodes that are up count `node`, in any role.
pub(super) fn share_of(world: &World, node: usize) -> usize {
    let groups = world.statuses().flat_map(|status| status.groups);
    let had = groups.filter(|it| {
        [&it.replicas, &it.joining, &it.leaving].iter().any(|nodes| nodes.contains(&(node as u16)))
    });
    had.map(|group| group.name).collect::<std::collections::BTreeSet<_>>().len()
}

pub(super) fn heal_without(world: &mut World, node: usize) {
    world.cut_power(&[node]);
    while let share @ 1.. = share_of(world, node) {
        world.run_until("healed a group", |world| share_of(world, node) < share);
    }
}

pub(super) fn await_shares(world: &mut World, least: usize) {
    world.run_until("gave each its share", |world| {
        is(world, Activity::Idle) && world.statuses().all(|it| it.groups.len() >= least)
    });
}

fn pause(world: &mut World, length: Duration) {
    world.add_client(async move |client| client.pause_healing(length).await.unwrap());
    world.run_until("heard of it", |world| is(world, Activity::Paused) != length.is_zero());
}

pub(super) fn run(seed: u64) -> Story {
    let zones = ["abcabc", "-----"][seed as usize % 2];
    let split_above_bytes = if seed % 4 < 2 { u64::MAX } else { 1 << 10 };
    let config = HealingConfig { split_above_bytes, ..config(300) };
    let mut run = start(seed, zones, HealingConfig { split_above_bytes: u64::MAX, ..config });
    let (is_over, has_erred) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    let (over, erred, mut random) =
        (is_over.clone(), has_erred.clone(), SmallRng::seed_from_u64(!seed));
    let victim = random.random_range(0..zones.len());
    let rival = run.world.add_client(async move |client| {
        let mut rival = Controller::new(client, config);
        while !over.get() {
            let mut survey = rival.survey(0).await;
            let maligned = survey.nodes.values_mut().choose(&mut random).unwrap();
            let is_wrong = maligned.liveness == Liveness::Sound && random.random();
            if is_wrong {
                (maligned.liveness, maligned.is_excused) = (Liveness::Dead, random.random());
            }
            sleep(Duration::from_millis(random.random_range(0..400))).await;
            let Some(action) = decide(&survey).action else { continue };
            let is_a_move = matches!(action, Action::Place(..));
            erred.set(rival.act(&survey, action).await && is_wrong && is_a_move || erred.get());
        }
    });
    for round in 0..2 * FAULTS {
        if round % 8 < 5 {
            run.inject()
        } else {
            run.mend(&Vec::from_iter(0..zones.len()))
        }
        run.pass_time();
        for node in run.world.nodes.iter().filter(|node| node.zone.get().is_some()) {
            let map = node.disk.state().durable.placement.clone();
            for group in map.groups(run.world.shape) {
                let voters = map.membership(run.world.shape, group).voters;
                assert_eq!(
                    voters.iter().map(|node| 1 << (node % 3)).sum::<u8>(),
                    0b111,
                    "{voters:?}"
                );
            }
        }
    }
    is_over.set(true);
    run.heal_all(seed);
    while run.world.sim.is_host_running(run.world.names[rival].as_str()) {
        run.world.run_for(10);
    }
    heal_without(&mut run.world, victim);
    run.audit(!seed);
    let has_split = !run.world.nodes[0].disk.state().durable.placement.added.is_empty();
    run.reached = has_split.then_some("a group was split").into_iter().collect();
    run.reached.extend(has_erred.get().then_some("a live node was taken for dead"));
    run.into_story()
}

#[test]
fn nodes_die_for_good_until_three_remain_and_a_reboot_of_those_serves_by_itself() {
    let mut run = start(1, "------", config(DELAY_MS));
    // The first has had no replica yet.
    run.world.cut_power(&[5]);
    [0, 1].into_iter().for_each(|node| heal_without(&mut run.world, node));
    run.world.cut_power(&[2, 3, 4]);
    for node in 2..5 {
        run.world.nodes[node].disk.state().marks.clear();
        run.world.start(node);
    }
    run.audit(0);
    run.world.run_until("became ready", |world| world.statuses().all(|it| it.is_ready()));
    run.world.cut_power(&[2]);
    run.world.run_until("said that it is stuck", |world| is(world, Activity::Stuck));
    run.audit(1);
}

#[test]
fn healing_begins_soon_after_its_delay_and_a_node_that_returns_is_given_a_share_again() {
    let mut run = start(1, "----", config(DELAY_MS));
    await_shares(&mut run.world, 3);
    run.world.cut_power(&[0]);
    run.world.run_for(DELAY_MS);
    assert_eq!(share_of(&run.world, 0), 3);
    run.world.run_for(10_000);
    assert!(share_of(&run.world, 0) < 3);
    heal_without(&mut run.world, 0);
    run.world.start(0);
    run.world.run_until("heard", |world| world.status(0).is_some_and(|it| it.groups.is_empty()));
    await_shares(&mut run.world, 3);
    run.audit(0);
}

/// Node 0 has the controller.
#[test]
fn a_node_whose_log_hangs_is_replaced_though_it_answers() {
    for node in [0, 1] {
        let mut run = start(1, "----", config(DELAY_MS));
        await_shares(&mut run.world, 3);
        run.world.nodes[node].disk.state().entry_ms = 1_000_000;
        run.world.run_for(25_000);
        assert_eq!(share_of(&run.world, node), 3);
        let counted = |world: &World| {
            let others = world.statuses().filter(|it| usize::from(it.index) != node);
            let groups = others.flat_map(|it| it.groups);
            groups.filter(|it| it.replicas.contains(&(node as u16))).count()
        };
        while let count @ 1.. = counted(&run.world) {
            run.world.run_until("healed a group", |world| counted(world) < count);
        }
        assert!(!run.world.status(node).unwrap().is_ready());
        run.audit(0);
    }
}

#[test]
fn a_node_that_only_the_controller_cannot_hear_is_not_replaced() {
    let mut run = start(1, "----", config(DELAY_MS));
    await_shares(&mut run.world, 3);
    run.world.run_for(5000);
    let controls = |status: &NodeStatus| status.healing.is_some();
    let controller = usize::from(run.world.statuses().find(controls).unwrap().index);
    let other = (controller + 1) % 4;
    run.world.cut(controller, other);
    run.world.run_for(4 * DELAY_MS);
    assert_eq!(share_of(&run.world, other), 3);
}

#[test]
fn a_pause_outlasts_a_restart_and_ends_when_it_is_lifted_or_runs_out() {
    for length in [Duration::MAX, Duration::from_secs(20)] {
        let mut run = start(1, "----", config(DELAY_MS));
        pause(&mut run.world, length);
        run.world.kill(&[0, 1, 2, 3]);
        (1..4).for_each(|node| run.world.start(node));
        run.world.run_for(4 * DELAY_MS);
        assert_eq!(share_of(&run.world, 3), 0);
        if length == Duration::MAX {
            pause(&mut run.world, Duration::ZERO);
        }
        heal_without(&mut run.world, 0);
    }
}

#[test]
fn the_controller_stands_back_for_a_command_and_gives_a_removed_node_nothing() {
    let mut run = start(1, "-----", config(300));
    run.world.run_until("began a move", |world| is(world, Activity::Balancing));
    rearrange(&mut run.world, &[3], &[0, 4]);
    run.world.run_until("stood back", |world| is(world, Activity::Waiting));
    run.world.cut_power(&[1]);
    run.world.run_until("said that it is stuck", |world| is(world, Activity::Stuck));
    assert_eq!([0, 4].map(|node| share_of(&run.world, node)), [0, 0]);
}

#[test]
fn a_move_that_was_chosen_for_an_earlier_membership_is_refused() {
    let mut run = start(1, "-----", HealingConfig { replace_after: None, ..Default::default() });
    let outcomes = Rc::new(Cell::new(None));
    let slot = outcomes.clone();
    run.world.add_informed_client(async move |client| {
        let mut controller = Controller::new(client, config(DELAY_MS));
        let survey = controller.survey(0).await;
        let place = |nodes: [u16; 3]| Action::Place(crate::shape::Group::Meta, nodes.into());
        let first = controller.act(&survey, place([0, 1, 3])).await;
        slot.set(Some((first, controller.act(&survey, place([0, 2, 4])).await)));
    });
    run.world.run_until("tried both", |_| outcomes.get().is_some());
    assert_eq!(outcomes.get(), Some((true, false)));
}

/// The last command's desired placement has a node that has since died, and lacks its replacement.
#[test]
fn groups_split_as_they_grow_and_when_told_to_on_nodes_that_no_command_has_named() {
    for is_told in [false, true] {
        let split_above_bytes = if is_told { u64::MAX } else { 1 << 9 };
        let mut run = start(3, "----", HealingConfig { split_above_bytes, ..config(DELAY_MS) });
        rearrange(&mut run.world, &[], &[]);
        heal_without(&mut run.world, 0);
        if is_told {
            let wanted = crate::GroupCounts { journals: 1, records: 4 };
            run.world.add_client(async move |client| client.spread(wanted, drop).await.unwrap());
        }
        run.world.run_until("split both", |world| share_of(world, 3) >= 6);
        run.audit(0);
    }
}

#[test]
fn a_node_can_be_rebooted_cleanly_at_any_step_of_replacing_a_dead_one() {
    for seed in 0..16 {
        let (mut run, node) = (start(seed, "----", config(1000)), seed as usize % 2);
        let world = &mut run.world;
        world.cut_power(&[2]);
        world.run_until("began to heal", |world| is(world, Activity::Healing));
        world.run_for(seed * 130);
        world.stop_cleanly(node);
        world.run_for(1000);
        super::deposits::reboot(world, node);
        world.run_until(&format!("healed in seed {seed}"), |world| {
            share_of(world, 2) == 0 && is(world, Activity::Idle)
        });
    }
}
