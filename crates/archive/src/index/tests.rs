use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use futures::TryStreamExt;
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::feed::{Abort, Change, Edit, Meaning, Transaction, Write};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, Space, Tenure, Value, Version};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use super::{Indexer, Visit, marks};
use crate::feed::Cursor;
use crate::layout::{Base, Name, StoredCut};
use crate::objects::Archive;
use crate::{Error, Start};

const TIMELINE: Timeline = Timeline(1);
/// They are in two periods.
const TICKS: [Tick; 2] = [Tick(997), Tick(1002)];
const TENURES: [Tenure; 2] = [Tenure(1), Tenure(2)];
/// Enough for a segment to have several blocks, and a span several buckets.
const TRANSACTIONS: u64 = 1500;
const WALLETS: u64 = 3001;

fn wallet(number: u64) -> Key {
    Key::user(&format!("wallet:{}", number % WALLETS))
}

fn put(key: Key, value: impl Into<Value>) -> Write {
    Write { key, value: Some(value.into()), meaning: Meaning::Set }
}

/// Each puts to one wallet, and every seventh adds to another.
fn segment(tick: Tick, tenure: Tenure) -> Vec<Transaction> {
    let transaction = |count: u64| {
        let number = (tick.0 * 2 + u64::from(tenure.0)) * TRANSACTIONS + count;
        let add = Change { key: wallet(number / 7), edit: Edit::Add(1) };
        let explained = Vec::from_iter(number.is_multiple_of(7).then_some(add));
        let writes = vec![put(wallet(number), format!("{number:200}"))];
        let (time, snapshot) = (Version(tick.first_time().0 + count), Default::default());
        Transaction { time, snapshot, workflow: None, writes, explained }
    };
    (1..=TRANSACTIONS).map(transaction).collect()
}

fn ticks() -> impl Iterator<Item = Tick> {
    (TICKS[0].0..=TICKS[1].0).map(Tick)
}

struct Lab {
    archive: Archive,
    folder: TempDir,
}

impl Lab {
    async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let url = format!("file://{}", folder.path().display());
        let archive = Archive::create(&url, "a").await.unwrap();
        let start = Start { first: TICKS[0].previous(), reason: String::new() };
        archive.put(TIMELINE, Name::Start, [start]).await.unwrap();
        for tick in ticks() {
            for tenure in TENURES {
                archive
                    .put(TIMELINE, Name::Segment(tick, tenure), segment(tick, tenure))
                    .await
                    .unwrap();
            }
            let cut = Cut { tenures: TENURES.into(), ..Cut::default() };
            let stored = StoredCut { cut, ..StoredCut::default() };
            archive.put(TIMELINE, Name::Cut(tick), [stored]).await.unwrap();
        }
        Self { archive, folder }
    }

    async fn index(&self, [first, last]: [Tick; 2]) {
        let mut indexer = Indexer::new(self.archive.clone(), TIMELINE, first);
        indexer.add_through(last).await.unwrap();
        indexer.write().await.unwrap();
    }

    fn path(&self, name: Name) -> PathBuf {
        self.folder.path().join(name.path(TIMELINE).as_ref())
    }

    async fn changes_of(&self, key: &Key) -> Result<Vec<Cursor>, Error> {
        let mut visits = self.archive.visits(TIMELINE, TICKS, key.clone());
        let mut cursors = Vec::new();
        while let Some(Visit { found, .. }) = visits.try_next().await? {
            let changed = found?.1.into_iter().filter(|(_, it)| it.changes().next().is_some());
            cursors.extend(changed.map(|(cursor, _)| cursor));
        }
        Ok(cursors)
    }

    async fn assert_has_every_change(&self, wallets: impl IntoIterator<Item = u64>) {
        let mut expected =
            BTreeMap::from_iter(wallets.into_iter().map(|it| (wallet(it), Vec::new())));
        for (tick, tenure) in ticks().flat_map(|tick| TENURES.map(|tenure| (tick, tenure))) {
            for (transaction, count) in segment(tick, tenure).into_iter().zip(1..) {
                let cursor = Cursor::at(TIMELINE, (transaction.time, tenure.0.into(), count));
                for (key, _) in transaction.changes() {
                    expected.get_mut(key).into_iter().for_each(|all| all.push(cursor));
                }
            }
        }
        for (key, mut expected) in expected {
            expected.sort();
            expected.dedup();
            assert!(expected.len() > 4);
            assert_eq!(self.changes_of(&key).await, Ok(expected), "{key:?}");
        }
    }
}

