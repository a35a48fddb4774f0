//! An event goes to one consumer at a time, and one that is never acknowledged holds up no other.

use std::cell::RefCell;
use std::collections::BTreeSet;

use super::host::{Worker, finish, workers};
use super::world::World;
use crate::{Event, Receive};

const LEASE_MS: u64 = 3000;
/// More than a lease, and than a jump that goes unnoticed.
const ERROR_MS: i64 = 6000;

impl Worker<'_> {
    pub(super) fn emit(&self, values: &[&str]) {
        self.commit("emit_undeclared", values, None);
    }

    pub(super) fn receive(&self, max: usize) -> Vec<Event> {
        finish(self.queues.receive(self, "topic", Receive { max, lease_ms: LEASE_MS })).unwrap().0
    }

    /// As the SDKs' loops do, with a handler that throws at a negative number. It comes back only
    /// once its lease is over. Gives what it has handled.
    fn consume(&self, max: usize, calls: usize) -> BTreeSet<String> {
        let mut handled = BTreeSet::new();
        for _ in 0..calls {
            let good = self.receive(max).into_iter().take_while(|it| !it.value.starts_with(b"-"));
            let ids: Vec<_> = good.map(|event| event.id).collect();
            finish(self.queues.acknowledge(self, "topic", &ids)).unwrap();
            handled.extend(ids);
            self.pass(LEASE_MS);
        }
        handled
    }
}

#[test]
fn a_lease_lasts_its_time_whichever_clock_is_wrong() {
    // The errors of the first worker's clock and the store's, at the delivery and after it.
    let steady = [[-ERROR_MS, 0], [ERROR_MS, 0], [0, -ERROR_MS], [0, ERROR_MS]];
    let cases = steady.map(|it| [[it, it], [it, [0, 0]], [[0, 0], it]]);
    for errors @ [before, after] in cases.into_iter().flatten() {
        let world = RefCell::new(World::new());
        let [a, b, _] = workers(&world);
        let set_clocks = |[own_ms, store_ms]: [i64; 2]| {
            a.clock_error_ms.set(own_ms);
            world.borrow_mut().store_clock_error_ms = store_ms;
        };
        b.pass(ERROR_MS as u64);
        b.emit(&["1"]);
        set_clocks(before);
        assert_eq!(a.receive(1).len(), 1);
        set_clocks(after);
        b.pass(LEASE_MS - 500);
        assert!(a.receive(1).is_empty() && b.receive(1).is_empty(), "shared, with {errors:?}");
        b.pass(1000);
        assert_eq!(b.receive(1).len(), 1, "held back, with {errors:?}");
    }
}

#[test]
fn a_standstill_of_a_workers_clocks_shortens_no_lease_that_it_gives_or_changes() {
    for is_changed in [false, true] {
        let world = RefCell::new(World::new());
        let [a, b, _] = workers(&world);
        let stand_still = || {
            finish(a.queues.read_time(&a));
            a.pass(1500);
            a.shift_clocks(-1500);
        };
        b.emit(&["1"]);
        a.observe();
        stand_still();
        let [event] = &a.receive(1)[..] else { panic!("there is one") };
        if is_changed {
            stand_still();
            let events = vec![(event.id.clone(), event.attempt)];
            assert_eq!(finish(a.queues.set_leases(&a, "topic", events, LEASE_MS)), Ok(Vec::new()));
        }
        b.pass(LEASE_MS - 500);
        assert_eq!(b.receive(1), []);
    }
}

#[test]
fn nor_does_a_short_leap_of_both_end_another_consumers_lease() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    b.emit(&["1"]);
    assert_eq!(b.receive(1).len(), 1);
    b.pass(LEASE_MS - 500);
    a.observe();
    assert_eq!(a.receive(1), []);
    a.shift_clocks(800);
    assert_eq!(a.receive(1), []);
}

#[test]
fn a_lease_counts_from_its_delivery_however_long_that_took() {
    for step_key_ms in [300, 900] {
        let world = RefCell::new(World::new());
        let [slow, other, _] = workers(&world);
        other.emit(&["1"]);
        slow.step_key_ms.set(step_key_ms);
        assert_eq!(slow.receive(1).len(), 1);
        other.pass(LEASE_MS - 150);
        assert!(other.receive(1).is_empty(), "shared, after steps of {step_key_ms} ms");
        other.pass(5 * LEASE_MS);
        assert_eq!(other.receive(1).len(), 1);
    }
}

#[test]
fn an_event_that_is_never_acknowledged_does_not_keep_the_head_of_the_line() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.emit(&["-1", "-2", "3"]);
    a.emit(&["4"]);
    assert_eq!(a.consume(1, 6).len(), 2);
}

#[test]
fn events_that_a_consumer_fails_on_go_behind_those_that_it_never_reached() {
    let values = ["-1", "2", "-3", "-4", "5", "6", "-7", "8"];
    for together in [1, 3, values.len()] {
        let world = RefCell::new(World::new());
        let [a, ..] = workers(&world);
        values.chunks(together).for_each(|values| a.emit(values));
        assert_eq!(a.consume(100, 5).len(), 4, "each failure may cost one lease");
    }
}

/// Once each lease, a consumer that acknowledges what it has handled only if all of it was good.
fn consume_whole_deliveries(consumer: &Worker<'_>, leases: usize) -> usize {
    let mut handled = 0;
    for _ in 0..leases {
        while let events = consumer.receive(100)
            && !events.is_empty()
        {
            if events.iter().all(|event| !event.value.starts_with(b"-")) {
                let ids: Vec<_> = events.into_iter().map(|event| event.id).collect();
                finish(consumer.queues.acknowledge(consumer, "topic", &ids)).unwrap();
                handled += ids.len();
            }
        }
        consumer.pass(LEASE_MS);
    }
    handled
}

