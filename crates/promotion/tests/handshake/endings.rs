//! A promotion's end on the real store, which is restarted or goes back in part after any request.

use std::collections::{BTreeSet, VecDeque};

use leaseflow_machines::MemoryStore;
use leaseflow_promotion::{after_going_back, ending};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::standby::{Followed, Following, Opening, StandbyRequest};
use leaseflow_protocol::store::{
    Incarnation, Layout, MetaRequest, RecordRequest, Reply, Request, Shard, Succession,
};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Version};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::SEEDS;
use crate::races::followed;

const HARMED_STEPS: u32 = 200;
const STEPS: u32 = 300;
const KEYS: u32 = 8;

struct Run {
    store: MemoryStore,
    /// What the worker has decided to ask, in order.
    plan: VecDeque<Request>,
    /// From workers of earlier incarnations, whom only the shards shut out.
    late: Vec<Request>,
    /// The keys that a client has written, on shards that have not gone back since.
    written: BTreeSet<Key>,
    reached: BTreeSet<&'static str>,
}

fn keys() -> impl Iterator<Item = Key> {
    (0..KEYS).map(|number| Key::user(&number.to_string()))
}

fn replace(load: Load) -> Request {
    let load = Box::new(Load { revision: load.revision + 1, ..load });
    Request::Meta(MetaRequest::ReplaceLoad { load, tenures: 0, by: None })
}

impl Run {
    fn ask(&mut self, request: Request) -> Reply {
        self.store.apply(request, 0).unwrap()
    }

    fn following(&mut self) -> Following {
        let status = Request::Meta(MetaRequest::Archive(ArchiveRequest::Status));
        let Reply::Archive(progress) = self.ask(status) else { panic!() };
        progress.standby
    }

    fn unended(&mut self) -> Vec<Shard> {
        let mut shards = Vec::from_iter(self.store.layout().shards());
        shards
            .retain(|it| self.ask(Request::Records(*it, RecordRequest::BeginLoad)) != Reply::Done);
        shards
    }

    fn write(&self, key: Key, token: FencingToken, value: &str) -> Request {
        let record =
            Record { value: Some(value.into()), token, version: Version(1), ..Record::default() };
        let shard = self.store.layout().shard_of(&key);
        Request::Records(shard, RecordRequest::WriteBack(vec![AfterImage { key, record }].into()))
    }

    fn decide(&mut self, step: u32) -> Vec<Request> {
        let load = *self.store.meta().view().load.unwrap();
        let (followed, following) = (Followed::of(&load).unwrap(), self.following());
        let unended = self.unended();
        if let Reply::Succession(Some(it @ Succession { is_complete: false, .. })) =
            self.ask(Request::Meta(MetaRequest::Succession))
        {
            let next = after_going_back(&load, unended.is_empty(), &following);
            self.reached.extend(match load.stage {
                LoadStage::Ending if next.is_some() => Some("a doubt while it ends"),
                LoadStage::Ended if next.is_some() => Some("a doubt once it has ended"),
                _ => None,
            });
            return vec![next.map_or(Request::Meta(MetaRequest::CompleteSuccession(it)), replace)];
        }
        let layout = self.store.layout().clone();
        match load.stage {
            LoadStage::Loading if load.is_in_doubt() => {
                let to = followed.next(followed.timeline, followed.after..followed.good_from, 1);
                // Above every record's.
                let (token, released) = (FencingToken(u64::from(step) * 1000), following.released);
                let cross = StandbyRequest::Cross { released, to: to.source(), token };
                vec![Request::Meta(MetaRequest::Archive(ArchiveRequest::Standby(cross)))]
            }
            LoadStage::Loading => {
                let end = ending(&load, (&followed, load.token), &following).unwrap();
                let keys = keys().filter(|key| unended.contains(&layout.shard_of(key)));
                keys.map(|key| self.write(key, load.token, "archived"))
                    .chain([replace(end)])
                    .collect()
            }
            LoadStage::Ending => {
                let end = RecordRequest::EndLoad { token: load.token, cursor: None };
                let ends = layout.shards().map(|shard| Request::Records(shard, end.clone()));
                ends.chain([replace(Load { stage: LoadStage::Ended, ..load })]).collect()
            }
            _ => {
                self.serve(step);
                Vec::new()
            }
        }
    }

