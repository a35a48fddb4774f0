//! What one state machine gets for free, and concurrent SQL has to earn.

use futures::future::join_all;
use leaseflow_contract::insist;
use leaseflow_contract::records::put;
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Store};
use leaseflow_protocol::{
    AfterImage, BeforeImage, FencingToken, Key, Record, SnapshotEpoch, Tenure, Version,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio_postgres::NoTls;

use crate::servers::{Servers, append, claim, in_reply, keys, records, until};

/// What a holder may journal next: a write, a deletion, a share or a before-image, and perhaps a
/// release.
fn next_image(key: &Key, mut record: Record, random: &mut StdRng) -> AfterImage {
    record.version = Version(record.version.0 + 1);
    record.value = random.random_bool(0.5).then(|| random.random::<u8>().to_string().into());
    record.set_sharers(if random.random_bool(0.1) { [Tenure(9)].into() } else { [].into() });
    let before_image = BeforeImage {
        snapshot: SnapshotEpoch(1),
        value: random.random_bool(0.5).then(|| "past".into()),
    };
    record.set_before_image(random.random_bool(0.1).then_some(before_image));
    if random.random_bool(0.7) {
        record.pass_to(None);
    }
    AfterImage { key: key.clone(), record }
}

/// Durable claims: only a claim makes a record, and it starts above all that were removed.
#[derive(Default)]
struct Reference {
    records: std::collections::BTreeMap<Key, Record>,
    retired: Vec<Tenure>,
    floor: leaseflow_protocol::FencingToken,
}

impl Reference {
    fn apply(&mut self, request: &RecordRequest) -> Reply {
        match request {
            RecordRequest::Retire(tenure) => self.retired.push(*tenure),
            RecordRequest::WriteBack(images) => {
                images.iter().for_each(|image| self.write_back(&image))
            }
            RecordRequest::Claim { tenure, keys, known } => {
                known.iter().for_each(|image| self.write_back(image));
                keys.iter().for_each(|key| self.take(*tenure, key));
                return self.apply(&RecordRequest::Read(keys.clone()));
            }
            _ => {
                let read = |key: &Key| self.read(key).unwrap_or_default();
                return Reply::Records(request.keys().map(|key| read(&key)).collect());
            }
        }
        Reply::Done
    }

    fn read(&self, key: &Key) -> Option<Record> {
        let mut record = self.records.get(key)?.clone();
        record.holder.take_if(|holder| self.retired.contains(holder));
        Some(record)
    }

    fn take(&mut self, taker: Tenure, key: &Key) {
        let mut record =
            self.read(key).unwrap_or(Record { token: self.floor, ..Record::default() });
        if record.holder.is_none() && !self.retired.contains(&taker) {
            record.pass_to(Some(taker));
            self.records.insert(key.clone(), record);
        }
    }

    fn write_back(&mut self, AfterImage { key, record }: &AfterImage) {
        if self.records.get(key).is_some_and(|stored| stored.stamp() < record.stamp()) {
            self.records.insert(key.clone(), record.clone());
            if record.is_vacant() {
                self.floor = self.floor.max(record.token);
                self.records.remove(key);
            }
        }
    }
}

#[tokio::test]
async fn records_behave_just_as_a_map_in_memory_does() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    let mut reference = Reference::default();
    let (all_keys, mut random) = (keys(12), StdRng::seed_from_u64(1));
    let mut images: Vec<AfterImage> = Vec::new();
    for step in 0..600 {
        let tenure = Tenure(1 + step / 50 + random.random_range(0..3));
        let keys: Vec<_> = (0..4).filter_map(|_| all_keys.choose(&mut random).cloned()).collect();
        // Old after-images come again and again, as late ones would.
        let recent = &images[images.len().saturating_sub(12)..];
        let mut known: Vec<_> = recent.choose_multiple(&mut random, 4).cloned().collect();
        known.sort_by_key(|image| std::cmp::Reverse(image.record.stamp()));
        let request = match random.random_range(0..40) {
            0 => RecordRequest::Retire(tenure),
            1..10 => RecordRequest::Read(keys.clone()),
            10..20 => RecordRequest::WriteBack(known.into()),
            _ => RecordRequest::claim(tenure, keys.clone(), known),
        };
        let reply = insist(&store, records(request.clone())).await;
        let expected = reference.apply(&request);
        if expected == Reply::Done {
            assert_eq!(reply, expected, "{request:?}");
            continue;
        }
        let records = in_reply(reply);
        assert_eq!(records, in_reply(expected), "{request:?}");
        let held = keys.iter().zip(records).filter(|(_, record)| record.holder.is_some());
        images.extend(held.map(|(key, record)| next_image(key, record, &mut random)));
    }
}

