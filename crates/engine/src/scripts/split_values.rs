//! Which plain values are split, and where their work then runs.

use leaseflow_protocol::Key;

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::Counter;

type Traffic<'a> = &'a [(usize, &'a str, &'a [&'a str])];

const EVERYWHERE: Traffic<'static> =
    &[(A, "credit", &["fees"]), (B, "credit", &["fees"]), (C, "credit", &["fees"])];

fn crowded_from(runs_per_second: u32) -> World {
    World::with(|config| config.split_runs_per_second_min = Some(runs_per_second))
}

/// Runs each a hundred times a second, and gives how often `counter` rose meanwhile.
fn drive(world: &mut World, seconds: u64, traffic: Traffic<'_>, counter: Counter) -> u64 {
    let before = world.count(counter);
    for _ in 0..seconds * 100 {
        for (worker, workflow, keys) in traffic {
            world.run(*worker, workflow, keys);
        }
        world.wait(10);
    }
    world.count(counter) - before
}

#[test]
fn a_crowded_value_is_added_to_where_its_work_enters_and_outlasts_a_worker() {
    let mut world = crowded_from(150);
    assert_eq!(drive(&mut world, 5, EVERYWHERE, Counter::Splits), 1);
    assert_eq!(drive(&mut world, 5, EVERYWHERE, Counter::Forwards), 0);
    let home = world.holder("fees").unwrap();
    world.pause((home + 1) % 3);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run((home + 2) % 3, "add", &["fees"]), [3001]);
}

#[test]
fn workers_that_never_split_merge_what_was_split_before_them() {
    let mut world = crowded_from(150);
    assert_eq!(drive(&mut world, 5, EVERYWHERE, Counter::Splits), 1);
    for worker in [A, B, C] {
        world.restart_with(worker, &worker.to_string(), |it| it.split_runs_per_second_min = None);
    }
    world.wait(FAILOVER_MS);
    assert_eq!(drive(&mut world, 2, EVERYWHERE, Counter::Merges), 1);
    world.wait(500);
    assert_eq!(world.stored("fees"), 2100);
}

#[test]
fn a_value_stays_whole_if_it_is_merely_hot_or_is_often_read() {
    assert_eq!(drive(&mut World::new(), 5, EVERYWHERE, Counter::Splits), 0);
    let traffic = [EVERYWHERE, &[(B, "read", &["fees"])]].concat();
    assert_eq!(drive(&mut crowded_from(150), 5, &traffic, Counter::Splits), 0);
}

#[test]
fn a_value_that_is_often_lent_is_split_instead() {
    let mut world = World::new();
    let everybody = [A, B, C].map(|worker| (worker, "add", &["promo"][..]));
    let apart = [&everybody[..], &[(B, "credit", &["fees"][..]); 3]].concat();
    drive(&mut world, 3, &apart, Counter::Loans);
    let together = [&apart[..], &[(A, "credit", &["fees", "promo"])]].concat();
    assert!(drive(&mut world, 1, &together, Counter::Loans) > 0);
    assert_eq!(drive(&mut world, 10, &together, Counter::Handoffs), 0);
    assert_eq!(world.run(C, "read", &["fees"]), [5300]);
}

#[test]
fn the_hot_keys_that_a_value_drew_to_its_home_leave_once_it_is_split() {
    let mut world = crowded_from(150);
    let rides = [["fees", "one"], ["fees", "two"], ["fees", "three"]];
    let at = |worker| rides.iter().map(move |keys| (worker, "credit", &keys[..]));
    let traffic: Vec<_> = [A, B, C].into_iter().flat_map(at).collect();
    drive(&mut world, 10, &traffic, Counter::Sheds);
    assert_eq!(drive(&mut world, 5, &traffic, Counter::Handoffs), 0);
    let homes = rides.map(|[_, promo]| world.record(Key::user(promo)).holder);
    assert!(homes.iter().any(|home| *home != homes[0]), "all are at {homes:?}");
    assert_eq!(world.count(Counter::Merges), 0);
}

#[test]
fn a_crowded_value_stays_whole_if_its_other_hot_keys_could_not_be_placed_apart() {
    let mixed = [["fees", "ann", "spring"], ["fees", "bob", "spring"], ["fees", "bob", "fall"]];
    let apart = [["fees", "ann", "spring"], ["fees", "bob", "fall"], ["fees", "cy", "winter"]];
    let mixed = [&mixed[..], &[["fees", "ann", "fall"]]].concat();
    for (rides, splits) in [(&mixed[..], 0), (&apart[..], 1)] {
        let mut world = crowded_from(300);
        let at = |worker| rides.iter().map(move |keys| (worker, "credit", &keys[..]));
        let traffic: Vec<_> = [A, B, C].into_iter().flat_map(at).collect();
        assert_eq!(drive(&mut world, 8, &traffic, Counter::Splits), splits);
        assert_eq!(drive(&mut world, 2, &traffic, Counter::Handoffs), 0);
    }
}

#[test]
fn clients_that_send_all_of_a_crowded_values_work_to_its_home_are_told_not_to() {
    for (rate_min, is_told) in [(150, true), (5000, false)] {
        let mut world = crowded_from(rate_min);
        drive(&mut world, 8, &[(A, "credit", &["fees"][..]); 3], Counter::Splits);
        assert_eq!(world.advice_count > 0, is_told);
    }
}

#[test]
fn so_are_those_that_send_it_all_to_a_worker_with_a_portion() {
    let mut world = crowded_from(150);
    drive(&mut world, 5, EVERYWHERE, Counter::Splits);
    let other = (world.holder("fees").unwrap() + 1) % 3;
    world.last_advice = None;
    drive(&mut world, 4, &[(other, "credit", &["fees"][..]); 3], Counter::Splits);
    assert!(world.last_advice.is_some_and(|it| it.value == "fees" && it.url.is_empty()));
}

#[test]
fn a_worker_that_has_forgotten_its_escrow_borrows_the_value_only_once() {
    let mut world = crowded_from(150);
    drive(&mut world, 5, EVERYWHERE, Counter::Splits);
    let home = world.holder("fees").unwrap();
    let other = (home + 1) % 3;
    world.wait(61_000);
    let apart = [(home, "credit", &["fees"][..]), (other, "add", &["promo"])];
    drive(&mut world, 2, &apart, Counter::Loans);
    let together = [&apart[..], &apart[1..], &[(other, "credit", &["fees", "promo"])]].concat();
    drive(&mut world, 1, &[apart[1]; 3], Counter::Loans);
    assert_eq!(drive(&mut world, 3, &together, Counter::Loans), 1);
    assert_eq!(world.run(home, "read", &["fees"]), [2300]);
}

#[test]
fn the_home_of_a_split_value_goes_on_while_that_is_lent() {
    let (mut world, first, second) = (crowded_from(150), 3, 4);
    world.grow_to(5);
    let promos = [(first, "add", &["spring"][..]), (second, "add", &["fall"])];
    drive(&mut world, 5, &[EVERYWHERE, &promos].concat(), Counter::Splits);
    let (home, loans) = (world.holder("fees").unwrap(), world.count(Counter::Loans));
    world.run(first, "credit", &["fees", "spring"]);
    drive(&mut world, 1, EVERYWHERE, Counter::Loans);

    world.hold(second, Kind::Grant);
    let ride = world.start(second, "credit", &["fees", "fall"]);
    assert_eq!(world.count(Counter::Loans), loans + 2);
    world.run(home, "credit", &["fees"]);
    world.release(second, Kind::Grant);
    world.wait(100);
    world.result(ride);
    assert_eq!(world.run(home, "read", &["fees"]), [1803]);
}

#[test]
fn a_value_is_split_if_its_holder_is_too_slow_to_show_how_crowded_it_is() {
    let mut world = World::with(|config| config.batch_jobs_max = 2);
    drive(&mut world, 2, EVERYWHERE, Counter::Splits);
    let home = world.holder("fees").unwrap();
    assert_eq!(world.count(Counter::Splits), 0);
    world.hold(home, Kind::Results);
    for _ in 0..300 {
        for worker in [A, B, C].repeat(4) {
            world.start(worker, "credit", &["fees"]);
        }
        world.let_through(home, Kind::Results);
        world.wait(10);
    }
    assert!(world.count(Counter::Overloaded) > 0);
    assert_eq!(world.count(Counter::Splits), 1);
}

#[test]
fn the_hot_keys_that_a_value_leads_move_with_it_and_are_not_lent() {
    let mut world = World::new();
    let city = |at| [(at, "add", &["fees"][..]), (at, "add", &["fees", "promo"])];
    drive(&mut world, 5, &city(A), Counter::Loans);
    assert_eq!(drive(&mut world, 10, &city(B), Counter::Loans), 0);
    assert_eq!([world.holder("fees"), world.holder("promo")], [Some(B); 2]);
}
