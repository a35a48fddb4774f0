//! A worker is paused in the middle of a succession, and wakes after the first shard was restored.
//!
//! That shard has forgotten the number that it picked, so the next succession may pick no higher.

use leaseflow_contract::insist;
use leaseflow_postgres::PostgresStore;
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Reply, Request, Shard, Store};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};

use crate::going_back::{as_worker, dump, restore};
use crate::one_shard::{read, succeed, two_shards};

fn seal_through(tenure: u32) -> Request {
    Request::Journal(Tenure(tenure), JournalRequest::SealThrough)
}

/// It has asked the shards for their last tenures, and has yet to seal any.
async fn paused_across_a_restore(first: &str, second: &str) -> PostgresStore {
    succeed(&as_worker(&[first, second]).await, Tenure(9)).await;
    let backup = dump(first);
    restore(first, &backup);
    let paused = as_worker(&[first, second]).await;
    // Pools have up to four connections, which take turns.
    for _ in 0..4 {
        insist(&paused, seal_through(0)).await;
    }
    restore(first, &backup);
    paused
}

async fn wake(paused: &PostgresStore, through: u32) {
    assert!(paused.call(seal_through(through)).await.is_err());
    // The first shard's refusal did not wait for the second.
    paused.call(read()).await.ok();
}

async fn write_back(worker: &PostgresStore) {
    let image = AfterImage { key: Key::user("key"), record: Record::default() };
    insist(worker, Request::Records(Shard(1), RecordRequest::WriteBack(vec![image].into()))).await;
}

#[tokio::test]
async fn a_seal_that_comes_after_the_next_succession_stops_no_write_back() {
    let (_servers, first, second) = two_shards().await;
    let paused = paused_across_a_restore(&first, &second).await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(19)).await;
    wake(&paused, 20).await;
    write_back(&as_worker(&[&first, &second]).await).await;
}

#[tokio::test]
async fn a_seal_that_comes_during_the_next_succession_stops_no_write_back() {
    let (servers, first, second) = two_shards().await;
    let paused = paused_across_a_restore(&first, &second).await;
    insist(&as_worker(&[&first, &second]).await, seal_through(0)).await;
    wake(&paused, 20).await;
    let worker = as_worker(&[&first, &second]).await;
    succeed(&worker, Tenure(19)).await;
    let sealed = servers.primary().sql("select sealed_through from leaseflow.succession").await;
    assert_eq!(sealed.unwrap().as_deref(), Some("19"), "the next tenure must not be sealed");
    write_back(&worker).await;
}

#[tokio::test]
async fn an_earlier_incarnation_does_not_end_a_load_that_the_next_has_begun_again() {
    let (_servers, first, second) = two_shards().await;
    let paused = paused_across_a_restore(&first, &second).await;
    let worker = as_worker(&[&first, &second]).await;
    succeed(&worker, Tenure(19)).await;
    let begin = || insist(&worker, Request::Records(Shard(1), RecordRequest::BeginLoad));
    let Reply::Token(token) = begin().await else { panic!("it has ended") };
    let end = RecordRequest::EndLoad { token, cursor: None };
    paused.call(Request::Records(Shard(1), end)).await.ok();
    assert_eq!(begin().await, Reply::Token(token));
}
