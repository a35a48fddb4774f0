//! A run's date is out of date: its machine was paused with its clocks, for too short a time to end
//! its tenure, or the run has waited.

use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::request::{Answer, Code, Operation};

use super::packet::Kind;
use super::workflows::{HOLD_MS, TTL_MS};
use super::world::World;
use super::{A, B};
use crate::Ticket;

const START_MS: u64 = 1 << 40;
const PAUSE_MS: u64 = 1500;

impl World {
    /// No reading comes until the script says so.
    fn believing(now_ms: u64) -> Self {
        let mut world = Self::new();
        (world.store_time, world.holds_readings) = (StoreTime::at(now_ms), true);
        world
    }

    fn take(&mut self, worker: usize, workflow: &str, now_ms: u64) -> Ticket {
        let run =
            Operation::Run { workflow: workflow.into(), arguments: r#"["x"]"#.into(), id: None };
        let ticket = self.submit_at(worker, run, now_ms, 10_000);
        self.wait(20);
        ticket
    }

    fn read_time(&mut self, true_ms: u64) {
        (self.store_time, self.holds_readings) = (StoreTime::at(true_ms), false);
        self.wait(100);
        self.holds_readings = true;
    }
}

#[test]
fn a_tenure_that_outlasts_a_standstill_of_its_clocks_knows_of_that_at_once() {
    for workflow in ["hold", "remind"] {
        let mut world = World::believing(START_MS);
        let ticket = world.take(A, workflow, START_MS);
        world.read_time(START_MS + PAUSE_MS);
        assert_eq!(world.result(ticket), [START_MS + PAUSE_MS + HOLD_MS], "{workflow}");
    }
}

#[test]
fn nor_does_such_a_tenure_show_a_key_that_expired_in_the_standstill() {
    let (mut world, deadline_ms) = (World::believing(START_MS), START_MS + HOLD_MS);
    world.take(A, "hold", START_MS);
    world.read_time(START_MS);
    world.store_time = StoreTime::at(deadline_ms - 1000);
    let ticket = world.take(A, "read_and_tell_time", deadline_ms - 1000);
    world.read_time(deadline_ms + 500);
    assert_eq!(world.result(ticket), [0, deadline_ms + 500]);
}

#[test]
fn nor_does_a_standstill_of_any_length_shorten_a_long_life_or_show_its_key_late() {
    let (mut world, deadline_ms) = (World::believing(START_MS), START_MS + PAUSE_MS + TTL_MS);
    let ticket = world.take(A, "lend", START_MS);
    world.read_time(START_MS + PAUSE_MS);
    assert_eq!(world.result(ticket), [deadline_ms]);
    let ticket = world.take(A, "read_and_tell_time", START_MS + PAUSE_MS);
    world.read_time(deadline_ms);
    assert_eq!(world.result(ticket), [0, deadline_ms]);
}

/// The leap comes after the reading that the run first waits for.
#[test]
fn a_key_ends_only_by_a_reading_that_has_itself_passed_its_deadline() {
    for (true_ms, count) in [(START_MS, 1), (START_MS + HOLD_MS, 0)] {
        let mut world = World::believing(START_MS);
        world.take(A, "hold", START_MS);
        world.read_time(START_MS);
        world.store_time = StoreTime::at(START_MS).counted_on(HOLD_MS);
        let ticket = world.take(A, "read", START_MS + HOLD_MS);
        let (request, now_ms) = (world.engine(A).poll_time_request().unwrap(), world.now_ms);
        world.engine(A).handle_time_read(now_ms, request);
        world.wait(100);
        assert_eq!(world.answer(ticket), None);
        world.read_time(true_ms);
        assert_eq!(world.result(ticket), [count]);
    }
}

#[test]
fn a_reading_that_began_before_a_request_came_does_not_serve_it() {
    let mut world = World::believing(START_MS);
    let first = world.take(A, "hold", START_MS);
    let early = world.engine(A).poll_time_request().unwrap();
    let second = world.take(A, "hold", START_MS);
    let now_ms = world.now_ms;
    world.engine(A).handle_time_read(now_ms, early);
    world.wait(20);
    assert_eq!((world.result(first), world.answer(second)), (vec![START_MS + HOLD_MS], None));
    world.read_time(START_MS + PAUSE_MS);
    assert_eq!(world.result(second), [START_MS + PAUSE_MS + HOLD_MS]);
}

#[test]
fn a_request_that_such_a_tenure_forwards_is_dated_anew() {
    let mut world = World::believing(START_MS);
    (0..20).for_each(|_| drop(world.run(A, "add", &["x"])));
    world.hold(A, Kind::Forward);
    let ticket = world.take(B, "hold", START_MS);
    world.store_time = StoreTime::at(START_MS + PAUSE_MS);
    world.release(A, Kind::Forward);
    world.read_time(START_MS + PAUSE_MS);
    assert_eq!(world.result(ticket), [START_MS + PAUSE_MS + HOLD_MS]);
}

#[test]
fn a_request_that_such_a_tenure_forwards_shows_no_key_late() {
    let (mut world, deadline_ms) = (World::believing(START_MS), START_MS + HOLD_MS);
    (0..20).for_each(|_| drop(world.run(A, "add", &["x"])));
    world.take(A, "hold", START_MS);
    world.read_time(START_MS);
    let ticket = world.take(B, "read_and_tell_time", deadline_ms - 1000);
    world.read_time(deadline_ms + 500);
    assert_eq!(world.result(ticket), [0, deadline_ms + 500]);
}

#[test]
fn only_runs_with_deadlines_wait_for_the_time_and_they_keep_no_key() {
    let mut world = World::believing(START_MS);
    let waiting = world.take(A, "hold", START_MS);
    let plain = world.take(B, "add", START_MS);
    world.wait(100);
    assert_eq!(world.result(plain), [1]);
    world.wait(10_000);
    assert!(matches!(world.answer(waiting), Some(Answer::Refused(it)) if it.code == Code::Timeout));
}

impl World {
    /// Lets so long pass by every clock, since [`START_MS`] at `began_ms`. Gives the time then.
    fn let_pass(&mut self, duration_ms: u64, began_ms: u64) -> u64 {
        self.wait(duration_ms);
        let true_ms = START_MS + self.now_ms - began_ms;
        self.store_time = StoreTime::at(true_ms);
        true_ms
    }
}

#[test]
fn a_run_that_waits_for_its_keys_loses_none_of_a_life_or_a_delay() {
    for workflow in ["hold", "hold_until", "remind"] {
        let mut world = World::believing(START_MS);
        world.hold(A, Kind::Claim);
        let (began_ms, ticket) = (world.now_ms, world.take(A, workflow, START_MS));
        let true_ms = world.let_pass(PAUSE_MS, began_ms);
        world.release(A, Kind::Claim);
        world.read_time(true_ms);
        assert_eq!(world.result(ticket), [true_ms + HOLD_MS], "{workflow}");
    }
}

#[test]
fn nor_does_one_whose_key_is_named_after_its_date_though_each_key_is_slow_to_come() {
    let mut world = World::believing(START_MS);
    world.holds_readings = false;
    world.hold(A, Kind::Claim);
    let (began_ms, ticket) = (world.now_ms, world.take(A, "hold_by_date_undeclared", START_MS));
    let mut true_ms = START_MS;
    while world.answer(ticket).is_none() {
        true_ms = world.let_pass(200, began_ms);
        world.let_through(A, Kind::Claim);
        world.wait(20);
    }
    assert_eq!(world.result(ticket), [true_ms + HOLD_MS]);
}
