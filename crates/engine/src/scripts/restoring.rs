//! A cluster runs nothing while it is being restored into, and then finds what was loaded.

use std::cell::RefCell;
use std::collections::BTreeMap;

use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::restore::Kind;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Request};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Value};

use super::host::{Worker, finish, workers};
use super::world::World;
use crate::{Host, Requeue, batches_of_queues, is_backed_up};

/// Above any that a script gets to.
const TOKEN: FencingToken = FencingToken(1000);

pub(super) type Writes = BTreeMap<Key, Option<Value>>;

impl Worker<'_> {
    fn reach(&self, revision: u64, stage: LoadStage, tenures: u32) {
        let load = Box::new(Load { revision, stage, ..Load::default() });
        finish(self.call_store(Request::Meta(MetaRequest::ReplaceLoad {
            load,
            tenures,
            by: None,
        })));
        self.pass(2000);
    }

    /// Loads `writes`, and the `pairs` of a backup's queues, as `leaseflow restore` does.
    pub(super) fn restore(&self, mut writes: Writes, pairs: Vec<(String, Value)>) {
        self.reach(1, LoadStage::Loading, 0);
        let (world, mut requeue) = (self.world, Requeue::default());
        let ask = |key: &Key, request| {
            let shard = world.borrow().layout().shard_of(key);
            world.borrow_mut().ask(Request::Records(shard, request))
        };
        let tell_all = |request: RecordRequest| {
            let layout = world.borrow().layout().clone();
            for shard in layout.shards() {
                world.borrow_mut().ask(Request::Records(shard, request.clone()));
            }
        };
        tell_all(RecordRequest::BeginLoad);
        for batch in batches_of_queues(pairs).unwrap() {
            for (name, value) in batch.pairs {
                if batch.kind == Kind::Markers {
                    let stored = writes.entry(Key::id(&name[2..])).or_default();
                    *stored = Some(Requeue::pinned(stored.take()));
                }
                writes.extend(requeue.chunk(&name, Some(&value)));
            }
        }
        let (links, tenures) = requeue.finish();
        for (key, value) in writes.into_iter().chain(links) {
            let record = Record { value, token: TOKEN, ..Record::default() };
            ask(
                &key,
                RecordRequest::WriteBack(vec![AfterImage { key: key.clone(), record }].into()),
            );
        }
        tell_all(RecordRequest::EndLoad { token: TOKEN, cursor: None });
        self.reach(2, LoadStage::Ended, tenures);
        self.observe();
        finish(self.queues.sweep_once(self)).unwrap();
    }
}

#[test]
fn a_check_that_began_before_a_load_ended_does_not_count_for_it() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    let view = || world.borrow().copy_of_store().meta().view();
    let note = |checked| {
        for note in [MetaRequest::NoteQueuesCheckedAt, MetaRequest::NoteNoQuotedIdsAt] {
            finish(a.call_store(Request::Meta(note(checked))));
        }
        [view().has_unchecked_queues, view().has_quoted_ids]
    };
    let early = view().checked();
    a.restore(Writes::new(), Vec::new());
    assert_eq!(note(early), [true; 2]);
    assert_eq!(note(view().checked()), [false; 2]);
}

#[test]
fn an_event_that_a_restore_has_yet_to_load_is_not_said_to_be_acknowledged() {
    let world = RefCell::new(World::new());
    let [a, ..] = workers(&world);
    a.emit(&["1", "2"]);
    let ids = [a.receive(1).remove(0).id];
    a.pass(1000);
    let mut pairs = world.borrow().queue_values();
    pairs.retain(|(name, _)| is_backed_up(name));

    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    let acknowledge = || finish(b.queues.acknowledge(&b, "topic", &ids));
    a.reach(1, LoadStage::Loading, 0);
    assert!(acknowledge().is_err(), "it would be delivered afterwards");
    a.restore(Writes::new(), pairs);
    acknowledge().unwrap();
    let left: Vec<_> = a.receive(2).into_iter().map(|event| event.id).collect();
    assert!(left.len() == 1 && left != ids, "{left:?}");
}
