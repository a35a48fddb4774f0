//! Which of the servers that follow a primary count as its standbys.

use std::fs;

use leaseflow_cluster::Node;
use leaseflow_contract::insist;
use leaseflow_harness::Shard;
use leaseflow_postgres::{Config, PostgresStore};
use leaseflow_protocol::store::Store;
use rustix::process::{Pid, Signal, kill_process};

use crate::durability::attach_as;
use crate::moves::tunnel_to;
use crate::opening::assert_refused;
use crate::servers::{Servers, WAITING, append, open, set_at, trusting_names, until};

/// A server of the second shard, made anew from the first's primary, which it follows as `name`.
async fn stranger<'a>(servers: &'a Servers, name: &str) -> &'a Node {
    let spare = Shard::all(&servers.cluster).nth(1).unwrap().standbys().next().unwrap();
    Shard::rebuild(spare, servers.primary()).await.unwrap();
    spare.start().await.unwrap();
    while spare.sql("select").await.is_err() {}
    attach_as(servers, spare, name).await;
    let own = format!("application_name = '{}'", spare.name);
    let renamed = format!("select 1 from pg_stat_replication having bool_and(not {own})");
    until(servers.primary(), &renamed).await;
    spare
}

async fn until_following(servers: &Servers, count: usize) {
    let following = "from pg_stat_replication where flush_lsn is not null and sync_priority > 0";
    until(servers.primary(), &format!("select 1 {following} having count(*) = {count}")).await;
}

/// PostgreSQL itself takes the stranger's word, so no commit is left waiting.
async fn assert_confirms_nothing(servers: &Servers, store: &PostgresStore) -> String {
    // The first is made on a session from before the change, and the second on a new one.
    let replies = [store.call(append(2)).await, store.call(append(2)).await];
    assert!(replies.iter().all(Result::is_err), "{replies:?}");
    assert_eq!(servers.primary().sql(&format!("select pid {WAITING}")).await.unwrap(), None);
    format!("{replies:?}")
}

#[tokio::test]
async fn a_copy_that_follows_under_the_name_of_a_standby_that_is_away_confirms_nothing() {
    let servers = Servers::for_shards(2).await;
    let store = servers.connected(&append(1)).await;
    let away = servers.shard().standbys().next().unwrap();
    servers.shard().detach_standbys().await.unwrap();
    stranger(&servers, &away.name).await;
    until_following(&servers, 1).await;
    let complaint = assert_confirms_nothing(&servers, &store).await;
    assert!(complaint.contains(&format!("known at {}", away.peer_address)), "{complaint}");
    assert!(PostgresStore::connect(&servers.config()).await.is_err(), "a new worker took it");

    attach_as(&servers, away, &away.name).await;
    insist(&store, append(2)).await;
}

#[tokio::test]
async fn a_copy_does_not_take_over_from_the_standby_that_a_worker_found_it_beside() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    standbys[1].kill().unwrap();
    let copy = stranger(&servers, &standbys[0].name).await;
    until_following(&servers, 2).await;
    let store = servers.connected(&append(1)).await;
    standbys[0].kill().unwrap();
    until_following(&servers, 1).await;
    assert_confirms_nothing(&servers, &store).await;

    copy.kill().unwrap();
    standbys[0].start().await.unwrap();
    insist(&store, append(2)).await;
}

#[tokio::test]
async fn a_copy_does_not_pass_for_a_standby_that_turns_workers_away() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let config = Config::new(vec![servers.database("shop").await]);
    fs::write(standbys[0].dir.join("pg_hba.conf"), "host postgres all all trust\n").unwrap();
    standbys[0].sql("select pg_reload_conf()").await.unwrap();
    let store = open(&config).await.unwrap();
    insist(&store, append(1)).await;
    servers.shard().detach_standbys().await.unwrap();
    stranger(&servers, &standbys[0].name).await;
    until_following(&servers, 1).await;
    let complaint = assert_confirms_nothing(&servers, &store).await;
    assert!(complaint.contains("pg_hba.conf"), "{complaint}");
}

/// That standby gets the log all the same, for as long as the other is there.
#[tokio::test]
async fn a_copy_does_not_pass_for_a_standby_that_follows_the_other_standby() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let (relay, last) = (standbys[0], standbys[1]);
    last.sql(&format!("alter system set primary_conninfo = '{}'", relay.url)).await.unwrap();
    last.sql("select pg_reload_conf()").await.unwrap();
    until(relay, "select 1 from pg_stat_replication where state = 'streaming'").await;
    stranger(&servers, &last.name).await;
    until_following(&servers, 2).await;
    let store = servers.connected(&append(1)).await;
    relay.kill().unwrap();
    until_following(&servers, 1).await;
    assert_confirms_nothing(&servers, &store).await;
}

