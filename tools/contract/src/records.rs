//! Claiming, writing back, retiring and scanning.

use std::collections::BTreeMap;

use futures::future::join_all;
use leaseflow_protocol::expiry::with_deadline;
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::{
    Claimed, Listing, RecordRequest, Reply, Request, Shard, Store, Traces,
};
use leaseflow_protocol::time::Tick;
use leaseflow_protocol::{
    AfterImage, BeforeImage, FencingToken, Key, Record, SnapshotEpoch, Space, Tenure, Value,
    Version,
};

use crate::insist;

async fn ask_about(store: &dyn Store, key: &Key, request: RecordRequest) -> Reply {
    insist(store, Request::Records(store.layout().shard_of(key), request)).await
}

fn only_record(reply: Reply) -> Record {
    match &reply {
        Reply::Records(records) if records.len() == 1 => records[0].clone(),
        Reply::Claimed(told) => match &told[..] {
            [Claimed::Record(record)] => record.clone(),
            _ => panic!("claiming one key got {reply:?}"),
        },
        _ => panic!("asking for one record got {reply:?}"),
    }
}

async fn claim(store: &dyn Store, tenure: u32, key: &Key, known: Vec<AfterImage>) -> Record {
    let claim = RecordRequest::claim(Tenure(tenure), vec![key.clone()], known);
    only_record(ask_about(store, key, claim).await)
}

async fn read(store: &dyn Store, key: &Key) -> Record {
    only_record(ask_about(store, key, RecordRequest::Read(vec![key.clone()])).await)
}

async fn write_back(store: &dyn Store, key: &Key, record: &Record) {
    let images = vec![AfterImage { key: key.clone(), record: record.clone() }];
    assert_eq!(ask_about(store, key, RecordRequest::WriteBack(images.into())).await, Reply::Done);
}

fn changed(record: &Record, value: Option<Value>) -> Record {
    Record { value, version: Version(record.version.0 + 1), ..record.clone() }
}

/// Claims `key` for tenure 1, and gives it `value`.
pub async fn put(store: &dyn Store, key: &Key, value: Value) -> Record {
    let record = changed(&claim(store, 1, key, Vec::new()).await, Some(value));
    write_back(store, key, &record).await;
    record
}

/// Every value in `space`, from all the shards.
pub async fn scan_all(store: &dyn Store, space: Space) -> BTreeMap<Key, Value> {
    scan(store, &Key::new(space, "")).await
}

async fn scan(store: &dyn Store, prefix: &Key) -> BTreeMap<Key, Value> {
    let mut all = BTreeMap::new();
    for shard in store.layout().shards() {
        for AfterImage { key, record } in scan_shard(store, shard, prefix).await {
            let value = record.value.expect("a scan gives only records with values");
            assert!(all.insert(key, value).is_none(), "a scan gave a key twice");
        }
    }
    all
}

async fn scan_shard(store: &dyn Store, shard: Shard, prefix: &Key) -> Vec<AfterImage> {
    let (mut all, mut next) = (Vec::new(), Some(None));
    while let Some(cursor) = next {
        let scan =
            RecordRequest::Scan { space: prefix.space(), prefix: prefix.name().into(), cursor };
        let reply = insist(store, Request::Records(shard, scan));
        let Reply::Page { images, cursor } = reply.await else { panic!("not a page") };
        all.extend(images);
        next = cursor.map(Some);
    }
    all
}

/// And all of them are told who did.
pub async fn one_of_many_claimants_wins(store: &dyn Store) {
    let key = Key::user("contested");
    let claim = |tenure| RecordRequest::claim(Tenure(tenure), vec![key.clone()], Vec::new());
    let told = join_all((1..=20).map(|tenure| ask_about(store, &key, claim(tenure)))).await;
    let won = read(store, &key).await;
    let (holder, token) = (won.holder.expect("nobody won"), won.token);
    let hint = Reply::Claimed(vec![Claimed::Hint { holder, token }]);
    let record = Reply::Claimed(vec![Claimed::Record(won)]);
    assert_eq!(told[holder.0 as usize - 1], record);
    assert!(told.iter().all(|reply| [&record, &hint].contains(&reply)), "{told:?}");
}

