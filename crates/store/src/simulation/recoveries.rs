//! The whole of a failover in simulated time: a real store, and real engines that recover a lost zone.
//!
//! Nothing here takes CPU, so this counts round trips and timers. Machine `n` is in zone `n % 3`, and
//! the first zone leads the meta group.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::{Itertools, iproduct};
use leaseflow_engine::{Action, Config, Engine, Entry};
use leaseflow_protocol::membership::{Member, Profile};
use leaseflow_protocol::store::{
    Claimed, JournalRequest, RecordRequest, Reply, Request, Sequence, Shard, Store,
};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};
use tokio::time::{Instant, sleep, sleep_until};

use super::bad_links::{self, Harm};
use super::bookkeeper::insist;
use super::operators::play;
use super::soft_claims::add_crowd;
use super::world::{HANDSHAKE, World, incompressible};
use super::zones::{ZONES, in_zones, worker_in};
use crate::Client;
use crate::shape::Shape;

const NODES: usize = 6;
const WORKERS: usize = 18;
/// Of each worker that is to be lost. It is more than a page.
const TAIL_BYTES: usize = 1500 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Sealing,
    Read,
    WrittenBack,
    Retired,
    Granted,
}

type Milestone = (Step, Option<Tenure>, Option<Shard>);

/// One loss of a zone.
#[derive(Default)]
struct Loss {
    zone: usize,
    is_killed: bool,
    /// `None` before it.
    since_ms: Cell<Option<u64>>,
    /// What the lost workers committed, and never wrote back.
    committed: RefCell<Vec<AfterImage>>,
    /// When each was first reached.
    steps: RefCell<BTreeMap<Milestone, u64>>,
}

impl Loss {
    fn note(&self, step: Step, tenure: Option<Tenure>, shard: Option<Shard>) {
        if let Some(since_ms) = self.since_ms.get() {
            self.steps.borrow_mut().entry((step, tenure, shard)).or_insert(since_ms);
        }
    }

    fn note_call(&self, request: &Request, is_answered: bool) {
        match (request, is_answered) {
            (Request::Journal(of, JournalRequest::Seal), false) => {
                self.note(Step::Sealing, Some(*of), None)
            }
            (Request::Journal(of, JournalRequest::Read { .. }), true) => {
                self.note(Step::Read, Some(*of), None)
            }
            (Request::Records(shard, RecordRequest::Retire(of)), _) => {
                let step = if is_answered { Step::Retired } else { Step::WrittenBack };
                self.note(step, Some(*of), Some(*shard));
            }
            _ => {}
        }
    }

    fn times_ms(&self, step: Step) -> Vec<u64> {
        let steps = self.steps.borrow();
        steps.iter().filter(|(it, _)| it.0 == step).map(|(_, ms)| *ms).sorted().collect()
    }
}

/// An engine with no requests, so all that it does is to renew and to recover.
async fn run_engine(client: &Client, place: usize, tenure: &Cell<Option<Tenure>>, loss: &Loss) {
    let (url, program) = Default::default();
    let (name, peer_address) = (place.to_string(), place.to_string());
    let zone = Some(ZONES[place % 3].into());
    let profile = Profile { name, url, peer_address, lease_timeout_ms: 2000, program, zone };
    let mut engine = Engine::new(Config::new(profile), client.layout().clone(), place as u64);
    let (origin, mut replies, mut has_noticed) = (Instant::now(), FuturesUnordered::new(), false);
    let now_ms = || origin.elapsed().as_millis() as u64;
    loop {
        if loss.is_killed && loss.since_ms.get().is_some() && !mem::replace(&mut has_noticed, true)
        {
            if place % 3 == loss.zone {
                return;
            }
            let is_lost = |it: &&Member| it.profile.zone.as_deref() == Some(ZONES[loss.zone]);
            for lost in engine.view().clone().live().filter(is_lost) {
                engine.handle_peer_gone(now_ms(), lost.tenure);
            }
        }
        engine.set_call_interval(client.call_interval_ms());
        for action in engine.poll_actions(now_ms()) {
            let Action::Store(call, request) = action else { continue };
            loss.note_call(&request, false);
            replies.push(client.call(request.clone()).map(move |reply| {
                reply.iter().for_each(|_| loss.note_call(&request, true));
                (call, reply)
            }));
        }
        tokio::select! {
            biased;
            Some((call, reply)) = replies.next() => engine.handle_store(now_ms(), call, reply),
            () = sleep_until(origin + Duration::from_millis(engine.poll_timeout())) => {}
        }
        let last = tenure.replace(engine.tenure());
        assert!(last.is_none_or(|_| last == engine.tenure()), "worker {place} was fenced");
    }
}

