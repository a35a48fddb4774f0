//! A message that takes longer to cross than any timeout still arrives, and crosses once.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use itertools::iproduct;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::{
    Claimed, JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence, Shard, Store,
};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};

use super::bad_links::{self, Harm, NARROW_BYTES_PER_SECOND};
use super::disk::Durable;
use super::scripts::{SHAPE, leads_all};
use super::world::{World, incompressible};
use crate::client::Client;

/// How long each large message takes, which is beyond every timeout of the store.
const CROSSING_SECONDS: usize = 20;
const LARGE_BYTES: usize = CROSSING_SECONDS * NARROW_BYTES_PER_SECOND;
const FIRST_CLIENT: usize = 3;

/// Node 0 leads every group.
fn settled(log_retained_bytes: u64) -> World {
    bad_links::enable(0);
    let mut world = World::new(0, SHAPE, log_retained_bytes);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    world
}

fn narrow(senders: &[&str], receivers: &[&str]) {
    iproduct!(senders, receivers).for_each(|(from, to)| bad_links::harm(from, to, Harm::Narrows));
}

/// Runs `work` at a new client, with time for one large message.
#[track_caller]
fn finishes<T: 'static>(world: &mut World, work: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let outcome = Rc::new(RefCell::new(None));
    let slot = outcome.clone();
    world.add_client(async move |client| drop(slot.replace(Some(work(client).await))));
    for _ in 0..3 * CROSSING_SECONDS / 2 {
        world.run_for(1000);
        if let Some(outcome) = outcome.take() {
            return outcome;
        }
    }
    panic!("it never crossed");
}

pub(super) async fn insist(client: &Client, request: Request) -> Reply {
    loop {
        if let Ok(reply) = client.call(request.clone()).await {
            return reply;
        }
    }
}

fn append(sequence: u64, bytes: usize) -> Request {
    let (sequence, entry) = (Sequence(sequence), incompressible(bytes));
    Request::Journal(Tenure(1), JournalRequest::Append { sequence, entry })
}

fn large_image() -> AfterImage {
    let record = Record { value: Some(incompressible(LARGE_BYTES)), ..Record::default() };
    let mut image = AfterImage { key: Key::user("large"), record };
    image.record.version.0 = 1;
    image
}

fn claim(tenure: u32, key: &str, known: Vec<AfterImage>) -> Request {
    Request::Records(Shard(0), RecordRequest::claim(Tenure(tenure), vec![Key::user(key)], known))
}

#[test]
fn a_large_call_reaches_its_leader() {
    let mut world = settled(64 << 20);
    narrow(&["client-3"], &["store-0"]);
    finishes(&mut world, async |client| insist(&client, append(1, LARGE_BYTES)).await);
}

#[test]
fn a_large_entry_reaches_the_followers() {
    let mut world = settled(64 << 20);
    narrow(&["store-0"], &["store-1", "store-2"]);
    finishes(&mut world, async |client| client.call(append(1, LARGE_BYTES)).await).unwrap();
}

#[test]
fn a_large_answer_reaches_its_client() {
    let mut world = settled(64 << 20);
    finishes(&mut world, async |client| insist(&client, append(1, LARGE_BYTES)).await);
    narrow(&["store-0"], &["client-4"]);
    let read = Request::Journal(Tenure(1), JournalRequest::Read { after: Sequence(0) });
    let reply = finishes(&mut world, async |client| insist(&client, read).await);
    assert!(matches!(reply, Reply::Entries { entries, .. } if entries[0].1.len() == LARGE_BYTES));
}

#[test]
fn so_do_a_large_claim_and_its_answer() {
    let mut world = settled(64 << 20);
    narrow(&["client-3"], &["store-0"]);
    finishes(&mut world, async |client| {
        insist(&client, claim(1, "small", Vec::new())).await;
        insist(&client, claim(1, "other", vec![large_image()])).await;
    });

    let mut world = settled(64 << 20);
    narrow(&["store-0"], &["client-3"]);
    finishes(&mut world, async |client| {
        let write_back = RecordRequest::WriteBack(vec![large_image()].into());
        insist(&client, Request::Records(Shard(0), write_back)).await;
        insist(&client, claim(1, "small", Vec::new())).await;
        insist(&client, claim(1, "large", Vec::new())).await;
    });
}

/// Its logged claim registers it, and it is unregistered again if the next one comes too late.
#[test]
fn a_tenure_that_is_not_registered_is_granted_a_large_value() {
    let mut world = settled(64 << 20);
    narrow(&["store-0"], &["client-3"]);
    finishes(&mut world, async |client| {
        let write_back = RecordRequest::WriteBack(vec![large_image()].into());
        insist(&client, Request::Records(Shard(0), write_back)).await;
        insist(&client, claim(1, "large", Vec::new())).await;
    });
}

