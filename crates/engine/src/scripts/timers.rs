//! A timer runs once, under its id, whoever else uses that id and however long it is kept.

use std::cell::RefCell;
use std::pin::pin;
use std::task::{Context, Waker};

use leaseflow_protocol::id::{Posted, placeholder};
use leaseflow_protocol::request::{Answer, Operation, Outcome, Problem};
use leaseflow_protocol::{Fingerprint, Key};

use super::A;
use super::going_back::check_queues;
use super::host::{Worker, finish, workers};
use super::id_window::{LONG_AFTER_MS, with_a_window};
use super::packet::Kind;
use super::restoring::Writes;
use super::world::World;
use crate::{Counter, Host};

impl Worker<'_> {
    /// Sets a timer that adds to `x`, and gives its id.
    pub(super) fn schedule(&self, at_ms: u64, id: &str) -> String {
        self.commit("schedule_undeclared", &["add", &at_ms.to_string(), id], None);
        match self.ask(Operation::Get { key: "timer".into() }) {
            Answer::Found(Some(made_up)) => serde_json::from_slice(&made_up).unwrap(),
            _ => id.into(),
        }
    }

    fn run_due_timers(&self) {
        finish(self.queues.run_due_timers(self)).unwrap();
    }

    /// Its clock and the store's. While they are ahead, no timer gets an outcome, for want of code.
    fn set_ahead(&self, lead_ms: i64) {
        self.clock_error_ms.set(lead_ms);
        self.world.borrow_mut().store_clock_error_ms = lead_ms;
        self.world.borrow_mut().lacks_code = lead_ms > 0;
    }

    /// How many timers each of the next batches tries.
    fn batch_sizes<const COUNT: usize>(&self) -> [u64; COUNT] {
        let tries = || {
            let stats = self.queues.stats();
            stats.get(Counter::TimersRun) + stats.get(Counter::TimersDeferred)
        };
        [(); COUNT].map(|()| {
            let before = tries();
            finish(self.queues.run_next_batch(self)).unwrap();
            tries() - before
        })
    }

    fn flood(&self, hundreds: usize) {
        for _ in 0..hundreds {
            self.commit("schedule_undeclared", &[&["add", "0"], &[""; 100][..]].concat(), None);
        }
    }

    fn count(&self) -> u64 {
        self.commit("read", &["x"], None)[0]
    }

    fn has_forgotten(&self, id: &str) -> bool {
        self.ask(Operation::Outcome { id: id.into() }) == Answer::Undecided
    }
}

#[test]
fn an_id_that_a_client_runs_before_its_timer_takes_effect_once() {
    for (id, is_made_up) in [("invoice", false), ("", true)] {
        let world = RefCell::new(with_a_window());
        let [a, b, c] = workers(&world);
        let id = a.schedule(a.unix_ms() + LONG_AFTER_MS, id);
        assert_eq!(b.ask(Operation::Outcome { id: b.id(&id) }), Answer::Undecided);
        assert_eq!(b.commit("add", &["x"], Some(&id)), [1]);
        a.pass(LONG_AFTER_MS);
        c.run_due_timers();
        assert_eq!(a.count(), 1);
        a.pass(5 * LONG_AFTER_MS);
        assert_eq!(a.has_forgotten(&id), is_made_up);
    }
}

#[test]
fn an_id_that_a_workflow_chose_is_for_one_timer_however_many_windows_pass() {
    for beginning in ["runs", "is cancelled", "was run by a client"] {
        let world = RefCell::new(with_a_window());
        let [a, b, _] = workers(&world);
        if beginning == "was run by a client" {
            b.commit("add", &["x"], Some("welcome"));
        }
        for round in 0..3 {
            a.schedule(a.unix_ms(), "welcome");
            if round == 0 && beginning == "is cancelled" {
                b.ask(Operation::Cancel { id: b.id("welcome") });
            }
            a.pass(100);
            a.run_due_timers();
            a.pass(5 * LONG_AFTER_MS);
        }
        assert_eq!(a.count(), u64::from(beginning != "is cancelled"), "it {beginning}");
    }
}

