//! Scripts in which operators' commands meet each other, or dead nodes.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use leaseflow_protocol::store::Unavailable;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::faults::Run;
use super::moves::{JOINERS, THREE_REPLICAS, rearrange};
use super::scripts::SHAPE;
use super::world::{World, directory};
use crate::control::placement::PlacementMap;
use crate::shape::NodeIndex;
use crate::{Client, GroupCounts, Progress};

const NEWCOMERS: &[NodeIndex] = &[3, 4, 5];
const MORE_GROUPS: GroupCounts = GroupCounts { journals: 4, records: 4 };

fn six_nodes() -> World {
    let mut world = World::with_joiners(1, SHAPE, 1 << 20, JOINERS);
    world.run_until("started", World::is_ready);
    world
}

pub(super) fn play(world: &mut World, script: impl AsyncFnOnce(Client) + 'static) {
    let is_over = Rc::new(Cell::new(false));
    let over = is_over.clone();
    world.add_informed_client(async move |client| {
        script(client).await;
        over.set(true);
    });
    world.run_until("ended the script", |_| is_over.get());
    world.run_for(1500);
}

/// Suspends `command` at its first report, for as long as it takes to remove the newcomers.
async fn interrupt_to_remove(
    command: impl AsyncFnOnce(&dyn Fn(Progress)) -> Result<(), Unavailable>,
) -> Result<(), Unavailable> {
    let reported = Notify::new();
    let report = |_| reported.notify_one();
    let mut running = pin!(command(&report));
    let first = select(&mut running, Box::pin(reported.notified())).await;
    assert!(matches!(first, Either::Right(_)), "it had nothing to do");
    sleep(Duration::from_secs(1)).await;
    Client::over(directory(SHAPE)).rearrange(&[], NEWCOMERS, drop).await.unwrap();
    running.await
}

fn assert_empty(world: &World, nodes: &[NodeIndex]) {
    for group in world.statuses().flat_map(|status| status.groups) {
        let mut members = group.replicas.iter().chain(&group.joining).chain(&group.leaving);
        assert!(!members.any(|node| nodes.contains(node)), "a removed node has {group:?}");
    }
}

#[test]
fn a_spread_that_is_under_way_puts_no_group_on_a_node_that_was_removed_meanwhile() {
    let mut world = six_nodes();
    rearrange(&mut world, NEWCOMERS, &[]);
    play(&mut world, async |client| {
        interrupt_to_remove(async |report| client.spread(MORE_GROUPS, report).await).await.ok();
        client.spread(MORE_GROUPS, drop).await.unwrap();
    });
    assert_empty(&world, NEWCOMERS);
}

#[test]
fn a_spread_that_begins_amid_a_removal_keeps_off_those_nodes() {
    let mut world = six_nodes();
    rearrange(&mut world, NEWCOMERS, &[]);
    play(&mut world, async |client| {
        let reported = Notify::new();
        let removing = client.rearrange(&[], NEWCOMERS, |_| reported.notify_one());
        select(Box::pin(removing), Box::pin(reported.notified())).await;
        Client::over(directory(SHAPE)).spread(MORE_GROUPS, drop).await.unwrap();
    });
    for group in world.statuses().skip(3).flat_map(|status| status.groups) {
        let is_old = SHAPE.groups().any(|old| old.to_string() == group.name);
        assert!(is_old, "a node that is being removed was given {}", group.name);
    }
}

#[test]
fn of_two_commands_with_opposed_aims_the_later_wins_and_the_earlier_says_so() {
    let mut world = six_nodes();
    play(&mut world, async |client| {
        let adding =
            interrupt_to_remove(async |report| client.rearrange(NEWCOMERS, &[], report).await);
        assert!(adding.await.unwrap_err().0.contains("has taken over"));
    });
    assert_empty(&world, NEWCOMERS);
}

#[test]
fn a_command_that_was_paused_as_it_began_refills_no_node_that_was_removed_meanwhile() {
    let mut world = six_nodes();
    rearrange(&mut world, NEWCOMERS, &[]);
    // That a node is down is reported just before a command makes its desired placement known.
    world.kill(&[5]);
    play(&mut world, async |client| {
        interrupt_to_remove(async |report| client.rearrange(&[], &[0], report).await).await.ok();
        client.spread(MORE_GROUPS, drop).await.ok();
    });
    assert_empty(&world, NEWCOMERS);
}

