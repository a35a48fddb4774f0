//! A load's batches, beside its end and beside a later incarnation.

use leaseflow_contract::insist;
use leaseflow_protocol::store::{RecordRequest, Request, Shard, Store};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Tenure, Version};

use crate::going_back::{as_worker, dump, restore};
use crate::one_shard::{succeed, two_shards};
use crate::servers::{Servers, records, until};

const TOKEN: FencingToken = FencingToken(1);
const VERSION: &str = "select version from leaseflow.records where key = 'ua'";

fn batch(version: u64) -> RecordRequest {
    let (value, version) = (Some("1".into()), Version(version));
    let record = Record { value, token: TOKEN, version, ..Record::default() };
    RecordRequest::Load(vec![AfterImage { key: Key::user("a"), record }].into())
}

#[tokio::test]
async fn a_batch_that_is_stuck_in_the_server_changes_nothing_once_its_load_has_ended() {
    let servers = Servers::start().await;
    let (loader, ender, primary) = (servers.open().await, servers.open().await, servers.primary());
    insist(&loader, records(RecordRequest::BeginLoad)).await;
    insist(&loader, records(batch(1))).await;
    let blocker = servers.in_transaction("select from leaseflow.records for update").await;
    let until_waiting = async |count: usize| {
        let waiting = "select 1 from pg_locks where not granted having count(*) >=";
        until(primary, &format!("{waiting} {count}")).await
    };
    let end = async || {
        insist(&ender, records(RecordRequest::EndLoad { token: TOKEN, cursor: None })).await;
        primary.sql(VERSION).await.unwrap()
    };
    let ending = async {
        until_waiting(1).await;
        let early = tokio::select! {
            version = end() => version,
            () = until_waiting(2) => None,
        };
        blocker.batch_execute("commit").await.unwrap();
        early.or(end().await)
    };
    let (_, at_the_end) = tokio::join!(insist(&loader, records(batch(2))), ending);
    assert_eq!(primary.sql(VERSION).await.unwrap(), at_the_end);
}

/// Only the other shard was restored, so its connection to this one is as good as ever.
#[tokio::test]
async fn an_earlier_incarnation_loads_nothing() {
    let (servers, first, second) = two_shards().await;
    let at_second = |request| Request::Records(Shard(1), request);
    let paused = as_worker(&[&first, &second]).await;
    insist(&paused, at_second(RecordRequest::BeginLoad)).await;
    // Pools have up to four connections, which take turns.
    for _ in 0..4 {
        insist(&paused, at_second(batch(1))).await;
    }
    restore(&first, &dump(&first));
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    assert!(paused.call(at_second(batch(2))).await.is_err());
    assert_eq!(servers.primary().sql(VERSION).await.unwrap().unwrap(), "1");
}
