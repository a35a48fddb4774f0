//! Tenures that are chosen by zone.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{Profile, View};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::version::ClusterVersion;

use super::operators::play;
use super::world::World;
use crate::shape::{Group, Shape};
use crate::{Client, GroupCounts};

pub(super) const ZONES: [&str; 3] = ["a", "b", "c"];

pub(super) fn in_zones(shape: Shape, version: ClusterVersion) -> World {
    let mut world = World::new(0, shape, 1 << 20);
    for (node, zone) in world.nodes.iter().zip(ZONES.into_iter().cycle()) {
        node.zone.set(Some(zone));
        node.newest.set(version);
        node.disk.state().durable.placement.founded_at = Some(version);
    }
    // A node reads these as it starts.
    let nodes = Vec::from_iter(0..world.nodes.len());
    world.kill(&nodes);
    nodes.into_iter().for_each(|node| world.start(node));
    world.run_until("started", World::is_ready);
    world
}

async fn begin(worker: &Client, address: usize, nonce: u64) -> (Tenure, View) {
    let ((name, url, program), peer_address) = (Default::default(), address.to_string());
    let profile =
        Profile { name, url, peer_address, lease_timeout_ms: 600_000, program, zone: None };
    let request = Request::Meta(MetaRequest::Begin { profile, nonce });
    loop {
        if let Ok(Reply::Begun(tenure, view)) = worker.call(request.clone()).await {
            return (tenure, view);
        }
    }
}

pub(super) fn worker_in(zone: &str, client: &Client) -> Client {
    client.clone().in_zone(Some(zone.into()))
}

#[test]
fn a_worker_gets_a_new_tenure_of_its_own_zone_and_leaves_a_group_that_fails_it() {
    // By their indexes alone, all three journal groups would be led in the first zone.
    let shape = Shape { record_groups: 1, ..Shape::for_nodes(9) };
    let mut world = in_zones(shape, ClusterVersion::NEWEST);
    play(&mut world, async move |client| {
        let mut numbers = Vec::new();
        for (address, zone) in ["a", "a", "c", "elsewhere", "b"].into_iter().enumerate() {
            let worker = worker_in(zone, &client);
            let (tenure, view) = begin(&worker, address, 0).await;
            assert_eq!(begin(&worker, address, 0).await.0, tenure);
            numbers.push(tenure.0);
            assert!((1..=tenure.0).all(|it| view.is_retired(Tenure(it)) != numbers.contains(&it)));
        }
        assert_eq!(numbers, [3, 6, 8, 9, 10]);
        let leaders = client.directory.placement().preferred_leaders(shape);
        let leader = |it| leaders.get(&Group::Journals(it)).copied();
        assert_eq!([0, 1, 2].map(leader), [0, 4, 8].map(Some));
    });
    world.kill(&[0]);
    play(&mut world, async |client| {
        let worker = worker_in("b", &client);
        assert_eq!(
            [begin(&worker, 9, 0).await.0, begin(&worker, 9, 1).await.0],
            [13, 14].map(Tenure)
        );
    });
}

#[test]
fn journal_groups_that_are_added_are_led_in_the_other_zones() {
    play(&mut in_zones(Shape::for_nodes(3), ClusterVersion::NEWEST), async |client| {
        client.spread(GroupCounts { journals: 3, records: 6 }, |_| {}).await.unwrap();
        for (address, (zone, number)) in
            [("a", 4), ("c", 6), ("b", 7), ("b", 9)].into_iter().enumerate()
        {
            assert_eq!(begin(&worker_in(zone, &client), address, 0).await.0, Tenure(number));
        }
    });
}

#[test]
fn no_tenure_is_chosen_while_the_previous_release_may_be_running() {
    let shape = Shape { journal_groups: 3, ..Shape::for_nodes(3) };
    play(&mut in_zones(shape, ClusterVersion::HEARTBEATS), async |client| {
        assert_eq!(begin(&worker_in("a", &client), 0, 0).await.0, Tenure(1));
    });
}
