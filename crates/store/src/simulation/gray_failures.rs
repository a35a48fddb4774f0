//! A node that is up, but slow or out of reach, must give way. One bad client must move nothing.

use std::cell::{Cell, RefCell};
use std::iter;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use itertools::iproduct;
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Request, Sequence, Shard, Store};
use leaseflow_protocol::{Key, Tenure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::bad_links::{self, Harm};
use super::faults::{FAULTS, Run, Story};
use super::scripts::{SHAPE, leads_all};
use super::seeds;
use super::soft_claims::add_crowd;
use super::world::World;
use crate::shape::Shape;
use crate::status::link_advice;

const SEEDS: Range<u64> = 0..2;
const NODES: Range<usize> = 0..3;
pub(super) const CLIENTS: Range<usize> = 3..7;
const CALL_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const REACTION_MS: u64 = 3000;
const FAULT_MS: u64 = 12_000;

/// When each call was made, and how long it took with its retries, if it has ended.
type Waits = Rc<RefCell<Vec<(Duration, Option<Duration>)>>>;

/// Node 0 leads every group. Each client calls a journal and a record group at a steady rate.
pub(super) fn under_load(seed: u64) -> (World, Waits) {
    bad_links::enable(seed);
    let (mut world, waits) = (World::new(seed, SHAPE, 1 << 20), Waits::default());
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    for _ in CLIENTS {
        let waits = waits.clone();
        world.add_client(async move |client| {
            loop {
                tokio::task::spawn_local(call_both(client.clone(), waits.clone()));
                sleep(CALL_INTERVAL).await;
            }
        });
    }
    world.run_for(1000);
    (world, waits)
}

async fn call_both(client: impl Store, waits: Waits) {
    let (place, began) = (waits.borrow().len(), Instant::now());
    waits.borrow_mut().push((turmoil::sim_elapsed().unwrap(), None));
    let append = JournalRequest::Append { sequence: Sequence(1), entry: "entry".into() };
    let read = RecordRequest::Read(vec![Key::user("key")]);
    let requests = [Request::Journal(Tenure(1), append), Request::Records(Shard(0), read)];
    join_all(requests.map(async |request| while client.call(request.clone()).await.is_err() {}))
        .await;
    waits.borrow_mut()[place].1 = Some(began.elapsed());
}

pub(super) fn harm_links(
    world: &World,
    victim: usize,
    others: impl Iterator<Item = usize>,
    harm: Harm,
) {
    for other in others.filter(|other| *other != victim) {
        bad_links::harm(&world.names[victim], &world.names[other], harm);
        bad_links::harm(&world.names[other], &world.names[victim], harm);
    }
}

fn terms(world: &World) -> Vec<u64> {
    world.status(1).unwrap().groups.iter().map(|group| group.term).collect()
}

fn advice(world: &World) -> Vec<String> {
    link_advice(world.statuses().collect::<Vec<_>>().iter()).into_values().collect()
}

/// Harms what node 0 sends and hears, and checks all that should follow.
fn gives_way(harm: impl Fn(&World)) {
    for seed in seeds(SEEDS) {
        let (mut world, waits) = under_load(seed);
        harm(&world);
        world.run_for(REACTION_MS);
        let (since, settled_terms) = (world.sim.elapsed(), terms(&world));
        world.run_for(FAULT_MS);
        let until = world.sim.elapsed();
        world.run_for(1000);

        let measured = waits.borrow().iter().copied().collect::<Vec<_>>().into_iter();
        let mut measured: Vec<_> = measured.filter(|(at, _)| (since..until).contains(at)).collect();
        measured.sort_by_key(|(_, wait)| wait.unwrap_or(Duration::MAX));
        let wait_at = |percent: usize| measured[measured.len() * percent / 100].1;
        let (median, p99) = (wait_at(50), wait_at(99));
        assert!(p99.is_some_and(|p99| p99.as_millis() < 1000), "seed {seed}: p99 is {p99:?}");
        assert!(median.unwrap().as_millis() < 50, "seed {seed}: it still slows all, to {median:?}");
        let mut elections =
            terms(&world).into_iter().zip(settled_terms).map(|(now, then)| now - then);
        assert!(elections.all(|count| count <= 1), "seed {seed}: leaders keep changing");
        let groups = world.status(1).unwrap().groups;
        assert!(groups.iter().all(|group| group.leader > Some(0)), "seed {seed}: {groups:#?}");
        let said = advice(&world);
        assert!(matches!(&said[..], [one] if one.starts_with("store node 0 is slow")), "{said:?}");

        bad_links::heal();
        world.run_until("led again", |world| leads_all(world, 0) && advice(world).is_empty());
    }
}

#[test]
fn a_leader_that_only_its_peers_can_reach_gives_way() {
    gives_way(|world| harm_links(world, 0, CLIENTS, Harm::Silent));
}

#[test]
fn a_leader_that_most_clients_cannot_reach_gives_way() {
    gives_way(|world| harm_links(world, 0, CLIENTS.skip(1), Harm::Silent));
}

#[test]
fn a_leader_that_loses_a_quarter_of_its_packets_gives_way() {
    gives_way(|world| harm_links(world, 0, NODES.chain(CLIENTS), Harm::LosesAQuarter));
}

#[test]
fn a_leader_that_loses_a_quarter_of_only_what_it_sends_gives_way() {
    gives_way(|world| {
        let lose = |other: &String| bad_links::harm(&world.names[0], other, Harm::LosesAQuarter);
        world.names.iter().for_each(lose);
    });
}

#[test]
fn a_leader_whose_packets_are_delayed_gives_way() {
    gives_way(|world| harm_links(world, 0, NODES.chain(CLIENTS), Harm::Delays));
}

#[test]
fn a_leader_that_is_slow_only_for_its_peers_gives_way() {
    gives_way(|world| harm_links(world, 0, NODES, Harm::Delays));
}

#[test]
fn a_leader_whose_large_packets_are_lost_gives_way() {
    gives_way(|world| harm_links(world, 0, NODES.chain(CLIENTS), Harm::LosesLargePackets));
    gives_way(|world| {
        let lose = |client| bad_links::harm(client, &world.names[0], Harm::LosesLargePackets);
        world.names[CLIENTS].iter().for_each(|client| lose(client));
    });
}

#[test]
fn a_leader_that_no_client_can_reach_gives_way_while_a_replica_is_down() {
    for stop in [World::end_process, |world: &mut World, node| world.cut_power(&[node])] {
        let (mut world, waits) = under_load(0);
        stop(&mut world, 2);
        harm_links(&world, 0, CLIENTS, Harm::Silent);
        world.run_for(2 * REACTION_MS);
        let (first, settled_terms) = (waits.borrow().len(), terms(&world));
        world.run_for(REACTION_MS);
        let end = waits.borrow().len();
        world.run_for(1000);
        assert!(waits.borrow()[first..end].iter().all(|(_, wait)| wait.is_some()), "it stays");
        assert_eq!(terms(&world), settled_terms);
    }
}

#[test]
fn two_replicas_that_each_reach_half_of_the_clients_do_not_take_turns_to_lead() {
    let (mut world, _) = under_load(0);
    let before = terms(&world);
    world.end_process(2);
    harm_links(&world, 0, CLIENTS.take(2), Harm::Silent);
    harm_links(&world, 1, CLIENTS.skip(2), Harm::Silent);
    world.run_for(FAULT_MS / 2);
    assert_eq!(terms(&world), before);
}

#[test]
fn with_any_one_link_between_zones_cut_every_client_is_served_again_and_leaders_stay_put() {
    let zone = |number: usize| iter::once(number).chain(CLIENTS.skip(number).step_by(3));
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        let (mut world, waits) = under_load(0);
        zone(one).for_each(|machine| harm_links(&world, machine, zone(other), Harm::Silent));
        world.run_for(REACTION_MS + 1000);
        let settled_terms = terms(&world);
        for _ in 0..10 {
            let made = waits.borrow().len();
            world.run_for(1000);
            assert!(waits.borrow()[..made].iter().all(|(_, wait)| wait.is_some()), "{one}-{other}");
        }
        assert_eq!(terms(&world), settled_terms);
        bad_links::heal();
        world.run_until("led again", |world| leads_all(world, 0));
    }
}

