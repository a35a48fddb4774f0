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
    let (ticket, mut rounds) = (world.submit(worker, workflow, arguments, None), 0);
    world.settle();
    while world.is_in_flight(worker, Kind::Claim) {
        world.let_through(worker, Kind::Claim);
        rounds += 1;
    }
    world.release(worker, Kind::Claim);
    (world.result(ticket), rounds)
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
