//! A worker finds a shard at other addresses than the last did, while no worker is running.

use std::net::SocketAddr;

use leaseflow_cluster::Node;
use leaseflow_harness::Shard;
use leaseflow_postgres::{Config, Error, PostgresStore};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Store;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_postgres::NoTls;

use crate::going_back::{as_worker, dump, restore, worker_config};
use crate::one_shard::{succeed, two_shards};
use crate::opening::assert_refused;
use crate::servers::{PATIENCE, POLL_INTERVAL, Servers, open, until};

/// The code that a worker is refused with.
pub(crate) async fn code_for(config: &Config) -> String {
    let asking = async {
        loop {
            let refusal = PostgresStore::connect(config).await.err().expect("it must be refused");
            if let Some((_, code)) = refusal.to_string().split_once("--confirm-shards ") {
                return code.to_owned();
            }
            assert!(matches!(refusal, Error::Unavailable(_)), "a worker would exit: {refusal}");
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

async fn hide_system_identifier(url: &str) {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("revoke all on function pg_control_system from public").await.unwrap();
}

#[tokio::test]
async fn a_user_that_may_not_ask_for_the_system_identifier_is_served_and_refused_like_any() {
    let servers = Servers::start().await;
    let primary = servers.primary();
    primary.sql("create user plain in role pg_read_all_stats").await.unwrap();
    let mut urls = Vec::new();
    for name in ["first", "second", "copy"] {
        let url = servers.database(name).await;
        primary.sql(&format!("alter database {name} owner to plain")).await.unwrap();
        hide_system_identifier(&url).await;
        urls.push(url.replace("postgres@", "plain@"));
    }
    as_worker(&[&urls[0], &urls[1]]).await;
    restore(&urls[2], &dump(&urls[0]));
    code_for(&worker_config(&[&urls[2], &urls[1]])).await;
}

#[tokio::test]
async fn a_worker_that_dies_as_it_confirms_a_move_leaves_no_need_for_another_code() {
    let (servers, first, second) = used_shards().await;
    let copy = copy_of(&servers, &first, "copy").await;
    confirmed(&[&copy, &second]).await;
    let untell = "delete from leaseflow.topologies \
        where generation = (select max(generation) from leaseflow.topologies)";
    servers.primary().sql(untell).await.unwrap();
    as_worker(&[&copy, &second]).await;
}

/// A URL, and the means to say which server it stands for.
pub(crate) async fn tunnel_to(server: SocketAddr) -> (String, watch::Sender<SocketAddr>) {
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
    let other = primary_of(&servers, 1);
    let (first, switch) = tunnel_to(servers.primary().peer_address).await;
    let second = servers.database("second").await;
    let predecessor = as_worker(&[&first, &second]).await.incarnation();
    restore(&other.url, &dump(&servers.primary().url));
    switch.send_replace(other.peer_address);

    code_for(&worker_config(&[&first, &second])).await;
    open(&Config { predecessor, ..worker_config(&[&first, &second]) }).await.unwrap();
    as_worker(&[&first, &second]).await;
}

#[tokio::test]
async fn without_system_identifiers_a_dump_at_a_shards_own_address_is_told_by_its_tables() {
    let servers = Servers::for_shards(2).await;
    let (live, spare) = (primary_of(&servers, 0), primary_of(&servers, 1));
    let url =
        |user, server: &Node, name| format!("postgres://{user}@{}/{name}", server.peer_address);
    for server in [live, spare] {
        server.sql("create user plain in role pg_read_all_stats").await.unwrap();
        for name in ["first", "second"] {
            server.sql(&format!("create database {name} owner plain")).await.unwrap();
            hide_system_identifier(&url("postgres", server, name)).await;
        }
    }
    let (first, switch) = tunnel_to(live.peer_address).await;
    let first = first.replace("postgres@", "plain@").replace("/postgres", "/first");
    let (direct, second) = (url("plain", live, "first"), url("plain", live, "second"));
    as_worker(&[&first, &second]).await;
    restart(&servers).await;
    as_worker(&[&first, &second]).await;
    restore(&direct, &dump(&direct));
    as_worker(&[&first, &second]).await;

    restore(&url("plain", spare, "first"), &dump(&direct));
    switch.send_replace(spare.peer_address);
    code_for(&worker_config(&[&first, &second])).await;
}

fn primary_of(servers: &Servers, shard: usize) -> &Node {
    Shard::all(&servers.cluster).nth(shard).unwrap().primary().unwrap()
}

#[tokio::test]
async fn a_running_worker_with_names_of_its_own_needs_no_code_though_it_missed_an_incarnation() {
    let (servers, first, second) = used_shards().await;
    let (own, _switch) = tunnel_to(servers.primary().peer_address).await;
    let predecessor = as_worker(&[&first, &own]).await.incarnation();
    restore(&second, &dump(&second));
    as_worker(&[&first, &second]).await;
    restore(&second, &dump(&second));
    open(&Config { predecessor, ..worker_config(&[&first, &own]) }).await.unwrap();
}

#[tokio::test]
async fn a_drill_is_refused_a_live_shard_though_a_copied_disk_is_behind_the_others_gateway() {
    let servers = Servers::for_shards(2).await;
    let second = &primary_of(&servers, 1).url;
    let (first, switch) = tunnel_to(servers.primary().peer_address).await;
    as_worker(&[&first, second]).await;
    switch.send_replace(servers.shard().fail_over().await.unwrap().peer_address);
    code_for(&worker_config(&[&renamed(&first), second])).await;
}

/// A worker that has run on dumps, and the means to point its name for the second shard elsewhere.
async fn drill_under_the_live_names(servers: &Servers) -> (Config, watch::Sender<SocketAddr>) {
    let (live, spare) = (primary_of(servers, 0), primary_of(servers, 1));
    let (first, first_switch) = tunnel_to(live.peer_address).await;
    let (second, second_switch) = tunnel_to(live.peer_address).await;
    let second = format!("{}/second", second.rsplit_once('/').unwrap().0);
    let in_second = |server: &Node| format!("postgres://postgres@{}/second", server.peer_address);
    for server in [live, spare] {
        server.sql("create database second").await.unwrap();
    }
    as_worker(&[&first, &second]).await;

    restore(&spare.url, &dump(&live.url));
    restore(&in_second(spare), &dump(&in_second(live)));
    first_switch.send_replace(spare.peer_address);
    second_switch.send_replace(spare.peer_address);
    let predecessor = as_worker(&[&first, &second]).await.incarnation();
    (Config { predecessor, ..worker_config(&[&first, &second]) }, second_switch)
}

#[tokio::test]
async fn a_drills_running_worker_does_not_follow_a_name_to_a_live_shard() {
    let servers = Servers::for_shards(2).await;
    let (drill, switch) = drill_under_the_live_names(&servers).await;
    switch.send_replace(servers.primary().peer_address);
    code_for(&drill).await;
}

#[tokio::test]
async fn a_drill_that_has_seen_more_incarnations_is_refused_a_copy_that_has_become_a_live_shard() {
    let (servers, first, second) = used_shards().await;
    let copies =
        [copy_of(&servers, &first, "copy_0").await, copy_of(&servers, &second, "copy_1").await];
    for _ in 0..2 {
        restore(&copies[1], &dump(&copies[1]));
        as_worker(&[&copies[0], &copies[1]]).await;
    }
    restore(&copies[1], &dump(&second));
    confirmed(&[&first, &copies[1]]).await;
    code_for(&worker_config(&[&copies[0], &copies[1]])).await;
}

#[tokio::test]
async fn workers_that_were_left_with_a_replaced_shard_do_not_follow_another_to_new_servers() {
    let servers = Servers::for_shards(2).await;
    let first = servers.database("first").await;
    let (second, switch) = tunnel_to(servers.primary().peer_address).await;
    let left = as_worker(&[&first, &second]).await;
    succeed(&left, Tenure(9)).await;
    let copy = copy_of(&servers, &first, "copy").await;
    let moved = confirmed(&[&copy, &second]).await;
    succeed(&moved, Tenure(19)).await;
    restore(&primary_of(&servers, 1).url, &dump(&servers.primary().url));
    switch.send_replace(primary_of(&servers, 1).peer_address);

    code_for(&Config { predecessor: left.incarnation(), ..worker_config(&[&first, &second]) })
        .await;
    let predecessor = moved.incarnation();
    open(&Config { predecessor, ..worker_config(&[&copy, &second]) }).await.unwrap();
}

#[tokio::test]
async fn a_drill_with_copied_disks_is_refused_a_live_shard_that_has_failed_over_and_has_new_names()
{
    let servers = Servers::for_shards(2).await;
    let shards: Vec<_> = Shard::all(&servers.cluster).collect();
    let (first, _switch) = tunnel_to(servers.primary().peer_address).await;
    as_worker(&[&first, &shards[1].url()]).await;
    let (copy, _switch) = tunnel_to(shards[0].fail_over().await.unwrap().peer_address).await;
    let (live, _switch) = tunnel_to(shards[1].fail_over().await.unwrap().peer_address).await;
    code_for(&worker_config(&[&copy, &live])).await;
}

#[tokio::test]
async fn a_drill_with_copied_disks_is_refused_a_live_shard_that_has_restarted_and_has_a_new_tunnel()
{
    let servers = Servers::for_shards(2).await;
    let (first, _switch) = tunnel_to(primary_of(&servers, 1).peer_address).await;
    let (second, _switch) = tunnel_to(servers.primary().peer_address).await;
    as_worker(&[&first, &second]).await;
    restart(&servers).await;
    let copy = Shard::all(&servers.cluster).nth(1).unwrap().fail_over().await.unwrap();
    let (live, _switch) = tunnel_to(servers.primary().peer_address).await;
    code_for(&worker_config(&[&copy.url, &live])).await;
}

#[tokio::test]
async fn a_drills_running_worker_does_not_follow_a_name_to_a_live_shard_that_has_restarted() {
    let servers = Servers::for_shards(2).await;
    let (drill, switch) = drill_under_the_live_names(&servers).await;
    restart(&servers).await;
    switch.send_replace(servers.primary().peer_address);
    code_for(&drill).await;
}

const MARK: &str = "comment on schema leaseflow is 'drill'";

fn drill_config(urls: &[&str]) -> Config {
    Config { is_drill: true, ..worker_config(urls) }
}

#[tokio::test]
async fn a_marked_copy_is_only_a_drills_until_the_mark_is_taken_off() {
    let servers = Servers::start().await;
    let (live, copy) = (servers.database("live").await, &servers.primary().url);
    assert_refused(&drill_config(&[&live]), MARK).await;
    as_worker(&[&live]).await;
    let backup = dump(&live);
    assert_refused(&drill_config(&[&live]), MARK).await;
    assert!(dump(&live) == backup, "a live shard was written to");

    restore(copy, &format!("{backup}{MARK}"));
    assert_refused(&worker_config(&[copy]), "pass --drill").await;
    succeed(&open(&drill_config(&[copy])).await.unwrap(), Tenure(9)).await;
    servers.primary().sql("comment on schema leaseflow is null").await.unwrap();
    succeed(&as_worker(&[copy]).await, Tenure(19)).await;
}

#[tokio::test]
async fn a_standby_that_lags_does_not_hide_why_its_primary_refuses() {
    let servers = Servers::start().await;
    for standby in &servers.cluster.nodes()[1..] {
        standby.sql("select pg_wal_replay_pause()").await.unwrap();
    }
    let config = drill_config(&[&servers.database("live").await]);
    assert_refused(&config, MARK).await;
    assert_refused(&config, "does not exist").await;
}

/// But for the marks, it sees just what a drill with copies of all the disks does.
#[tokio::test]
async fn a_drill_with_copied_disks_is_refused_a_live_shard_at_a_server_that_no_worker_has_known() {
    let servers = Servers::for_shards(2).await;
    let shards: Vec<_> = Shard::all(&servers.cluster).collect();
    as_worker(&[&primary_of(&servers, 0).url, &primary_of(&servers, 1).url]).await;
    let (copy, live) = (shards[0].fail_over().await.unwrap(), shards[1].fail_over().await.unwrap());
    copy.sql(MARK).await.unwrap();
    assert_refused(&drill_config(&[&copy.url, &live.url]), "not marked").await;
    assert_refused(&worker_config(&[&copy.url, &live.url]), "pass --drill").await;
    live.sql(MARK).await.unwrap();
    open(&drill_config(&[&copy.url, &live.url])).await.unwrap();
}

/// But for the mark, it sees just what a worker does after a failover behind that address.
#[tokio::test]
async fn a_drill_is_refused_a_live_shard_though_a_copied_disk_is_at_the_others_own_address() {
    let servers = Servers::for_shards(2).await;
    let second = Shard::all(&servers.cluster).nth(1).unwrap().url();
    let (first, switch) = tunnel_to(servers.primary().peer_address).await;
    succeed(&as_worker(&[&first, &second]).await, Tenure(9)).await;
    let copy = servers.shard().fail_over().await.unwrap();
    switch.send_replace(copy.peer_address);
    copy.sql(MARK).await.unwrap();
    assert_refused(&drill_config(&[&first, &second]), "not marked").await;
    assert_refused(&worker_config(&[&first, &second]), "pass --drill").await;
}

/// So do containers with copies of the disks, which have the same addresses within.
#[tokio::test]
async fn shards_that_have_restarted_and_all_have_new_tunnels_need_a_code() {
    let (servers, first, second) = used_shards().await;
    restart(&servers).await;
    let (tunnel, _switch) = tunnel_to(servers.primary().peer_address).await;
    let through = |url: &str| {
        format!("{}/{}", tunnel.rsplit_once('/').unwrap().0, url.rsplit_once('/').unwrap().1)
    };
    confirmed(&[&through(&first), &through(&second)]).await;
}