/// It keeps its value and gets a higher token, and the retired tenure takes nothing more.
pub async fn a_key_is_free_once_its_holder_is_retired(store: &dyn Store) {
    let key = Key::user("orphan");
    let held = put(store, &key, "1".into()).await;
    assert_eq!(claim(store, 2, &key, Vec::new()).await, held);
    ask_about(store, &key, RecordRequest::Retire(Tenure(1))).await;
    assert_eq!(read(store, &key).await.holder, None);
    assert_eq!(claim(store, 1, &key, Vec::new()).await.holder, None);
    let taken = claim(store, 2, &key, Vec::new()).await;
    assert_eq!((taken.holder, &taken.value), (Some(Tenure(2)), &held.value));
    assert!(taken.token > held.token);
}

/// Whether it comes as a write-back or with a claim.
pub async fn only_a_newer_image_is_written_back(store: &dyn Store) {
    let key = Key::user("busy");
    let old = put(store, &key, "1".into()).await;
    let new = changed(&old, Some("2".into()));
    write_back(store, &key, &new).await;
    write_back(store, &key, &old).await;
    assert_eq!(read(store, &key).await, new);

    let mut released = changed(&new, Some("3".into()));
    released.pass_to(None);
    let taken =
        claim(store, 2, &key, vec![AfterImage { key: key.clone(), record: released }]).await;
    assert_eq!((taken.holder, taken.value), (Some(Tenure(2)), Some("3".into())));
}

/// Neither while it is gone, nor once the key has been claimed again.
pub async fn a_late_image_does_not_bring_a_removed_record_back(store: &dyn Store) {
    let key = Key::user("deleted");
    let late = put(store, &key, "1".into()).await;
    let mut vacant = changed(&late, None);
    vacant.pass_to(None);
    write_back(store, &key, &vacant).await;
    write_back(store, &key, &late).await;
    assert!(read(store, &key).await.is_vacant());

    let reborn = claim(store, 2, &key, Vec::new()).await;
    assert!(reborn.token > vacant.token);
    write_back(store, &key, &late).await;
    assert_eq!(read(store, &key).await, reborn);
}

/// Both ways, over several pages, and leaving out keys that are only claimed.
pub async fn a_scan_gives_each_value_of_its_space_once(store: &dyn Store) {
    let count = 60 * store.layout().shards().len();
    let entry = |n: usize| (Key::user(&format!("é/{n}")), Value::from(vec![n as u8; 40 << 10]));
    let expected: BTreeMap<_, _> = (0..count).map(entry).collect();
    join_all(expected.iter().map(|(key, value)| put(store, key, value.clone()))).await;
    put(store, &Key::id("é/0"), "outcome".into()).await;
    claim(store, 1, &Key::user("unwritten"), Vec::new()).await;
    assert!(scan_all(store, Space::User).await == expected);
    for prefix in ["é/", "é/1", "é/59", "é/:", "a"] {
        let wanted = expected.iter().filter(|(key, _)| key.name().starts_with(prefix));
        assert!(scan(store, &Key::user(prefix)).await.iter().eq(wanted), "wrong for {prefix}");
    }
    assert_eq!(scan_all(store, Space::Id).await, [(Key::id("é/0"), "outcome".into())].into());
}