#[tokio::test]
async fn a_key_has_the_same_changes_with_no_spans_with_some_and_with_several_for_a_cut() {
    let lab = Lab::new().await;
    lab.assert_has_every_change(0..3).await;
    lab.index([Tick(998), Tick(1000)]).await;
    let holes = lab.archive.unindexed(TIMELINE, [Tick(997), Tick(999)]).await;
    assert_eq!(holes, Ok(vec![[Tick(997); 2]]));
    lab.assert_has_every_change(0..3).await;
    lab.index(TICKS).await;
    lab.assert_has_every_change((0..WALLETS).step_by(97)).await;
}

#[tokio::test]
async fn a_span_that_is_damaged_cut_short_or_misplaced_hides_no_change() {
    let lab = Lab::new().await;
    lab.index(TICKS).await;
    let [first, second] = [Name::Span(Tick(997), Tick(999)), Name::Span(Tick(1000), Tick(1002))];
    let whole = fs::read(lab.path(first)).unwrap();
    for place in (0..whole.len()).step_by(whole.len() / 12).chain([9, whole.len() - 20]) {
        let mut flipped = whole.clone();
        flipped[place] ^= 0x10;
        for damaged in [&flipped, &whole[..place]] {
            fs::write(lab.path(first), damaged).unwrap();
            lab.assert_has_every_change([5]).await;
        }
    }
    fs::copy(lab.path(second), lab.path(first)).unwrap();
    lab.assert_has_every_change([5]).await;
}

#[tokio::test]
async fn a_segment_that_is_written_again_is_searched_and_one_that_is_lost_is_told() {
    let (lab, tick) = (Lab::new().await, Tick(998));
    lab.index(TICKS).await;
    let (name, mut padded) = (Name::Segment(tick, TENURES[0]), segment(tick, TENURES[0]));
    padded[0].writes.push(put(Key::id("padding"), vec![7; 70_000]));
    lab.archive.put(TIMELINE, name, padded).await.unwrap();
    lab.assert_has_every_change((0..WALLETS).step_by(500)).await;

    fs::remove_file(lab.path(name)).unwrap();
    let key = segment(tick, TENURES[0]).remove(9).writes.remove(0).key;
    assert!(matches!(lab.changes_of(&key).await, Err(Error::Missing(_))));
    fs::remove_dir_all(lab.folder.path().join("timelines/1/index")).unwrap();
    lab.index(TICKS).await;
    assert!(matches!(lab.changes_of(&key).await, Err(Error::Missing(_))));
}