#[test]
fn a_fast_client_that_runs_a_timers_id_may_retry_long_after_the_timer_has_gone() {
    let world = RefCell::new(with_a_window());
    let [a, fast, _] = workers(&world);
    fast.clock_error_ms.set(3_600_000);
    for (id, count) in [("invoice", 1), ("", 2)] {
        let id = Some(fast.id(&a.schedule(a.unix_ms(), id)));
        let pay = Operation::Run { workflow: "add".into(), arguments: r#"["x"]"#.into(), id };
        a.ask(pay.clone());
        a.run_due_timers();
        a.pass(5 * LONG_AFTER_MS);
        a.ask(pay);
        assert_eq!(a.count(), count);
    }
}

#[test]
fn cancelling_a_timer_that_is_long_gone_does_not_keep_its_id_for_ever() {
    let world = RefCell::new(with_a_window());
    let [a, ..] = workers(&world);
    let id = a.schedule(a.unix_ms(), "");
    a.run_due_timers();
    a.pass(5 * LONG_AFTER_MS);
    let cancelled = a.ask(Operation::Cancel { id: a.id(&id) });
    assert!(matches!(cancelled, Answer::Decided { replayed: false, .. }));
    a.pass(LONG_AFTER_MS);
    assert!(world.borrow_mut().record(Key::id(&id)).is_vacant());
}

#[test]
fn a_timers_id_stands_for_one_workflow_whether_it_waits_has_run_or_was_cancelled() {
    let world = RefCell::new(World::new());
    let [a, b, c] = workers(&world);
    a.schedule(0, "ran");
    a.pass(100);
    a.run_due_timers();
    a.schedule(0, "cancelled");
    b.ask(Operation::Cancel { id: b.id("cancelled") });
    c.commit("add", &["x"], Some("paid"));
    a.schedule(0, "waits");
    let made_up = a.schedule(0, "");
    let ids = ["ran", "cancelled", "paid", "waits", &made_up];
    for (workflow, reused) in [("add", 0), ("read", 5)] {
        b.commit("schedule_undeclared", &[&[workflow, "0"], &ids[..]].concat(), None);
        assert_eq!(c.commit("read", &["reused"], None), [reused]);
    }
    let (workflow, arguments, id) = ("read".into(), r#"["x"]"#.into(), Some(c.id("waits")));
    let other = c.ask(Operation::Run { workflow, arguments, id });
    assert_eq!(other, Answer::Refused(Problem::id_reused()));
    a.pass(100);
    a.run_due_timers();
    assert_eq!(a.count(), 4);
}

#[test]
fn a_timer_whose_placeholder_has_no_fingerprint_runs_and_may_be_repeated() {
    let world = RefCell::new(World::new());
    let all @ [a, b, _] = &workers(&world);
    restore_old_timers(a, Writes::new(), 0, &[("old", true)]);
    check_queues(all);
    b.schedule(0, "old");
    a.pass(100);
    a.run_due_timers();
    assert_eq!(a.commit("read", &["x", "reused"], None), [1, 0]);
}

#[test]
fn a_lost_timer_whose_placeholder_has_only_a_fingerprint_can_be_set_again() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    let fingerprint = Fingerprint::of("add", br#"["x"]"#).ok();
    let whole = placeholder(fingerprint, Posted { salt: 0, at_ms: 0 });
    let pairs = vec![("lost".to_owned(), whole[..whole.len() - 2].into())];
    a.ask(Operation::Restore { id: a.id("plant"), pairs });
    (0..2).for_each(|_| drop(a.schedule(0, "lost")));
    a.pass(100);
    a.run_due_timers();
    assert_eq!((a.count(), a.queues.stats().get(Counter::TimersQueued)), (1, 1));
}

/// Timers had no placeholders then, and a marker only if their workflow named them.
fn restore_old_timers(worker: &Worker<'_>, writes: Writes, at_ms: u64, timers: &[(&str, bool)]) {
    let encode = |contents: &[u8]| [&[1], contents].concat();
    let message = |(number, (id, has_marker)): (u16, &(&str, bool))| {
        let timer = (id, has_marker, at_ms, "add", r#"["x"]"#);
        (number, at_ms, encode(&postcard::to_stdvec(&timer).unwrap()))
    };
    let chunk: Vec<_> = (0..).zip(timers).map(message).collect();
    let mut pairs =
        vec![("c/#timers/1".into(), encode(&postcard::to_stdvec(&chunk).unwrap()).into())];
    for (id, _) in timers.iter().filter(|(_, has_marker)| *has_marker) {
        pairs.push((format!("t/{id}"), encode(&postcard::to_stdvec(&at_ms).unwrap()).into()));
    }
    worker.restore(writes, pairs);
}

#[test]
fn timers_from_a_backup_of_the_first_format_run_once_each() {
    let old = RefCell::new(World::new());
    let [a, ..] = workers(&old);
    a.commit("add", &["x"], Some("paid-before"));
    a.pass(1000);
    let paid = [Key::user("x"), Key::id("paid-before")];
    let paid = paid.map(|key| (key.clone(), old.borrow_mut().record(key).value)).into();

    let world = RefCell::new(with_a_window());
    let [a, b, _] = workers(&world);
    let timers = [("paid-before", true), ("paid-after", false), ("unpaid", false)];
    restore_old_timers(&a, paid, a.unix_ms() + LONG_AFTER_MS, &timers);
    b.commit("add", &["x"], Some("paid-after"));
    a.pass(LONG_AFTER_MS);
    a.run_due_timers();
    assert_eq!(a.count(), 3);
    a.pass(5 * LONG_AFTER_MS);
    assert!(timers.iter().all(|(id, is_chosen)| a.has_forgotten(id) != *is_chosen));
}

#[test]
fn a_fast_clock_does_not_put_off_a_timer_that_is_set_for_a_time() {
    let world = RefCell::new(with_a_window());
    let [fast, right, _] = workers(&world);
    fast.clock_error_ms.set(24 * 3600 * 1000);
    fast.schedule(right.unix_ms() + 1000, "");
    right.run_due_timers();
    assert_eq!(right.count(), 0);
    right.pass(1000);
    right.run_due_timers();
    assert_eq!(right.count(), 1);
}

#[test]
fn a_request_with_no_id_or_keys_can_schedule_an_id_that_has_an_outcome() {
    let mut world = World::new();
    world.submit(A, "add", &["x"], Some("done"));
    world.settle();
    world.hold(A, Kind::Results);
    let ticket = world.start(A, "schedule_undeclared", &["add", "0", "done", "new"]);
    (0..10).for_each(|_| world.let_through(A, Kind::Results));
    assert!(world.result(ticket).is_empty());
}

#[test]
fn a_timer_runs_through_a_worker_that_is_slow_by_more_than_the_window() {
    let world = RefCell::new(with_a_window());
    let [slow, ..] = workers(&world);
    slow.pass(20_000);
    slow.clock_error_ms.set(-10_000);
    slow.schedule(0, "");
    slow.run_due_timers();
    assert_eq!(slow.count(), 1);
}

#[test]
fn timers_leave_their_queue_though_their_outcomes_would_not_fit_in_one_entry() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    for _ in 0..2 {
        a.commit("schedule_undeclared", &[&["boast", "0"], &[""; 200][..]].concat(), None);
    }
    a.run_due_timers();
    assert_eq!(finish(a.queues.run_due_timers(&a)), Ok(None));
    assert!(world.borrow().largest_entry_bytes < 16 << 20);
}

#[test]
fn a_timer_that_runs_out_of_time_is_given_more_and_nobody_else_takes_it() {
    let world = RefCell::new(with_a_window());
    let [a, b, _] = workers(&world);
    a.timers_need_ms.set(12_000);
    a.schedule(0, "");
    a.run_due_timers();
    for _ in 0..3 {
        b.run_due_timers();
        assert_eq!(a.count(), 0);
        finish(a.queues.retry_late_timers(&a));
    }
    assert_eq!(a.count(), 1);
}

#[test]
fn a_slow_timer_that_changes_hands_does_not_begin_again_with_short_tries() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    a.timers_need_ms.set(12_000);
    b.timers_need_ms.set(12_000);
    a.schedule(0, "");
    a.run_due_timers();
    (0..2).for_each(|_| finish(a.queues.retry_late_timers(&a)));
    // Its loops are busy with other timers until the lease is over.
    a.pass(4000);
    b.run_due_timers();
    finish(b.queues.retry_late_timers(&b));
    assert_eq!(a.count(), 1);
}

#[test]
fn timers_that_have_run_leave_their_queue_at_a_worker_too_slow_to_remove_them_all_at_once() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.commit("schedule_undeclared", &[&["add", "0"], &[""; 200][..]].concat(), None);
    a.step_keys_max.set(Some(100));
    for _ in 0..4 {
        a.run_due_timers();
        a.pass(5000);
    }
    assert_eq!(a.count(), 200);
    assert_eq!(finish(a.queues.run_due_timers(&a)), Ok(None));
}