/// Over several pages, and leaving out other spaces and keys that are only claimed.
pub async fn a_listing_gives_the_keys_with_a_prefix_in_order(store: &dyn Store) {
    let mut wanted: Vec<_> = (0..400).map(|number| Key::user(&format!("é/{number}"))).collect();
    wanted.extend([Key::user("é/"), Key::user("é/\u{10ffff}\u{10ffff}")]);
    wanted.sort();
    let others = [Key::user("a"), Key::user("é"), Key::user("é0"), Key::id("é/id")];
    join_all(wanted.iter().chain(&others).map(|key| put(store, key, "1".into()))).await;
    claim(store, 1, &Key::user("é/unwritten"), Vec::new()).await;
    let both_ways = |shard| [(shard, false), (shard, true)];
    for (shard, reverse) in store.layout().shards().flat_map(both_ways) {
        let (mut listed, mut next) = (Vec::new(), Some(if reverse { "ÿ" } else { "" }.to_owned()));
        while let Some(start) = next {
            let list = if reverse { RecordRequest::ListReverse } else { RecordRequest::List };
            let list = list(Listing { prefix: "é/".into(), start, limit: 7 });
            let reply = insist(store, Request::Records(shard, list)).await;
            let Reply::Keys(page) = reply else { panic!("a listing got {reply:?}") };
            assert!(page.keys.len() <= 7);
            listed.extend(page.keys);
            next = page.next;
        }
        if reverse {
            listed.reverse();
        }
        let own = wanted.iter().filter(|key| store.layout().shard_of(key) == shard);
        assert_eq!(listed, own.map(Key::name).collect::<Vec<_>>());
    }
}

/// Even when the key has been deleted since, and nobody holds it.
pub async fn a_record_keeps_its_before_image(store: &dyn Store) {
    let key = Key::user("deleted during a backup");
    let mut deleted = changed(&put(store, &key, "1".into()).await, None);
    deleted.set_before_image(Some(BeforeImage {
        snapshot: SnapshotEpoch(3),
        value: Some("1".into()),
    }));
    deleted.pass_to(None);
    write_back(store, &key, &deleted).await;
    let images = scan_shard(store, store.layout().shard_of(&key), &Key::new(Space::User, "")).await;
    assert_eq!(images, [AfterImage { key: key.clone(), record: deleted.clone() }]);
    assert_eq!(claim(store, 2, &key, Vec::new()).await.before_image(), deleted.before_image());
}

/// Only old ids that nobody holds or shares. A late after-image does not bring one back.
pub async fn old_ids_are_forgotten(store: &dyn Store) {
    let decide = async |key: Key, date_ms, change: fn(&mut Record)| {
        let mut record = claim(store, 1, &key, Vec::new()).await;
        record.value = Some(encode_date(date_ms).to_vec().into());
        record.pass_to(None);
        change(&mut record);
        write_back(store, &key, &record).await;
        AfterImage { key, record }
    };
    let old = decide(Key::id("old"), 999, |_| {}).await;
    let kept = [
        decide(Key::id("new"), 1000, |_| {}).await,
        decide(Key::id("held"), 1, |record| record.holder = Some(Tenure(2))).await,
        decide(Key::id("shared"), 1, |record| record.set_sharers([Tenure(2)].into())).await,
        decide(Key::user("not an id"), 1, |_| {}).await,
    ];
    forget_ids(store, 1000).await;
    for AfterImage { key, record } in &kept {
        assert_eq!(read(store, key).await, *record);
    }
    assert_eq!(scan_all(store, Space::Id).await.len(), 3);
    write_back(store, &old.key, &old.record).await;
    assert!(read(store, &old.key).await.is_vacant());
    let reborn = claim(store, 2, &old.key, vec![old.clone()]).await;
    assert!(reborn.value.is_none() && reborn.token > old.record.token, "{reborn:?}");
}

/// An id is forgotten though it still names a holder or sharers, if they are all retired.
pub async fn the_dead_keep_no_id_from_being_forgotten(store: &dyn Store) {
    for (name, sharers) in [("held", &[][..]), ("shared", &[2]), ("kept", &[2, 3])] {
        let key = Key::id(name);
        let mut record = changed(&claim(store, 1, &key, Vec::new()).await, None);
        record.value = Some(encode_date(1).to_vec().into());
        record.set_sharers(sharers.iter().copied().map(Tenure).collect());
        write_back(store, &key, &record).await;
    }
    for (shard, tenure) in store.layout().shards().flat_map(|shard| [(shard, 1), (shard, 2)]) {
        insist(store, Request::Records(shard, RecordRequest::Retire(Tenure(tenure)))).await;
    }
    forget_ids(store, 1000).await;
    assert!(scan_all(store, Space::Id).await.into_keys().eq([Key::id("kept")]));
}

