//! Where work ends up when clients follow advice.

use std::collections::HashMap;

use leaseflow_protocol::advice::Advice;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::world::World;
use super::{A, B, C};
use crate::Counter;

type Traffic<'a> = &'a [(usize, &'a [&'a str])];

const PROMO: Traffic<'static> = &[(A, &["promo"] as &[_]); 12];
const HOT_RIDES: Traffic<'static> = &[(B, &["promo", "oslo"]), (C, &["promo", "lima"])];
const BYSTANDERS: Traffic<'static> = &[(B, &["oslo"]), (C, &["lima"])];

#[derive(Default)]
struct Client {
    routes: HashMap<String, Advice>,
    /// To each worker, in the last drive.
    sent: [u64; 3],
}

impl Client {
    fn drive(&mut self, world: &mut World, seconds: u64, traffic: Traffic<'_>) -> u64 {
        self.drive_as(world, "add", seconds, traffic)
    }

    /// Runs each twenty times a second, at its own worker unless it has a route. Counts the forwards.
    fn drive_as(
        &mut self,
        world: &mut World,
        workflow: &str,
        seconds: u64,
        traffic: Traffic<'_>,
    ) -> u64 {
        self.sent = [0; 3];
        let before = world.count(Counter::Forwards);
        for _ in 0..seconds * 20 {
            for (worker, keys) in traffic {
                let routes = keys.iter().filter_map(|key| self.routes.get(*key));
                let route = routes.max_by_key(|route| route.strength);
                let worker = route.map_or(*worker, |route| route.url.parse().unwrap());
                self.sent[worker] += 1;
                world.run(worker, workflow, keys);
                self.routes.extend(world.last_advice.take().map(|it| (it.value.clone(), it)));
                self.routes.retain(|_, route| !route.url.is_empty());
            }
            world.wait(50);
        }
        world.count(Counter::Forwards) - before
    }
}