async fn follow(standby: &Node, source: &str, relay: &Node) {
    standby.sql(&format!("alter system set primary_conninfo = '{source}'")).await.unwrap();
    let since = relay.sql("select now()").await.unwrap().unwrap();
    standby.sql("select pg_reload_conf()").await.unwrap();
    let is_new = format!("state = 'streaming' and backend_start > '{since}'");
    until(relay, &format!("select 1 from pg_stat_replication where {is_new}")).await;
}

/// To the primary, that looks just like a standby behind a proxy.
#[tokio::test]
async fn a_copy_does_not_pass_for_a_standby_that_follows_a_server_outside_the_url() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let copy = stranger(&servers, &standbys[0].name).await;
    follow(standbys[0], &copy.url, copy).await;
    standbys[1].kill().unwrap();
    until_following(&servers, 1).await;
    let store = servers.connected(&append(1)).await;
    standbys[0].kill().unwrap();
    assert_confirms_nothing(&servers, &store).await;

    standbys[0].start().await.unwrap();
    insist(&store, append(2)).await;
}

#[tokio::test]
async fn a_copy_does_not_pass_for_a_standby_that_follows_the_other_by_another_name() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let (relay, last) = (standbys[0], standbys[1]);
    follow(last, &relay.url.replace("127.0.0.1", "localhost"), relay).await;
    stranger(&servers, &last.name).await;
    until_following(&servers, 2).await;
    let store = servers.connected(&append(1)).await;
    relay.kill().unwrap();
    until_following(&servers, 1).await;
    assert_confirms_nothing(&servers, &store).await;
}

#[tokio::test]
async fn a_standby_counts_though_it_follows_the_primary_through_a_proxy() {
    let servers = Servers::start().await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    standbys[1].kill().unwrap();
    let store = servers.connected(&append(1)).await;
    for sequence in [2, 3] {
        let (proxy, _switch) = tunnel_to(servers.primary().peer_address).await;
        follow(standbys[0], &proxy, servers.primary()).await;
        insist(&store, append(sequence)).await;
    }
}

#[tokio::test]
async fn a_worker_joins_while_one_standby_is_down() {
    let servers = Servers::start().await;
    servers.shard().standbys().next().unwrap().kill().unwrap();
    insist(&servers.open().await, append(1)).await;
}

/// The heir's log passes the same positions, and the standby that follows it has the copy's name.
#[tokio::test]
async fn a_copy_that_stays_with_a_deposed_primary_confirms_nothing() {
    let servers = Servers::for_shards(2).await;
    let (shard, deposed) = (servers.shard(), servers.primary());
    let store = servers.connected(&append(1)).await;
    let copy = stranger(&servers, "copy").await;
    let heir = shard.fail_over().await.unwrap();
    let follower = shard.standbys().next().unwrap();
    let source = format!("{}?application_name={}", deposed.url, follower.name);
    copy.sql(&format!("alter system set primary_conninfo = '{source}'")).await.unwrap();
    copy.sql("select pg_reload_conf()").await.unwrap();
    until(deposed, "select 1 from pg_stat_replication where sync_state = 'quorum'").await;
    heir.sql("select pg_logical_emit_message(true, 'test', repeat('x', 1000000))").await.unwrap();

    // Only the timeline can tell a worker that does not know the heir.
    let unaware = deposed.url.replace('@', &format!("@{0},{0},", follower.peer_address));
    assert!(PostgresStore::connect(&Config::new(vec![unaware])).await.is_err());
    for _ in 0..4 {
        insist(&store, append(2)).await;
    }
    until(heir, "select 1 from leaseflow.journals where last = 2").await;
}

#[tokio::test]
async fn a_trusted_name_has_only_what_all_its_connections_have() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let store = open(&trusting_names(vec![servers.primary().url.clone()])).await.unwrap();
    standbys[1].kill().unwrap();
    stranger(&servers, &standbys[0].name).await;
    until_following(&servers, 2).await;
    insist(&store, append(1)).await;
    let receiver = standbys[0].sql("select pid from pg_stat_wal_receiver").await.unwrap().unwrap();
    let receiver = Pid::from_raw(receiver.parse().unwrap()).unwrap();
    kill_process(receiver, Signal::STOP).unwrap();
    let replies = [store.call(append(2)).await, store.call(append(2)).await];
    kill_process(receiver, Signal::CONT).unwrap();
    assert!(replies.iter().all(Result::is_err), "{replies:?}");
    insist(&store, append(2)).await;
}