async fn claim(client: &Client, tenure: Tenure, key: &Key) -> Record {
    let claim = RecordRequest::claim(tenure, vec![key.clone()], Vec::new());
    let request = Request::Records(client.layout().shard_of(key), claim);
    loop {
        if let Ok(Reply::Claimed(all)) = client.call(request.clone()).await
            && let [Claimed::Record(record)] = &all[..]
            && record.holder == Some(tenure)
        {
            return record.clone();
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// One that is to be lost commits first.
async fn keep_claiming(client: &Client, place: usize, tenure: Tenure, loss: &Loss) {
    let (layout, is_doomed) = (client.layout(), place % 3 == loss.zone);
    let keys_of = |shard| {
        let keys = (0..).map(move |number| Key::user(&format!("{place}/{number}")));
        keys.filter(move |key| layout.shard_of(key) == shard)
    };
    let tail = incompressible(if is_doomed { TAIL_BYTES } else { 0 });
    let values = tail.chunks(TAIL_BYTES / layout.shards().count());
    let writes = layout.shards().zip(values).map(async |(shard, value)| {
        let key = keys_of(shard).next().unwrap();
        let mut record = claim(client, tenure, &key).await;
        (record.value, record.version.0) = (Some(value.to_vec().into()), record.version.0 + 1);
        AfterImage { key, record }
    });
    for (sequence, image) in (1..).map(Sequence).zip(join_all(writes).await) {
        let entry = postcard::to_stdvec(&Entry::AfterImages(vec![image.clone()])).unwrap().into();
        insist(client, Request::Journal(tenure, JournalRequest::Append { sequence, entry })).await;
        loss.committed.borrow_mut().push(image);
    }
    let claiming = layout.shards().map(async |shard| {
        for key in keys_of(shard).skip(1) {
            let counts = !is_doomed && loss.since_ms.get() > Some(0);
            claim(client, tenure, &key).await;
            counts.then(|| loss.note(Step::Granted, None, Some(shard)));
            sleep(Duration::from_millis(500)).await;
        }
    });
    join_all(claiming).await;
}

async fn work(client: Client, place: usize, loss: Rc<Loss>) {
    sleep(Duration::from_millis(place as u64 * 37 % 500)).await;
    let (client, tenure) = (worker_in(ZONES[place % 3], &client), Cell::new(None));
    let claiming = async {
        while tenure.get().is_none() {
            sleep(Duration::from_millis(10)).await;
        }
        keep_claiming(&client, place, tenure.get().unwrap(), &loss).await;
    };
    tokio::select! {
        biased;
        () = run_engine(&client, place, &tenure, &loss) => {}
        () = claiming => {}
    }
}

/// Runs until every group grants again, and checks that no commit of the lost workers is missing.
fn lose(zone: usize, is_killed: bool, round_trip_ms: u64) -> Rc<Loss> {
    bad_links::enable(0);
    let shape = Shape { journal_groups: 3, ..Shape::for_nodes(NODES as u16) };
    let (mut world, shards) = (in_zones(shape, ClusterVersion::NEWEST), shape.record_groups.into());
    world.run_for(4000);
    let loss = Rc::new(Loss { zone, is_killed, ..Loss::default() });
    for place in NODES..NODES + WORKERS {
        let loss = loss.clone();
        world.add_client(move |client| work(client, place, loss));
    }
    let machines = Vec::from_iter(world.names.iter().cloned().enumerate());
    add_crowd(&mut world, 3);
    world.run_until("committed", |_| loss.committed.borrow().len() == WORKERS / 3 * shards);
    // For TLS.
    HANDSHAKE.set(Duration::from_millis(round_trip_ms));
    for ((_, from), (_, to)) in iproduct!(&machines, &machines) {
        bad_links::harm(from, to, Harm::Scatters(round_trip_ms));
    }
    world.run_for(1500);
    if is_killed {
        (zone..NODES).step_by(3).for_each(|node| world.end_process(node));
    }
    for ((one, from), (other, to)) in iproduct!(&machines, &machines) {
        if !is_killed && (one % 3 == zone) != (other % 3 == zone) {
            bad_links::harm(from, to, Harm::Silent);
        }
    }
    for since_ms in (0..10_000).step_by(5) {
        if loss.times_ms(Step::Granted).len() < shards
            || loss.times_ms(Step::Retired).len() < WORKERS / 3 * shards
        {
            loss.since_ms.set(Some(since_ms));
            world.run_for(5);
        }
    }
    assert_eq!(loss.times_ms(Step::Granted).len(), shards);
    check_records(&mut world, loss.committed.take());
    loss
}

fn check_records(world: &mut World, committed: Vec<AfterImage>) {
    play(world, async move |client| {
        let check = async |AfterImage { key, record }: &AfterImage| {
            let read = RecordRequest::Read(vec![key.clone()]);
            let reply = insist(&client, Request::Records(client.layout().shard_of(key), read));
            let freed = Record { holder: None, ..record.clone() };
            assert!(reply.await == Reply::Records(vec![freed]), "{key:?} lacks its commit");
        };
        join_all(committed.iter().map(check)).await;
    });
}

#[test]
fn every_group_of_a_crowd_grants_again_soon_after_a_zone_is_lost_and_has_all_its_commits() {
    for (is_killed, ms_max) in [(true, 1500), (false, 2000)] {
        let times_ms = lose(0, is_killed, 10).times_ms(Step::Granted);
        assert!(times_ms.last() <= Some(&ms_max), "killed: {is_killed}, {times_ms:?}");
    }
}

#[test]
#[ignore = "it only prints when half and all had reached each step"]
fn the_steps_of_a_failover() {
    use Step::{Granted, Read, Retired, Sealing, WrittenBack};
    for (round_trip_ms, is_killed, zone) in iproduct!([10, 40], [true, false], 0..2) {
        let loss = lose(zone, is_killed, round_trip_ms);
        let steps = [Sealing, Read, WrittenBack, Retired, Granted].map(|step| {
            let times_ms = loss.times_ms(step);
            format!("{step:?} {}/{}", times_ms[times_ms.len() / 2], times_ms[times_ms.len() - 1])
        });
        println!("{round_trip_ms} ms, zone {zone}, killed: {is_killed}. {}", steps.join(", "));
    }
}
