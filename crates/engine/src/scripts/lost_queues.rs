//! Events and timers while one of the two record shards is lost.

use std::cell::RefCell;
use std::collections::BTreeSet;

use leaseflow_protocol::request::Code;
use leaseflow_protocol::store::{Layout, RecordGroup, Shard};
use leaseflow_protocol::{Key, SLOT_COUNT, Space};

use super::host::{Worker, finish, workers};
use super::lost_shard::names_in;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Event, Receive, is_backed_up, messages_in};

const SHARDS: [Shard; 2] = [Shard(0), Shard(1)];
/// A script that is kept waiting is let go after this, and fails.
const OUTAGE_MS_MAX: u64 = 120_000;

fn index_of(queue: &str) -> Key {
    Key::new(Space::Queue, &format!("i/{queue}"))
}

fn shard_of_index(queue: &str) -> Shard {
    Layout::even(2).shard_of(&index_of(queue))
}

fn topic_in(shard: Shard) -> String {
    let mut topics = (0..).map(|number| format!("topic-{number}"));
    topics.find(|topic| shard_of_index(topic) == shard).unwrap()
}

fn other_than(shard: Shard) -> Shard {
    Shard(1 - shard.0)
}

fn lose(world: &RefCell<World>, shard: Shard) {
    let mut world = world.borrow_mut();
    (world.lost_shard, world.lost_until_ms) = (Some(shard), world.now_ms + OUTAGE_MS_MAX);
}

#[track_caller]
fn bring_back(world: &RefCell<World>) {
    let mut world = world.borrow_mut();
    assert!(world.lost_shard.take().is_some(), "something waited for the lost shard");
    world.wait(1000);
}

fn ids(events: &[Event]) -> Vec<String> {
    events.iter().map(|event| event.id.clone()).collect()
}

impl Worker<'_> {
    /// Each in a chunk of its own.
    fn emit_to(&self, topic: &str, count: usize) {
        (0..count).for_each(|_| drop(self.commit("emit_to_undeclared", &[topic], None)));
    }

    /// All that are due and can be reached.
    fn receive_all(&self, topic: &str) -> Vec<Event> {
        let (mut all, ask) = (Vec::new(), Receive { max: 3, lease_ms: 600_000 });
        for _ in 0..100 {
            all.extend(finish(self.queues.receive(self, topic, ask)).unwrap().0);
        }
        all
    }

    fn drain(&self, topic: &str) -> usize {
        let ids = ids(&self.receive_all(topic));
        finish(self.queues.acknowledge(self, topic, &ids)).unwrap();
        assert_eq!(ids.iter().collect::<BTreeSet<_>>().len(), ids.len());
        ids.len()
    }
}

#[track_caller]
fn assert_no_message_is_left(world: &RefCell<World>) {
    world.borrow_mut().wait(1000);
    for (name, value) in world.borrow().queue_values() {
        assert!(messages_in(&name, &value).unwrap().is_empty(), "{name} is left");
        assert!(!name.starts_with("w/"), "{name} is left");
    }
}

#[test]
fn among_many_topics_the_longest_backlog_and_the_oldest_are_reported() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    for topic in (0..256).map(|number| format!("drained-{number}")) {
        a.emit_to(&topic, 1);
        assert_eq!(b.drain(&topic), 1);
    }
    a.emit_to("oldest", 1);
    a.pass(1000);
    (0..300).for_each(|number| a.emit_to(&format!("short-{number}"), 2));
    a.emit_to("longest", 5);
    a.pass(1000);
    let topics = finish(a.queues.backlog(&a)).unwrap().topics;
    assert_eq!((topics["oldest"], topics["longest"], topics.len()), (1, 5, 256));

    a.emit_to("later", 9);
    a.pass(10_000);
    assert_eq!(finish(a.queues.backlog(&a)).unwrap().topics["later"], 9);
}

#[test]
fn a_topic_goes_on_while_a_shard_that_does_not_have_its_index_is_lost() {
    for (lost, has_emitted) in SHARDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (world, topic) = (RefCell::new(World::new()), topic_in(other_than(lost)));
        let [a, b, c] = workers(&world);
        // Otherwise the worker has no outbox and no list, and the cluster no registry.
        if has_emitted {
            a.emit_to(&topic, 8);
            assert_eq!(b.drain(&topic), 8);
        }
        lose(&world, lost);
        for _ in 0..20 {
            a.emit_to(&topic, 1);
            let events = b.receive_all(&topic);
            assert_eq!(events.len(), 1);
            finish(c.queues.acknowledge(&c, &topic, &ids(&events))).unwrap();
        }
        a.emit_to(&topic, 20);
        bring_back(&world);
        assert_eq!(finish(a.queues.backlog(&a)).unwrap().topics[&topic], 20);
        assert_eq!(b.drain(&topic), 20);
        assert_no_message_is_left(&world);
    }
}

