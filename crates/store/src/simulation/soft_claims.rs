//! [Rivals](super::rivals), across elections, restarts, planned transfers, moves and splits.
//!
//! Work that would wait for a disk takes time here, so entries are applied, and checkpoints
//! made, between a claim's read of its rows and its answer.

use std::cell::{Cell, RefCell};
use std::io;
use std::iter::repeat_n;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::faults::{FAULTS, Run, Story};
use super::rivals::{KEYS, Rival, Truth};
use super::runtime::BLOCKING_MS_MAX;
use super::spreading::{await_handovers, is_amid_a_handover, operate};
use super::world::{World, directory};
use crate::health::detector::crowd::CLIENTS_PER_INTERVAL_MS;
use crate::health::detector::{Echo, Probe};
use crate::net::{Purpose, within};

const RIVALS: u64 = 4;

pub(super) fn run(seed: u64) -> Story {
    run_in(Run::start(seed, 1), seed)
}

/// The same with so many clients about that claims go through gateways.
pub(super) fn run_crowded(seed: u64) -> Story {
    let mut run = Run::start(seed, 1);
    add_crowd(&mut run.world, 1 + seed as usize % 2);
    let forwarded = run.world.metrics.claims_forwarded.clone();
    let story = run_in(run, seed);
    assert!(forwarded.get() > 100, "only {} claims were forwarded", forwarded.get());
    Story { reached: Default::default(), ..story }
}

/// One machine that probes as many clients would, so that the store asks for this interval.
pub(super) fn add_crowd(world: &mut World, call_interval_ms: usize) {
    let (shape, count) = (world.shape, CLIENTS_PER_INTERVAL_MS * world.nodes.len());
    let probe = async move |node| {
        let mut connection = directory(shape).dial(node, Purpose::Probes).await?;
        loop {
            connection
                .send(&Probe {
                    silent: [].into(),
                    suspects: Some([].into()),
                    crossing: [].into(),
                    padding: Default::default(),
                })
                .await?;
            within(Duration::from_secs(1), connection.receive::<Echo>()).await?;
            sleep(Duration::from_millis(700)).await;
        }
    };
    let keep_probing = async move |node| loop {
        let _: io::Result<()> = probe(node).await;
        sleep(Duration::from_millis(700)).await;
    };
    let probers = (0..shape.nodes).flat_map(move |node| repeat_n(node, call_interval_ms * count));
    world.add_client(move |_| {
        join_all(probers.map(move |node| async move { keep_probing(node).await }))
            .map(|_: Vec<()>| ())
    });
}

fn run_in(mut run: Run, seed: u64) -> Story {
    let mut random = SmallRng::seed_from_u64(!seed);
    BLOCKING_MS_MAX.set([0, 5, 100][seed as usize % 3]);
    let truth = Rc::new(RefCell::new(Truth::default()));
    for number in 0..RIVALS {
        let truth = truth.clone();
        run.world.add_client(move |client| Rival::run(client, truth, seed << 8 | number));
    }
    run.world.run_for(1000);
    let (node_count, is_healed) = (run.world.nodes.len(), Rc::new(Cell::new(false)));
    let healed = is_healed.clone();
    let operator = (seed.is_multiple_of(2))
        .then(|| run.world.add_client(move |client| operate(client, node_count, seed, healed)));

    let everyone: Vec<_> = (0..node_count).collect();
    for _ in 0..FAULTS {
        if is_amid_a_handover(&run.world) {
            run.reached.insert("a fault came amid a handover");
        }
        let node = random.random_range(0..node_count);
        match random.random_range(0..4) {
            0 => depose(&mut run.world, node, random.random_range(0..1500)),
            1 => stop_gracefully(&mut run.world, node, random.random_range(0..300)),
            _ => run.inject(),
        }
        run.pass_time();
        run.mend(&everyone);
        run.pass_time();
    }
    is_healed.set(true);
    operator.into_iter().for_each(|operator| await_handovers(&mut run.world, operator));
    run.world.run_until("became ready", World::is_ready);
    truth.borrow_mut().granted.clear();
    run.world.run_until("granted every key again", |_| truth.borrow().granted.len() == KEYS);
    run.audit(seed);
    run.into_story()
}

/// Cuts a node off from the others, and every other client off from those, so that it goes on
/// granting to clients that cannot hear of its successors.
fn depose(world: &mut World, node: usize, ms: u64) {
    let clients = (world.nodes.len()..world.names.len()).filter(|client| client % 2 == 0);
    for near in clients.chain([node]) {
        for other in (0..world.nodes.len()).filter(|other| *other != node) {
            world.cut(near, other);
            world.cut(other, near);
        }
    }
    world.run_for(ms);
}

/// It may be killed before it has handed everything over.
fn stop_gracefully(world: &mut World, node: usize, ms: u64) {
    world.nodes[node].stopping.notify_waiters();
    world.run_for(ms);
    world.kill(&[node]);
}