#[test]
fn a_leader_that_hears_part_of_a_zone_return_waits_for_the_rest_but_not_for_ever() {
    let (survivors, zone, client) = (0..3, 3..5, 5);
    bad_links::enable(0);
    let mut world = World::new(0, Shape { nodes: 5, replicas: 5, ..SHAPE }, 1 << 20);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    for _ in CLIENTS {
        world.add_client(async |client| {
            loop {
                call_both(client.clone(), Waits::default()).await;
                sleep(CALL_INTERVAL).await;
            }
        });
    }
    world.run_for(1000);
    let before = terms(&world);
    zone.for_each(|node| harm_links(&world, node, survivors.clone(), Harm::Silent));
    harm_links(&world, 0, iter::once(client), Harm::Silent);
    world.run_for(REACTION_MS);

    bad_links::heal();
    harm_links(&world, 0, [4, client].into_iter(), Harm::Silent);
    world.run_for(REACTION_MS + 1000);
    assert_eq!(terms(&world), before);
    world.run_until("handed over", |world| terms(world) != before);
}

#[test]
fn one_bad_client_or_link_moves_no_leader() {
    for harm in [Harm::Silent, Harm::LosesAQuarter, Harm::Delays] {
        let client = CLIENTS.start;
        for (victim, others) in [(client, NODES), (client, 0..1), (2, 0..1)] {
            let (mut world, _) = under_load(0);
            let before = terms(&world);
            harm_links(&world, victim, others, harm);
            world.run_for(FAULT_MS / 2);
            assert_eq!(terms(&world), before, "{harm:?} at {victim}: {:?}", advice(&world));
        }
    }
}

