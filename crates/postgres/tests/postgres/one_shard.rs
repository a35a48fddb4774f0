//! One shard of two goes back, or stops answering, beneath a worker whose journal is on the other.

use std::time::Duration;

use leaseflow_contract::insist;
use leaseflow_postgres::{Config, PostgresStore};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Request, Shard, Store};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::going_back::{as_worker, dump, restore, worker_config};
use crate::moves::{code_for, confirmed};
use crate::servers::{Servers, append, keys, open, until};

/// The URLs of two shards. The journal that `append` names is on the second.
pub(crate) async fn two_shards() -> (Servers, String, String) {
    let servers = Servers::start().await;
    let (first, second) = (servers.database("first").await, servers.primary().url.clone());
    (servers, first, second)
}

/// A worker that has appended once, and whose link to the first shard has since fallen silent.
async fn cut_off_worker(servers: &Servers, second: &str) -> PostgresStore {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let first = format!("postgres://postgres@{}/first", listener.local_addr().unwrap());
    let (server, cut) = (servers.primary().peer_address, CancellationToken::new());
    let _cut_on_return = cut.clone().drop_guard();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (mut server, cut) = (TcpStream::connect(server).await.unwrap(), cut.clone());
            tokio::spawn(async move {
                let carrying = copy_bidirectional(&mut client, &mut server);
                if cut.run_until_cancelled(carrying).await.is_none() {
                    std::future::pending().await
                }
            });
        }
    });
    let config =
        Config { patience: Duration::from_millis(100), ..worker_config(&[&first, second]) };
    let worker = open(&config).await.unwrap();
    insist(&worker, append(1)).await;
    worker
}

pub(crate) fn read() -> Request {
    Request::Records(Shard(1), RecordRequest::Read(keys(1)))
}

/// All that a succession does to the shards, if no journal has anything left.
pub(crate) async fn succeed(worker: &PostgresStore, earlier: Tenure) {
    insist(worker, Request::Journal(earlier, JournalRequest::SealThrough)).await;
    for shard in worker.layout().shards() {
        insist(worker, Request::Records(shard, RecordRequest::RetireThrough(earlier))).await;
    }
}

#[tokio::test]
async fn an_idle_worker_finds_out_that_any_shard_was_restored() {
    let servers = Servers::start().await;
    let second = servers.database("second").await;
    let worker = as_worker(&[&servers.primary().url, &second]).await;
    restore(&second, &dump(&second));
    timeout(Duration::from_secs(60), worker.superseded()).await.unwrap();
}

/// An append is all that an answer from the cache waits for, and it goes to one shard.
#[tokio::test]
async fn a_worker_answers_nothing_from_the_moment_that_another_shard_is_restored() {
    let (_servers, first, second) = two_shards().await;
    let (worker, reader) =
        (as_worker(&[&first, &second]).await, as_worker(&[&first, &second]).await);
    insist(&worker, append(1)).await;
    restore(&first, &dump(&first));
    assert!(worker.call(append(2)).await.is_err());
    assert!(reader.call(read()).await.is_err());
    assert!(dump(&second).contains("\n1\t1\t0\tf\n"), "the journal must still end at 1");
}

