//! Whatever half of a transaction a store that goes back has left, all later commits are right.
//!
//! Each test uses one layer, and has every choice of the store's shards go back beneath it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use leaseflow_machines::MemoryStore;
use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::store::{
    Incarnation, Layout, MetaRequest, RecordRequest, Reply, Request, Traces,
};
use leaseflow_protocol::{Key, Tenure};

use super::host::{Worker, finish, workers};
use super::id_window::{LONG_AFTER_MS, set_a_window};
use super::world::World;
use super::{A, B, C};
use crate::{Config, Counter, Host, Redo, messages_in};

const RECORD_SHARDS: u16 = 3;

/// Sets of shards, with a bit for the meta shard, one for the journals, and one for each other.
fn losses() -> impl Iterator<Item = u32> {
    0..1 << (2 + RECORD_SHARDS)
}

fn split_eagerly(config: &mut Config) {
    config.split_runs_per_second_min = Some(0);
}

fn new_world() -> World {
    World::of(Layout::even(RECORD_SHARDS), split_eagerly)
}

impl World {
    /// New workers, on the next incarnation of a store whose `lost` shards are as they were `earlier`.
    fn gone_back(&self, earlier: MemoryStore, lost: u32) -> Self {
        let (mut store, mut bits) = (self.copy_of_store(), (0..).map(|it| lost >> it & 1 == 1));
        store.go_back(earlier, || bits.next() == Some(true));
        let (layout, last) = (self.layout(), Tenure(3));
        let mut ask = |request| store.apply(request, self.now_ms).unwrap();
        let traces = Traces { last_tenure: Some(last), ..Traces::default() };
        ask(Request::Meta(MetaRequest::BeginSuccession { incarnation: Incarnation(2), traces }));
        let Reply::Succession(Some(succession)) = ask(Request::Meta(MetaRequest::Succession))
        else {
            panic!("no succession has begun")
        };
        for mut redo in (1..=last.0).map(|it| Redo::recovery(Tenure(it), layout.clone())) {
            while let Some((call, request)) = redo.poll(0) {
                redo.handle(0, call, Ok(ask(request)));
            }
            assert!(redo.is_done());
        }
        for shard in layout.shards() {
            ask(Request::Records(shard, RecordRequest::RetireThrough(succession.earlier)));
        }
        ask(Request::Meta(MetaRequest::CompleteSuccession(succession)));
        Self::starting_at(self.now_ms, store, split_eagerly)
    }
}

fn add_everywhere(world: &mut World, workflow: &str, keys: &[&str], rounds: u64) {
    for _ in 0..rounds {
        for (worker, key) in keys.iter().flat_map(|key| [A, B, C].map(|worker| (worker, key))) {
            world.run(worker, workflow, &[key]);
        }
        world.wait(20);
    }
}

fn check_later_additions(workflow: &str, amount: u64) {
    const ROUNDS: u64 = 150;
    let keys = ["fees", "tips", "tolls"];
    for (lost, is_split_again) in losses().flat_map(|lost| [(lost, false), (lost, true)]) {
        let mut world = new_world();
        add_everywhere(&mut world, workflow, &keys, ROUNDS);
        let earlier = world.copy_of_store();
        world.run(A, "add", &keys);
        world.wait(20_000);
        add_everywhere(&mut world, workflow, &keys, if is_split_again { ROUNDS } else { 0 });
        // A read would merge what is left, so it is made of a twin.
        let before = world.gone_back(earlier.clone(), lost).run(A, "read", &keys);

        let mut world = world.gone_back(earlier, lost);
        add_everywhere(&mut world, workflow, &keys, ROUNDS);
        let expected = before.iter().map(|count| count + 3 * ROUNDS * amount);
        assert_eq!(world.run(B, "read", &keys), Vec::from_iter(expected), "lost {lost:b}");
        assert!(world.count(Counter::Escrows) > 0);
    }
}

#[test]
fn a_counter_has_every_later_addition() {
    check_later_additions("count", 10_000);
}