/// To the primary, that looks just like a copy that comes while its standby is away.
#[tokio::test]
async fn a_standby_that_comes_back_alone_counts_though_the_url_names_no_standbys() {
    let servers = Servers::start().await;
    let store = open(&trusting_names(vec![servers.primary().url.clone()])).await.unwrap();
    insist(&store, append(1)).await;
    let away = servers.shard().standbys().next().unwrap();
    servers.shard().detach_standbys().await.unwrap();
    attach_as(&servers, away, &away.name).await;
    insist(&store, append(2)).await;
    until(away, "select 1 from leaseflow.journals where last = 2").await;
}

#[tokio::test]
async fn a_url_that_lacks_a_standby_is_refused_before_a_copy_can_confirm_anything() {
    let servers = Servers::for_shards(2).await;
    servers.open().await;
    let (primary, away) = (servers.primary(), servers.shard().standbys().next().unwrap());
    servers.shard().detach_standbys().await.unwrap();
    stranger(&servers, &away.name).await;
    until_following(&servers, 1).await;
    for (others, named) in [(String::new(), 1), (format!("{},", away.peer_address), 2)] {
        let config = Config::new(vec![primary.url.replace('@', &format!("@{others}"))]);
        assert_refused(&config, &format!("names {named} of the 3 servers")).await;
    }
}

#[tokio::test]
async fn a_standby_whose_fsync_is_turned_off_stops_counting_at_once() {
    let servers = Servers::start().await;
    let store = servers.connected(&append(1)).await;
    let trusting = open(&trusting_names(vec![servers.shard().url()])).await.unwrap();
    insist(&trusting, append(1)).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    for standby in &standbys {
        set_at(standby, "fsync", "off").await;
    }
    for store in [&store, &trusting] {
        let complaint = assert_confirms_nothing(&servers, store).await;
        assert!(complaint.contains("fsync is off"), "{complaint}");
    }
    let error = PostgresStore::connect(&servers.config()).await.err().unwrap();
    assert!(error.to_string().contains("fsync is off"), "{error}");

    set_at(standbys[1], "fsync", "on").await;
    insist(&store, append(2)).await;
}

/// Its receiver goes on, so the primary sees no change.
#[tokio::test]
async fn a_standby_whose_settings_cannot_be_read_stops_counting_at_once() {
    let servers = Servers::start().await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    standbys[1].kill().unwrap();
    let store = servers.connected(&append(1)).await;
    let find = "select string_agg(pid::text, ' ') from pg_stat_activity \
        where application_name = 'leaseflow'";
    let backends = standbys[0].sql(find).await.unwrap().unwrap();
    let signal_all = |signal| {
        for pid in backends.split(' ') {
            kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).ok();
        }
    };
    signal_all(Signal::STOP);
    set_at(standbys[0], "fsync", "off").await;
    let reply = store.call(append(2)).await;
    signal_all(Signal::CONT);
    assert!(reply.is_err(), "{reply:?}");
}

#[tokio::test]
async fn a_standby_that_restarts_with_unsafe_settings_does_not_count() {
    let servers = Servers::start().await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let store = servers.connected(&append(1)).await;
    for (standby, setting) in
        standbys.iter().zip(["data_sync_retry = on", "recovery_target_name = x"])
    {
        standby.sql(&format!("alter system set {setting}")).await.unwrap();
        standby.kill().unwrap();
        standby.start().await.unwrap();
        while standby.sql("select").await.is_err() {}
        until(standby, "select 1 from pg_stat_wal_receiver where status = 'streaming'").await;
    }
    until_following(&servers, 2).await;
    let complaint = assert_confirms_nothing(&servers, &store).await;
    assert!(complaint.contains("data_sync_retry is on"), "{complaint}");
    assert!(complaint.contains("a recovery target"), "{complaint}");
}

#[tokio::test]
async fn a_standby_that_is_replaced_counts_in_its_place_and_elsewhere_once_the_url_names_it() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let store = servers.connected(&append(1)).await;
    standbys[1].kill().unwrap();
    Shard::rebuild(standbys[0], servers.primary()).await.unwrap();
    standbys[0].start().await.unwrap();
    insist(&store, append(2)).await;

    standbys[0].kill().unwrap();
    let (old, new) = (standbys[0], stranger(&servers, &standbys[0].name).await);
    let url = servers.shard().url();
    let url = url.replace(&old.peer_address.to_string(), &new.peer_address.to_string());
    insist(&open(&Config::new(vec![url])).await.unwrap(), append(3)).await;
}