#[tokio::test]
async fn a_write_back_of_many_slices_is_applied_whole() {
    let servers = Servers::start().await;
    let (store, keys) = (servers.open().await, keys(1000));
    let mut held = in_reply(insist(&store, claim(1, &keys)).await);
    held.iter_mut().for_each(|record| record.version = Version(1));
    let images =
        keys.iter().cloned().zip(held.clone()).map(|(key, record)| AfterImage { key, record });
    insist(&store, records(RecordRequest::WriteBack(images.collect()))).await;
    assert_eq!(in_reply(insist(&store, records(RecordRequest::Read(keys))).await), held);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_on_several_connections_keep_their_order() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    let replies: Vec<_> = (1..=2000).map(|sequence| store.call(append(sequence))).collect();
    for (sequence, reply) in (1..).zip(join_all(replies).await) {
        assert!(matches!(reply, Ok(Reply::Journal { end, .. }) if end.0 >= sequence), "{reply:?}");
    }
}

/// Behind a deposed primary, each failure would take a whole timeout.
#[tokio::test]
async fn one_failure_ends_all_of_a_lanes_connections() {
    let servers = Servers::start().await;
    let (store, read) = (servers.open().await, records(RecordRequest::Read(keys(1))));
    for _ in 0..10 {
        insist(&store, read.clone()).await;
    }
    let ours = "from pg_stat_activity where application_name = 'leaseflow'";
    servers.primary().sql(&format!("select pg_terminate_backend(pid) {ours}")).await.unwrap();
    until(servers.primary(), &format!("select count(*) {ours} having count(*) = 0")).await;

    assert!(store.call(read.clone()).await.is_err());
    for _ in 0..10 {
        store.call(read.clone()).await.unwrap();
    }
}

