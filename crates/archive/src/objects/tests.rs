use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::feed::{Meaning, Transaction, Write};
use leaseflow_protocol::time::Tick;
use leaseflow_protocol::totals::Portions;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Key, Space, Tenure, Value};
use object_store::memory::InMemory;
use tokio::time::timeout;

use super::*;

fn empty() -> Archive {
    Archive { store: Arc::new(InMemory::new()), url: "".into(), owner: "".into() }
}

/// As a stream of cuts is left, while its reader waits for a segment.
#[tokio::test]
async fn reads_that_are_left_half_way_hold_up_no_other() {
    let archive = empty();
    archive.put(Timeline(1), Name::End, [7_u8]).await.unwrap();
    let read = || archive.get::<u8>(Timeline(1), Name::End).boxed();
    let reads = async {
        let mut left = Vec::new();
        for _ in 0..20 * READERS.available_permits() + 100 {
            let (mut read, mut polls) = (read(), 0);
            let poll_twice = |context: &mut std::task::Context<'_>| {
                polls += 1;
                let is_left = read.poll_unpin(context).is_ready() || polls == 2;
                if is_left { Poll::Ready(()) } else { Poll::Pending }
            };
            poll_fn(poll_twice).await;
            left.push(read);
        }
        read().await
    };
    assert_eq!(timeout(Duration::from_secs(30), reads).await, Ok(Ok(7)));
}

fn writing_escrows(count: u64) -> Transaction {
    let key = |it: u64| Key::new(Space::Escrow, &format!("{:020}", xxh3_64(&it.to_le_bytes())));
    let write = |it| Write { key: key(it), value: None, meaning: Meaning::Hidden };
    let (time, snapshot, workflow, explained) = Default::default();
    Transaction { time, snapshot, workflow, writes: (0..count).map(write).collect(), explained }
}

#[tokio::test]
async fn portions_take_no_request_if_they_are_reported_and_are_the_same_if_they_are_not() {
    let (timeline, tick, tenure) = (Timeline(1), Tick(2), Tenure(3));
    let cuts = [(tick, Cut { tenures: [tenure].into(), ..Cut::default() })];
    let shown = |portions: &Portions| (!portions.is_empty()).then(|| format!("{portions:?}"));
    let read = async |archive: &Archive, kept: Option<Option<Value>>| {
        let reported = [(tick, kept.into_iter().map(|it| (tenure, it)).collect())].into();
        shown(&archive.portions(timeline, &cuts, reported).await.unwrap()[0][0])
    };
    let (old, new) = (ClusterVersion::ARCHIVE, ClusterVersion::REPORTED_PORTIONS);
    for (version, escrows, objects) in
        [(old, 0, 1), (old, 3, 2), (new, 0, 1), (new, 3, 1), (new, 3000, 2)]
    {
        let (archive, transaction, mut own) =
            (empty(), writing_escrows(escrows), Portions::default());
        own.note(&transaction);
        let put = archive.put_segment(timeline, (tick, tenure), [transaction].into_iter(), version);
        let (reported, own) = (put.await.unwrap(), shown(&own));
        assert_eq!(archive.store.list(None).count().await, objects);
        assert_eq!(reported.is_some(), version == new && objects == 1);
        assert_eq!(read(&archive, reported.as_ref().map(|_| None)).await, own);
        if reported.is_some() {
            assert_eq!(read(&empty(), Some(reported)).await, own);
        }
    }
}