/// Some tools list only the standby that they would promote.
#[tokio::test]
async fn a_standby_outside_the_url_counts_only_if_names_are_trusted() {
    let servers = Servers::for_shards(2).await;
    stranger(&servers, "fourth").await;
    servers.set("synchronous_standby_names", "fourth").await;
    let trusting = open(&trusting_names(vec![servers.shard().url()])).await.unwrap();
    insist(&trusting, append(1)).await;
    assert!(PostgresStore::connect(&servers.config()).await.is_err());
}

#[tokio::test]
async fn proxies_for_the_primary_do_not_pass_for_its_standbys() {
    let servers = Servers::start().await;
    let (proxy, _switch) = tunnel_to(servers.primary().peer_address).await;
    let others = format!("@{},127.0.0.1:1,", servers.primary().peer_address);
    let urls = vec![proxy.replace('@', &others)];
    insist(&open(&trusting_names(urls.clone())).await.unwrap(), append(1)).await;
    let error = PostgresStore::connect(&Config::new(urls)).await.err().unwrap();
    assert!(error.to_string().contains("--trust-standby-names"), "{error}");
}

/// As CloudNativePG sets it up: no server's `cluster_name` is in the list, and the primary is.
#[tokio::test]
async fn a_list_may_have_the_primary_under_a_name_that_it_does_not_know() {
    let servers = Servers::for_shards(2).await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    for (standby, name) in standbys.iter().zip(["db-2", "db-3"]) {
        attach_as(&servers, standby, name).await;
    }
    servers.set("synchronous_standby_names", r#"ANY 1 ("db-2","db-3","db-1")"#).await;
    until_following(&servers, 2).await;
    let store = servers.connected(&append(1)).await;
    let service = trusting_names(vec![servers.primary().url.clone()]);
    assert_refused(&service, "--primary-is-listed").await;
    let service = Config { is_primary_listed: true, ..service };
    open(&service).await.unwrap();

    // There are four servers after all, and two are no majority.
    let fourth = stranger(&servers, "db-1").await;
    until_following(&servers, 3).await;
    assert_refused(&servers.config(), "no majority").await;
    assert_refused(&service, "no majority").await;

    fourth.kill().unwrap();
    standbys[0].kill().unwrap();
    insist(&store, append(2)).await;
}

/// A change of timeline changes how a standby shows its source.
#[tokio::test]
async fn a_standby_is_known_by_the_name_in_its_source_before_and_after_a_failover() {
    let servers = Servers::start().await;
    let standbys: Vec<_> = servers.shard().standbys().collect();
    let (heir, follower) = (standbys[0], standbys[1]);
    let follow = async |source: &Node| {
        let port = source.peer_address.port();
        let source = format!("host=127.0.0.1 port={port} user=postgres application_name=''Db 3''");
        follower.sql(&format!("alter system set primary_conninfo = '{source}'")).await.unwrap();
        follower.sql("select pg_reload_conf()").await.unwrap();
        until(follower, &format!("select 1 from pg_stat_wal_receiver where sender_port = {port}"))
            .await;
    };
    for server in [servers.primary(), heir] {
        server.sql(r#"alter system set synchronous_standby_names = '"db 3"'"#).await.unwrap();
        server.sql("select pg_reload_conf()").await.unwrap();
    }
    follow(servers.primary()).await;
    let (config, deposed) = (servers.config(), servers.primary());
    insist(&open(&config).await.unwrap(), append(1)).await;
    follow(heir).await;
    let end = deposed.sql("select pg_current_wal_flush_lsn()").await.unwrap().unwrap();
    until(heir, &format!("select 1 where pg_last_wal_replay_lsn() >= '{end}'")).await;
    deposed.kill().unwrap();
    heir.sql("select pg_promote()").await.unwrap();
    insist(&open(&config).await.unwrap(), append(2)).await;
}

#[tokio::test]
async fn a_worker_that_waits_for_standbys_says_so() {
    let servers = Servers::start().await;
    servers.shard().detach_standbys().await.unwrap();
    let error = PostgresStore::connect(&servers.config()).await.err().unwrap();
    assert!(error.to_string().contains("synchronous_standby_names follow it"), "{error}");
}