#[test]
fn good_events_get_through_though_each_delivery_comes_back_split() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.emit(&["-1", "-2", "3", "4"]);
    assert_eq!(a.consume(3, 20).len(), 2);
}

#[test]
fn an_event_that_crashes_its_consumer_is_parted_from_the_others() {
    let values = ["1", "2", "-3", "4", "-5", "6"];
    for together in [1, values.len()] {
        let world = RefCell::new(World::new());
        let [a, ..] = workers(&world);
        values.chunks(together).for_each(|values| a.emit(values));
        assert_eq!(consume_whole_deliveries(&a, 10), 4);
        a.emit(&["7", "8"]);
        assert_eq!(consume_whole_deliveries(&a, 1), 2, "new events do not share their fate");
    }
}

#[test]
fn a_new_event_does_not_wait_while_many_bad_ones_are_tried_alone() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    (0..10).for_each(|_| a.emit(&["-1"]));
    a.consume(100, 8);
    assert_eq!(a.receive(10).len(), 1);
    a.emit(&["2"]);
    let mut received = (0..3).flat_map(|_| a.receive(10));
    assert!(received.any(|event| *event.value == *b"2"));
}

#[test]
fn a_small_jump_of_a_clock_does_not_end_a_lease() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    a.emit(&["1"]);
    assert_eq!(a.receive(1).len(), 1);
    a.pass(LEASE_MS - 500);
    assert!(b.receive(1).is_empty());
    b.clock_error_ms.set(900);
    assert!(b.receive(1).is_empty());
}

#[test]
fn a_slow_reading_of_the_clock_does_not_shorten_a_later_lease() {
    for delay_ms in [800, 2 * LEASE_MS] {
        let world = RefCell::new(World::new());
        let [a, b, _] = workers(&world);
        a.reply_delay_ms.set(delay_ms);
        assert!(a.receive(1).is_empty());
        a.reply_delay_ms.set(0);
        b.emit(&["1"]);
        assert_eq!(a.receive(1).len(), 1);
        b.pass(LEASE_MS - 500);
        assert!(b.receive(1).is_empty(), "shared, after a delay of {delay_ms} ms");
    }
}

#[test]
fn events_that_are_leased_from_a_long_queue_count_once() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    (0..60).for_each(|_| a.emit(&["1", "2"]));
    for _ in 0..30 {
        let ids: Vec<_> = a.receive(15).into_iter().map(|event| event.id).collect();
        assert_eq!(ids.iter().collect::<BTreeSet<_>>().len(), ids.len());
        a.pass(LEASE_MS / 10);
        assert_eq!(finish(a.queues.backlog(&a)).unwrap().topics["topic"], 120);
    }
}

#[test]
fn a_worker_that_is_slower_than_a_lease_takes_one_that_needs_no_renewal() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    b.emit(&["1", "2"]);
    a.step_key_ms.set(LEASE_MS);
    let [first, second] = [(); 2].map(|()| {
        let began_ms = world.borrow().now_ms;
        assert_eq!(a.receive(1).len(), 1);
        (world.borrow().now_ms - began_ms) / LEASE_MS
    });
    assert!(first > 3 && second == 3, "they took {first} and {second} steps");
}

#[test]
fn a_lease_that_follows_a_slow_one_lasts_no_longer_than_was_asked() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    b.emit(&["1", "2"]);
    a.step_key_ms.set(LEASE_MS);
    let first = a.receive(1).remove(0);
    a.step_key_ms.set(0);
    finish(a.queues.acknowledge(&a, "topic", &[first.id])).unwrap();
    assert_eq!(a.receive(1).len(), 1);
    b.pass(LEASE_MS - 300);
    assert_eq!(b.receive(1), []);
    b.pass(600);
    assert_eq!(b.receive(1).len(), 1);
}

fn held(events: &[Event]) -> Vec<(String, u16)> {
    events.iter().map(|event| (event.id.clone(), event.attempt)).collect()
}

#[test]
fn a_consumer_changes_the_lease_of_an_event_until_another_has_it() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    a.emit(&["1"]);
    let first = a.receive(1);
    let set = |ms| finish(a.queues.set_leases(&a, "topic", held(&first), ms)).unwrap();
    assert!(set(3 * LEASE_MS).is_empty());
    b.pass(2 * LEASE_MS);
    assert!(b.receive(1).is_empty(), "the longer lease holds");
    assert!(set(0).is_empty());
    b.pass(200);
    assert_eq!(held(&b.receive(1)), [(first[0].id.clone(), 2)]);
    assert_eq!(set(0), [first[0].id.clone()]);
    b.pass(200);
    assert!(a.receive(1).is_empty(), "a consumer that had lost it ended another's lease");
}

#[test]
fn a_released_event_comes_at_once_with_its_attempt_and_a_late_release_changes_nothing() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    a.emit(&["1", "2"]);
    let first = a.receive(2);
    let ids = [first[1].id.clone()];
    let release = || finish(a.queues.release(&a, "topic", &ids, first[0].receipt)).unwrap();
    release();
    b.pass(200);
    assert_eq!(held(&b.receive(2)), held(&first[1..]));
    release();
    assert!(a.receive(2).is_empty());
}