#[test]
fn a_spread_keeps_off_removed_nodes_though_a_stopped_command_left_them_in_its_aim() {
    let mut world = six_nodes();
    rearrange(&mut world, NEWCOMERS, &[]);
    play(&mut world, async |client| {
        let stopped = directory(SHAPE);
        stopped.survey().await;
        let desired = stopped.placement().desired.followed_by((0..5).collect());
        client.rearrange(&[], NEWCOMERS, drop).await.unwrap();
        stopped.learn(PlacementMap { desired: desired.clone(), ..PlacementMap::default() });
        stopped.survey().await;
        assert_eq!(stopped.placement().desired, desired, "the stale aim must win the tie");
        client.spread(MORE_GROUPS, drop).await.unwrap();
    });
    assert_empty(&world, NEWCOMERS);
}

#[test]
fn a_spread_goes_on_after_a_command_that_was_to_bring_a_removed_node_back_is_stopped() {
    let mut world = six_nodes();
    rearrange(&mut world, NEWCOMERS, &[]);
    rearrange(&mut world, &[], NEWCOMERS);
    play(&mut world, async |client| {
        let stopped = directory(SHAPE);
        stopped.survey().await;
        let desired = stopped.placement().desired.followed_by([1, 2, 3].into());
        stopped.learn(PlacementMap { desired, dismissed: [0].into(), ..PlacementMap::default() });
        stopped.survey().await;
        client.spread(MORE_GROUPS, drop).await.unwrap();
    });
    assert_empty(&world, NEWCOMERS);
}

#[test]
fn a_node_whose_disk_hangs_holds_up_no_command() {
    let mut world = six_nodes();
    world.run_for(3000);
    let hang = |node: usize| world.nodes[node].saving_placement.borrow().clone().try_lock_owned();
    let _hung = [1, 4].map(|node| hang(node).unwrap());
    play(&mut world, async |client| {
        let mut reports = Vec::new();
        client.rearrange(&[3], &[2], |progress| reports.push(progress)).await.unwrap();
        assert!(reports.contains(&Progress::Down(1)), "{reports:?}");
        let refusal = client.rearrange(&[4], &[], |_| ()).await.unwrap_err();
        assert!(refusal.0.contains("node 4"), "{refusal}");
    });
    assert!(world.status(2).unwrap().groups.is_empty());
}

#[test]
fn nor_does_a_leader_that_cannot_save_the_aim() {
    for node in 0..3 {
        let mut world = six_nodes();
        world.run_for(3000);
        let saving = world.nodes[usize::from(node)].saving_placement.borrow().clone();
        let _hung = saving.try_lock_owned().unwrap();
        play(&mut world, async move |client| client.rearrange(&[3], &[node], drop).await.unwrap());
    }
}

/// It saves the desired placement, and its followers commit without it. Node 0 leads the membership service.
#[test]
fn nor_does_a_leader_whose_log_hangs() {
    for (node, removed) in [(0, &[0][..]), (0, &[1]), (1, &[0]), (1, &[])] {
        let mut world = six_nodes();
        world.run_for(3000);
        world.nodes[node].disk.state().entry_ms = 1_000_000;
        rearrange(&mut world, &[3], removed);
    }
}

/// Gives whether `command` succeeds within that many seconds.
pub(super) fn ends_within(
    world: &mut World,
    seconds: usize,
    command: impl AsyncFnOnce(Client) -> Result<(), Unavailable> + 'static,
) -> bool {
    let is_over = Rc::new(Cell::new(false));
    let over = is_over.clone();
    world.add_informed_client(async move |client| over.set(command(client).await.is_ok()));
    (0..seconds).any(|_| {
        world.run_for(1000);
        is_over.get()
    })
}

#[test]
fn no_leader_gives_way_to_one_whose_log_is_as_slow() {
    let mut world = six_nodes();
    world.run_for(3000);
    world.nodes.iter().for_each(|node| node.disk.state().entry_ms = 2500);
    world.run_for(1000);
    let replace = async |client: Client| client.rearrange(&[3], &[0], drop).await;
    assert!(ends_within(&mut world, 150, replace), "leaders keep changing");
}