#[test]
fn a_slow_leader_stays_if_its_group_cannot_do_without_it() {
    let (mut world, _) = under_load(0);
    let before = terms(&world);
    world.cut_power(&[2]);
    harm_links(&world, 0, NODES.chain(CLIENTS), Harm::Delays);
    world.run_for(FAULT_MS / 2);
    assert_eq!(terms(&world), before);
}

/// Node 0 leads, and node 2 is the claimant's gateway.
#[test]
fn claims_get_round_a_gateway_with_a_bad_link_to_its_client_or_to_the_leader() {
    const CLAIMANT: usize = 4;
    for (other, harm) in iproduct!([CLAIMANT, 0], [Harm::Silent, Harm::LosesAQuarter]) {
        bad_links::enable(0);
        let (mut world, claims) = (World::new(0, SHAPE, 1 << 20), Rc::new(Cell::new(0)));
        world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
        add_crowd(&mut world, 1);
        let count = claims.clone();
        world.add_client(async move |client| {
            loop {
                let key = Key::user(&count.get().to_string());
                let shard = client.layout().shard_of(&key);
                let claim = RecordRequest::claim(Tenure(3), vec![key], Vec::new());
                let reply = client.call(Request::Records(shard, claim)).await;
                count.set(count.get() + u64::from(reply.is_ok()));
            }
        });
        world.run_for(2000);
        assert!(world.metrics.claims_forwarded.get() > claims.get() / 2, "it has no gateway");
        harm_links(&world, 2, iter::once(other), harm);
        world.run_for(REACTION_MS);
        for _ in 0..20 {
            let before = claims.get();
            world.run_for(500);
            assert!(claims.get() > before + 20, "{} claims in 500 ms", claims.get() - before);
        }
    }
}

/// The usual faults, while one node after another has bad links.
pub(super) fn run(seed: u64) -> Story {
    bad_links::enable(seed);
    let (mut run, mut random) = (Run::start(seed, 0), SmallRng::seed_from_u64(!seed));
    let nodes: Vec<_> = (0..run.world.nodes.len()).collect();
    for _ in 0..FAULTS / 2 {
        bad_links::heal();
        run.mend(&nodes);
        let harm = *[Harm::Silent, Harm::LosesAQuarter, Harm::Delays].choose(&mut random).unwrap();
        let first = if random.random() { 0 } else { nodes.len() };
        let victim = *nodes.choose(&mut random).unwrap();
        harm_links(&run.world, victim, first..run.world.names.len(), harm);
        run.world.run_for(random.random_range(500..1500));
        run.inject();
        run.pass_time();
    }
    bad_links::heal();
    run.heal_all(seed);
    Story { reached: Default::default(), ..run.into_story() }
}