#[test]
fn no_chunk_is_made_in_a_shard_that_grants_keys_but_can_store_nothing() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[1]));
    let [a, b, _] = workers(&world);
    lose(&world, SHARDS[0]);
    world.borrow_mut().lost_shard_grants = true;
    a.emit_to(&topic, 10);
    assert_eq!(a.drain(&topic), 10);
    a.pass(3000);
    a.emit_to(&topic, 20);
    world.borrow_mut().lost_shard_grants = false;
    assert_eq!(b.drain(&topic), 20);
    bring_back(&world);
}

#[test]
fn queues_go_on_when_all_other_work_for_the_lost_shard_is_turned_away() {
    for lost in SHARDS {
        let world = RefCell::new(World::with(|config| config.journal_bytes_max = 1 << 20));
        let ([a, b, _], topic) = (workers(&world), topic_in(other_than(lost)));
        let held: Vec<_> = names_in(lost).take(6).collect();
        held.iter().for_each(|key| world.borrow_mut().place(A, key));
        a.emit_to(&topic, 8);
        lose(&world, lost);
        held.iter().for_each(|key| drop(a.commit("bloat", &[key], None)));
        a.pass(3000);
        a.emit_to(&topic, 20);
        assert!(b.drain(&topic) >= 20);
        bring_back(&world);
    }
}

#[test]
fn timers_are_set_and_run_while_a_shard_that_does_not_have_their_index_is_lost() {
    let (world, sound) = (RefCell::new(World::new()), shard_of_index("#timers"));
    let [a, b, _] = workers(&world);
    // What they add to may be in either shard.
    world.borrow_mut().place(B, "x");
    world.borrow_mut().place(A, "timer");
    lose(&world, other_than(sound));
    for count in 2..20 {
        a.commit("schedule_undeclared", &["add", "0", ""], None);
        finish(b.queues.run_due_timers(&b)).unwrap();
        assert_eq!(b.commit("read", &["x"], None), [count]);
    }
    bring_back(&world);
    assert_no_message_is_left(&world);
}

#[test]
fn a_topic_whose_index_is_lost_holds_up_no_other_and_loses_nothing() {
    for lost in SHARDS {
        let (stuck, topic) = (topic_in(lost), topic_in(other_than(lost)));
        let world = RefCell::new(World::new());
        let [a, b, _] = workers(&world);
        lose(&world, lost);
        a.emit_to(&stuck, 100);
        a.emit_to(&topic, 10);
        assert_eq!(b.drain(&topic), 10);
        bring_back(&world);
        finish(a.queues.flush(&a));
        a.pass(1000);
        assert_eq!(finish(a.queues.backlog(&a)).unwrap().topics[&stuck], 100);
        assert_eq!(b.drain(&stuck), 100);
        assert_no_message_is_left(&world);
    }
}

#[test]
fn events_that_are_in_the_lost_shard_wait_and_hold_up_no_newer_ones() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[1]));
    let [a, b, _] = workers(&world);
    a.emit_to(&topic, 60);
    a.pass(1000);
    lose(&world, SHARDS[0]);
    let old = b.drain(&topic);
    for _ in 0..10 {
        a.emit_to(&topic, 5);
        a.pass(1000);
        assert!(b.drain(&topic) >= 5);
    }
    let early = b.queues.stats().get(Counter::EventsAcknowledged) as usize - 50;
    assert!(old <= early && early < 60);
    bring_back(&world);
    // What was last passed over stays hidden for a while.
    let late = b.drain(&topic);
    b.pass(2000);
    assert_eq!(early + late + b.drain(&topic), 60);
    assert_no_message_is_left(&world);
}

#[test]
fn an_event_that_cannot_be_reached_is_not_said_to_be_acknowledged() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[1]));
    let [a, b, _] = workers(&world);
    a.emit_to(&topic, 20);
    let ids = ids(&a.receive_all(&topic));
    lose(&world, SHARDS[0]);
    let refusal = finish(b.queues.acknowledge(&b, &topic, &ids)).unwrap_err();
    assert_eq!(refusal.code, Code::Unavailable);
    bring_back(&world);
    finish(b.queues.acknowledge(&b, &topic, &ids)).unwrap();
    assert_no_message_is_left(&world);
}