#[test]
fn a_split_value_has_every_later_addition() {
    check_later_additions("credit", 1);
}

#[test]
fn a_collection_has_every_later_entry_in_order_and_gains_no_other() {
    let file = |world: &mut World, first: u64, count: u64| {
        world.run(A, "file_undeclared", &["c", &first.to_string(), &count.to_string()]);
        world.wait(100);
    };
    let all = |world: &mut World| world.run(B, "page_undeclared", &["c", "0", "1000"]);
    for lost in losses() {
        let mut world = new_world();
        (0..4).for_each(|block| file(&mut world, block * 200, 50));
        let earlier = world.copy_of_store();
        (0..4).for_each(|block| file(&mut world, block * 200 + 100, 50));

        let mut world = world.gone_back(earlier, lost);
        let mut expected = BTreeSet::from_iter(all(&mut world));
        for first in (0..800).step_by(70) {
            file(&mut world, first, 30);
            expected.extend(first..first + 30);
            assert!(all(&mut world).iter().eq(&expected), "lost {lost:b}");
        }
    }
}

impl Worker<'_> {
    fn set_timer(&self, at_ms: u64, id: &str) {
        self.commit("schedule_undeclared", &["add", &at_ms.to_string(), id], None);
    }

    /// Each is in a chunk of its own, so that both indexes spill.
    fn post_many(&self, batch: &str) {
        for number in 0..30 {
            self.emit(&["1"]);
            self.set_timer(number * 100, &format!("{batch}-{number}"));
        }
        self.pass(200);
    }

    fn drain_queues(&self) {
        for _ in 0..30 {
            let ids = Vec::from_iter(self.receive(100).into_iter().map(|event| event.id));
            finish(self.queues.acknowledge(self, "topic", &ids)).unwrap();
            finish(self.queues.run_due_timers(self)).unwrap();
            self.pass(200);
        }
    }
}