#[test]
fn a_tenure_that_is_not_registered_is_granted_a_large_value_that_it_passes_on() {
    let mut world = settled(64 << 20);
    narrow(&["client-3"], &["store-0"]);
    let mut image = large_image();
    image.record.value = Some(incompressible(LARGE_BYTES / 4));
    let value = image.record.value.clone();
    let claim = claim(1, "large", vec![image]);
    let reply = finishes(&mut world, async |client| insist(&client, claim).await);
    let Reply::Claimed(claimed) = reply else { panic!("it is not a claim's reply") };
    let is_granted = |it: &Record| it.holder == Some(Tenure(1)) && it.value == value;
    assert!(matches!(&claimed[..], [Claimed::Record(record)] if is_granted(record)));
}

#[test]
fn a_snapshot_with_a_large_row_reaches_its_replica() {
    let mut world = settled(1 << 10);
    world.kill(&[2]);
    finishes(&mut world, async |client| {
        insist(&client, append(1, LARGE_BYTES)).await;
        for sequence in 2..50 {
            insist(&client, append(sequence, 1 << 10)).await;
        }
    });
    world.run_for(5000);
    world.nodes[2].disk.state().durable = Durable::default();
    narrow(&["store-0", "store-1"], &["store-2"]);
    world.start(2);
    world.run_for(1000 * CROSSING_SECONDS as u64);
    world.run_until("caught up", World::is_ready);
    assert!(world.metrics.snapshots_installed.get() > 0);
}

#[test]
fn renewals_do_not_wait_behind_a_deployments_code() {
    let mut world = settled(64 << 20);
    narrow(&["store-0"], &["client-3"]);
    finishes(&mut world, async |client| {
        let (code, note) = (incompressible(LARGE_BYTES), Default::default());
        let deploy = MetaRequest::Deploy { code, nonce: 1, note, replaces: None, by: None };
        insist(&client, Request::Meta(deploy)).await;
        let code = client.call(Request::Meta(MetaRequest::Code(DeploymentId(1))));
        tokio::select! {
            biased;
            _ = code => panic!("the view waited for the code"),
            view = client.call(Request::Meta(MetaRequest::View)) => drop(view.unwrap()),
        }
    });
}

#[test]
fn code_that_is_arriving_is_not_fetched_again_from_a_new_leader() {
    let mut world = settled(64 << 20);
    finishes(&mut world, async |client| {
        let (code, note) = (incompressible(LARGE_BYTES), Default::default());
        let deploy = MetaRequest::Deploy { code, nonce: 1, note, replaces: None, by: None };
        insist(&client, Request::Meta(deploy)).await;
    });
    narrow(&["store-0", "store-1", "store-2"], &["client-4"]);
    let is_done = Rc::new(RefCell::new(false));
    let done = is_done.clone();
    world.add_client(async move |client| {
        insist(&client, Request::Meta(MetaRequest::Code(DeploymentId(1)))).await;
        done.replace(true);
    });
    world.run_for(5000);
    // As a full queue would, this makes the leader seem impaired, and stalls the code for a moment.
    for other in ["store-1", "store-2", "client-4"] {
        bad_links::harm("store-0", other, Harm::Silent);
    }
    world.run_for(3000);
    narrow(&["store-0"], &["store-1", "store-2", "client-4"]);
    world.run_for(1000 * CROSSING_SECONDS as u64 - 4000);
    assert!(*is_done.borrow());
}

#[test]
fn a_leader_that_dies_in_the_middle_of_a_large_call_is_left_as_soon_as_any() {
    let mut world = settled(64 << 20);
    narrow(&["client-3"], &["store-0"]);
    let is_done = Rc::new(RefCell::new(false));
    let done = is_done.clone();
    let client = world.add_client(async move |client| {
        insist(&client, append(1, LARGE_BYTES)).await;
        done.replace(true);
    });
    assert_eq!(client, FIRST_CLIENT);
    world.run_for(3000);
    world.cut_power(&[0]);
    world.run_for(1000);
    assert!(*is_done.borrow());
}

/// A long call is under way at node 0. Gives its client's count of progress.
fn crossing() -> (World, impl Fn() -> u64) {
    let mut world = settled(64 << 20);
    narrow(&["client-3"], &["store-0"]);
    let shared = Rc::new(OnceCell::new());
    let slot = shared.clone();
    world.add_client(async move |client| {
        insist(slot.get_or_init(|| client), append(1, LARGE_BYTES)).await;
    });
    world.run_for(3000);
    (world, move || shared.get().unwrap().journal_progress())
}

#[test]
fn a_leader_shows_progress_while_its_heartbeats_are_late_but_not_once_its_quorum_is_gone() {
    let (mut world, progress) = crossing();
    world.cut_power(&[1, 2]);
    world.run_for(500);
    let early = progress();
    world.run_for(700);
    let late = progress();
    assert!(late > early, "half a second without its quorum silenced it");
    world.run_for(5000);
    assert_eq!(progress(), late, "it shows progress that can lead to nothing");
}