/// A late after-image does not bring one back.
pub async fn expired_keys_are_unlisted_and_then_forgotten_if_idle(store: &dyn Store) {
    let put = async |key: Key, deadline_ms, change: fn(&mut Record)| {
        let mut record = changed(&claim(store, 1, &key, Vec::new()).await, None);
        (record.value, record.holder) = (Some(with_deadline("1".into(), deadline_ms)), None);
        change(&mut record);
        write_back(store, &key, &record).await;
        AfterImage { key, record }
    };
    let old = put(Key::user("old"), Some(999), |_| {}).await;
    let kept = [
        put(Key::user("due"), Some(1000), |_| {}).await,
        put(Key::user("later"), Some(1001), |_| {}).await,
        put(Key::user("plain"), None, |_| {}).await,
        put(Key::user("held"), Some(1), |record| record.holder = Some(Tenure(2))).await,
        put(Key::user("shared"), Some(1), |record| record.set_sharers([Tenure(2)].into())).await,
        put(Key::new(Space::Queue, "not a user's"), Some(1), |_| {}).await,
    ];
    let mut listed = Vec::new();
    for shard in store.layout().shards() {
        let listing = Listing { prefix: String::new(), start: String::new(), limit: 10 };
        let list = RecordRequest::ListUnexpired { listing, reverse: false, now_ms: 1000 };
        let reply = insist(store, Request::Records(shard, list)).await;
        let Reply::Keys(page) = reply else { panic!("a listing got {reply:?}") };
        listed.extend(page.keys);
    }
    listed.sort();
    assert_eq!(listed, ["later", "plain"]);

    forget(store, |cursor| RecordRequest::ForgetExpired { before_ms: 1000, cursor }).await;
    for AfterImage { key, record } in &kept {
        assert_eq!(read(store, key).await, *record);
    }
    write_back(store, &old.key, &old.record).await;
    assert!(read(store, &old.key).await.is_vacant());
    let reborn = claim(store, 2, &old.key, vec![old.clone()]).await;
    assert!(reborn.value.is_none() && reborn.token > old.record.token, "{reborn:?}");
}

async fn forget_ids(store: &dyn Store, before_ms: u64) {
    forget(store, |cursor| RecordRequest::ForgetIds { before_ms, cursor }).await;
}

async fn forget(store: &dyn Store, page: impl Fn(Option<Value>) -> RecordRequest) {
    for shard in store.layout().shards() {
        let mut next = Some(None);
        while let Some(cursor) = next {
            let reply = insist(store, Request::Records(shard, page(cursor))).await;
            let Reply::Page { cursor, .. } = reply else { panic!("forgetting got {reply:?}") };
            next = cursor.map(Some);
        }
    }
}

/// They take nothing more, even if nothing has been heard of them.
pub async fn every_earlier_holder_is_retired_at_once(store: &dyn Store) {
    let key = Key::user("orphan");
    let held = put(store, &key, "1".into()).await;
    ask_about(store, &key, RecordRequest::Retire(Tenure(30))).await;
    ask_about(store, &key, RecordRequest::ForgetIds { before_ms: 500, cursor: None }).await;
    let reply = ask_about(store, &key, RecordRequest::RetireThrough(Tenure(20))).await;
    let traces =
        Traces { last_tenure: Some(Tenure(30)), ids_forgotten_before_ms: 500, ..Traces::default() };
    assert_eq!(reply, Reply::Traces(traces));
    assert_eq!(read(store, &key).await, Record { holder: None, ..held.clone() });
    assert_eq!(claim(store, 20, &key, Vec::new()).await.holder, None);
    let taken = claim(store, 21, &key, Vec::new()).await;
    assert_eq!((taken.holder, taken.value), (Some(Tenure(21)), held.value));
}

