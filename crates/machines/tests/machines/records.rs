//! Claims, write-backs and retirement never let a key's stamp fall.

use leaseflow_machines::{MemoryStore, PAGE_BYTES};
use leaseflow_protocol::store::{Claimed, Layout, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::{AfterImage, Key, Record, Space, Tenure, Value};

const FIRST: Tenure = Tenure(1);
const SECOND: Tenure = Tenure(2);

struct OneShard(MemoryStore);

impl OneShard {
    fn new() -> Self {
        Self(MemoryStore::new(Layout::even(1)))
    }

    fn apply(&mut self, request: RecordRequest) -> Reply {
        self.0.apply(Request::Records(Shard(0), request), 0).unwrap()
    }

    fn only_record(&mut self, request: RecordRequest) -> Record {
        match self.apply(request) {
            Reply::Records(mut records) => records.remove(0),
            Reply::Claimed(ref claimed) if let [Claimed::Record(record)] = &**claimed => {
                record.clone()
            }
            other => panic!("{other:?} is not one record"),
        }
    }

    fn claim(&mut self, tenure: Tenure, key: &Key) -> Record {
        self.only_record(RecordRequest::claim(tenure, vec![key.clone()], vec![]))
    }

    fn read(&mut self, key: &Key) -> Record {
        self.only_record(RecordRequest::Read(vec![key.clone()]))
    }

    fn write_back(&mut self, key: &Key, record: &Record) {
        let image = AfterImage { key: key.clone(), record: record.clone() };
        self.apply(RecordRequest::WriteBack(vec![image].into()));
    }

    fn scan(&mut self, cursor: Option<Value>) -> (Vec<Key>, Option<Value>) {
        let reply =
            self.apply(RecordRequest::Scan { space: Space::User, prefix: String::new(), cursor });
        let Reply::Page { images, cursor } = reply else { panic!("not a page") };
        (images.into_iter().map(|image| image.key).collect(), cursor)
    }
}

fn written(mut record: Record, value: Option<Value>) -> Record {
    record.value = value;
    record.version.0 += 1;
    record
}

fn passed(mut record: Record, holder: Option<Tenure>) -> Record {
    record.pass_to(holder);
    record
}

#[test]
fn a_claim_waits_for_retirement_and_keeps_all_but_the_lease() {
    let (mut shard, key) = (OneShard::new(), Key::user("k"));
    let mut held = written(shard.claim(FIRST, &key), Some("1".into()));
    held.set_sharers([Tenure(3)].into());
    shard.write_back(&key, &held);
    assert_eq!(shard.claim(FIRST, &key), held);
    assert_eq!(shard.claim(SECOND, &key), held);

    shard.apply(RecordRequest::Retire(FIRST));
    assert_eq!(shard.read(&key).holder, None);
    assert_eq!(shard.claim(SECOND, &key), passed(held, Some(SECOND)));
}

#[test]
fn a_retired_tenure_takes_nothing() {
    let (mut shard, key) = (OneShard::new(), Key::user("k"));
    shard.apply(RecordRequest::Retire(FIRST));
    assert_eq!(shard.claim(FIRST, &key), Record::default());
    assert_eq!(shard.0.record(&key), None);
}

#[test]
fn a_claim_applies_known_images_first() {
    let (mut shard, key) = (OneShard::new(), Key::user("k"));
    let freed = passed(written(shard.claim(FIRST, &key), Some("1".into())), None);
    let known = vec![AfterImage { key: key.clone(), record: freed.clone() }];
    let taken = shard.only_record(RecordRequest::claim(SECOND, vec![key], known));
    assert_eq!(taken, passed(freed, Some(SECOND)));
}

#[test]
fn a_late_write_back_changes_nothing() {
    let (mut shard, key) = (OneShard::new(), Key::user("k"));
    let older = written(shard.claim(FIRST, &key), Some("1".into()));
    let newer = written(older.clone(), Some("2".into()));
    shard.write_back(&key, &newer);
    shard.write_back(&key, &older);
    assert_eq!(shard.read(&key), newer);
}

#[test]
fn a_late_write_back_does_not_bring_back_a_deleted_key() {
    let (mut shard, key) = (OneShard::new(), Key::user("k"));
    let late = written(shard.claim(FIRST, &key), Some("1".into()));
    let vacant = passed(written(late.clone(), None), None);
    shard.write_back(&key, &vacant);
    shard.write_back(&key, &late);
    assert_eq!(shard.0.record(&key), None);

    let reborn = shard.claim(SECOND, &key);
    shard.write_back(&key, &late);
    shard.write_back(&key, &vacant);
    assert_eq!(shard.read(&key), reborn);
    assert_eq!((reborn.value, reborn.holder), (None, Some(SECOND)));
}

#[test]
fn a_scan_pages_through_the_values_of_one_space() {
    let mut shard = OneShard::new();
    let users = ["a", "b", "c"].map(Key::user);
    for key in users.iter().chain([&Key::id("a")]) {
        let record = written(shard.claim(FIRST, key), Some(vec![b'0'; PAGE_BYTES / 2].into()));
        shard.write_back(key, &record);
    }
    shard.claim(FIRST, &Key::user("no value"));

    let (first, cursor) = shard.scan(None);
    assert_eq!(first, users[..2]);
    assert_eq!(shard.scan(cursor), (users[2..].to_vec(), None));
    assert_eq!(shard.scan(Some("not a cursor".into())), (vec![], None));
}

#[test]
fn a_key_is_refused_by_a_shard_that_does_not_own_it() {
    let (mut store, key) = (MemoryStore::new(Layout::even(2)), Key::user("k"));
    for shard in [Shard(1 - store.layout().shard_of(&key).0), Shard(2)] {
        let request = Request::Records(shard, RecordRequest::Read(vec![key.clone()]));
        assert!(store.apply(request, 0).is_err());
    }
}
