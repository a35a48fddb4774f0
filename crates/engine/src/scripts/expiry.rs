//! A key goes once, when two clocks say so, and stays gone.

use leaseflow_machines::{MemoryStore, Meta};
use leaseflow_protocol::Key;
use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome};
use leaseflow_protocol::store::{MetaRequest, Request};
use leaseflow_protocol::version::ClusterVersion;

use super::packet::{Body, Kind};
use super::workflows::TTL_MS;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::peers::Message;

const START_MS: u64 = 1 << 40;
const DEADLINE_MS: u64 = START_MS + TTL_MS;
const DAY_MS: u64 = 86_400_000;

fn on_x(workflow: &str) -> Operation {
    Operation::Run { workflow: workflow.into(), arguments: r#"["x"]"#.into(), id: None }
}

impl World {
    /// Runs it on `x`, with that `tx.now`. Gives its first result, or `None` if it aborted.
    fn at(&mut self, worker: usize, workflow: &str, now_ms: u64) -> Result<Option<u64>, Code> {
        self.lag = ClockLag::between(now_ms, self.store_time.earliest_ms);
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
    assert_eq!(world.at(C, "read", DEADLINE_MS - 1), Ok(Some(0)));
}

#[test]
fn no_one_clock_that_is_ahead_expires_a_key() {
    let mut world = with_an_expiring_key();
    assert_eq!(world.at(B, "read", START_MS + DAY_MS), Ok(Some(1)));
    world.store_time = StoreTime::at(START_MS + DAY_MS);
    assert_eq!(world.at(B, "read", START_MS), Ok(Some(1)));
}

#[test]
fn a_clock_that_is_behind_does_not_shorten_a_keys_life() {
    let mut world = with_an_expiring_key();
    assert_eq!(world.at(A, "lend", START_MS - DAY_MS), Ok(Some(DEADLINE_MS)));

    world.store_clock_error_ms = START_MS as i64;
    world.ask(Request::Meta(MetaRequest::AdvanceExpiry { now_ms: START_MS }));
    world.wait(1000);
    world.store_time = StoreTime::default();
    assert_eq!(world.at(A, "lend", START_MS - DAY_MS), Err(Code::Unavailable));
}

#[test]
fn a_ttl_allows_for_the_clock_that_took_a_forwarded_request_and_not_for_its_wait() {
    let (slow_ms, wait_ms) = (START_MS - 20_000, 40_000);
    for (now_ms, lag, deadline_ms) in [
        (slow_ms, ClockLag::between(slow_ms, START_MS), DEADLINE_MS),
        (START_MS - 100, ClockLag::between(START_MS - 100, START_MS), DEADLINE_MS - 100),
        (slow_ms, ClockLag::UNKNOWN, DEADLINE_MS),
        (START_MS - TTL_MS / 2, ClockLag::NONE, DEADLINE_MS - TTL_MS / 2),
        (START_MS - wait_ms, ClockLag::NONE, DEADLINE_MS - wait_ms),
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
fn a_forward_has_no_lag_before_its_cluster_version() {
    let mut meta = Meta::before_any_entry();
    meta.enter(ClusterVersion::HEARTBEATS);
    let mut world = World::on(MemoryStore::with_meta(World::new().layout().clone(), meta), |_| {});
    (0..20).for_each(|_| drop(world.run(A, "add", &["x"])));
    world.lag = ClockLag::UNKNOWN;
    world.hold(A, Kind::Forward);
    world.submit(B, "add", &["x"], None);
    world.wait(100);
    let Body::Peer(envelope) = world.intercept(A, Kind::Forward).body else { unreachable!() };
    assert!(matches!(envelope.message, Message::Forward { .. }));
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