#[test]
fn a_worker_takes_fewer_timers_for_as_long_as_it_is_slow_to_remove_them() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.flood(34);
    assert!(matches!(a.batch_sizes::<6>(), [16, .., (400..)]));
    a.step_key_ms.set(20);
    assert!(matches!(a.batch_sizes::<5>(), [(400..), .., 1..=64]));
    a.step_key_ms.set(0);
    assert!(matches!(a.batch_sizes::<5>(), [.., (400..)]));
}

#[test]
fn timers_that_are_slow_themselves_do_not_make_batches_small() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.flood(11);
    a.timers_need_ms.set(12_000);
    assert!(matches!(a.batch_sizes::<6>(), [.., (400..)]));
}

#[test]
fn a_timer_that_was_tried_while_every_clock_was_ahead_runs_once_they_are_right() {
    let world = RefCell::new(World::new());
    let [a, fast, _] = workers(&world);
    a.schedule(0, "");
    a.schedule(a.unix_ms() + 60_000, "");
    a.pass(100);
    fast.set_ahead(86_400_000);
    fast.run_due_timers();
    fast.set_ahead(0);
    a.pass(40_000);
    finish(a.queues.recall_timers(&a)).unwrap();
    a.run_due_timers();
    assert_eq!(a.count(), 1);
    a.pass(20_000);
    a.run_due_timers();
    assert_eq!(a.count(), 2);
}

