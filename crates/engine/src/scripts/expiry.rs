//! A key goes once, when two clocks say so, and stays gone.

use std::cell::RefCell;

use leaseflow_protocol::Key;
use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome};
use leaseflow_protocol::store::{MetaRequest, Request};

use super::host::{finish, workers};
use super::packet::{Body, Kind};
use super::workflows::TTL_MS;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Cutoff, Host};

const START_MS: u64 = 1 << 40;
const DEADLINE_MS: u64 = START_MS + TTL_MS;
const DAY_MS: u64 = 86_400_000;

fn on_x(workflow: &str) -> Operation {
    Operation::Run { workflow: workflow.into(), arguments: r#"["x"]"#.into(), id: None }
}

impl World {
    /// Runs it on `x`, with that `tx.now`. Gives its first result, or `None` if it aborted.
    fn at(&mut self, worker: usize, workflow: &str, now_ms: u64) -> Result<Option<u64>, Code> {
        self.lag = ClockLag::between(now_ms, self.store_time.latest.map_or(0, |it| it.after_ms(0)));
        let ticket = self.submit_at(worker, on_x(workflow), now_ms, 10_000);
        self.wait(100);
        match self.answer(ticket) {
            Some(Answer::Refused(problem)) => Err(problem.code),
            Some(Answer::Decided { outcome: Outcome::Aborted { .. }, .. }) => Ok(None),
            _ => Ok(Some(self.result(ticket)[0])),
        }
    }
}

/// It holds 1, until [`DEADLINE_MS`].
fn with_an_expiring_key() -> World {
    let mut world = World::new();
    world.store_time = StoreTime::at(START_MS);
    assert_eq!(world.at(A, "lend", START_MS), Ok(Some(DEADLINE_MS)));
    world
}

#[test]
fn a_key_that_an_aborted_run_saw_gone_stays_gone_for_a_slower_clock_and_after_a_crash() {
    let mut world = with_an_expiring_key();
    world.store_time = StoreTime::at(DEADLINE_MS);
    for worker in [A, B, C].repeat(30) {
        assert_eq!(world.at(worker, "read", DEADLINE_MS - 1), Ok(Some(1)));
    }
    assert_eq!(world.at(B, "add_and_abort", DEADLINE_MS), Ok(None));
    world.pause(B);
    world.wait(FAILOVER_MS);
    assert_eq!(read_at(&mut world, C, DEADLINE_MS - 1), [0, DEADLINE_MS]);
}

#[test]
fn no_one_clock_that_is_ahead_expires_a_key() {
    let mut world = with_an_expiring_key();
    assert_eq!(world.at(B, "read", START_MS + DAY_MS), Ok(Some(1)));
    world.store_time = StoreTime::between(START_MS, START_MS + DAY_MS);
    for now_ms in [START_MS, START_MS + DAY_MS] {
        assert_eq!(world.at(B, "read", now_ms), Err(Code::Unavailable));
    }
    world.store_time = StoreTime::at(START_MS);
    assert_eq!(world.at(B, "read", START_MS), Ok(Some(1)));
}

#[test]
fn a_clock_that_is_behind_does_not_shorten_a_keys_life() {
    let mut world = with_an_expiring_key();
    assert_eq!(world.at(A, "lend", START_MS - DAY_MS), Ok(Some(DEADLINE_MS)));
}

#[test]
fn nor_does_it_show_a_key_late_and_one_that_is_ahead_lengthens_no_life() {
    let mut world = with_an_expiring_key();
    assert_eq!(world.at(A, "lend", START_MS + DAY_MS), Ok(Some(DEADLINE_MS)));
    world.store_time = StoreTime::at(DEADLINE_MS);
    assert_eq!(world.at(A, "read", START_MS), Ok(Some(0)));
}

#[test]
fn a_run_that_finds_a_deadline_passed_has_a_tx_now_that_says_so() {
    let mut world = with_an_expiring_key();
    // The upper bound is that of one fast clock.
    world.store_time = StoreTime::between(DEADLINE_MS, DEADLINE_MS + DAY_MS);
    world.lag = ClockLag::between(START_MS, DEADLINE_MS);
    let until = format!(r#"["y","{DEADLINE_MS}"]"#);
    for (workflow, arguments) in
        [("read_and_tell_time", r#"["x"]"#), ("lend_until_undeclared", &until)]
    {
        let (workflow, arguments) = (workflow.into(), arguments.to_owned().into());
        let run = Operation::Run { workflow, arguments, id: None };
        let ticket = world.submit_at(A, run, START_MS, 10_000);
        world.wait(100);
        assert_eq!(world.result(ticket), [0, DEADLINE_MS + 100]);
    }
}

/// The run is taken 700 ms before the deadline, by a clock that is right, and runs after it.
#[test]
fn a_run_that_waited_has_a_tx_now_that_says_so_though_a_get_expired_the_key_first() {
    let fits_its_date = |get_comes_first: bool| {
        let mut world = with_an_expiring_key();
        world.store_time = StoreTime::at(DEADLINE_MS);
        if get_comes_first {
            world.submit_at(A, Operation::Get { key: "x".into() }, DEADLINE_MS, 10_000);
            world.wait(100);
        }
        let ticket = world.submit_at(A, on_x("read_and_tell_time"), DEADLINE_MS - 700, 10_000);
        world.wait(100);
        let [count, now_ms] = world.result(ticket)[..] else { panic!("expected two numbers") };
        count == 1 || now_ms >= DEADLINE_MS
    };
    assert!(fits_its_date(false));
    assert!(fits_its_date(true));
}

/// Runs a read of `x` that is taken at `now_ms`. Gives what it found, and its `tx.now`.
fn read_at(world: &mut World, worker: usize, now_ms: u64) -> Vec<u64> {
    world.lag = ClockLag::NONE;
    let ticket = world.submit_at(worker, on_x("read_and_tell_time"), now_ms, 10_000);
    world.wait(100);
    world.result(ticket)
}

#[test]
fn so_has_one_at_a_worker_whose_bounds_are_behind_those_that_expired_the_key() {
    let mut world = with_an_expiring_key();
    world.store_time = StoreTime::at(DEADLINE_MS - 50);
    assert_eq!(read_at(&mut world, A, DEADLINE_MS), [0, DEADLINE_MS]);
    assert_eq!(read_at(&mut world, B, DEADLINE_MS - 50), [0, DEADLINE_MS]);
}

#[test]
fn so_has_one_that_finds_the_key_gone_by_a_put_with_a_deadline_that_had_passed() {
    let mut world = with_an_expiring_key();
    world.store_time = StoreTime::at(START_MS + 20);
    let arguments = format!(r#"["x","{}"]"#, START_MS + 10).into();
    let put = Operation::Run { workflow: "lend_until_undeclared".into(), arguments, id: None };
    world.submit_at(A, put, START_MS + 20, 10_000);
    world.wait(100);
    assert_eq!(read_at(&mut world, B, START_MS), [0, START_MS + 20]);
}

#[test]
fn so_has_one_that_is_older_than_any_tombstone() {
    let mut world = with_an_expiring_key();
    let later_ms = DEADLINE_MS + 60_000;
    world.store_time = StoreTime::at(later_ms);
    assert_eq!(read_at(&mut world, A, later_ms), [0, later_ms]);
    assert_eq!(read_at(&mut world, B, DEADLINE_MS - 1), [0, later_ms]);
}

#[test]
fn a_key_that_expired_while_every_clock_was_ahead_dates_no_run_once_they_are_put_back() {
    let mut world = with_an_expiring_key();
    world.store_time = StoreTime::at(DEADLINE_MS);
    assert_eq!(read_at(&mut world, A, DEADLINE_MS), [0, DEADLINE_MS]);
    world.store_time = StoreTime::at(START_MS - DAY_MS);
    assert_eq!(read_at(&mut world, B, START_MS - DAY_MS), [0, START_MS - DAY_MS]);
}

#[test]
fn a_timers_delay_begins_neither_early_nor_before_tx_now_nor_far_ahead() {
    let mut world = with_an_expiring_key();
    assert_eq!(world.at(A, "start", START_MS - DAY_MS), Ok(Some(START_MS)));
    assert_eq!(world.at(A, "start", START_MS + 5000), Ok(Some(START_MS + 5000)));
    assert_eq!(world.at(A, "start", START_MS + DAY_MS), Err(Code::Unavailable));
}

#[test]
fn no_life_begins_while_the_time_is_unknown() {
    let mut world = World::new();
    world.lag = ClockLag::UNKNOWN;
    let ticket = world.submit_at(A, on_x("lend"), START_MS, 10_000);
    world.wait(100);
    assert!(
        matches!(world.answer(ticket), Some(Answer::Refused(it)) if it.code == Code::Unavailable)
    );
}

#[test]
fn a_clock_that_is_set_back_lags_before_the_next_reading() {
    let world = RefCell::new(World::new());
    let [worker, ..] = workers(&world);
    worker.observe();
    worker.clock_error_ms.set(START_MS as i64);
    world.borrow_mut().store_clock_error_ms = START_MS as i64;
    let lag_at = |own_ms| worker.queues.clock_lag(own_ms, worker.steady_ms());
    assert_eq!(lag_at(worker.unix_ms()), ClockLag::UNKNOWN);
    worker.reply_delay_ms.set(500);
    finish(worker.queues.run_due_timers(&worker)).unwrap();
    let now_ms = worker.unix_ms();
    assert_eq!(lag_at(now_ms - 100), ClockLag::NONE);
    let lag = lag_at(now_ms - 20_000);
    assert_eq!(lag.corrected_ms(now_ms - 20_000), now_ms);
}

#[test]
fn exports_and_listings_go_by_a_new_reading_of_the_time() {
    let world = RefCell::new(World::new());
    let [worker, ..] = workers(&world);
    for _ in 0..2 {
        worker.pass(15_000);
        assert_eq!(finish(worker.queues.expired(&worker)).through_ms, worker.unix_ms());
    }
}

#[test]
fn exports_wait_out_the_word_of_a_worker_that_is_heard_no_more() {
    for count in [1, 2] {
        let world = RefCell::new(World::new());
        let [worker, others @ ..] = workers(&world);
        worker.pass(15_000);
        for silent in &others[..count] {
            silent.clock_error_ms.set(-10_000);
            silent.observe();
            finish(silent.queues.expired(silent));
        }
        worker.observe();
        let (expired, asked_ms) = (finish(worker.queues.expired(&worker)), worker.unix_ms());
        assert!(expired.through_ms < asked_ms - 9000);
        let settled = finish(worker.queues.settle(&worker, expired)).unwrap();
        assert_eq!((settled.through_ms, settled.doubtful_ms), (asked_ms, None));
    }
}

/// All its clocks were far ahead, and have been put right.
fn with_its_horizon_ahead() -> World {
    let mut world = World::new();
    world.store_clock_error_ms = START_MS as i64;
    world.ask(Request::Meta(MetaRequest::AdvanceExpiry { now_ms: START_MS }));
    world.store_clock_error_ms = 0;
    world.wait(1000);
    world.store_time = StoreTime::at(0);
    world
}

#[test]
fn a_key_behind_the_horizon_lasts_until_its_deadline_and_then_gives_its_room_back() {
    let world = RefCell::new(with_its_horizon_ahead());
    assert_eq!(world.borrow_mut().at(A, "lend", 0), Ok(Some(TTL_MS)));
    world.borrow_mut().at(A, "count", 0).unwrap();
    let [_, sweeper, _] = workers(&world);
    let is_kept_after = |wait_ms| {
        sweeper.pass(wait_ms);
        sweeper.observe();
        world.borrow_mut().store_time = StoreTime::at(sweeper.unix_ms());
        finish(sweeper.queues.reclaim_once(&sweeper));
        sweeper.pass(5000);
        world.borrow_mut().record(Key::user("x")).value.is_some()
    };
    assert!(is_kept_after(TTL_MS / 2));
    assert!(!is_kept_after(TTL_MS / 2));
}

#[test]
fn a_run_that_waited_has_a_tx_now_that_says_so_though_the_horizon_leaves_no_tombstone() {
    let mut world = with_its_horizon_ahead();
    assert_eq!(world.at(A, "lend", 0), Ok(Some(TTL_MS)));
    world.store_time = StoreTime::at(TTL_MS);
    assert_eq!(read_at(&mut world, A, TTL_MS), [0, TTL_MS]);
    assert_eq!(read_at(&mut world, B, TTL_MS - 700), [0, TTL_MS]);
}

#[test]
fn a_ttl_allows_for_the_clock_that_took_a_forwarded_request_and_for_a_long_way_here() {
    let (slow_ms, wait_ms) = (START_MS - 20_000, 40_000);
    for (now_ms, lag, deadline_ms) in [
        (slow_ms, ClockLag::between(slow_ms, START_MS), DEADLINE_MS),
        (slow_ms, ClockLag::between(slow_ms, START_MS - 50), DEADLINE_MS - 50),
        (START_MS - 100, ClockLag::between(START_MS - 100, START_MS), DEADLINE_MS - 100),
        (slow_ms, ClockLag::UNKNOWN, DEADLINE_MS),
        (START_MS - TTL_MS / 2, ClockLag::NONE, DEADLINE_MS),
        (START_MS - wait_ms, ClockLag::NONE, DEADLINE_MS),
    ] {
        let mut world = World::new();
        (0..20).for_each(|_| drop(world.run(A, "add", &["x"])));
        (world.store_time, world.lag) = (StoreTime::at(START_MS), lag);
        world.hold(A, Kind::Forward);
        let ticket = world.submit_at(B, on_x("lend"), now_ms, 10_000);
        world.wait(100);
        let packet = world.intercept(A, Kind::Forward);
        let Body::Peer(envelope) = &packet.body else { unreachable!() };
        let sent = postcard::to_stdvec(&envelope.message).unwrap();
        world.inject(packet.carrying(postcard::from_bytes(&sent).unwrap()));
        world.wait(100);
        assert_eq!(world.result(ticket), [deadline_ms], "{lag:?}");
    }
}

#[test]
fn without_the_stores_time_a_key_past_its_deadline_is_neither_shown_nor_deleted() {
    let mut world = with_an_expiring_key();
    world.store_time = StoreTime::default();
    assert_eq!(world.at(A, "read", DEADLINE_MS), Err(Code::Unavailable));
    assert_eq!(world.at(A, "read", START_MS), Ok(Some(1)));
}

#[test]
fn a_counter_keeps_its_deadline_and_then_starts_from_nothing() {
    let mut world = with_an_expiring_key();
    for worker in [A, B, C].repeat(30) {
        world.at(worker, "count", START_MS).unwrap();
    }
    assert_eq!(world.at(A, "read", START_MS), Ok(Some(900_001)));
    world.store_time = StoreTime::at(DEADLINE_MS);
    world.at(B, "count", DEADLINE_MS).unwrap();
    assert_eq!(world.at(A, "read", START_MS + DAY_MS), Ok(Some(10_000)));
}

#[test]
fn an_expired_key_that_its_holder_never_touches_again_is_let_go_for_the_store_to_drop() {
    let mut world = with_an_expiring_key();
    world.at(A, "lend", START_MS).unwrap();
    assert_eq!(world.holder("x"), Some(A));
    world.wait(15 * 60_000);
    assert_eq!(world.record(Key::user("x")).holder, None);
}

impl World {
    /// Its result on `x`. It is taken just before the deadline, and waits past that for another key.
    fn run_late(&mut self, workflow: &str, meanwhile: fn(&mut Self)) -> u64 {
        let (workflow, arguments) = (workflow.into(), r#"["x","gate"]"#.into());
        let (run, taken_ms) = (Operation::Run { workflow, arguments, id: None }, self.now_ms);
        self.hold(A, Kind::Claim);
        let ticket = self.submit_at(A, run, DEADLINE_MS - 1, 10_000);
        self.wait(200);
        meanwhile(self);
        self.wait(400);
        self.store_time = StoreTime::at(DEADLINE_MS - 1 + self.now_ms - taken_ms);
        self.release(A, Kind::Claim);
        self.wait(100);
        self.result(ticket)[0]
    }

    fn cut_off(&mut self, worker: usize, made: Option<Cutoff>) -> (Cutoff, bool) {
        let (now_ms, tenure) = (self.now_ms, self.tenure(worker));
        self.engine(worker).cut_off(now_ms, tenure, made).unwrap()
    }
}

#[test]
fn a_run_that_has_waited_keeps_its_key_unless_a_cutoff_follows_the_deadline() {
    let mut world = with_an_expiring_key();
    world.cut_off(A, None);
    world.hold_snapshot(1);
    world.wait(1000);
    assert_eq!(world.run_late("add", |_| {}), 2);
    let cut_off = |world: &mut World| _ = world.cut_off(A, None);
    assert_eq!(["read", "add"].map(|it| with_an_expiring_key().run_late(it, cut_off)), [1, 1]);
}

#[test]
fn a_snapshot_is_a_cutoff() {
    assert_eq!(with_an_expiring_key().run_late("add", |world| _ = world.hold_snapshot(1)), 1);
}

/// The request is too recent to be dated anew for its age alone.
#[test]
fn a_tenure_begins_with_a_cutoff() {
    let mut world = with_an_expiring_key();
    world.wait(2000);
    world.restart(A, "a");
    while !world.engine(A).is_ready() {
        world.wait(10);
    }
    world.hold(A, Kind::Claim);
    let (ticket, taken_ms) =
        (world.submit_at(A, on_x("add"), DEADLINE_MS - 1, 10_000), world.now_ms);
    world.wait(1000);
    world.store_time = StoreTime::at(DEADLINE_MS + 50 + world.now_ms - taken_ms);
    world.release(A, Kind::Claim);
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(ticket), [1]);
}

#[test]
fn a_cutoff_waits_until_all_that_ran_before_it_is_durable() {
    for late in [Kind::Results, Kind::Append] {
        let mut world = with_an_expiring_key();
        world.hold(A, late);
        let renewal = world.submit_at(A, on_x("add"), START_MS, 10_000);
        world.settle();
        let made = Some(world.cut_off(A, None).0);
        world.wait(100);
        assert!(!world.cut_off(A, made).1);
        world.release(A, late);
        world.wait(100);
        assert_eq!((world.cut_off(A, made).1, world.result(renewal)), (true, vec![2]));
    }
}
