//! Adding groups to real nodes.

use std::collections::BTreeMap;

use futures::future::join_all;
use leaseflow_contract::records;
use leaseflow_protocol::{Key, Space, Value};
use leaseflow_store::{GroupCounts, Progress};

use crate::cluster::{Cluster, sorted_run_bytes};

const KEYS: u64 = 400;
const VALUE_BYTES: u64 = 16 << 10;

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_gives_its_disk_back_and_a_restart_finds_every_key() {
    let mut cluster = Cluster::up(3, |config| config.shape.record_groups = 1).await;
    let client = cluster.client().await;
    let incompressible =
        || Value::from(Vec::from_iter((0..VALUE_BYTES).map(|_| rand::random::<u8>())));
    let entry = |number: u64| (Key::user(&number.to_string()), incompressible());
    let values: BTreeMap<_, _> = (0..KEYS).map(entry).collect();
    join_all(values.iter().map(|(key, value)| records::put(&client, key, value.clone()))).await;

    let reports = std::cell::RefCell::new(Vec::new());
    let wanted = GroupCounts { journals: 2, records: 2 };
    client.spread(wanted, |progress| reports.borrow_mut().push(progress)).await.unwrap();
    let is_handover = |progress: &Progress| matches!(progress, Progress::Spreading(_));
    assert!(reports.borrow().iter().any(is_handover), "{reports:?}");
    let kept = values.keys().filter(|key| key.slot() >= 512).count() as u64;
    let holds_its_half = |node| {
        let bytes = sorted_run_bytes(&cluster.directory(node).join("data/tables/records-0"));
        (kept..kept + 10).contains(&(bytes / VALUE_BYTES))
    };
    cluster.until(|| (0..3).all(holds_its_half)).await;

    cluster.stop(0..3);
    cluster.wipe(0);
    cluster.start(0..3).await;
    assert!(records::scan_all(&cluster.client().await, Space::User).await == values);
    let refusal = client.spread(GroupCounts { records: 1, ..wanted }, drop).await.unwrap_err();
    assert!(refusal.0.contains("back it up and restore it"), "{refusal}");
}