#[tokio::test]
async fn a_worker_answers_while_another_shard_is_locked_or_gone_and_not_once_it_is_restored() {
    let (servers, first, second) = two_shards().await;
    let worker = as_worker(&[&first, &second]).await;
    let backup = dump(&first);
    let (locker, connection) =
        tokio_postgres::connect(&first, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    locker.batch_execute("begin; lock leaseflow.shard").await.unwrap();
    insist(&worker, append(1)).await;
    servers.primary().sql("drop database first with (force)").await.unwrap();
    insist(&worker, append(2)).await;
    servers.database("first").await;
    insist(&worker, append(3)).await;
    restore(&first, &backup);
    assert!(worker.call(append(4)).await.is_err());
}

/// That it cannot tell this from the next test is why that one fails.
#[tokio::test]
async fn a_shard_that_is_silent_stops_no_append() {
    let (servers, _, second) = two_shards().await;
    insist(&cut_off_worker(&servers, &second).await, append(2)).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_that_is_restored() {
    let (servers, first, second) = two_shards().await;
    let worker = cut_off_worker(&servers, &second).await;
    restore(&first, &dump(&first));
    for _ in 0..3 {
        assert!(worker.call(append(2)).await.is_err(), "known issue: nothing has told it");
    }
}

/// What `docs/operations/postgresql.md` has an operator do at the other shards, before one is restored.
#[tokio::test]
async fn a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_the_others_are_told_of_a_restore()
 {
    let (servers, first, second) = two_shards().await;
    as_worker(&[&first, &second]).await;
    let worker = cut_off_worker(&servers, &second).await;
    servers.primary().sql("update leaseflow.shard set shard_index = shard_index").await.unwrap();
    assert!(worker.call(append(2)).await.is_err());
    timeout(Duration::from_secs(60), worker.superseded()).await.unwrap();
    restore(&first, &dump(&first));
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
}

#[tokio::test]
async fn once_the_next_incarnation_can_serve_no_shard_answers_a_worker_that_was_cut_off() {
    let (servers, first, second) = two_shards().await;
    // So that the first shard is known by this name too.
    as_worker(&[&first, &second]).await;
    let calls = [append(2), read()];
    let workers =
        [cut_off_worker(&servers, &second).await, cut_off_worker(&servers, &second).await];
    restore(&first, &dump(&first));
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    for (worker, call) in workers.iter().zip(calls) {
        assert!(worker.call(call).await.is_err());
        timeout(Duration::from_secs(60), worker.superseded()).await.unwrap();
    }
}

#[tokio::test]
async fn a_shard_is_not_served_again_once_the_others_have_gone_on_with_a_copy_of_it() {
    let (servers, first, second) = two_shards().await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    let copy = servers.database("copy").await;
    restore(&copy, &dump(&first));
    succeed(&confirmed(&[&copy, &second]).await, Tenure(19)).await;

    let refusal = PostgresStore::connect(&worker_config(&[&first, &second])).await.err().unwrap();
    assert!(refusal.to_string().contains("shard 0: the other shards have gone on"), "{refusal}");
    as_worker(&[&copy, &second]).await;
    // Going back to it is then one more restore to other servers.
    servers.primary().kill().unwrap();
    servers.primary().start().await.unwrap();
    confirmed(&[&first, &second]).await;
}

#[tokio::test]
async fn a_shard_that_was_replaced_is_not_served_again_when_another_fails_over() {
    let (servers, first, second) = two_shards().await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    let copy = servers.database("copy").await;
    restore(&copy, &dump(&first));
    succeed(&confirmed(&[&copy, &second]).await, Tenure(19)).await;
    // Like a failover, this begins another life with all the same data.
    restore(&second, &dump(&second));

    let refusal = PostgresStore::connect(&worker_config(&[&first, &second])).await.err().unwrap();
    assert!(refusal.to_string().contains("shard 0: the other shards have gone on"), "{refusal}");
    as_worker(&[&copy, &second]).await;
}

/// Unlike in the last test, the second shard has never been used with this life of the first.
#[tokio::test]
async fn a_shard_is_served_when_another_is_restored_to_a_later_succession() {
    let (_servers, first, second) = two_shards().await;
    let earlier = as_worker(&[&first, &second]).await;
    let backups = [dump(&first), dump(&second)];
    succeed(&earlier, Tenure(19)).await;
    let later = dump(&second);
    restore(&first, &backups[0]);
    restore(&second, &backups[1]);
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    restore(&second, &later);

    succeed(&as_worker(&[&first, &second]).await, Tenure(29)).await;
}

#[tokio::test]
async fn a_shard_is_served_when_another_is_restored_from_a_copy_that_a_drill_has_used() {
    let (servers, first, second) = two_shards().await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    let copies = [servers.database("copy_0").await, servers.database("copy_1").await];
    restore(&copies[0], &dump(&first));
    restore(&copies[1], &dump(&second));
    succeed(&as_worker(&[&copies[0], &copies[1]]).await, Tenure(19)).await;
    restore(&second, &dump(&copies[1]));

    // The first to join may die before its succession.
    as_worker(&[&first, &second]).await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(29)).await;
}

/// A worker of the two shards, from when it has left a heartbeat in the second.
pub(crate) async fn running_worker(servers: &Servers, first: &str, second: &str) -> JoinHandle<()> {
    let worker = as_worker(&[first, second]).await;
    let running = tokio::spawn(async move { worker.superseded().await });
    until(servers.primary(), "select beat_at from leaseflow.heartbeat").await;
    running
}

#[tokio::test]
async fn a_drill_is_refused_a_live_shard_and_given_copies_of_them_all() {
    let (servers, first, second) = two_shards().await;
    let live = running_worker(&servers, &first, &second).await;
    let copies = [servers.database("copy_0").await, servers.database("copy_1").await];
    restore(&copies[0], &dump(&first));
    restore(&copies[1], &dump(&second));

    for (urls, shard) in [([&copies[0], &second], 1), ([&first, &copies[1]], 0)] {
        let refusal = open(&worker_config(&urls.map(String::as_str))).await.err().unwrap();
        assert!(refusal.contains(&format!("shard {shard}: running workers use it")), "{refusal}");
    }
    as_worker(&[&copies[0], &copies[1]]).await;
    as_worker(&[&first, &second]).await;
    assert!(!live.is_finished());
}

#[tokio::test]
async fn workers_that_have_lost_a_shard_do_not_keep_others_from_its_copy() {
    let (servers, first, second) = two_shards().await;
    let _left = running_worker(&servers, &first, &second).await;
    let copy = servers.database("copy").await;
    restore(&copy, &dump(&first));
    servers.primary().sql("drop database first with (force)").await.unwrap();
    let patience = Duration::from_secs(1);
    let config = Config { patience, ..worker_config(&[&copy, &second]) };
    let confirmation = Some(code_for(&config).await);
    open(&Config { confirmation, ..config }).await.unwrap();
}

/// Workers that woke one after another would look like a running cluster, and a new one would exit.
#[tokio::test]
async fn a_worker_that_wakes_to_find_a_shard_gone_leaves_no_heartbeat() {
    let (servers, first, second) = two_shards().await;
    let worker = as_worker(&[&first, &second]).await;
    servers.primary().sql("drop database first with (force)").await.unwrap();
    timeout(Duration::from_secs(3), worker.superseded()).await.unwrap_err();
    let beats = servers.primary().sql("select count(beat_at) from leaseflow.heartbeat").await;
    assert_eq!(beats.unwrap().as_deref(), Some("0"));
}

#[tokio::test]
async fn a_worker_that_saw_its_incarnation_end_does_not_wait_for_its_heartbeats() {
    let (servers, first, second) = two_shards().await;
    let predecessor = as_worker(&[&first, &second]).await.incarnation();
    let running = running_worker(&servers, &first, &second).await;
    restore(&first, &dump(&first));
    running.await.unwrap();
    let config = Config { predecessor, ..worker_config(&[&first, &second]) };
    timeout(Duration::from_secs(600), open(&config)).await.unwrap().unwrap();
}