#[tokio::test]
async fn forgetting_goes_through_every_page_and_spares_ids_that_are_recent_or_held() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    let ids: Vec<_> = (0..5000).map(|number| Key::id(&number.to_string())).collect();
    let mut images = Vec::new();
    let claimed = in_reply(insist(&store, claim(1, &ids)).await);
    for (number, (key, mut record)) in (0..).zip(ids.iter().cloned().zip(claimed)) {
        record.value = Some(encode_date(number % 3).as_slice().into());
        record.pass_to((number % 5 == 0).then_some(Tenure(2)));
        images.push(AfterImage { key, record });
    }
    insist(&store, records(RecordRequest::WriteBack(images.into()))).await;

    let mut next = Some(None);
    while let Some(cursor) = next {
        let reply =
            insist(&store, records(RecordRequest::ForgetIds { before_ms: 2, cursor })).await;
        let Reply::Page { cursor, .. } = reply else { panic!("{reply:?}") };
        next = cursor.map(Some);
    }
    for (number, record) in in_reply(insist(&store, claim(3, &ids)).await).iter().enumerate() {
        assert_eq!(record.value.is_some(), number % 3 == 2 || number % 5 == 0, "{number}");
        assert!(record.holder == Some(Tenure(2)) || record.token == FencingToken(3), "{record:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overlapping_batches_neither_deadlock_nor_lower_a_token() {
    let servers = Servers::start().await;
    let contend = async |tenure: u32| {
        let (store, mut random) = (servers.open().await, StdRng::seed_from_u64(tenure.into()));
        let (mut keys, mut grants) = (keys(60), Vec::new());
        for _ in 0..60 {
            keys.shuffle(&mut random);
            let told = in_reply(insist(&store, claim(tenure, &keys[..40])).await);
            let mut images = Vec::new();
            for (key, mut record) in keys.iter().zip(told) {
                if record.holder == Some(Tenure(tenure)) {
                    grants.push((key.clone(), record.token));
                    record.pass_to(None);
                    images.push(AfterImage { key: key.clone(), record });
                }
            }
            insist(&store, records(RecordRequest::WriteBack(images.into()))).await;
            let log = std::fs::read_to_string(&servers.primary().log).unwrap();
            assert!(!log.contains("deadlock detected"), "{log}");
        }
        grants
    };
    let mut grants = join_all((1..=6).map(contend)).await.concat();
    grants.sort();
    assert!(grants.len() > 60);
    assert_eq!(grants.windows(2).find(|pair| pair[0] == pair[1]), None, "a token was used twice");
}

#[tokio::test]
async fn a_claim_that_waits_for_a_removal_starts_above_its_token() {
    let servers = Servers::start().await;
    let (store, key) = (servers.open().await, Key::user("doomed"));
    put(&store, &key, "1".into()).await;
    let removal =
        "delete from leaseflow.records where key <> ''; update leaseflow.token_floor set token = 7";
    let remover = servers.in_transaction(removal).await;

    let commit = async {
        until(servers.primary(), "select 1 from pg_locks where not granted").await;
        remover.batch_execute("commit").await.unwrap();
    };
    let (reply, ()) = tokio::join!(insist(&store, claim(2, &[key])), commit);
    assert_eq!(in_reply(reply)[0].token, FencingToken(8));
}

#[tokio::test]
async fn a_caller_that_never_reads_its_reply_keeps_no_lock() {
    let servers = Servers::start().await;
    let (store, keys) = (servers.open().await, keys(500));
    insist(&store, claim(1, &keys)).await;
    // Far more than the sockets between a server and a paused worker can hold.
    let enlarge = "update leaseflow.records set value = convert_to(repeat('x', 64000), 'UTF8')";
    servers.primary().sql(enlarge).await.unwrap();
    let (paused, mut connection) =
        tokio_postgres::connect(&servers.primary().url, NoTls).await.unwrap();
    let release = "update leaseflow.records set holder = null";
    servers.primary().sql(release).await.unwrap();
    let names: Vec<_> = keys.iter().map(|key| format!("'u{}'", key.name())).collect();
    let call =
        format!("call leaseflow.claim(2, array[{}]::bytea[], '{{}}', null)", names.join(","));
    let mut call = Box::pin(paused.simple_query(&call));
    assert!(futures::poll!(&mut call).is_pending());
    let is_stuck = "select 1 from pg_stat_activity where wait_event = 'ClientWrite'";
    assert!(futures::poll!(&mut connection).is_pending());
    until(servers.primary(), is_stuck).await;

    assert_eq!(in_reply(insist(&store, claim(3, &keys[..1])).await)[0].holder, Some(Tenure(2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_agree_on_the_membership_across_checkpoints() {
    let servers = Servers::start().await;
    let begin = |number: u32| {
        let (name, url, peer_address) = (String::new(), String::new(), number.to_string());
        let profile = Profile {
            name,
            url,
            peer_address,
            lease_timeout_ms: u32::MAX,
            program: Default::default(),
            zone: None,
        };
        Request::Meta(MetaRequest::Begin { profile, nonce: 0 })
    };
    let view = || Request::Meta(MetaRequest::View);
    let idle = servers.open().await;
    insist(&idle, view()).await;
    let work = async |worker: u32| {
        let store = servers.open().await;
        for round in 0..10 {
            insist(&store, begin(10 * worker + round)).await;
            let filler = || insist(&store, Request::Meta(MetaRequest::Resign(Tenure(0))));
            join_all((0..100).map(|_| filler())).await;
        }
        store
    };
    let busy = join_all((0..3).map(work)).await;

    let agreed = insist(&servers.open().await, view()).await;
    assert!(matches!(&agreed, Reply::View(view) if view.live().count() == 30), "{agreed:?}");
    for store in busy.iter().chain([&idle]) {
        assert_eq!(insist(store, view()).await, agreed);
    }
    let is_trimmed = "select 1 from leaseflow.meta_log having min(number) > 1";
    assert!(servers.primary().sql(is_trimmed).await.unwrap().is_some());
}
