//! Sorted collections, whose pages are leased like any key.

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};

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
