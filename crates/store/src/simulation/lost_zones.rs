//! Whose tenures end when a crowd's zones are cut off, or cut apart.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::unfold;
use itertools::{Itertools, iproduct};
use leaseflow_protocol::Key;
use leaseflow_protocol::membership::{Profile, Renewal};
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Store};
use leaseflow_protocol::version::ClusterVersion;
use tokio::time::sleep;

use super::bad_links::{self, Harm};
use super::bookkeeper::insist;
use super::world::World;
use super::zones::{ZONES, in_zones};
use crate::Client;
use crate::shape::Shape;

const WORKERS: usize = 51;
const RENEW_INTERVAL: Duration = Duration::from_millis(200);

/// The places of the workers whose tenures any worker has seen expired.
type Expired = Rc<RefCell<BTreeSet<usize>>>;

/// Renews without waiting for replies, as a worker does, and has soft grants of every record group.
async fn work(client: Client, place: usize, expired: Expired) {
    sleep(RENEW_INTERVAL * place as u32 / WORKERS as u32).await;
    let (url, program) = Default::default();
    let (name, peer_address) = (place.to_string(), place.to_string());
    let zone = Some(ZONES[place % 3].into());
    let profile = Profile { name, url, peer_address, lease_timeout_ms: 2000, program, zone };
    let begin = Request::Meta(MetaRequest::Begin { profile, nonce: 0 });
    let Reply::Begun(tenure, _) = insist(&client, begin).await else { panic!("it was refused") };
    let keys = (0..).map(|number| Key::user(&format!("{place}/{number}")));
    for key in keys.unique_by(|key| client.layout().shard_of(key)).take(3) {
        let shard = client.layout().shard_of(&key);
        insist(&client, Request::Records(shard, RecordRequest::claim(tenure, vec![key], vec![])))
            .await;
    }
    let renew = async |()| {
        let (revision, serving, snapshot, silent, gone, stall) = Default::default();
        let renewal = Renewal { tenure, revision, serving, snapshot, silent, gone, stall };
        if let Ok(Reply::Changes(it)) =
            client.call(Request::Meta(MetaRequest::Renew(renewal))).await
        {
            let ended = it.view.members.iter().filter(|member| member.expiry_reason.is_some());
            expired.borrow_mut().extend(ended.map(|it| it.profile.name.parse::<usize>().unwrap()));
        }
    };
    let beats = unfold((), async |()| Some((sleep(RENEW_INTERVAL).await, ())));
    beats.for_each_concurrent(None, renew).await;
}

/// Machine `n` is in zone `n % 3`. Each zone's store node leads one record group, and the
/// first leads the meta group too.
fn crowd() -> (World, Expired) {
    bad_links::enable(0);
    let shape = Shape { record_groups: 3, ..Shape::for_nodes(3) };
    let (mut world, expired) = (in_zones(shape, ClusterVersion::NEWEST), Expired::default());
    for place in 3..3 + WORKERS {
        let expired = expired.clone();
        world.add_client(move |client| work(client, place, expired));
    }
    world.run_for(2000);
    (world, expired)
}

fn harm(world: &World, (from, to): (usize, usize), harm: Harm) {
    let machines = |zone| world.names.iter().skip(zone).step_by(3);
    iproduct!(machines(from), machines(to)).for_each(|(from, to)| bad_links::harm(from, to, harm));
}

fn workers_of(zone: usize) -> BTreeSet<usize> {
    (3 + zone..3 + WORKERS).step_by(3).collect()
}

#[test]
fn a_crowd_hears_within_a_second_and_a_quarter_that_a_silent_zone_has_expired() {
    for lost in 0..3 {
        let (mut world, expired) = crowd();
        let links = iproduct!(0..3, 0..3).filter(|(from, to)| (*from == lost) != (*to == lost));
        links.for_each(|link| harm(&world, link, Harm::Silent));
        world.run_for(1250);
        assert_eq!(expired.take(), workers_of(lost));
        world.run_for(2500);
        assert_eq!(expired.take(), workers_of(lost));
    }
}

#[test]
fn a_zone_that_is_only_mute_or_only_deaf_costs_the_others_no_tenure() {
    for (lost, is_mute) in iproduct!(0..3, [true, false]) {
        let (mut world, expired) = crowd();
        for other in (0..3).filter(|other| *other != lost) {
            harm(&world, if is_mute { (lost, other) } else { (other, lost) }, Harm::Silent);
        }
        world.run_for(4000);
        assert_eq!(expired.take(), workers_of(lost), "{lost}, mute: {is_mute}");
    }
}

#[test]
fn a_cut_between_two_zones_of_a_crowd_ends_no_tenure_one_way_or_both() {
    for (one, other) in [(0, 1), (1, 2)] {
        for links in [&[(one, other)][..], &[(other, one)], &[(one, other), (other, one)]] {
            let (mut world, expired) = crowd();
            links.iter().for_each(|link| harm(&world, *link, Harm::Silent));
            world.run_for(4000);
            assert_eq!(expired.take(), [].into(), "{links:?}");
        }
    }
}

/// The meta group is handed to the third zone only as their leases run out.
#[test]
#[should_panic(expected = "known issue")]
fn a_cut_between_two_zones_that_are_far_apart_ends_no_tenure() {
    let (mut world, expired) = crowd();
    let links = iproduct!(0..3, 0..3).filter(|(from, to)| from != to);
    links.for_each(|link| harm(&world, link, Harm::Takes(40)));
    world.run_for(1000);
    [(0, 1), (1, 0)].into_iter().for_each(|link| harm(&world, link, Harm::Silent));
    world.run_for(4000);
    assert_eq!(expired.take(), [].into(), "known issue");
}

#[test]
fn a_zone_whose_store_node_is_heard_keeps_its_leases_though_a_new_leader_awaits_it() {
    // Either may be the new leader's own.
    for quiet in 0..2 {
        let (mut world, expired) = crowd();
        for (worker, node) in iproduct!(workers_of(quiet), 0..3) {
            bad_links::harm(&world.names[worker], &world.names[node], Harm::Silent);
        }
        world.cut_power(&[2]);
        world.run_for(1400);
        bad_links::heal();
        world.run_for(2000);
        assert_eq!(expired.take(), [].into(), "{quiet}");
    }
}

#[test]
fn a_distant_zone_of_a_crowd_keeps_its_tenures_when_a_store_node_is_lost() {
    for (far, node) in [(2, 0), (0, 0), (2, 2)] {
        let (mut world, expired) = crowd();
        let links = iproduct!(0..3, 0..3).filter(|(from, to)| (*from == far) != (*to == far));
        links.for_each(|link| harm(&world, link, Harm::Takes(40)));
        world.run_for(2000);
        world.cut_power(&[node]);
        world.run_for(3000);
        assert_eq!(expired.take(), [].into(), "zone {far} is far, and node {node} lost");
    }
}