    fn serve(&mut self, step: u32) {
        for key in keys() {
            let value = self.store.record(&key).and_then(|record| record.value.clone());
            let value = value.expect("it serves without a commit that the archive has");
            assert!(value == "later".into() || !self.written.contains(&key), "a write is undone");
        }
        let key = Key::user(&(step % KEYS).to_string());
        let token = FencingToken(self.store.record(&key).unwrap().token.0 + 1);
        self.ask(self.write(key.clone(), token, "later"));
        self.written.insert(key);
    }

    fn go_back(&mut self, earlier: MemoryStore, random: &mut StdRng) {
        let (layout, is_meta_lost) = (self.store.layout().clone(), random.random_ratio(1, 4));
        let lost = BTreeSet::from_iter(layout.shards().filter(|_| random.random()));
        let shards = layout.shards().map(|shard| lost.contains(&shard));
        let mut is_lost = [is_meta_lost, false].into_iter().chain(shards);
        self.store.go_back(earlier, || is_lost.next().unwrap());
        self.written.retain(|key| !lost.contains(&layout.shard_of(key)));
        self.late.retain(|_| !is_meta_lost);
    }

    fn restart(&mut self, incarnation: Incarnation) {
        let is_replacement =
            |it: &Request| matches!(it, Request::Meta(MetaRequest::ReplaceLoad { .. }));
        self.late.extend(self.plan.drain(..).next().filter(is_replacement));
        let traces = Default::default();
        self.ask(Request::Meta(MetaRequest::BeginSuccession { incarnation, traces }));
    }
}

fn run(seed: u64) -> BTreeSet<&'static str> {
    let (mut random, (plan, late, written, reached)) =
        (StdRng::seed_from_u64(seed), Default::default());
    let mut run = Run { store: MemoryStore::new(Layout::even(3)), plan, late, written, reached };
    let (source, token) = (followed().source(), FencingToken(1));
    run.ask(replace(Load { stage: LoadStage::Loading, source, token, ..Load::default() }));
    let mut dumps = Vec::new();
    for step in 1..STEPS {
        if step < HARMED_STEPS {
            dumps.push(run.store.clone());
            if random.random_ratio(1, 16) {
                if random.random() {
                    run.go_back(dumps.choose(&mut random).unwrap().clone(), &mut random);
                }
                run.restart(Incarnation(step.into()));
            }
        }
        if random.random()
            && let Some(request) = run.late.pop()
        {
            run.ask(request);
        }
        match run.plan.pop_front() {
            Some(request) => drop(run.ask(request)),
            None => run.plan = run.decide(step).into(),
        }
    }
    assert!(!run.store.meta().view().is_closed(), "it stays closed");
    run.reached
}

#[test]
fn a_promoted_standby_serves_all_that_is_archived_whenever_its_shards_go_back() {
    let named =
        |seed| std::panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
    let reached: BTreeSet<_> = (0..SEEDS).flat_map(named).collect();
    assert_eq!(reached, ["a doubt while it ends", "a doubt once it has ended"].into());
}

#[test]
fn a_shard_that_may_have_served_under_an_earlier_version_is_not_loaded_over() {
    let open = Load { stage: LoadStage::Ended, source: followed().source(), ..Load::default() };
    let after = |load: &Load, is_ended| after_going_back(load, is_ended, &Following::default());
    let torn = after(&open, false).unwrap();
    assert_eq!(Followed::of(&torn).unwrap().opening, Some(Opening::Torn));
    assert_eq!((torn.stage, after(&torn, false)), (LoadStage::Ended, None));
    let whole = after(&open, true).unwrap();
    assert_eq!((whole.stage, after(&whole, true)), (LoadStage::Ended, None));
    assert!(after(&whole, false).unwrap().is_in_doubt());
}

#[test]
fn a_worker_that_is_late_does_not_end_a_load_that_has_begun_again() {
    let (first, stage) = (followed(), LoadStage::Loading);
    let again = first.next(first.timeline, first.after..first.good_from, 1);
    for (source, parts) in [(first.source(), Load::PARTS_UNKNOWN), (again.source(), 0)] {
        let load = Load { stage, source, parts, ..Load::default() };
        assert_eq!(ending(&load, (&first, load.token), &Following::default()), None);
    }
}