#[test]
fn what_a_worker_leaves_when_it_dies_in_an_outage_comes_afterwards() {
    for lost in SHARDS {
        let (world, stuck) = (RefCell::new(World::new()), topic_in(lost));
        let [a, b, _] = workers(&world);
        lose(&world, lost);
        a.emit_to(&stuck, 50);
        let tenure = world.borrow().tenure(A);
        world.borrow_mut().run(A, "emit_to_undeclared", &[&stuck]);
        world.borrow_mut().pause(A);
        bring_back(&world);
        b.pass(FAILOVER_MS);
        b.commit("read", &[], None);
        finish(b.queues.sweep_once(&b)).unwrap();
        assert_eq!(b.drain(&stuck), 51);
        assert_no_message_is_left(&world);
        let owner = tenure.0.to_string();
        let is_its_own = |name: &str| name.starts_with(['o', 'l']) && name[2..].starts_with(&owner);
        assert!(!world.borrow().queue_values().iter().any(|(name, _)| is_its_own(name)));
    }
}

#[test]
fn events_that_a_dead_worker_had_yet_to_queue_do_not_wait_for_a_shard_that_they_do_not_need() {
    for (lost, grants) in SHARDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (world, topic) = (RefCell::new(World::new()), topic_in(other_than(lost)));
        let [a, b, c] = workers(&world);
        lose(&world, lost);
        a.emit_to(&topic, 10);
        assert_eq!(b.drain(&topic), 10);
        world.borrow_mut().lost_shard_grants = grants;
        world.borrow_mut().run(A, "emit_to_undeclared", &[&topic]);
        world.borrow_mut().pause(A);
        b.pass(FAILOVER_MS);
        // This one has yet to find that the shard is lost.
        c.queues.observe(world.borrow_mut().engine(C));
        finish(c.queues.sweep_once(&c)).unwrap();
        assert_eq!(b.drain(&topic), 1);
        bring_back(&world);
        c.commit("read", &[], None);
        finish(c.queues.sweep_once(&c)).unwrap();
        assert_eq!(b.drain(&topic), 0);
        assert_no_message_is_left(&world);
    }
}

#[test]
fn the_sweeper_finds_that_a_shard_is_lost_though_it_answers_claims() {
    // These have outboxes but no spares, so the sweeper is granted nothing that it must write back.
    for lost in (4..8).map(Shard) {
        let world = RefCell::new(World::of(Layout::even(8), |_| {}));
        let [a, b, _] = workers(&world);
        a.emit_to("topic", 10);
        a.pass(1000);
        lose(&world, lost);
        world.borrow_mut().lost_shard_grants = true;
        world.borrow_mut().pause(A);
        b.pass(FAILOVER_MS);
        b.queues.observe(world.borrow_mut().engine(B));
        finish(b.queues.sweep_once(&b)).unwrap();
        assert_eq!(world.borrow_mut().engine(B).outage().unwrap().lost(), [RecordGroup(lost.0)]);
    }
}

#[test]
fn events_do_not_wait_for_another_group_of_their_shard() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[1]));
    let [a, b, _] = workers(&world);
    a.emit_to(&topic, 20);
    let key = names_in(SHARDS[0]).next().unwrap();
    world.borrow_mut().split(|slot| slot == Key::user(&key).slot());
    world.borrow_mut().lost_key = Some(Key::user(&key));
    world.borrow_mut().start(B, "read", &[&key]);
    b.pass(3000);
    assert_eq!(b.drain(&topic), 20);
}

#[test]
fn a_topic_goes_on_whichever_other_group_of_a_split_store_is_lost() {
    for (shards, lost) in [(1, 0), (1, 1), (2, 0), (2, 1), (2, 2), (2, 3)] {
        let world = RefCell::new(World::of(Layout::even(shards), |_| {}));
        world.borrow_mut().split(|slot| slot < SLOT_COUNT / 2);
        let (groups, lost) = (world.borrow().groups.clone(), RecordGroup(lost));
        let is_beside = |group| group != lost && groups.shard_of(group) == groups.shard_of(lost);
        let mut topics = (0..).map(|number| format!("topic-{number}"));
        let topic = topics.find(|topic| is_beside(groups.group_of(&index_of(topic)))).unwrap();
        let [a, b, c] = workers(&world);
        (world.borrow_mut().lost_group, world.borrow_mut().lost_until_ms) =
            (Some(lost), OUTAGE_MS_MAX);
        for _ in 0..20 {
            a.emit_to(&topic, 1);
            let events = b.receive_all(&topic);
            assert_eq!(events.len(), 1);
            finish(c.queues.acknowledge(&c, &topic, &ids(&events))).unwrap();
        }
        assert!(world.borrow_mut().lost_group.take().is_some(), "something waited for the group");
        assert_no_message_is_left(&world);
    }
}

