//! A batch of an import or a restore takes effect only while its client is there to confirm it.

use leaseflow_protocol::membership::SnapshotStatus;
use leaseflow_protocol::request::{Answer, Nonce, Operation};

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::Ticket;

const TIMEOUT_MS: u32 = 500;
pub(super) const PAST_TIMEOUT_MS: u64 = 600;

pub(super) fn import_of(key: &str) -> Operation {
    Operation::Import { id: key.into(), pairs: vec![(key.into(), "7".into())] }
}

impl World {
    /// From now on, only the script confirms batches.
    #[track_caller]
    pub(super) fn hold_batch(&mut self, worker: usize, batch: Operation, timeout_ms: u32) -> Nonce {
        self.confirms = false;
        let ticket = self.submit_at(worker, batch, self.now_ms, timeout_ms);
        self.settle();
        match self.answer(ticket) {
            Some(Answer::Held(nonce)) => *nonce,
            other => panic!("expected it to be held, not {other:?}"),
        }
    }

    /// A batch that would set `key` to 7.
    #[track_caller]
    pub(super) fn hold_import(&mut self, worker: usize, key: &str) -> Nonce {
        self.hold_batch(worker, import_of(key), TIMEOUT_MS)
    }

    pub(super) fn confirm(&mut self, worker: usize, nonce: Nonce) -> Ticket {
        let ticket = self.submit_operation(worker, Operation::Confirm(nonce));
        self.settle();
        ticket
    }
}

#[test]
fn a_batch_that_nobody_confirms_writes_nothing_and_frees_its_keys() {
    let mut world = World::new();
    world.place(B, "wallet");
    let nonce = world.hold_import(A, "wallet");
    let payment = world.start(B, "add", &["wallet"]);
    world.wait(PAST_TIMEOUT_MS);
    assert_eq!(world.result(payment), [2]);
    let late = world.confirm(A, nonce);
    assert!(matches!(world.answer(late), Some(Answer::Unknown(_))));
    assert_eq!(world.run(C, "read", &["wallet"]), [2]);
}

#[test]
fn a_confirmation_that_is_late_puts_its_batch_before_what_came_meanwhile() {
    for (payer, confirmer) in [(A, A), (B, A), (B, C)] {
        let mut world = World::new();
        let nonce = world.hold_import(A, "wallet");
        let payment = world.start(payer, "add", &["wallet"]);
        world.wait(100);
        let confirmation = world.confirm(confirmer, nonce);
        assert!(matches!(world.answer(confirmation), Some(Answer::Decided { .. })));
        assert_eq!(world.result(payment), [8]);
    }
}

#[test]
fn a_worker_that_was_suspended_with_a_confirmation_undoes_nothing() {
    let mut world = World::new();
    let nonce = world.hold_batch(A, import_of("wallet"), u32::MAX);
    world.pause(A);
    world.confirm(A, nonce);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "add", &["wallet"]), [1]);
    world.resume(A);
    world.wait(FAILOVER_MS);
    let copy = world.confirm(C, nonce);
    assert!(matches!(world.answer(copy), Some(Answer::Refused(_))));
    assert_eq!(world.run(A, "read", &["wallet"]), [1]);
}

#[test]
fn a_batch_that_is_held_takes_up_no_executor() {
    let mut world = World::with(|config| config.executors = 1);
    let nonces = ["one", "two", "three"].map(|key| world.hold_import(A, key));
    assert_eq!(world.run(A, "add", &["wallet"]), [1]);
    world.confirm(A, nonces[1]);
    assert_eq!(world.run(A, "read", &["two"]), [7]);
}

#[test]
fn jobs_that_wait_behind_a_held_batch_leave_the_window_to_others() {
    let mut world = World::with(|config| config.ready_jobs_max = 4);
    world.hold_batch(A, import_of("wallet"), u32::MAX);
    for _ in 0..4 {
        world.submit(A, "add", &["wallet"], None);
    }
    let bystander = world.start(A, "add", &["other"]);
    world.wait(1000);
    assert_eq!(world.result(bystander), [1]);
}

