//! A worker finds a shard at other addresses than the last did, while no worker is running.

use std::net::SocketAddr;

use leaseflow_harness::Shard;
use leaseflow_postgres::{Config, PostgresStore};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Store;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::going_back::{as_worker, dump, restore, worker_config};
use crate::one_shard::{succeed, two_shards};
use crate::servers::{PATIENCE, POLL_INTERVAL, Servers, open, until};

/// The code that a worker is refused with.
pub(crate) async fn code_for(config: &Config) -> String {
    let asking = async {
        loop {
            let refusal = PostgresStore::connect(config).await.err().expect("it must be refused");
            if let Some((_, code)) = refusal.to_string().split_once("--confirm-shards ") {
                return code.to_owned();
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(PATIENCE, asking).await.expect("it must give a code")
}

fn with_code(urls: &[&str], code: &str) -> Config {
    Config { confirmation: Some(code.to_owned()), ..worker_config(urls) }
}

/// A worker that is refused at first, and then given the code.
pub(crate) async fn confirmed(urls: &[&str]) -> PostgresStore {
    open(&with_code(urls, &code_for(&worker_config(urls)).await)).await.unwrap()
}

async fn used_shards() -> (Servers, String, String) {
    let (servers, first, second) = two_shards().await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    (servers, first, second)
}

async fn copy_of(servers: &Servers, url: &str, name: &str) -> String {
    let copy = servers.database(name).await;
    restore(&copy, &dump(url));
    copy
}

async fn restart(servers: &Servers) {
    servers.primary().kill().unwrap();
    servers.primary().start().await.unwrap();
    servers.cluster.wait_until_ready().await.unwrap();
}

fn renamed(url: &str) -> String {
    url.replace("127.0.0.1", "localhost")
}

#[tokio::test]
async fn a_drill_is_refused_a_live_shard_while_the_live_workers_are_down() {
    let (servers, first, second) = used_shards().await;
    let live = [dump(&first), dump(&second)];
    let copies =
        [copy_of(&servers, &first, "copy_0").await, copy_of(&servers, &second, "copy_1").await];
    // The second time, the copies have been used together, and so have a say as well.
    for _ in 0..2 {
        for urls in [[&copies[0], &second], [&first, &copies[1]]] {
            code_for(&worker_config(&urls.map(String::as_str))).await;
        }
        succeed(&as_worker(&[&copies[0], &copies[1]]).await, Tenure(19)).await;
    }
    assert!(live == [dump(&first), dump(&second)], "a live shard was written to");
}

#[tokio::test]
async fn a_drill_is_refused_a_live_shard_that_has_restarted_and_is_given_another_name() {
    let (servers, first, second) = used_shards().await;
    let copy = copy_of(&servers, &first, "copy").await;
    restart(&servers).await;
    code_for(&worker_config(&[&copy, &renamed(&second)])).await;
}

#[tokio::test]
async fn a_code_is_for_one_copy_and_one_time() {
    let (servers, first, second) = used_shards().await;
    let copy = copy_of(&servers, &first, "copy").await;
    let moved = [copy.as_str(), &second];
    let for_an_earlier_copy = code_for(&worker_config(&moved)).await;
    restore(&copy, &dump(&first));
    let code = code_for(&with_code(&moved, &for_an_earlier_copy)).await;
    open(&with_code(&moved, &code)).await.unwrap();

    // Other workers need none, and come to no harm by it.
    as_worker(&moved).await;
    open(&with_code(&moved, &code)).await.unwrap();
    confirmed(&[&first, &second]).await;
    code_for(&with_code(&moved, &code)).await;
}

#[tokio::test]
async fn workers_that_were_left_with_a_replaced_shard_do_not_take_its_restart_for_a_restore() {
    let (servers, first, second) = used_shards().await;
    let predecessor = as_worker(&[&first, &second]).await.incarnation();
    let copy = copy_of(&servers, &first, "copy").await;
    succeed(&confirmed(&[&copy, &second]).await, Tenure(19)).await;
    restart(&servers).await;
    code_for(&Config { predecessor, ..worker_config(&[&first, &second]) }).await;
    as_worker(&[&copy, &second]).await;
}

#[tokio::test]
async fn a_move_stands_when_another_shard_is_restored_to_before_it() {
    let (servers, first, second) = used_shards().await;
    let (copy, backup) = (copy_of(&servers, &first, "copy").await, dump(&second));
    succeed(&confirmed(&[&copy, &second]).await, Tenure(19)).await;
    restore(&second, &backup);
    as_worker(&[&copy, &second]).await;
    code_for(&worker_config(&[&first, &second])).await;
}

#[tokio::test]
async fn other_names_for_the_same_servers_need_no_code() {
    let (servers, first, second) = used_shards().await;
    restart(&servers).await;
    as_worker(&[&renamed(&first), &second]).await;
}

#[tokio::test]
async fn a_failover_needs_no_code_unless_the_url_has_lost_most_of_its_servers() {
    let servers = Servers::start().await;
    let (first, second) = (servers.database("first").await, servers.shard().url());
    as_worker(&[&first, &second]).await;
    let old = servers.primary();
    old.kill().unwrap();
    let heir = servers.shard().fail_over().await.unwrap();
    until(heir, "select 1 from pg_stat_replication where sync_state = 'quorum'").await;

    code_for(&worker_config(&[&first, &heir.url])).await;
    let replaced = first.replace(&old.peer_address.to_string(), "127.0.0.1:1");
    as_worker(&[&replaced, &second]).await;
}

/// A URL, and the means to say which server it stands for.
async fn tunnel_to(server: SocketAddr) -> (String, watch::Sender<SocketAddr>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("postgres://postgres@{}/postgres", listener.local_addr().unwrap());
    let (switch, target) = watch::channel(server);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let server = *target.borrow();
            tokio::spawn(async move {
                copy_bidirectional(&mut client, &mut TcpStream::connect(server).await?).await
            });
        }
    });
    (url, switch)
}

#[tokio::test]
async fn only_a_running_worker_follows_a_shards_address_to_a_dump_on_other_servers() {
    let servers = Servers::for_shards(2).await;
    let other = Shard::all(&servers.cluster).nth(1).unwrap().primary().unwrap();
    let (first, switch) = tunnel_to(servers.primary().peer_address).await;
    let second = servers.database("second").await;
    let predecessor = as_worker(&[&first, &second]).await.incarnation();
    restore(&other.url, &dump(&servers.primary().url));
    switch.send_replace(other.peer_address);

    code_for(&worker_config(&[&first, &second])).await;
    open(&Config { predecessor, ..worker_config(&[&first, &second]) }).await.unwrap();
    as_worker(&[&first, &second]).await;
}

/// It sees just what a worker does after a failover behind that address.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_drill_is_refused_a_live_shard_though_a_copied_disk_is_at_the_others_own_address() {
    let servers = Servers::for_shards(2).await;
    let second = Shard::all(&servers.cluster).nth(1).unwrap().url();
    let (first, switch) = tunnel_to(servers.primary().peer_address).await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    let copy = servers.shard().fail_over().await.unwrap();
    switch.send_replace(copy.peer_address);
    let drill = open(&worker_config(&[&first, &second])).await;
    assert!(drill.is_err(), "known issue: it is taken for a failover");
}