#[track_caller]
fn assert_bystanders_stay_at_home_after(phases: &[Traffic<'_>]) {
    let (mut world, mut client) = (World::new(), Client::default());
    client.drive(&mut world, 2, PROMO);
    for phase in phases {
        client.drive(&mut world, 3, &[PROMO, phase].concat());
    }
    let all = [PROMO, HOT_RIDES, &BYSTANDERS.repeat(4)].concat();
    client.drive(&mut world, 5, &all);
    assert_eq!(client.drive(&mut world, 2, &all), 0);
    assert_eq!(["promo", "oslo", "lima"].map(|key| world.holder(key)), [A, B, C].map(Some));
}

#[test]
fn keys_that_became_hot_beside_a_hotter_one_go_to_their_own_work() {
    assert_bystanders_stay_at_home_after(&[HOT_RIDES, &[HOT_RIDES, BYSTANDERS].concat()]);
}

#[test]
fn hot_keys_that_were_given_to_a_hotter_ones_holder_come_back() {
    let mostly_hot = [&HOT_RIDES.repeat(3), BYSTANDERS].concat();
    assert_bystanders_stay_at_home_after(&[BYSTANDERS, &mostly_hot]);
}

#[test]
fn a_route_that_hides_where_such_a_keys_work_enters_is_retracted() {
    let (mut world, mut client) = (World::new(), Client::default());
    client.drive(&mut world, 2, PROMO);
    let route = Advice::new("oslo", "add", br#"["oslo"]"#, &A.to_string(), 2).unwrap();
    client.routes.insert("oslo".into(), route);
    client.drive(&mut world, 8, &[PROMO, HOT_RIDES, &[BYSTANDERS[0]; 7]].concat());
    assert_eq!(world.holder("oslo"), Some(B));
}

#[test]
fn clients_are_sent_to_a_key_whose_work_enters_everywhere_though_it_follows_another() {
    let (mut world, mut client) = (World::new(), Client::default());
    client.drive(&mut world, 2, &[PROMO, HOT_RIDES].concat());
    let scattered = [PROMO, HOT_RIDES, &[A, B, C].map(|worker| (worker, &["oslo"][..]))].concat();
    assert!(client.drive(&mut world, 4, &scattered) > 0);
    assert_eq!(client.drive(&mut world, 2, &scattered), 0);
}

#[test]
fn a_key_that_became_hot_at_a_stray_worker_goes_to_its_work() {
    let (mut world, mut client) = (World::new(), Client::default());
    (0..10).for_each(|_| drop(world.run(A, "add", &["oslo"])));
    client.drive(&mut world, 3, &[BYSTANDERS[0]; 8]);
    assert_eq!(world.holder("oslo"), Some(B));
}

#[test]
fn a_new_hot_key_stops_drawing_work_as_soon_as_it_proves_to_be_only_read() {
    let mut world = World::new();
    world.place(A, "tariff");
    for (worker, reads) in [(A, 8), (B, 100)] {
        (0..reads).for_each(|_| assert_eq!(world.run(worker, "read", &["tariff"]), [1]));
    }
    let forwards = world.count(Counter::Forwards);
    assert!((1..10).contains(&forwards), "{forwards}");
}

#[test]
fn a_route_to_a_key_that_is_now_only_read_is_retracted() {
    let (mut world, mut client) = (World::new(), Client::default());
    client.drive(&mut world, 3, &[A, B, C].map(|worker| (worker, &["tariff"][..])));
    assert!(client.routes.contains_key("tariff"));
    let reads = [A, B, C].map(|worker| (worker, &["tariff"][..])).repeat(4);
    client.drive_as(&mut world, "read", 15, &reads);
    client.drive_as(&mut world, "read", 1, &reads);
    assert_eq!(client.sent, [80; 3]);
}

const REGIONAL: Traffic<'static> =
    &[(A, &["europe", "rome"]), (B, &["europe", "oslo"]), (C, &["europe", "bern"])];

#[test]
fn a_value_that_is_in_every_keys_name_does_not_send_all_work_to_one_worker() {
    let (mut world, mut client) = (World::new(), Client::default());
    let traffic = [&REGIONAL.repeat(8)[..], &[(B, REGIONAL[0].1)]].concat();
    client.drive_as(&mut world, "add_joined", 5, &traffic);
    client.drive_as(&mut world, "add_joined", 10, &traffic);
    assert_eq!(client.sent, [1600, 1800, 1600]);
}

/// Two different ranks by Zipf's law with exponent 1.5, and a worker.
fn draw_transfer(accounts: usize, seed: u64) -> (usize, [usize; 2]) {
    let mut draws = (0..).map(|number: u64| xxh3_64_with_seed(&number.to_le_bytes(), seed));
    let worker = draws.next().unwrap() as usize % 3;
    let weight_through = |rank| (0..=rank).map(|it| (it as f64 + 1.0).powf(-1.5)).sum::<f64>();
    let mut ranks = draws.map(|bits| {
        let weight = bits as f64 / u64::MAX as f64 * weight_through(accounts - 1);
        (0..accounts).find(|rank| weight <= weight_through(*rank)).unwrap()
    });
    let from = ranks.next().unwrap();
    (worker, [from, ranks.find(|to| *to != from).unwrap()])
}

#[test]
fn hot_accounts_that_pay_each_other_stay_together_though_old_routes_lead_elsewhere() {
    let names = Vec::from_iter((0..20).map(|rank| format!("account{rank:02}")));
    let apart = [A, B, C].map(|worker| [names[worker].as_str()]);
    for seed in 0..8_u64 {
        let (mut world, mut client) = (World::new(), Client::default());
        client.drive(&mut world, 2, &[A, B, C].map(|it| (it, &apart[it][..])).repeat(4));
        let handoffs = [0, 1, 2, 3].map(|second: u64| {
            let draw = |number: u64| draw_transfer(names.len(), seed << 32 | second << 16 | number);
            let named = |(worker, ranks): (_, [usize; 2])| (worker, ranks.map(|it| &*names[it]));
            let transfers = Vec::from_iter((0..100).map(draw).map(named));
            let traffic = Vec::from_iter(transfers.iter().map(|(at, keys)| (*at, &keys[..])));
            client.drive(&mut world, 1, &traffic);
            world.count(Counter::Handoffs)
        });
        assert!(handoffs[3] - handoffs[0] < 100, "seed {seed}: {handoffs:?}");
    }
}