/// Whoever finds it missing must be timed after that, whether or not its record has been removed.
pub async fn a_deleted_key_is_granted_at_the_time_of_its_deletion(store: &dyn Store) {
    for (name, version) in [("counted", Version(900)), ("timed", Tick(7).first_time())] {
        let key = Key::user(name);
        let mut deleted = Record { value: None, version, ..put(store, &key, "1".into()).await };
        deleted.pass_to(None);
        write_back(store, &key, &deleted).await;
        let keys = (0..).map(|number| Key::user(&format!("{name}-{number}")));
        let unused =
            keys.into_iter().find(|other| other.slot() == key.slot()).expect("some key is");
        let granted = claim(store, 2, &unused, Vec::new()).await.version;
        assert_eq!(granted, version.tick().map_or(Version(0), Tick::first_time));
        assert!(claim(store, 2, &key, Vec::new()).await.version >= granted);
    }
}

async fn end_load(store: &dyn Store, key: &Key, token: FencingToken) {
    let mut next = Some(None);
    while let Some(cursor) = next {
        let Reply::Page { cursor, .. } =
            ask_about(store, key, RecordRequest::EndLoad { token, cursor }).await
        else {
            panic!("not a page")
        };
        next = cursor.map(Some);
    }
}

/// Even if a deletion comes long before the value that it deletes.
pub async fn a_load_takes_batches_in_any_order_and_none_once_it_has_ended(store: &dyn Store) {
    let keys = (0..).map(|number| Key::id(&number.to_string())).filter(|key| key.slot() == 0);
    let [deleted, kept, late]: [Key; 3] = Vec::from_iter(keys.take(3)).try_into().expect("three");
    let Reply::Token(token) = ask_about(store, &kept, RecordRequest::BeginLoad).await else {
        panic!("not a token")
    };
    let loaded = |version, value: Option<&str>| Record {
        value: value.map(Value::from),
        token,
        version: Version(version),
        ..Record::default()
    };
    write_back(store, &deleted, &loaded(2, None)).await;
    // Long enough for a low-water mark to rise.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    for key in [&deleted, &kept] {
        write_back(store, key, &loaded(1, Some("1"))).await;
    }
    end_load(store, &kept, token).await;
    ask_about(store, &kept, RecordRequest::BeginLoad).await;
    for key in [&deleted, &late] {
        write_back(store, key, &loaded(1, Some("1"))).await;
    }
    assert_eq!(scan_all(store, Space::Id).await, [(kept, "1".into())].into());
}

/// A load that is abandoned ends before all its batches have come.
pub async fn a_late_batch_changes_no_record_of_a_load_that_has_ended(store: &dyn Store) {
    let keys = (0..).map(|number| Key::user(&number.to_string())).filter(|key| key.slot() == 0);
    let [changed, deleted, revived, made]: [Key; 4] =
        Vec::from_iter(keys.take(4)).try_into().expect("four");
    let Reply::Token(token) = ask_about(store, &made, RecordRequest::BeginLoad).await else {
        panic!("not a token")
    };
    let load = async |version, writes: &[(&Key, Option<&str>)]| {
        let images = writes.iter().map(|&(key, value)| {
            let (value, version) = (value.map(Value::from), Version(version));
            AfterImage {
                key: key.clone(),
                record: Record { value, token, version, ..Record::default() },
            }
        });
        assert_eq!(
            ask_about(store, &made, RecordRequest::Load(images.collect())).await,
            Reply::Done
        );
    };
    load(1, &[(&changed, Some("1"))]).await;
    load(2, &[(&changed, Some("2")), (&deleted, Some("2")), (&revived, None)]).await;
    load(1, &[(&deleted, Some("1")), (&revived, Some("1"))]).await;
    end_load(store, &made, token).await;
    load(3, &[(&changed, Some("3")), (&deleted, None), (&revived, Some("3")), (&made, Some("3"))])
        .await;
    assert_eq!(
        scan_all(store, Space::User).await,
        [(changed, "2".into()), (deleted, "2".into())].into()
    );
}
