//! A snapshot has whole workflows, all that they read from, and all that was acknowledged.

use leaseflow_protocol::membership::SnapshotStatus;
use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::{Key, SnapshotEpoch};

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::Counter;

/// Long enough for every worker to renew, and to write back.
const RENEWAL_MS: u64 = 400;

impl World {
    pub(super) fn hold_snapshot(&mut self, nonce: u64) -> SnapshotStatus {
        match self.ask(Request::Meta(MetaRequest::HoldSnapshot { nonce, is_stalled: false })) {
            Reply::Snapshot(standing) => standing,
            other => panic!("holding a snapshot got {other:?}"),
        }
    }

    #[track_caller]
    fn read_snapshot<const N: usize>(&mut self, keys: [&str; N]) -> [u64; N] {
        self.wait(RENEWAL_MS);
        let SnapshotStatus::Entered(snapshot) = self.hold_snapshot(1) else {
            panic!("it is not entered")
        };
        keys.map(|key| {
            let record = self.record(Key::user(key));
            record.value_at(snapshot).map_or(0, |value| serde_json::from_slice(value).unwrap())
        })
    }

    /// Opens a snapshot that B hears nothing of, from the membership service or in a message.
    fn open_snapshot_behind_the_back_of_b(&mut self) {
        self.hold(B, Kind::Membership);
        self.hold(B, Kind::Other);
        self.hold_snapshot(1);
        self.wait(RENEWAL_MS);
    }

    fn let_b_hear(&mut self) {
        self.release(B, Kind::Membership);
        self.release(B, Kind::Other);
    }
}

#[test]
fn commits_go_on_while_a_snapshot_shows_what_came_before() {
    let mut world = World::new();
    world.place(A, "old");
    world.hold_snapshot(1);
    world.wait(RENEWAL_MS);
    assert_eq!(world.run(B, "add", &["old", "new"]), [2, 1]);
    assert_eq!(world.run(C, "add", &["old", "new"]), [3, 2]);
    assert_eq!(world.read_snapshot(["old", "new"]), [1, 0]);

    world.ask(Request::Meta(MetaRequest::EndSnapshot { nonce: 1 }));
    world.wait(RENEWAL_MS);
    world.run(C, "add", &["old"]);
    world.wait(RENEWAL_MS);
    assert_eq!(world.record(Key::user("old")).before_image(), None);
}

#[test]
fn rule_13_a_record_takes_its_snapshot_to_whoever_claims_it() {
    // The key must go through the store: a grant, like any message, would carry the snapshot
    // itself.
    let mut world = World::with(|config| config.idle_timeout_ms = 50);
    world.open_snapshot_behind_the_back_of_b();
    assert_eq!(world.run(A, "add", &["cause"]), [1]);
    world.wait(RENEWAL_MS);
    assert_eq!(world.run(B, "add", &["cause", "effect"]), [2, 1]);
    assert_eq!(world.count(Counter::Handoffs), 0);
    world.let_b_hear();
    assert_eq!(world.read_snapshot(["cause", "effect"]), [0, 0]);
}

#[test]
fn a_snapshot_waits_for_a_workflow_that_began_before_it() {
    for slow in [Kind::Results, Kind::Append] {
        let mut world = World::new();
        world.hold(A, slow);
        world.start(A, "add", &["x", "y"]);
        world.hold_snapshot(1);
        world.wait(RENEWAL_MS);
        assert_eq!(world.hold_snapshot(1), SnapshotStatus::Entering(SnapshotEpoch(1)));
        world.release(A, slow);
        assert_eq!(world.read_snapshot(["x", "y"]), [1, 1]);
    }
}

#[test]
fn a_snapshot_waits_for_a_paused_worker_until_it_is_retired() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    world.start(A, "add", &["x", "y"]);
    world.pause(A);
    world.hold_snapshot(1);
    world.wait(RENEWAL_MS);
    assert_eq!(world.hold_snapshot(1), SnapshotStatus::Entering(SnapshotEpoch(1)));
    world.wait(FAILOVER_MS);
    assert_eq!(world.read_snapshot(["x", "y"]), [1, 0]);
    world.resume(A);
    world.release(A, Kind::Append);
    assert_eq!(world.read_snapshot(["x", "y"]), [1, 0]);
}

