//! A watch is told of every last change, never goes back, and costs little while it waits.

use leaseflow_protocol::Key;
use leaseflow_protocol::access::{Bearer, GoodTokens};
use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::request::{Answer, Code, Mode, Operation, Outcome};

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Ticket};

const WAIT_MS: u32 = 60_000;

fn watch_of(query: &str, keys: &[&str], seen: &str) -> Operation {
    let (arguments, mode) = (serde_json::to_vec(keys).unwrap().into(), Mode::Watch(seen.into()));
    Operation::RunWith { workflow: query.into(), arguments, id: None, mode }
}

impl World {
    fn poll_query(&mut self, worker: usize, query: &str, keys: &[&str], seen: &str) -> Ticket {
        let ticket = self.submit_at(worker, watch_of(query, keys, seen), self.now_ms, WAIT_MS);
        self.settle();
        ticket
    }

    /// The result and its digest.
    #[track_caller]
    fn told(&self, ticket: Ticket) -> (Vec<u64>, String) {
        let Some(Answer::Found(Some(json))) = self.answer(ticket) else {
            panic!("expected a result, not {:?}", self.answer(ticket));
        };
        let body: serde_json::Value = serde_json::from_slice(json).unwrap();
        let result = serde_json::from_value(body["result"].clone()).unwrap();
        (result, body["digest"].as_str().unwrap().into())
    }

    /// Reads the query, and leaves a watch waiting for it to change.
    #[track_caller]
    fn watch_query(&mut self, worker: usize, query: &str, keys: &[&str]) -> Ticket {
        let first = self.poll_query(worker, query, keys, "");
        self.wait(300);
        let ticket = self.poll_query(worker, query, keys, &self.told(first).1);
        self.wait(300);
        assert_eq!(self.answer(ticket), None);
        ticket
    }

    #[track_caller]
    fn watch(&mut self, worker: usize, keys: &[&str]) -> Ticket {
        self.watch_query(worker, "read_query", keys)
    }

    fn refusal_of(&self, ticket: Ticket) -> Option<Code> {
        let Answer::Refused(problem) = self.answer(ticket)? else { return None };
        Some(problem.code)
    }
}

#[test]
fn watchers_everywhere_are_told_at_once_of_a_write_anywhere() {
    let mut world = World::new();
    for (count, writer) in (1..).zip([A, A, B, C, C, A, B, B]) {
        let tickets = [A, B, C].map(|watcher| world.watch(watcher, &["x", "y"]));
        assert_eq!(world.run(writer, "add", &["y"]), [count]);
        assert!(tickets.into_iter().all(|ticket| world.told(ticket).0 == [0, count]));
        world.wait(3000);
    }
}

#[test]
fn a_watch_that_waits_runs_nothing_and_ends_with_the_same_digest() {
    let mut world = World::with(|config| config.idle_timeout_ms = 1000);
    world.place(C, "y");
    let tickets = [world.watch(A, &["x", "y"]), world.watch(B, &["y", "x", "z"])];
    let runs = world.count(Counter::WatchRuns);
    world.wait(WAIT_MS.into());
    assert_eq!((world.count(Counter::WatchRuns), world.count(Counter::Handoffs)), (runs, 0));
    assert_eq!(tickets.map(|ticket| world.told(ticket).0), [vec![0, 1], vec![1, 0, 0]]);
    world.wait(5000);
    for gauges in [A, B, C].map(|worker| world.gauges(worker)) {
        assert_eq!((gauges.watches, gauges.watch_bytes, gauges.cached_keys), (0, 0, 0));
    }
}

#[test]
fn a_watch_is_not_answered_by_a_run_from_before_it_came() {
    let mut world = World::new();
    world.place(B, "x");
    world.watch(A, &["x"]);
    world.hold(A, Kind::AppendReply);
    world.poll_query(A, "read_query", &["x"], "");
    world.run(B, "add", &["x"]);
    let elsewhere = world.poll_query(B, "read_query", &["x"], "");
    let (result, digest) = world.told(elsewhere);
    let ticket = world.poll_query(A, "read_query", &["x"], &digest);
    world.release(A, Kind::AppendReply);
    world.wait(500);
    assert_eq!((result, world.answer(ticket)), (vec![2], None));
}