#[test]
fn a_topic_whose_index_a_dead_worker_held_does_not_wait_for_another_group_of_its_shard() {
    let (world, lost) = (RefCell::new(World::new()), RecordGroup(2));
    world.borrow_mut().split(|slot| slot < SLOT_COUNT / 2);
    let groups = world.borrow().groups.clone();
    let mut topics = (0..).map(|number| format!("topic-{number}"));
    let topic = topics.find(|topic| groups.group_of(&index_of(topic)).0 == 0).unwrap();
    let key = names_in(SHARDS[0]).find(|key| groups.group_of(&Key::user(key)) == lost).unwrap();
    let [a, b, _] = workers(&world);
    a.emit_to(&topic, 1);
    assert_eq!(a.drain(&topic), 1);
    (world.borrow_mut().lost_group, world.borrow_mut().lost_until_ms) = (Some(lost), OUTAGE_MS_MAX);
    world.borrow_mut().pause(A);
    world.borrow_mut().start(B, "read", &[&key]);
    b.pass(FAILOVER_MS + 3000);
    b.emit_to(&topic, 10);
    assert_eq!(b.drain(&topic), 10);
    assert!(world.borrow().lost_group.is_some(), "something waited for the group");
}

/// Has A hold the topic's index, and then find that its shard is lost.
fn lose_an_index_that_is_held<'a>(world: &'a RefCell<World>, topic: &str) -> [Worker<'a>; 3] {
    let [a, b, c] = workers(world);
    a.emit_to(topic, 1);
    assert_eq!(a.drain(topic), 1);
    let key = names_in(shard_of_index(topic)).next().unwrap();
    lose(world, shard_of_index(topic));
    world.borrow_mut().start(A, "read", &[&key]);
    a.pass(3000);
    [a, b, c]
}

#[test]
fn a_worker_that_has_a_lost_index_goes_on_and_links_what_it_had_parked() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[0]));
    let [a, ..] = lose_an_index_that_is_held(&world, &topic);
    a.emit_to(&topic, 20);
    assert_eq!(a.drain(&topic), 20);
    a.misses_link_replies.set(true);
    a.emit_to(&topic, 40);
    a.misses_link_replies.set(false);
    a.emit_to(&topic, 1);
    assert_eq!(a.drain(&topic), 41);
    a.pass(1000);
    assert!(!world.borrow().queue_values().iter().any(|(name, _)| name.starts_with("w/")));
    bring_back(&world);
}

#[test]
fn workers_that_know_who_has_a_lost_index_go_on() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[0]));
    let [a, b, _] = workers(&world);
    for round in 0..20 {
        if round == 10 {
            lose(&world, SHARDS[0]);
        }
        a.emit_to(&topic, 5);
        assert_eq!(b.drain(&topic), 5);
    }
    bring_back(&world);
}

#[test]
fn events_count_once_if_their_links_took_effect_and_were_parked_even_so() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[0]));
    let [a, ..] = lose_an_index_that_is_held(&world, &topic);
    a.misses_link_replies.set(true);
    a.emit_to(&topic, 60);
    a.misses_link_replies.set(false);
    bring_back(&world);
    a.emit_to(&topic, 1);
    a.pass(1000);
    assert_eq!(finish(a.queues.backlog(&a)).unwrap().topics[&topic], 61);
    assert_eq!(a.drain(&topic), 61);
    assert_no_message_is_left(&world);
}

#[test]
fn events_keep_their_ids_in_a_backup_of_chunks_that_avoided_a_shard() {
    let (world, topic) = (RefCell::new(World::new()), topic_in(SHARDS[1]));
    let [a, ..] = workers(&world);
    lose(&world, SHARDS[0]);
    a.emit_to(&topic, 20);
    let seen = BTreeSet::from_iter(ids(&a.receive_all(&topic)));
    bring_back(&world);
    let mut pairs = world.borrow().queue_values();
    pairs.retain(|(name, _)| is_backed_up(name));

    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.restore([].into(), pairs);
    let restored = ids(&a.receive_all(&topic));
    assert_eq!((restored.len(), BTreeSet::from_iter(restored.clone())), (20, seen));
    finish(a.queues.acknowledge(&a, &topic, &restored)).unwrap();
    assert_no_message_is_left(&world);
}