#[test]
fn the_sweeper_recalls_such_a_timer_whether_it_began_before_or_after() {
    for earlier_passes in [0, 3] {
        let world = RefCell::new(World::new());
        let [a, ..] = workers(&world);
        a.observe();
        a.yields_at_ms.set(30_000);
        let mut sweeping = pin!(a.queues.reclaim(&a));
        let mut sweep = || _ = sweeping.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        (0..=earlier_passes).for_each(|_| sweep());
        a.schedule(0, "");
        a.pass(100);
        // A sweeper that begins afterwards has never seen that time.
        let [earlier_process, ..] = workers(&world);
        let fast = if earlier_passes == 0 { &earlier_process } else { &a };
        fast.set_ahead(86_400_000);
        (0..earlier_passes).for_each(|_| sweep());
        fast.run_due_timers();
        fast.set_ahead(0);
        // A worker keeps reading the clocks, and only several readings lower its upper bound.
        for _ in 0..40 {
            a.pass(1000);
            a.run_due_timers();
        }
        assert_eq!(a.count(), 0, "after {earlier_passes} earlier passes");
        sweep();
        a.run_due_timers();
        assert_eq!(a.count(), 1, "after {earlier_passes} earlier passes");
    }
}

/// The pause spans the key's deadline. The first timer deletes the key, and the second finds none.
#[test]
fn a_timer_that_runs_after_a_pause_meets_deadlines_at_its_own_time() {
    for (pause_ms, expected) in [(0, 1), (1500, 0)] {
        let world = RefCell::new(World::new());
        let [a, b, _] = workers(&world);
        // No lag is known if the wall clock and the steady one have the same origin.
        a.clock_error_ms.set(1);
        b.clock_error_ms.set(1);
        world.borrow_mut().store_clock_error_ms = 1;
        let (at_ms, deadline_ms) = (a.unix_ms() + 1000, a.unix_ms() + 3000);
        a.commit("lend_until_undeclared", &["x", &deadline_ms.to_string()], None);
        let timers = ["read_and_tell_time", &at_ms.to_string(), "first", "second"];
        a.commit("schedule_undeclared", &timers, None);
        a.pass(at_ms + 1000 - a.unix_ms());
        b.observe();
        b.reply_delay_ms.set(pause_ms);
        b.dates_timers.set(true);
        b.run_due_timers();
        for id in ["first", "second"] {
            let Answer::Decided { outcome: Outcome::Committed { result }, .. } =
                a.ask(Operation::Outcome { id: id.into() })
            else {
                panic!("{id} has not run");
            };
            let [count, now_ms]: [u64; 2] = serde_json::from_slice(&result).unwrap();
            assert_eq!((count, now_ms >= deadline_ms), (expected, expected == 0), "{id}");
        }
    }
}

#[test]
fn a_short_leap_of_both_of_a_workers_clocks_runs_no_timer_early() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.schedule(a.unix_ms() + 700, "");
    a.run_due_timers();
    a.shift_clocks(800);
    a.run_due_timers();
    assert_eq!(a.count(), 0);
    a.pass(1000);
    a.run_due_timers();
    assert_eq!(a.count(), 1);
}

#[test]
fn a_timer_does_not_wait_for_the_clock_of_a_slow_worker_that_is_outvoted() {
    let world = RefCell::new(World::new());
    let [slow, b, c] = workers(&world);
    slow.pass(60_000);
    slow.clock_error_ms.set(-50_000);
    // It takes the others' word once they have disagreed with it for longer than an outage explains.
    let testify = || {
        for right in [&b, &c] {
            right.observe();
            finish(right.queues.read_time(right));
        }
    };
    for _ in 0..6 {
        slow.pass(400);
        testify();
        slow.observe();
        finish(slow.queues.read_time(&slow));
    }
    slow.schedule(b.unix_ms() + 1000, "");
    for (wait_ms, count) in [(0, 0), (1000, 1)] {
        slow.pass(wait_ms);
        testify();
        slow.run_due_timers();
        assert_eq!(slow.count(), count);
    }
}
