//! An id that has been forgotten never runs again.

use leaseflow_protocol::expiry::ClockLag;
use leaseflow_protocol::request::{Answer, Code};
use leaseflow_protocol::store::{MetaRequest, Request};
use leaseflow_protocol::{Id, IdWindow, Key};

use super::packet::Kind;
use super::world::World;
use super::{A, B};
use crate::Counter;

/// Short enough that a worker could miss all of it and keep its tenure.
const WINDOW_MS: u64 = 200;
/// Long enough for an id to be forgotten.
pub(super) const LONG_AFTER_MS: u64 = 1700;

pub(super) fn with_a_window() -> World {
    let mut world = World::new();
    set_a_window(&mut world);
    world
}

pub(super) fn set_a_window(world: &mut World) {
    let window = IdWindow { length_ms: Some(WINDOW_MS), horizon_ms: world.now_ms - WINDOW_MS };
    world.ask(Request::Meta(MetaRequest::SetIdWindow { window, revision: 0, by: None }));
    world.wait(300);
}

impl World {
    /// Gives whether it was a replay, or why it was refused.
    fn send(&mut self, worker: usize, first_sent_ms: Option<u64>) -> Result<bool, Code> {
        let id = Id { name: "id".into(), first_sent_ms };
        let ticket = self.submit_dated(worker, "add", &["x"], Some(id));
        self.settle();
        match self.answer(ticket) {
            Some(Answer::Decided { replayed, .. }) => Ok(*replayed),
            Some(Answer::Refused(problem)) => Err(problem.code),
            other => panic!("it was answered with {other:?}"),
        }
    }
}

#[test]
fn rule_14_a_forgotten_id_is_refused() {
    let mut world = with_a_window();
    let first_sent_ms = Some(world.now_ms);
    assert_eq!(world.send(A, first_sent_ms), Ok(false));
    assert_eq!(world.send(B, first_sent_ms), Ok(true));
    world.wait(LONG_AFTER_MS);
    assert!(world.record(Key::id("id")).is_vacant());
    assert_eq!(world.send(B, first_sent_ms), Err(Code::IdExpired));
    assert_eq!(world.send(B, None), Err(Code::BadRequest));
    assert_eq!(world.run(A, "read", &["x"]), [1]);
}

#[test]
fn no_id_is_forgotten_until_every_worker_would_refuse_it() {
    let mut world = with_a_window();
    let first_sent_ms = Some(world.now_ms);
    world.hold(B, Kind::Membership);
    assert_eq!(world.send(A, first_sent_ms), Ok(false));
    world.wait(LONG_AFTER_MS);
    assert_eq!(world.send(B, first_sent_ms), Ok(true));
}

#[test]
fn an_id_from_a_fast_clock_is_kept_until_its_own_time_has_passed() {
    let mut world = with_a_window();
    let first_sent_ms = Some(world.now_ms + 60_000);
    assert_eq!(world.send(A, first_sent_ms), Ok(false));
    world.wait(3 * LONG_AFTER_MS);
    assert_eq!(world.send(B, first_sent_ms), Ok(true));
    assert_eq!(world.send(B, Some(u64::MAX)), Err(Code::BadRequest));
}

#[test]
fn an_id_is_not_kept_for_two_windows_once_the_window_is_enlarged() {
    let (mut world, length_ms) = (with_a_window(), 8000);
    let window = IdWindow { length_ms: Some(length_ms), horizon_ms: 0 };
    world.ask(Request::Meta(MetaRequest::SetIdWindow { window, revision: u64::MAX, by: None }));
    world.wait(300);
    assert_eq!(world.send(A, Some(world.now_ms)), Ok(false));
    world.wait(length_ms);
    assert!(!world.record(Key::id("id")).is_vacant());
    world.wait(length_ms * 3 / 4);
    assert!(world.record(Key::id("id")).is_vacant());
}

#[test]
fn a_timer_that_is_delivered_again_after_the_window_does_not_run_again() {
    let mut world = with_a_window();
    for (worker, is_replay) in [(A, false), (B, true)] {
        let id = Id { name: "alarm".into(), first_sent_ms: Some(world.now_ms) };
        let timer = crate::Command::Timer("add".into(), r#"["x"]"#.into(), id);
        let ticket = world.submit_operation(worker, timer);
        world.settle();
        let answer = world.answer(ticket);
        assert!(matches!(answer, Some(Answer::Decided { replayed, .. }) if *replayed == is_replay));
        world.wait(LONG_AFTER_MS);
    }
    assert_eq!(world.run(A, "read", &["x"]), [1]);
}

/// If its holder then died, a sharer would keep the id from being forgotten.
#[test]
fn an_id_is_never_shared_however_often_it_is_replayed() {
    let mut world = World::new();
    for round in 0..200 {
        for worker in [A, A, A, B] {
            world.submit(worker, "add", &["x"], Some("id"));
        }
        world.settle();
        assert!(world.record(Key::id("id")).sharers().is_empty(), "in round {round}");
    }
    assert_eq!(world.count(Counter::ReadLeases), 0);
}

#[test]
fn a_worker_whose_clock_is_days_slow_takes_a_right_first_sent_time() {
    let mut world = with_a_window();
    let true_ms = world.now_ms + 2 * 86_400_000;
    world.lag = ClockLag::between(world.now_ms, true_ms);
    assert_eq!(world.send(A, Some(true_ms)), Ok(false));
    assert_eq!(world.send(B, Some(true_ms)), Ok(true));
}
