//! A backlog on one key goes through in batches, and holds up no more than it must.

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::{Counter, Ticket};

const TURNS_MAX: usize = 8;

/// Every worker has used the hot key.
fn world() -> World {
    let mut world = World::with(|config| config.ready_jobs_max = 2 * TURNS_MAX);
    for _ in 0..20 {
        [A, B, C].into_iter().for_each(|worker| drop(world.run(worker, "add", &["hot"])));
    }
    assert_eq!(world.count(Counter::Queued), 0);
    world.wait(100);
    world
}

/// Lets claims through a round at a time until all are answered, and counts the rounds.
fn claim_in_rounds(world: &mut World, requests: &[Ticket]) -> usize {
    let mut rounds = 0;
    while requests.iter().any(|ticket| world.answer(*ticket).is_none()) {
        rounds += 1;
        world.let_through(A, Kind::Claim);
        world.wait(10);
    }
    rounds
}

#[test]
fn a_backlog_does_not_claim_so_much_at_once_that_it_is_turned_away() {
    let mut world = world();
    let holder = world.holder("hot").unwrap();
    world.hold(holder, Kind::Claim);
    let add = |number| {
        let [one, other] = ["a", "b"].map(|name| format!("{name}/{number}"));
        world.start(holder, "add", &["hot", &one, &other])
    };
    let backlog: Vec<_> = (0..200).map(add).collect();
    world.release(holder, Kind::Claim);
    assert_eq!(backlog.iter().map(|ticket| world.result(*ticket)[0]).max(), Some(260));
}

#[test]
fn jobs_that_wait_for_a_lost_worker_give_up_their_turns() {
    let mut world = world();
    let holder = world.holder("hot").unwrap();
    let lost = (holder + 1) % 3;
    world.place(lost, "lost");
    world.pause(lost);
    let stuck = [(); TURNS_MAX].map(|()| world.start(holder, "add", &["hot", "lost"]));
    let free = world.start(holder, "add", &["hot"]);
    world.wait(400);
    assert_eq!((world.result(free), world.answer(stuck[0])), (vec![61], None));
}

/// Gives `local` a home other than the hot key's, where it has had so many uses.
fn settle_local(world: &mut World, uses: usize) -> (usize, usize) {
    let holder = world.holder("hot").unwrap();
    let home = (holder + 1) % 3;
    (0..uses).for_each(|_| drop(world.run(home, "add", &["local"])));
    (holder, home)
}

#[test]
fn a_key_stays_with_its_backlog_though_the_asker_has_a_slightly_hotter_one() {
    let mut world = world();
    let (holder, home) = settle_local(&mut world, 200);
    world.hold(home, Kind::Results);
    let backlog = [(); 2 * TURNS_MAX].map(|()| world.start(home, "add", &["local"]));
    let stays = world.count(Counter::Stays);
    let both = world.start(holder, "add", &["hot", "local"]);
    assert_eq!(world.count(Counter::Stays), stays + 1);
    world.release(home, Kind::Results);
    world.wait(100);
    assert_eq!((world.result(backlog[0]), world.result(both)[0]), (vec![201], 61));
}

#[test]
fn a_backlog_lends_its_key_to_a_much_hotter_one() {
    let mut world = world();
    let (holder, home) = settle_local(&mut world, 30);
    let (restarts, loans) = (world.count(Counter::Restarts), world.count(Counter::Loans));
    world.hold(home, Kind::ClaimReply);
    let add = |number| world.start(home, "add", &["local", &format!("cold/{number}")]);
    let backlog: Vec<_> = (0..2 * TURNS_MAX).map(add).collect();
    world.wait(50);
    world.hold(holder, Kind::Results);
    let both = world.start(holder, "add", &["hot", "local"]);
    world.wait(50);
    world.release(home, Kind::ClaimReply);
    world.release(holder, Kind::Results);
    assert_eq!((world.result(both)[1], world.result(backlog[0])[1]), (31, 1));
    assert_eq!(world.count(Counter::Loans), loans + 1);
    assert!(backlog.iter().all(|job| world.result(*job)[1] == 1));
    assert_eq!(world.count(Counter::Restarts), restarts + backlog.len() as u64, "once each");
}