#[test]
fn a_watch_sees_a_write_that_came_while_it_ran() {
    for is_shared_again in [false, true] {
        let mut world = World::new();
        world.place(B, "x");
        let ticket = world.watch(A, &["x"]);
        world.hold(A, Kind::Results);
        world.poll_query(A, "read_query", &["x"], "");
        world.run(B, "add", &["x"]);
        if is_shared_again {
            world.poll_query(A, "read_query", &["x", "y"], "");
        }
        world.release(A, Kind::Results);
        world.wait(100);
        assert_eq!(world.told(ticket).0, [2]);
    }
}

#[test]
fn a_key_that_changes_all_the_time_stays_put_and_is_told_ten_times_a_second() {
    for watcher in [A, B] {
        let mut world = World::new();
        let (mut ticket, mut told) = (world.watch(watcher, &["x"]), vec![0]);
        for _ in 0..500 {
            world.run(A, "add", &["x"]);
            world.wait(10);
            if world.answer(ticket).is_some() {
                let (result, digest) = world.told(ticket);
                told.push(result[0]);
                ticket = world.poll_query(watcher, "read_query", &["x"], &digest);
            }
        }
        assert!(told.is_sorted_by(|one, next| one < next && next - one <= 12), "{told:?}");
        assert!((45..55).contains(&told.len()), "{told:?}");
        assert!(world.count(Counter::Handoffs) + world.count(Counter::Revocations) < 8);
    }
}

#[test]
fn a_watch_does_not_get_between_a_writer_and_the_key_that_it_took() {
    let mut world = World::new();
    let ticket = world.watch(A, &["x"]);
    world.place(C, "y");
    world.pause(C);
    world.submit(B, "add", &["x", "y"], None);
    world.wait(10);
    world.resume(C);
    world.settle();
    assert_eq!((world.told(ticket).0, world.count(Counter::Revocations)), (vec![1], 0));
}

#[test]
fn a_crowd_that_begins_and_renews_its_watches_delays_no_change() {
    let mut world = World::new();
    let mut ticket = world.watch(A, &["x"]);
    let poll = |world: &mut World, name: usize, seen: &str| {
        world.submit_at(A, watch_of("read_query", &[&name.to_string()], seen), world.now_ms, 2000)
    };
    let mut crowd = Vec::from_iter((0..20_000).map(|name| poll(&mut world, name, "")));
    for count in 1..15 {
        for tick in 0..30 {
            if tick == 26 {
                world.run(A, "add", &["x"]);
            }
            world.wait(10);
            for (name, ticket) in crowd.iter_mut().enumerate() {
                if let Some(Answer::Found(_)) = world.answer(*ticket) {
                    let seen = world.told(*ticket).1;
                    *ticket = poll(&mut world, name, &seen);
                }
            }
        }
        let (result, digest) = world.told(ticket);
        assert_eq!(result, [count]);
        ticket = world.poll_query(A, "read_query", &["x"], &digest);
    }
}

#[test]
fn a_watched_range_sees_an_entry_come() {
    let mut world = World::new();
    world.run(B, "file_undeclared", &["rides", "0", "1000"]);
    let ticket = world.watch_query(A, "page_query", &["rides", "999", "5"]);
    world.run(B, "file_undeclared", &["rides", "2000", "1"]);
    assert_eq!(world.told(ticket).0, [999, 2000]);
}

#[test]
fn a_watch_wakes_at_a_deadline() {
    let mut world = World::new();
    let deadline_ms = world.run(B, "lend", &["x"])[0];
    world.store_time = StoreTime::at(deadline_ms - 1000);
    let first = world.poll_query(A, "read_query", &["x"], "");
    let watch = watch_of("read_query", &["x"], &world.told(first).1);
    let ticket = world.submit_at(A, watch, deadline_ms - 1000, WAIT_MS);
    world.wait(990);
    assert_eq!(world.answer(ticket), None);
    world.store_time = StoreTime::at(deadline_ms);
    world.wait(20);
    assert_eq!(world.told(ticket).0, [0]);
}

#[test]
fn a_wait_ends_with_an_abort_a_deploy_that_drops_its_query_or_a_worker_that_stops() {
    let mut world = World::new();
    let [workflow, abort] = ["add", "add_query"].map(|it| world.poll_query(A, it, &["x"], ""));
    assert_eq!((world.refusal_of(workflow), world.stored("x")), (Some(Code::UnknownWorkflow), 0));
    let abort = world.answer(abort);
    assert!(matches!(abort, Some(Answer::Decided { outcome: Outcome::Aborted { .. }, .. })));
    let tickets = [A, B, C].map(|worker| world.watch(worker, &["x"]));
    world.leave(B);
    world.abandon(C, tickets[C]);
    world.lacks_code = true;
    world.deploy(None);
    let codes = tickets.map(|ticket| world.refusal_of(ticket).unwrap());
    assert_eq!(codes, [Code::UnknownWorkflow, Code::Unavailable, Code::Timeout]);
}

