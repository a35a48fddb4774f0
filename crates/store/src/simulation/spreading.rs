//! The same faults, while an operator who keeps being interrupted adds groups and moves replicas.
//!
//! Buffers are small here, so a handover takes many pages. Most faults wait for one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::bookkeeper::{BOOKKEEPERS, Bookkeeper};
use super::faults::{FAULTS, Run, Story};
use super::moves::choose;
use super::world::World;
use crate::client::{Client, GroupCounts};

const FINALLY: GroupCounts = GroupCounts { journals: 4, records: 9 };

pub(super) fn run(seed: u64) -> Story {
    let (mut run, is_over) = (Run::start(seed, 1), Rc::new(Cell::new(false)));
    let mut clients = Vec::new();
    for number in 0..BOOKKEEPERS {
        let (seed, is_over) = (seed << 8 | u64::from(number), is_over.clone());
        clients.push(
            run.world.add_client(move |client| Bookkeeper::run(client, number, seed, is_over)),
        );
    }
    run.world.run_for(2000);
    let (node_count, is_healed) = (run.world.nodes.len(), Rc::new(Cell::new(false)));
    let healed = is_healed.clone();
    let operator = run.world.add_client(move |client| operate(client, node_count, seed, healed));

    let everyone: Vec<_> = (0..node_count).collect();
    for _ in 0..FAULTS / 2 {
        run.mend(&everyone);
        for _ in 0..300 {
            if is_amid_a_handover(&run.world) {
                run.reached.insert("a fault came amid a handover");
                break;
            }
            run.world.run_for(10);
        }
        for _ in 0..2 {
            run.inject();
            run.pass_time();
        }
    }
    is_healed.set(true);
    run.mend(&everyone);
    await_end(&mut run.world, operator);
    is_over.set(true);
    clients.into_iter().for_each(|client| await_end(&mut run.world, client));
    run.audit(seed);
    run.into_story()
}

async fn operate(client: Client, node_count: usize, seed: u64, is_healed: Rc<Cell<bool>>) {
    let mut random = SmallRng::seed_from_u64(!seed);
    while !is_healed.get() {
        let patience = Duration::from_millis(random.random_range(0..2000));
        if random.random_ratio(1, 4) {
            let (added, removed) = choose(node_count, client.shape().replicas.into(), &mut random);
            timeout(patience, client.rearrange(&added, &removed, drop)).await.ok();
        } else {
            let now = client.group_counts();
            let journals =
                FINALLY.journals.min(now.journals + u16::from(random.random_ratio(1, 3)));
            let wanted = GroupCounts { journals, records: FINALLY.records.min(now.records + 1) };
            timeout(patience, client.spread(wanted, drop)).await.ok();
        }
        sleep(Duration::from_millis(100)).await;
    }
    while client.spread(FINALLY, drop).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
}

fn is_amid_a_handover(world: &World) -> bool {
    let mut groups = world.statuses().flat_map(|status| status.groups);
    groups.any(|group| group.handover.is_some_and(|handover| handover.percent.is_some()))
}

/// A client may take long, so long as it is not stuck.
fn await_end(world: &mut World, client: usize) {
    for _ in 0..600 {
        if !world.sim.is_host_running(world.names[client].as_str()) {
            return;
        }
        world.run_for(100);
    }
    panic!("client {client} is stuck: {:#?}", world.statuses().collect::<Vec<_>>());
}