#[tokio::test]
async fn a_span_spares_its_reader_the_segments_that_lack_its_key() {
    let lab = Lab::new().await;
    lab.index(TICKS).await;
    fs::remove_dir_all(lab.folder.path().join("timelines/1/log")).unwrap();
    assert_eq!(lab.changes_of(&Key::user("idle")).await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_key_that_the_log_lacks_comes_from_the_one_page_that_may_have_it_once_a_base_is_good() {
    let (lab, after, shard) = (Lab::new().await, TICKS[0].previous(), Shard(0));
    let old = |number: u64| (Key::user(&format!("old:{number:03}")), Value::from("1"));
    let mut outlines = BTreeMap::new();
    for page in 0..3 {
        let pairs = (100 * page..100 * (page + 1)).map(old);
        outlines.insert(page, lab.archive.put_page(TIMELINE, (after, page), pairs).await.unwrap());
    }
    let base =
        Base { after, good_from: Tick(998), good_from_ms: 0, pages: vec![0, 1, 2], keys: 300 };
    lab.archive.put_base(TIMELINE, base).await.unwrap();
    let last = segment(Tick(999), TENURES[1]).pop().unwrap().writes.remove(0);
    let expected =
        [(old(150).0, Some(old(150).1)), (Key::user("old:150x"), None), (last.key, last.value)];
    let keys = Vec::from_iter(expected.iter().map(|(key, _)| key.clone()));
    let stored_at = |tick| lab.archive.stored_at((TIMELINE, Tick(tick)), vec![shard], keys.clone());
    assert_eq!(stored_at(997).await, Ok(None));
    assert_eq!(stored_at(999).await, Ok(Some(expected.clone().into())));

    outlines.remove(&2);
    lab.archive.put_outlines(TIMELINE, (after, shard), &[0, 1, 2], outlines).await.unwrap();
    [0, 2].iter().for_each(|page| fs::remove_file(lab.path(Name::Page(after, *page))).unwrap());
    assert_eq!(stored_at(999).await, Ok(Some(expected.into())));
}

#[tokio::test]
async fn a_busy_cut_is_indexed_only_once_a_history_has_been_asked_for() {
    let (lab, tick) = (Lab::new().await, Tick(997));
    let noise = (0..150_000_u64).flat_map(|it| xxh3_64(&it.to_le_bytes()).to_le_bytes());
    let noise = Value::from(Vec::from_iter(noise));
    for tenure in TENURES {
        let mut busy = segment(tick, tenure);
        busy[0].writes.push(put(Key::id("padding"), noise.clone()));
        lab.archive.put(TIMELINE, Name::Segment(tick, tenure), busy).await.unwrap();
    }
    for holes in [vec![[tick; 2]], Vec::new()] {
        lab.index(TICKS).await;
        assert_eq!(lab.archive.unindexed(TIMELINE, [tick; 2]).await, Ok(holes));
        lab.assert_has_every_change([5]).await;
        lab.archive.want_index().await.unwrap();
    }
}

#[test]
fn marks_are_read_from_every_kind_of_write_and_change() {
    let [plain, counter, list, read] = ["plain", "counter", "list", "read"].map(Key::user);
    let [escrow, page] = [Key::new(Space::Escrow, "0000000afees"), Key::new(Space::Page, "list/1")];
    let keys = [&plain, &escrow, &page, &Key::id("id"), &Key::new(Space::Queue, "q")];
    let workflow = (Value::from("pay"), DeploymentId(300));
    let entry = Edit::SetEntry { sort_key: "[1]".into(), value: None };
    let transaction = Transaction {
        time: Tick(9).first_time(),
        snapshot: Default::default(),
        workflow: Some(workflow.clone()),
        writes: keys.map(|key| put(key.clone(), "1")).into(),
        explained: vec![
            Change { key: counter.clone(), edit: Edit::Add(-1 << 90) },
            Change { key: list.clone(), edit: entry },
            Abort { workflow, code: "no".into(), keys: vec![read.clone()] }.note(),
        ],
    };
    let bytes = postcard::to_stdvec(&(transaction, 7_u8)).unwrap();
    let (mut rest, mut found) = (&bytes[..], Vec::new());
    marks::pass_transaction(&mut rest, |mark| found.push(mark)).unwrap();
    assert_eq!(rest, [7]);
    let [plain, escrow, page] = [plain, escrow, page].map(|key| marks::written(&key));
    let [fees, counter, list, read] =
        [Key::user("fees"), counter, list, read].map(|it| marks::concerned(&it));
    assert_eq!(found, [plain, escrow, fees, page, counter, list, read]);
}