#[test]
fn a_worker_that_may_have_been_fenced_sends_its_watchers_away() {
    for is_paused in [false, true] {
        let mut world = World::new();
        let ticket = world.watch(A, &["x"]);
        if is_paused {
            world.pause(A)
        } else {
            world.hold(A, Kind::Membership)
        }
        world.wait(FAILOVER_MS);
        world.resume(A);
        world.wait(500);
        assert_eq!(world.refusal_of(ticket), Some(Code::Unavailable));
    }
}

#[test]
fn a_revoked_token_ends_its_own_watch_and_no_other() {
    for is_changed_at_once in [false, true] {
        let mut world = World::new();
        let other = world.watch(A, &["x"]);
        world.tell_tokens(
            A,
            Some(GoodTokens { revision: 5, hashes: [[1; 32]].into(), ended: [].into() }),
        );
        world.bearer = Some(Bearer { hash: [1; 32], revision: 5 });
        let own = world.watch(A, &["x"]);
        world.bearer = None;
        world.tell_tokens(A, Some(GoodTokens { revision: 6, ..GoodTokens::default() }));
        if !is_changed_at_once {
            world.wait(100);
            assert!(world.answer(own).is_some());
        }
        world.run(A, "add", &["x"]);
        assert_eq!(world.refusal_of(own), Some(Code::Unauthenticated));
        assert_eq!(world.told(other).0, [1]);
    }
}

#[test]
fn watches_are_bounded_in_number_memory_and_rate() {
    let crowd = |world: &mut World, name: fn(u32) -> String| {
        let poll = |it| world.submit_operation(A, watch_of("read_query", &[&name(it)], ""));
        let tickets = Vec::from_iter((0..3000).map(poll));
        assert_eq!(world.run(A, "add", &["bystander"]), [1]);
        let count = |world: &World, wanted: fn(Option<&Answer>) -> bool| {
            tickets.iter().filter(|ticket| wanted(world.answer(**ticket))).count()
        };
        let at_once = count(world, |it| matches!(it, Some(Answer::Found(_))));
        world.wait(500);
        (at_once, count(world, |it| it.unwrap().is_overloaded()), world.count(Counter::WatchRuns))
    };
    let (at_once, refused, runs) =
        crowd(&mut World::with(|it| it.watches_max = 2000), |_| "x".into());
    assert!(at_once <= 1000 && (refused, runs) == (1000, 1), "{at_once} {refused} {runs}");
    let (at_once, refused, runs) = crowd(&mut World::new(), |it| it.to_string());
    assert!(at_once <= 200 && (refused, runs) == (0, 3000), "{at_once} {refused} {runs}");

    let mut world = World::with(|config| config.watch_bytes_max = 100 << 10);
    world.run(A, "bloat", &["x", "y"]);
    world.watch(A, &["x"]);
    let ticket = world.poll_query(A, "read_query", &["y"], "");
    assert_eq!(world.refusal_of(ticket), Some(Code::Overloaded));
    assert!(crowd(&mut world, |_| "z".into()).1 > 2900);
}

#[test]
fn watches_that_there_is_no_room_to_run_are_told_later() {
    let mut world = World::with(|config| config.job_bytes_max = 1);
    let tickets = ["x", "y", "z"]
        .map(|key| world.submit_at(A, watch_of("read_query", &[key], ""), world.now_ms, WAIT_MS));
    world.wait(3000);
    assert!(world.count(Counter::Overloaded) > 0);
    assert!(tickets.into_iter().all(|ticket| world.told(ticket).0 == [0]));
}

#[test]
fn an_absent_key_that_two_have_watched_leaves_nothing_once_it_is_idle() {
    let mut world = World::with(|config| config.idle_timeout_ms = 1000);
    let [one, other] = [A, B].map(|watcher| world.watch(watcher, &["absent"]));
    let [first, lasting] = [A, B].map(|watcher| world.watch(watcher, &["coming"]));
    [(A, one), (B, other), (A, first)].into_iter().for_each(|(at, it)| world.abandon(at, it));
    world.wait(6000);
    let record = world.record(Key::user("absent"));
    assert_eq!((record.holder, record.sharers()), (None, &[][..]));
    world.run(C, "add", &["coming"]);
    assert_eq!(world.told(lasting).0, [1]);
}