#[test]
fn a_reader_that_goes_quiet_loses_its_snapshot_to_the_next() {
    let mut world = World::new();
    world.hold_snapshot(1);
    assert_eq!(world.hold_snapshot(2), SnapshotStatus::Queued);
    world.wait(6000);
    assert_eq!(world.hold_snapshot(1), SnapshotStatus::Ended);
    assert_eq!(world.hold_snapshot(2), SnapshotStatus::Entering(SnapshotEpoch(2)));
}

#[test]
fn small_writes_over_large_before_images_do_not_make_an_entry_that_the_store_would_refuse() {
    const ENTRY_BYTES_MAX: usize = 1 << 18;
    let mut world = World::with(|config| {
        (config.executors, config.entry_bytes_max) = (1, ENTRY_BYTES_MAX);
    });
    let keys: Vec<String> = (0..100).map(|number| number.to_string()).collect();
    keys.iter().for_each(|key| drop(world.run(A, "bloat", &[key])));
    world.hold_snapshot(1);
    world.wait(RENEWAL_MS);
    let adds: Vec<_> = keys.iter().map(|key| world.submit(A, "add", &[key], None)).collect();
    world.settle();
    assert!(adds.into_iter().all(|add| world.result(add) == [2]));
    assert!(world.largest_entry_bytes < 3 * ENTRY_BYTES_MAX, "{}", world.largest_entry_bytes);
}

#[test]
fn an_import_that_would_keep_too_many_large_before_images_waits_for_the_snapshot_to_end() {
    let mut world = World::new();
    let keys: Vec<String> = (0..200).map(|number| number.to_string()).collect();
    keys.iter().for_each(|key| drop(world.run(A, "bloat", &[key])));
    let import = |world: &mut World, id: &str, keys: &[String]| {
        let pairs = keys.iter().map(|key| (key.clone(), "7".into())).collect();
        let ticket = world.submit_operation(B, Operation::Import { id: id.into(), pairs });
        world.wait(RENEWAL_MS);
        world.answer(ticket).cloned()
    };
    world.hold_snapshot(1);
    world.wait(RENEWAL_MS);
    assert!(matches!(import(&mut world, "few", &keys[..10]), Some(Answer::Decided { .. })));
    assert!(matches!(import(&mut world, "all", &keys), Some(Answer::Unknown(_))));
    assert_eq!((world.stored("0"), world.stored("199")), (7, 1));

    world.ask(Request::Meta(MetaRequest::EndSnapshot { nonce: 1 }));
    world.wait(RENEWAL_MS);
    assert!(matches!(import(&mut world, "all", &keys), Some(Answer::Decided { .. })));
    assert_eq!(world.stored("199"), 7);
    assert!(world.largest_entry_bytes < 2 << 20, "{}", world.largest_entry_bytes);
}

#[test]
fn a_reader_that_has_stalled_keeps_its_snapshot_until_another_wants_one() {
    let mut world = World::new();
    world.ask(Request::Meta(MetaRequest::HoldSnapshot { nonce: 1, is_stalled: true }));
    assert_eq!(world.hold_snapshot(1), SnapshotStatus::Entering(SnapshotEpoch(1)));
    assert_eq!(world.hold_snapshot(2), SnapshotStatus::Queued);
    world.ask(Request::Meta(MetaRequest::HoldSnapshot { nonce: 1, is_stalled: true }));
    assert_eq!(world.hold_snapshot(2), SnapshotStatus::Entering(SnapshotEpoch(2)));
    assert_eq!(world.hold_snapshot(1), SnapshotStatus::Queued);
}

#[test]
fn a_workflow_that_fits_in_an_entry_still_does_with_the_most_before_images() {
    let mut world = World::new();
    let names = Vec::from_iter((0..64).map(|number| number.to_string()));
    let keys = Vec::from_iter(names.iter().map(String::as_str));
    world.run(A, "flood", &keys);
    world.hold_snapshot(1);
    world.wait(RENEWAL_MS);
    let rewrite = world.start(A, "flood", &keys);
    world.wait(RENEWAL_MS);
    assert_eq!(world.result(rewrite), [1; 64]);
    assert!(world.largest_entry_bytes > 128 << 20);
}