#[test]
fn workflows_that_name_keys_after_a_sequence_claim_them_together() {
    let mut world = World::new();
    world.place(A, "tickets");
    world.hold(A, Kind::Claim);
    let requests = [(); 200].map(|()| world.submit(A, "issue", &["tickets"], None));
    world.settle();
    let rounds = claim_in_rounds(&mut world, &requests);
    assert!(rounds <= 6, "{rounds}");
    let mut numbers = requests.map(|ticket| world.result(ticket)[0]);
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(2..202));
}

#[test]
fn so_do_those_that_take_items_from_a_queue_and_they_stop_at_its_end() {
    let mut world = World::with(|config| config.births_per_second_max = 0);
    (0..100).for_each(|number| drop(world.run(A, "add", &[&format!("head/{number}")])));
    world.wait(200);
    world.hold(A, Kind::Claim);
    let requests = [(); 120].map(|()| world.submit(A, "pop", &["head"], None));
    world.settle();
    let rounds = claim_in_rounds(&mut world, &requests);
    assert!(rounds <= 7, "{rounds}");
    let mut numbers = requests.map(|ticket| world.result(ticket)[0]);
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq([0; 20].into_iter().chain(1..=100)));
}

#[test]
fn a_reconnaissance_that_wrongly_takes_a_key_for_absent_has_no_effects() {
    let mut world = World::new();
    world.place(A, "tickets");
    world.place(B, "tickets/9");
    let requests = [(); 12].map(|()| world.submit(A, "issue", &["tickets"], None));
    world.wait(100);
    requests.into_iter().for_each(|ticket| drop(world.result(ticket)));
    assert!(world.count(Counter::ReconnaissanceRuns) >= 7);
    let keys = ["tickets", "tickets/8", "tickets/9", "tickets/13", "tickets/14"];
    assert_eq!(world.run(C, "read", &keys), [13, 1, 2, 1, 0]);
}

#[test]
fn a_choice_between_two_keys_is_not_taken_for_a_sequence() {
    let mut world = World::new();
    world.place(A, "switch");
    world.hold(A, Kind::Claim);
    let requests = [(); 20].map(|()| world.submit(A, "alternate", &["switch"], None));
    world.settle();
    claim_in_rounds(&mut world, &requests);
    assert_eq!(requests.map(|ticket| world.result(ticket)[0]).into_iter().max(), Some(10));
    assert_eq!(world.count(Counter::ReconnaissanceRuns), 0);
}

#[test]
fn a_backlog_of_readers_does_not_draw_all_work_to_a_key_when_that_is_rewritten() {
    for writer in [A, B, C] {
        let mut world = World::with(|config| config.ready_jobs_max = 4 * TURNS_MAX);
        world.place(A, "tariff");
        let cities = [(A, "rome"), (B, "oslo"), (C, "lima")];
        for _ in 0..200 {
            for (worker, city) in cities {
                world.run(worker, "read_and_add", &["tariff", city]);
            }
            world.wait(10);
        }
        let forwards = world.count(Counter::Forwards);
        [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::Append));
        let mut tickets = vec![world.start(writer, "add", &["tariff"])];
        [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::Results));
        for round in 0..20 {
            for (worker, city) in cities.repeat(TURNS_MAX) {
                tickets.push(world.start(worker, "read_and_add", &["tariff", city]));
            }
            tickets.extend((round == 10).then(|| world.start(writer, "add", &["tariff"])));
            for worker in [A, B, C] {
                world.let_through(worker, Kind::Results);
                world.let_through(worker, Kind::Append);
            }
        }
        for worker in [A, B, C] {
            world.release(worker, Kind::Results);
            world.release(worker, Kind::Append);
        }
        world.wait(500);
        tickets.into_iter().for_each(|ticket| assert_eq!(world.result(ticket).len(), 1));
        assert_eq!(world.count(Counter::Forwards), forwards);
    }
}
