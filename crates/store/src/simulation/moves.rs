//! The same faults, while an operator who keeps changing their mind moves replicas about.
//!
//! The initial nodes and the clients are told only of the initial nodes. In the end some nodes
//! are removed and stopped for good, and all that was ever known must be on the rest.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::disk::Durable;
use super::faults::{FAULTS, Run, Story};
use super::world::World;
use crate::client::Client;
use crate::shape::NodeIndex;
use crate::status::Phase;

pub(super) const JOINERS: NodeIndex = 3;
/// A seed that draws that many, for the scripts.
pub(super) const THREE_REPLICAS: u64 = 1;

pub(super) fn run(seed: u64) -> Story {
    rearrange_amid_faults(Run::start(seed, JOINERS), seed)
}

/// Here it is always the leader that moves, and no disk may be lost.
pub(super) fn run_unreplicated(seed: u64) -> Story {
    rearrange_amid_faults(Run::with_replicas(seed, SmallRng::seed_from_u64(seed), 1, JOINERS), seed)
}

fn rearrange_amid_faults(mut run: Run, seed: u64) -> Story {
    let (count, replicas) = (run.world.nodes.len(), usize::from(run.world.shape.replicas));
    let (is_over, mut random) = (Rc::new(Cell::new(false)), SmallRng::seed_from_u64(!seed));
    let (kept, removed) = choose(count, replicas, &mut random);
    let over = is_over.clone();
    let operator = run.world.add_client(async move |client| {
        while !over.get() {
            let (added, removed) = choose(count, replicas, &mut random);
            let patience = Duration::from_millis(random.random_range(0..3000));
            timeout(patience, client.rearrange(&added, &removed, drop)).await.ok();
            sleep(Duration::from_millis(20)).await;
        }
    });
    for _ in 0..2 * FAULTS {
        run.inject();
        run.pass_time();
    }
    is_over.set(true);
    run.mend(&(0..count).collect::<Vec<_>>());
    run.world.run_until("became ready", World::is_ready);
    while run.world.sim.is_host_running(run.world.names[operator].as_str()) {
        run.world.run_for(10);
    }

    rearrange(&mut run.world, &kept, &removed);
    run.world.kill(&removed.iter().copied().map(usize::from).collect::<Vec<_>>());
    let (knowledge, before) = (&run.knowledge, run.knowledge.borrow().replies.clone());
    run.world.run_until("served the first clients", |_| {
        before.iter().all(|(group, count)| knowledge.borrow().replies[group] > *count)
    });
    run.audit(seed);
    run.into_story()
}

/// Adds an operator who never stops, and returns its place in `names`.
pub(super) fn keep_moving(world: &mut World, seed: u64) -> usize {
    let (count, replicas) = (world.nodes.len(), usize::from(world.shape.replicas));
    let mut random = SmallRng::seed_from_u64(!seed);
    world.add_informed_client(async move |client| {
        loop {
            let (added, removed) = choose(count, replicas, &mut random);
            timeout(Duration::from_secs(3), client.rearrange(&added, &removed, drop)).await.ok();
            sleep(Duration::from_millis(20)).await;
        }
    });
    world.names.len() - 1
}

/// Nodes to keep, and nodes to do without.
pub(super) fn choose(count: usize, replicas: usize, random: &mut SmallRng) -> (Vec<u16>, Vec<u16>) {
    let mut kept: Vec<NodeIndex> = (0..).take(count).collect();
    kept.shuffle(random);
    let removed = kept.split_off(random.random_range(replicas..count));
    (kept, removed)
}

pub(super) fn rearrange(world: &mut World, added: &[NodeIndex], removed: &[NodeIndex]) {
    let (added, removed, moves) = (added.to_vec(), removed.to_vec(), Rc::new(Cell::new(Some(0))));
    let begun = moves.clone();
    world.add_informed_client(async move |client: Client| {
        let count = |progress| {
            if let crate::Progress::Moving { .. } = progress {
                begun.set(begun.get().map(|moves| moves + 1));
            }
        };
        client.rearrange(&added, &removed, count).await.unwrap();
        begun.set(None);
    });
    while let before @ Some(_) = moves.get() {
        world.run_until("moved a replica", |_| moves.get() != before);
    }
}

/// Node 2 misses everything, and then two more initial nodes forget it. Between them they
/// are the whole of the first membership, and only a newcomer knows that it is history.
#[test]
fn the_nodes_that_a_group_has_left_do_not_revive_it() {
    let mut run = Run::start(THREE_REPLICAS, JOINERS);
    assert_eq!(run.world.shape.replicas, 3);
    run.world.run_for(500);
    run.world.kill(&[2]);
    rearrange(&mut run.world, &[3, 4, 5], &[0, 1, 2]);
    run.world.run_for(1000);
    run.world.kill(&[0, 1, 3, 4, 5]);
    for node in 0..2 {
        let mut disk = run.world.nodes[node].disk.state();
        (disk.durable, disk.marks) = (Durable::default(), Default::default());
    }
    [3, 0, 1, 2].into_iter().for_each(|node| run.world.start(node));
    // The initial nodes hear from each other well before they hear from it.
    let initial_nodes = ["store-0", "store-1", "store-2"];
    initial_nodes.into_iter().for_each(|founder| run.world.sim.hold("store-3", founder));
    for step in 0..300 {
        if step == 50 {
            initial_nodes.into_iter().for_each(|founder| run.world.sim.release("store-3", founder));
        }
        run.world.run_for(10);
        let emptied = (0..2).filter_map(|node| run.world.status(node));
        assert!(
            emptied.flat_map(|status| status.groups).all(|group| group.phase == Phase::Waiting)
        );
    }
    run.mend(&[4, 5]);
    run.audit(0);
}

#[test]
fn a_replica_that_has_moved_away_is_erased_with_or_without_a_restart_and_can_come_back() {
    for restarts in [false, true] {
        let mut run = Run::start(THREE_REPLICAS, JOINERS);
        rearrange(&mut run.world, &[3], &[0]);
        run.world.run_until("heard", |world| world.status(0).unwrap().groups.is_empty());
        assert!(run.world.nodes[0].disk.state().durable.has_a_log());
        if restarts {
            run.world.kill(&[0]);
            run.world.start(0);
        }
        run.world.run_until("erased it", |world| !world.nodes[0].disk.state().durable.has_a_log());
        rearrange(&mut run.world, &[0], &[1]);
        run.world.kill(&[1, 2]);
        run.audit(0);
    }
}

#[test]
fn a_node_that_is_stopping_hands_over_every_group_and_takes_none_back() {
    let mut run = Run::start(THREE_REPLICAS, 0);
    let leads = |world: &World, node: usize| {
        let statuses = world.statuses().flat_map(|status| status.groups);
        statuses.filter(|group| group.leader.is_none_or(|leader| leader == node as u16)).count()
    };
    run.world.run_until("led a group", |world| world.is_ready() && leads(world, 0) > 0);
    run.world.nodes[0].stopping.notify_one();
    run.world.run_until("handed over", |world| leads(world, 0) == 0);
    run.world.run_for(5000);
    assert_eq!(leads(&run.world, 0), 0);
    run.audit(0);
}
