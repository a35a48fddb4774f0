//! Sorted collections, whose pages are leased like any key.

use leaseflow_protocol::request::Operation;

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::Counter;

/// Gives a run's result, and how many times it waited for the store's claims.
fn counting_rounds(
    world: &mut World,
    worker: usize,
    workflow: &str,
    arguments: &[&str],
) -> (Vec<u64>, usize) {
    world.hold(worker, Kind::Claim);
    let ticket = world.submit(worker, workflow, arguments, None);
    let rounds = let_claims_through(world, worker);
    (world.result(ticket), rounds)
}

fn let_claims_through(world: &mut World, worker: usize) -> usize {
    let mut rounds = 0;
    world.settle();
    while world.is_in_flight(worker, Kind::Claim) {
        world.let_through(worker, Kind::Claim);
        rounds += 1;
    }
    world.release(worker, Kind::Claim);
    rounds
}

#[test]
fn a_page_of_a_million_entries_takes_three_rounds_when_cold_and_none_when_warm() {
    const ENTRIES: u64 = 1_000_000;
    let mut world = World::new();
    for first in (0..ENTRIES).step_by(10_000) {
        world.run(A, "file_undeclared", &["rides", &first.to_string(), "10000"]);
    }
    for from in [0, ENTRIES / 3, ENTRIES - 20] {
        world.replace(A, "fresh");
        let arguments = ["rides", &from.to_string(), "20"];
        let page = Vec::from_iter(from..from + 20);
        assert_eq!(
            counting_rounds(&mut world, A, "page_undeclared", &arguments),
            (page.clone(), 3)
        );
        assert_eq!(counting_rounds(&mut world, A, "page_undeclared", &arguments), (page, 0));
    }
}

#[test]
fn a_range_that_was_empty_admits_no_phantom() {
    let mut world = World::new();
    world.run(A, "file_undeclared", &["seats", "0", "100"]);
    world.run(A, "file_undeclared", &["seats", "200", "100"]);
    let tickets = Vec::from_iter((100..190).zip([A, B, C].repeat(30)).map(|(seat, worker)| {
        world.submit(worker, "book_undeclared", &["seats", &seat.to_string(), "50"], None)
    }));
    world.wait(1000);
    let mut seen = Vec::from_iter(tickets.into_iter().map(|ticket| world.result(ticket).len()));
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter((0..90).map(|count| count.min(50))));
}

#[test]
fn a_queue_of_appends_does_not_wait_for_a_claim_at_every_leaf() {
    let mut world = World::new();
    world.run(A, "file_undeclared", &["log", "0", "100"]);
    world.hold(A, Kind::Claim);
    let append =
        |number: u64| world.submit(A, "file_undeclared", &["log", &number.to_string(), "1"], None);
    let tickets = Vec::from_iter((100..300).map(append));
    let rounds = let_claims_through(&mut world, A);
    assert!(tickets.into_iter().all(|ticket| world.result(ticket).is_empty()));
    assert!(rounds <= 3, "ten leaves took {rounds} rounds");
}

#[test]
fn going_through_a_collection_page_by_page_does_not_take_a_run_for_each() {
    for (reverse, way) in
        [("false", "next"), ("true", "next"), ("false", "delete"), ("true", "delete")]
    {
        let mut world = World::new();
        world.run(A, "file_undeclared", &["rides", "0", "5000"]);
        let before = world.count(Counter::Reruns);
        assert_eq!(world.run(A, "walk_undeclared", &["rides", reverse, way]), [5000]);
        let reruns = world.count(Counter::Reruns) - before;
        assert!(reruns < 30, "{reruns} runs for 250 leaves, by {way} with reverse {reverse}");
        assert_eq!(world.count(Counter::Reservations), 0);
    }
}

#[test]
fn a_job_that_runs_again_and_again_lets_others_use_its_keys_in_between() {
    let mut world = World::new();
    let pairs = (0..40).map(|link| (format!("list/{link}"), (link + 1).to_string().into()));
    world.submit_operation(A, Operation::Import { id: "links".into(), pairs: pairs.collect() });
    world.settle();
    world.hold(A, Kind::Results);
    let chase = world.start(A, "chase", &["list"]);
    while world.answer(chase).is_none() {
        world.let_through(A, Kind::Results);
    }
    // Its keys are now here, so it is ready again as soon as it has missed. A part has time for one run.
    world.looks_in_time = 0;
    let chase = world.start(A, "chase", &["list"]);
    world.wait(10);
    let payment = world.start(A, "add", &["list"]);
    for _ in 0..10 {
        world.wait(30);
        world.let_through(A, Kind::Results);
    }
    assert_eq!((world.answer(chase), world.result(payment)), (None, vec![1]));
}