#[test]
fn a_batch_gets_its_turn_at_a_key_whose_chain_never_ends() {
    let mut world = World::with(|config| config.executors = 1);
    world.place(A, "wallet");
    world.hold(A, Kind::Results);
    let feed = |world: &mut World| {
        for _ in 0..20 {
            world.submit(A, "add", &["wallet"], None);
        }
        world.settle();
    };
    (0..2).for_each(|_| feed(&mut world));
    let batch = world.submit_operation(A, import_of("wallet"));
    for _ in 0..10 {
        feed(&mut world);
        let oldest = world.intercept(A, Kind::Results);
        world.inject(oldest);
    }
    assert!(matches!(world.answer(batch), Some(Answer::Decided { .. })));
}

/// Or an import that is killed again and again would keep a key from everybody.
#[test]
fn a_batch_does_not_overtake_a_payment_that_waits_for_the_same_key() {
    let mut world = World::new();
    world.hold_import(A, "wallet");
    let payment = world.start(A, "add", &["wallet"]);
    world.wait(100);
    let pairs = vec![("wallet".into(), "7".into())];
    world.submit_operation(A, Operation::Import { id: "next".into(), pairs });
    world.wait(PAST_TIMEOUT_MS);
    assert_eq!(world.result(payment), [1]);
}

#[test]
fn a_batch_whose_client_has_stopped_gives_way_however_long_its_timeout() {
    for payer in [A, B] {
        let mut world = World::new();
        let nonce = world.hold_batch(A, import_of("wallet"), u32::MAX);
        let payment = world.start(payer, "add", &["wallet"]);
        world.wait(2500);
        assert_eq!(world.result(payment), [1]);
        let late = world.confirm(A, nonce);
        assert!(matches!(world.answer(late), Some(Answer::Unknown(_))));
        assert_eq!(world.run(C, "read", &["wallet"]), [1]);
    }
}

#[test]
fn nor_does_a_deploy_or_a_snapshot_wait_for_it() {
    let mut world = World::new();
    world.deploy(None);
    world.hold_batch(A, import_of("one"), u32::MAX);
    world.deploy(None);
    world.wait(3000);
    assert!(!world.is_deploying());
    world.hold_batch(A, import_of("two"), u32::MAX);
    for _ in 0..6 {
        world.hold_snapshot(1);
        world.wait(500);
    }
    assert!(matches!(world.hold_snapshot(1), SnapshotStatus::Entered(_)));
}

#[test]
fn a_slow_client_has_all_its_time_if_nothing_waits() {
    let mut world = World::new();
    let nonce = world.hold_batch(A, import_of("wallet"), 60_000);
    world.wait(20_000);
    world.confirm(A, nonce);
    assert_eq!(world.run(A, "read", &["wallet"]), [7]);
}

#[test]
fn jobs_two_steps_behind_a_held_batch_leave_the_window_too() {
    let mut world = World::with(|config| config.ready_jobs_max = 4);
    world.hold_batch(A, import_of("wallet"), u32::MAX);
    world.start(A, "add", &["wallet", "shop"]);
    for _ in 0..4 {
        world.submit(A, "add", &["shop"], None);
    }
    let bystander = world.start(A, "add", &["other"]);
    world.wait(1000);
    assert_eq!(world.result(bystander), [1]);
}

#[test]
fn batches_whose_client_has_stopped_give_up_the_memory_that_others_need() {
    let mut world = World::with(|config| config.job_bytes_max = 16 << 10);
    world.confirms = false;
    for number in 0..200 {
        world.submit_at(A, import_of(&format!("left:{number}")), world.now_ms, u32::MAX);
        world.settle();
    }
    world.wait(2500);
    let nonce = world.hold_batch(A, import_of("wallet"), 1000);
    world.confirm(A, nonce);
    assert_eq!(world.run(A, "read", &["wallet"]), [7]);
}

#[test]
fn and_so_do_those_that_have_fetched_large_values() {
    let mut world = World::with(|config| config.fetched_bytes_max = 64 << 10);
    world.run(B, "bloat", &["map"]);
    world.hold_batch(A, import_of("map"), u32::MAX);
    world.confirms = true;
    world.submit_operation(A, import_of("wallet"));
    world.wait(2500);
    assert_eq!(world.run(A, "read", &["wallet"]), [7]);
}