pub(super) fn check_queues(workers: &[Worker<'_>]) {
    for worker in workers {
        worker.observe();
        finish(worker.queues.check_if_due(worker));
    }
    workers[A].pass(500);
}

#[test]
fn every_message_that_is_left_is_delivered_and_so_is_every_later_one() {
    for lost in losses() {
        let world = RefCell::new(new_world());
        let [a, b, _] = workers(&world);
        a.post_many("first");
        world.borrow_mut().run(B, "emit_undeclared", &["2"]);
        a.pass(200);
        let earlier = world.borrow().copy_of_store();
        b.post_many("second");
        world.borrow_mut().run(C, "emit_undeclared", &["3"]);
        a.pass(200);

        let world = RefCell::new(world.borrow().gone_back(earlier, lost));
        let all @ [a, ..] = &workers(&world);
        a.post_many("later");
        check_queues(all);
        a.drain_queues();
        assert!(a.commit("read", &["x"], None)[0] >= 30, "lost {lost:b}");
        assert!(!world.borrow_mut().engine(A).view().has_unchecked_queues);
        for (name, value) in world.borrow().queue_values() {
            assert!(messages_in(&name, &value).unwrap().is_empty(), "lost {lost:b}: {name}");
        }
    }
}

#[test]
fn a_timer_that_is_set_again_runs_once_at_its_time_whether_or_not_it_was_lost() {
    const AT_MS: u64 = 10_000;
    for lost in losses() {
        let world = RefCell::new(new_world());
        set_a_window(&mut world.borrow_mut());
        let earlier = world.borrow().copy_of_store();
        let set_all = |it: &Worker<'_>| (0..12).for_each(|id| it.set_timer(AT_MS, &id.to_string()));
        set_all(&workers(&world)[A]);
        world.borrow_mut().wait(200);

        let world = RefCell::new(world.borrow().gone_back(earlier, lost));
        let all @ [a, ..] = &workers(&world);
        set_all(a);
        a.drain_queues();
        assert_eq!(a.commit("read", &["x"], None), [0], "lost {lost:b}");
        a.pass(AT_MS - a.unix_ms());
        a.drain_queues();
        assert_eq!(a.commit("read", &["x"], None), [12], "lost {lost:b}");
        // Any first message that no index led to comes only when its id could have been forgotten.
        a.pass(LONG_AFTER_MS);
        check_queues(all);
        a.drain_queues();
        assert_eq!(a.commit("read", &["x"], None), [12], "lost {lost:b}");
    }
}

/// Unlike an id that a workflow chose, this one is forgotten.
#[test]
fn a_timer_that_is_set_again_under_the_id_that_was_made_up_runs_no_more_than_once() {
    const AT_MS: u64 = 10_000;
    for lost in losses() {
        let world = RefCell::new(new_world());
        set_a_window(&mut world.borrow_mut());
        let (earlier, [before, ..]) = (world.borrow().copy_of_store(), workers(&world));
        let ids = [(); 12].map(|()| before.schedule(AT_MS, ""));
        before.pass(200);

        let world = RefCell::new(world.borrow().gone_back(earlier, lost));
        let all @ [a, ..] = &workers(&world);
        ids.iter().for_each(|id| a.set_timer(AT_MS, id));
        a.pass(AT_MS - a.unix_ms());
        a.drain_queues();
        let has_run = |id: &&String| {
            a.ask(Operation::Outcome { id: id.as_str().into() }) != Answer::Undecided
        };
        let waiting = ids.len() - ids.iter().filter(has_run).count();
        let count = a.commit("read", &["x"], None)[0];
        a.pass(LONG_AFTER_MS);
        check_queues(all);
        a.drain_queues();
        assert!(a.commit("read", &["x"], None)[0] <= count + waiting as u64, "lost {lost:b}");
    }
}

#[test]
fn a_lost_timer_that_is_set_again_for_later_does_not_run_at_its_first_time() {
    const FIRST_MS: u64 = 10_000;
    const LATER_MS: u64 = 30_000;
    for lost in losses() {
        let world = RefCell::new(new_world());
        set_a_window(&mut world.borrow_mut());
        let earlier = world.borrow().copy_of_store();
        let ids = || (0..12).map(|id| id.to_string());
        let set_all = |it: &Worker<'_>, at_ms| ids().for_each(|id| it.set_timer(at_ms, &id));
        set_all(&workers(&world)[A], FIRST_MS);
        world.borrow_mut().wait(200);

        let world = RefCell::new(world.borrow().gone_back(earlier, lost));
        let (mut store, layout) = (world.borrow().copy_of_store(), world.borrow().layout().clone());
        let kept = ids().map(|id| Key::id(&id)).filter(|key| {
            let read =
                Request::Records(layout.shard_of(key), RecordRequest::Read(vec![key.clone()]));
            matches!(store.apply(read, 0), Ok(Reply::Records(found)) if found[0].value.is_some())
        });
        let kept = kept.count() as u64;
        let all @ [a, ..] = &workers(&world);
        set_all(a, LATER_MS);
        check_queues(all);
        for (at_ms, count) in [(FIRST_MS, kept), (LATER_MS, 12)] {
            a.pass(at_ms - a.unix_ms());
            a.drain_queues();
            assert_eq!(a.commit("read", &["x"], None), [count], "lost {lost:b}, at {at_ms}");
        }
    }
}

#[test]
fn a_lease_is_not_lengthened_by_the_time_that_the_meta_shard_has_lost() {
    let world = RefCell::new(new_world());
    let (earlier, [before, ..]) = (world.borrow().copy_of_store(), workers(&world));
    before.pass(60_000);
    before.emit(&["1"]);
    assert_eq!(before.receive(1).len(), 1);

    let restored = RefCell::new(world.borrow().gone_back(earlier, 1));
    let [after, ..] = workers(&restored);
    after.queues.inherit(&before.queues);
    after.observe();
    assert_eq!(after.receive(1), []);
    after.pass(5000);
    assert_eq!(after.receive(1).len(), 1);
}