#[test]
fn a_move_ends_though_the_load_keeps_every_disk_busy() {
    let mut run = Run::start(THREE_REPLICAS, JOINERS);
    run.world.run_for(3000);
    run.world.nodes.iter().for_each(|node| node.disk.state().entry_ms = 700);
    let replace = async |client: Client| client.rearrange(&[3], &[0], drop).await;
    assert!(ends_within(&mut run.world, 300, replace), "the newcomer stays behind");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_hung_node_is_replaced_though_another_cannot_keep_up() {
    let mut run = Run::start(THREE_REPLICAS, JOINERS);
    run.world.run_for(3000);
    run.world.nodes[1].disk.state().entry_ms = 150;
    run.world.nodes[2].disk.state().entry_ms = 1_000_000;
    run.world.run_for(1000);
    let replace = async |client: Client| client.rearrange(&[3], &[2], drop).await;
    assert!(ends_within(&mut run.world, 120, replace), "known issue: journals swamp the slow log");
}

#[test]
fn a_spread_refuses_a_node_whose_log_hangs() {
    let mut run = Run::start(THREE_REPLICAS, JOINERS);
    run.world.nodes[2].disk.state().entry_ms = 1_000_000;
    run.world.run_for(3000);
    play(&mut run.world, async |client| {
        let refusal = client.spread(MORE_GROUPS, |_| panic!("it began")).await.unwrap_err();
        assert!(refusal.0.contains("node 2"), "{refusal}");
        client.rearrange(&[3], &[2], drop).await.unwrap();
        client.spread(MORE_GROUPS, drop).await.unwrap();
    });
}

/// Nothing is written until the spread begins, so the node passes for sound.
#[test]
fn a_spread_ends_though_a_log_hangs_once_it_has_begun() {
    let mut world = six_nodes();
    world.run_for(3000);
    world.nodes[2].disk.state().entry_ms = 1_000_000;
    let spread = async |client: Client| client.spread(MORE_GROUPS, drop).await;
    assert!(ends_within(&mut world, 90, spread));
}

/// Node 1 has not heard every node since it lost its notes, so it cannot tell that a group is new.
#[test]
fn a_spread_names_a_node_whose_log_hangs_once_it_has_begun() {
    let mut world = six_nodes();
    world.run_for(3000);
    world.kill(&[1, 5]);
    world.nodes[1].disk.state().notes = Default::default();
    world.start(1);
    world.run_for(8000);
    world.nodes[2].disk.state().entry_ms = 1_000_000;
    let (is_named, is_over) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    let (named, over) = (is_named.clone(), is_over.clone());
    world.add_informed_client(async move |client| {
        let report = |progress: Progress| {
            named.set(named.get() || progress.to_string().contains("from store node 2;"));
        };
        client.spread(MORE_GROUPS, report).await.unwrap();
        over.set(true);
    });
    world.run_until("named the node", |_| is_named.get());
    world.kill(&[2]);
    world.nodes[2].disk.state().entry_ms = 0;
    [2, 5].into_iter().for_each(|node| world.start(node));
    world.run_until("ended the command", |_| is_over.get());
}

#[test]
fn no_leader_gives_way_to_one_that_cannot_save_either() {
    let mut world = six_nodes();
    world.run_for(3000);
    let (has_begun, is_over) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    let (begun, over) = (has_begun.clone(), is_over.clone());
    world.add_informed_client(async move |client| {
        client.rearrange(&[3], &[2], |_| begun.set(true)).await.unwrap();
        over.set(true);
    });
    world.run_until("begun a move", |_| has_begun.get());
    let savings = world.nodes.iter().map(|node| node.saving_placement.borrow().clone());
    let hung: Vec<_> = savings.map(|saving| saving.try_lock_owned().unwrap()).collect();
    let terms = |world: &World| -> Vec<u64> {
        world.status(1).unwrap().groups.iter().map(|group| group.term).collect()
    };
    let before = terms(&world);
    world.run_for(10_000);
    assert_eq!(terms(&world), before, "leaders keep changing");
    drop(hung);
    world.run_until("ended the command", |_| is_over.get());
}

#[test]
fn two_dead_nodes_of_five_are_replaced_in_turn() {
    let mut run = Run::with_replicas(1, SmallRng::seed_from_u64(1), 5, 2);
    run.world.kill(&[3, 4]);
    rearrange(&mut run.world, &[5], &[3]);
    rearrange(&mut run.world, &[6], &[4]);
    run.world.run_for(1500);
    assert_empty(&run.world, &[3, 4]);
    run.audit(0);
}

#[test]
fn a_removal_that_only_a_dead_node_has_room_for_is_refused() {
    let mut world = six_nodes();
    rearrange(&mut world, &[3], &[]);
    world.kill(&[3]);
    play(&mut world, async |client| {
        // Of three groups on four nodes, one is on nodes 0, 1 and 2.
        let refusal = client.rearrange(&[], &[0], |_| panic!("it began")).await.unwrap_err();
        assert!(refusal.0.contains("start that node"), "{refusal}");
    });
}

#[test]
fn no_replica_is_moved_into_the_zone_of_one_that_is_down() {
    let mut world = six_nodes();
    world.kill(&[0, 1, 2, 3, 4, 5]);
    for (node, zone) in ["a", "b", "c", "b", "c", "c"].into_iter().enumerate() {
        world.nodes[node].zone.set(Some(zone));
        world.start(node);
    }
    world.run_for(3000);
    world.kill(&[2]);
    rearrange(&mut world, &[3, 4], &[1]);
    world.run_for(1500);
    assert_empty(&world, &[1, 4]);
}
