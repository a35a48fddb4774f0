//! Appending, sealing, reading and trimming.

use futures::future::join_all;
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence, Store, Traces};
use leaseflow_protocol::{Tenure, Value};

use crate::insist;

const OWNER: Tenure = Tenure(1);

fn append(sequence: u64, entry: impl Into<Value>) -> Request {
    let (sequence, entry) = (Sequence(sequence), entry.into());
    Request::Journal(OWNER, JournalRequest::Append { sequence, entry })
}

fn seal() -> Request {
    Request::Journal(OWNER, JournalRequest::Seal)
}

fn ends_at(end: u64, sealed: bool) -> Reply {
    Reply::Journal { end: Sequence(end), sealed }
}

/// Every untrimmed entry of `tenure`'s journal.
pub async fn read_all(store: &dyn Store, tenure: Tenure) -> Vec<(Sequence, Value)> {
    let mut all: Vec<(Sequence, Value)> = Vec::new();
    loop {
        let after = all.last().map_or(Sequence(0), |(sequence, _)| *sequence);
        match insist(store, Request::Journal(tenure, JournalRequest::Read { after })).await {
            Reply::Entries { entries, .. } if entries.is_empty() => return all,
            Reply::Entries { entries, .. } => all.extend(entries),
            other => panic!("a read got {other:?}"),
        }
    }
}

/// A gap is refused, a repeat changes nothing, and other journals are untouched.
pub async fn only_the_next_entry_is_taken(store: &dyn Store) {
    assert_eq!(insist(store, append(2, "early")).await, ends_at(0, false));
    assert_eq!(insist(store, append(1, "first")).await, ends_at(1, false));
    assert_eq!(insist(store, append(1, "again")).await, ends_at(1, false));
    assert_eq!(read_all(store, OWNER).await, [(Sequence(1), "first".into())]);
    for other in 2..10 {
        assert_eq!(read_all(store, Tenure(other)).await, []);
    }
}

/// Calls keep their order, though nobody waits for them or polls them in order.
pub async fn pipelined_appends_all_land(store: &dyn Store) {
    insist(store, append(1, "first")).await;
    let calls: Vec<_> = (2..=100).map(|n| (n, store.call(append(n, "next")))).collect();
    for (sequence, call) in calls.into_iter().rev() {
        let reply = call.await;
        assert!(matches!(reply, Ok(Reply::Journal { end, sealed: false }) if end.0 >= sequence));
    }
}

/// No append is acknowledged beyond the end that the seal reports.
pub async fn a_seal_fences_appends_that_race_it(store: &dyn Store) {
    insist(store, append(1, "first")).await;
    let early = join_all((2..30).map(|sequence| store.call(append(sequence, "early"))));
    let late = async { join_all((30..60).map(|n| store.call(append(n, "late")))).await };
    let (early, sealed, late) = futures::join!(early, insist(store, seal()), late);
    let Reply::Journal { end: last, sealed: true } = sealed else { panic!("{sealed:?}") };
    for reply in early.into_iter().chain(late).flatten() {
        assert!(matches!(reply, Reply::Journal { end, .. } if end <= last), "{reply:?}");
    }
    assert_eq!(insist(store, append(last.0 + 1, "fenced")).await, ends_at(last.0, true));
    assert_eq!(read_all(store, OWNER).await.len() as u64, last.0);
}

/// Its owner may have been paused before its first append.
pub async fn a_journal_can_be_sealed_before_it_is_begun(store: &dyn Store) {
    assert_eq!(insist(store, seal()).await, ends_at(0, true));
    insist(store, Request::Journal(OWNER, JournalRequest::Trim { through: Sequence(9) })).await;
    assert_eq!(insist(store, append(1, "late")).await, ends_at(0, true));
}

/// Large entries come back whole and in order, and trimming does not move the end.
pub async fn reads_are_paged_and_skip_what_is_trimmed(store: &dyn Store) {
    let entry = |sequence: u64| Value::from(vec![sequence as u8; 600 << 10]);
    for sequence in 1..=8 {
        insist(store, append(sequence, entry(sequence))).await;
    }
    let trim = |last| Request::Journal(OWNER, JournalRequest::Trim { through: Sequence(last) });
    assert_eq!(insist(store, trim(3)).await, Reply::Done);
    let expected: Vec<_> = (4..=8).map(|sequence| (Sequence(sequence), entry(sequence))).collect();
    assert!(read_all(store, OWNER).await == expected);
    insist(store, trim(8)).await;
    assert_eq!(insist(store, append(1, "repeat")).await, ends_at(8, false));
    assert_eq!(read_all(store, OWNER).await, []);
}

/// In every shard, and even if nothing has been heard of it. Later journals stay open.
pub async fn every_earlier_journal_is_sealed_at_once(store: &dyn Store) {
    let append = async |tenure, sequence| {
        let (sequence, entry) = (Sequence(sequence), "entry".into());
        let request = JournalRequest::Append { sequence, entry };
        insist(store, Request::Journal(Tenure(tenure), request)).await
    };
    for tenure in [1, 2, 3, 21] {
        append(tenure, 1).await;
    }
    insist(store, Request::Journal(Tenure(3), JournalRequest::Trim { through: Sequence(1) })).await;
    let reply = insist(store, Request::Journal(Tenure(20), JournalRequest::SealThrough)).await;
    let (last_tenure, untrimmed) = (Some(Tenure(21)), [Tenure(1), Tenure(2)].into());
    assert_eq!(reply, Reply::Traces(Traces { last_tenure, untrimmed, ..Traces::default() }));
    assert_eq!([append(1, 2).await, append(2, 2).await], [ends_at(1, true), ends_at(1, true)]);
    assert_eq!([append(19, 1).await, append(20, 1).await], [ends_at(0, true), ends_at(0, true)]);
    assert_eq!([append(21, 2).await, append(22, 1).await], [ends_at(2, false), ends_at(1, false)]);
}
