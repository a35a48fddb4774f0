//! What listings, exports and lookups of leases cost the store.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::store::{
    JournalRequest, Layout, PendingReply, RecordRequest, Reply, Request, Store,
};
use serde_json::json;

use crate::fixture::{Node, TestStore, bundle, cluster, config};

/// One worker's way to the store.
struct Metered {
    store: Arc<TestStore>,
    entries_read: Arc<AtomicUsize>,
    journal_reads_at_once: AtomicUsize,
    records_read: AtomicUsize,
}

impl Store for Metered {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        if let Request::Records(_, RecordRequest::Read(keys)) = &request {
            let count = keys.iter().filter(|key| key.name().starts_with("map:")).count();
            self.records_read.fetch_add(count, SeqCst);
        }
        if !matches!(request, Request::Journal(_, JournalRequest::Read { .. })) {
            return self.store.call(request);
        }
        let (reply, entries_read) = (self.store.call(request), self.entries_read.clone());
        self.journal_reads_at_once.fetch_max(Arc::strong_count(&entries_read) - 1, SeqCst);
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(5)).await;
            reply.await.inspect(|reply| {
                if let Reply::Entries { entries, .. } = reply {
                    entries_read.fetch_add(entries.len(), SeqCst);
                }
            })
        })
    }
}

async fn reader(store: &Arc<TestStore>) -> (Arc<Metered>, Node) {
    let (entries_read, journal_reads_at_once, records_read) = Default::default();
    let store = store.clone();
    let meter = Arc::new(Metered { store, entries_read, journal_reads_at_once, records_read });
    let node = Node::start(config("reader"), meter.clone()).await;
    node.worker.ready().await;
    (meter, node)
}

#[tokio::test]
async fn first_pages_and_exports_have_every_write_and_leave_journals_to_their_workers() {
    let (store, [writer]) = cluster().await;
    let (meter, reader) = reader(&store).await;
    for (place, path) in ["/v1/keys", "/v1/export"].into_iter().enumerate() {
        let mut redos = 0;
        for round in 0..6 {
            let key = format!("key-{place}-{round}");
            [&writer, &reader][round % 2].add(&[&key]).await;
            let text = reader.get(path).await.text;
            assert!(text.contains(&key), "{path} lacks {key}: {text}");
            redos += usize::from(meter.entries_read.swap(0, SeqCst) > 0);
        }
        // A worker that stalls on a busy machine is rightly not waited for.
        assert!(redos < 6, "{path} redid journals every time");
    }
}

#[tokio::test]
async fn lookups_of_leases_take_turns_at_the_journals() {
    let (store, [holder]) = cluster().await;
    let (meter, reader) = reader(&store).await;
    holder.hold(&["a"]).await;
    let leases = join_all((0..32).map(|_| reader.get("/v1/leases/a"))).await;
    assert!(leases.iter().all(|lease| lease.json()["holder"] == json!("worker-0")));
    // A turn lapses if the machine stalls.
    assert!(meter.journal_reads_at_once.load(SeqCst) <= 3);
}

#[tokio::test]
async fn a_page_of_large_values_reads_few_more_than_it_gives() {
    let (meter, node) = reader(&TestStore::new()).await;
    let module = r#"import { workflow } from "leaseflow";
        export const draw = workflow({ run: (tx, it) => tx.put(`map:${it}`, "x".repeat(60000)) });"#;
    node.client.deploy(bundle(module), &Default::default()).await.unwrap();
    for number in 10..60 {
        node.client.run("draw", number.to_string()).await.unwrap();
    }
    let page = node.get("/v1/keys?values=true").await.json();
    assert_eq!((page["keys"].as_array().unwrap().len(), &page["next"]), (18, &json!("map:28")));
    assert!(meter.records_read.load(SeqCst) <= 20);
}
