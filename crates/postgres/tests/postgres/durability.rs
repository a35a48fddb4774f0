//! No answer rests on a commit that the standbys may lack (rule 11).
//!
//! A store that accepts weaker durability does not look at what the standbys have flushed. So some
//! tests have one too, to show that the barrier holds by itself.

use futures::future::join_all;
use leaseflow_cluster::Node;
use leaseflow_contract::insist;
use leaseflow_postgres::Durability;
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence, Store,
};
use leaseflow_protocol::{Key, Space, Tenure};
use rustix::process::{Pid, Signal, kill_process};

use crate::servers::{Servers, WAITING, append, claim, open, records, until};

fn ends_at(end: u64) -> Reply {
    Reply::Journal { end: Sequence(end), sealed: false }
}

/// Once made, none of these changes anything when it is made again.
fn requests() -> Vec<Request> {
    vec![
        append(1),
        claim(1, &[Key::user("held")]),
        Request::Journal(Tenure(1), JournalRequest::Read { after: Sequence(0) }),
        Request::Journal(Tenure(2), JournalRequest::Seal),
        records(RecordRequest::Read(vec![Key::user("held")])),
        records(RecordRequest::Scan { space: Space::User, prefix: String::new(), cursor: None }),
        records(RecordRequest::Retire(Tenure(2))),
        Request::Meta(MetaRequest::View),
    ]
}

async fn cancel_waits(primary: &Node) -> ! {
    loop {
        until(primary, &format!("select pg_cancel_backend(pid) {WAITING}")).await;
    }
}

#[tokio::test]
async fn rule_11_a_cancelled_wait_answers_nothing_not_even_a_repeat_or_a_read() {
    let servers = Servers::start().await;
    let mut calls = vec![(servers.connected(&append(1)).await, append(2))];
    calls.push((servers.connected_for(Durability::AsConfigured, &append(1)).await, append(2)));
    for request in requests() {
        calls.push((servers.connected(&request).await, request));
    }
    servers.shard().detach_standbys().await.unwrap();

    let replies = tokio::select! {
        replies = join_all(calls.iter().map(|(store, request)| store.call(request.clone()))) => replies,
        never = cancel_waits(servers.primary()) => never,
    };
    assert!(replies.iter().all(Result::is_err), "{replies:?}");
    let visible = servers.primary().sql("select last from leaseflow.journals where tenure = 1");
    assert_eq!(visible.await.unwrap().unwrap(), "2");
}

#[tokio::test]
async fn rule_11_a_deposed_primary_answers_nothing_and_its_heir_is_found() {
    let servers = Servers::start().await;
    let store = servers.connected(&append(1)).await;
    let trusting = servers.connected_for(Durability::AsConfigured, &append(1)).await;
    servers.shard().fail_over().await.unwrap();

    let replies = join_all([&store, &trusting].map(|store| store.call(append(2)))).await;
    assert!(replies.iter().all(Result::is_err), "{replies:?}");
    assert_eq!(insist(&store, append(1)).await, ends_at(1));
}

#[tokio::test]
async fn rule_11_a_restarted_primary_does_not_vouch_for_what_only_it_has() {
    let servers = Servers::start().await;
    let (store, primary) = (servers.connected(&append(1)).await, servers.primary());
    servers.shard().detach_standbys().await.unwrap();
    let unconfirmed = store.call(append(2));
    until(primary, &format!("select pid {WAITING}")).await;
    primary.kill().unwrap();
    assert!(unconfirmed.await.is_err());

    primary.start().await.unwrap();
    while primary.sql("select").await.is_err() {}
    until(primary, "select 1 from leaseflow.journals where last = 2").await;
    assert!(store.call(append(2)).await.is_err());
}

#[tokio::test]
async fn turning_replication_off_does_not_confirm_a_waiting_commit() {
    let servers = Servers::start().await;
    let store = servers.connected(&append(1)).await;
    servers.shard().detach_standbys().await.unwrap();
    let unconfirmed = store.call(append(2));
    until(servers.primary(), &format!("select pid {WAITING}")).await;
    servers.set("synchronous_standby_names", "").await;

    assert!(unconfirmed.await.is_err());
    let refusal = store.call(append(2)).await.unwrap_err();
    assert!(refusal.0.contains("synchronous_standby_names"), "{refusal}");
}

/// Only the checkpointer makes commits wait, and a long checkpoint keeps it from a reload.
#[tokio::test]
async fn turning_replication_back_on_confirms_nothing_until_the_standbys_have_it() {
    let servers = Servers::start().await;
    let primary = servers.primary();
    let names = primary.sql("show synchronous_standby_names").await.unwrap().unwrap();
    let store = servers.connected(&append(1)).await;
    servers.shard().detach_standbys().await.unwrap();
    servers.set("synchronous_standby_names", "").await;
    // This returns only once commits have stopped waiting.
    primary.sql("select pg_logical_emit_message(true, 'test', '')").await.unwrap();
    let pid = primary.sql("select pid from pg_stat_activity where backend_type = 'checkpointer'");
    let checkpointer = Pid::from_raw(pid.await.unwrap().unwrap().parse().unwrap()).unwrap();
    kill_process(checkpointer, Signal::STOP).unwrap();
    servers.set("synchronous_standby_names", &names).await;

    // The first is made on a session from before the change, and the second on a new one.
    let replies = [store.call(append(2)).await, store.call(append(2)).await];
    kill_process(checkpointer, Signal::CONT).unwrap();
    assert!(replies.iter().all(Result::is_err), "{replies:?}");
}

/// Has `standby`, which is detached, follow the primary again under `name`.
pub(crate) async fn attach_as(servers: &Servers, standby: &Node, name: &str) {
    let primary = servers.primary();
    let source = format!("{}?application_name={name}", primary.url);
    standby.sql(&format!("alter system set primary_conninfo = '{source}'")).await.unwrap();
    standby.sql("select pg_reload_conf()").await.unwrap();
    until(standby, "select 1 from pg_stat_wal_receiver where status = 'streaming'").await;
}

/// A copy made by `pg_basebackup` has its source's `cluster_name`, and no failover asks it.
#[tokio::test]
async fn a_copy_that_follows_under_the_primarys_own_name_confirms_nothing() {
    let servers = Servers::start().await;
    let (store, shard) = (servers.connected(&append(1)).await, servers.shard());
    let standbys: Vec<_> = shard.standbys().collect();
    shard.detach_standbys().await.unwrap();
    attach_as(&servers, standbys[0], &servers.primary().name.to_uppercase()).await;
    assert!(store.call(append(2)).await.is_err());

    // The copy is often first to end a commit's wait, and the call must then wait on by itself.
    attach_as(&servers, standbys[1], &standbys[1].name).await;
    insist(&store, append(2)).await;
    let mut failures = 0;
    for sequence in 3..53 {
        while store.call(append(sequence)).await.is_err() {
            failures += 1;
            assert!(failures < 5);
        }
    }
}

#[tokio::test]
async fn standbys_that_share_a_name_count_as_one() {
    let servers = Servers::start().await;
    let (store, shard) = (servers.connected(&append(1)).await, servers.shard());
    shard.detach_standbys().await.unwrap();
    servers.set("synchronous_standby_names", "ANY 2 (a, b, c, d)").await;
    for standby in shard.standbys() {
        attach_as(&servers, standby, "a").await;
    }
    // The first is made on a session from before the change, and the second on a new one.
    let replies = [store.call(append(2)).await, store.call(append(2)).await];
    assert!(replies.iter().all(Result::is_err), "{replies:?}");
}

/// Debian names every server alike, and that name is then each standby's too.
#[tokio::test]
async fn a_list_with_too_few_names_of_other_servers_is_refused() {
    let servers = Servers::start().await;
    let (primary, shard) = (servers.primary(), servers.shard());
    shard.detach_standbys().await.unwrap();
    for (name, list) in [(primary.name.as_str(), "1"), ("walreceiver", "ANY 2")] {
        servers.set("synchronous_standby_names", &format!("{list} (\"{name}\")")).await;
        for standby in shard.standbys() {
            attach_as(&servers, standby, name).await;
        }
        let refusal = open(&servers.config()).await.err().expect("it should have been refused");
        assert!(refusal.contains("a name of its own"), "{refusal}");
        shard.detach_standbys().await.unwrap();
    }
}

#[tokio::test]
async fn a_commit_outlives_its_primary_though_one_standby_missed_it() {
    let servers = Servers::start().await;
    let (store, shard) = (servers.open().await, servers.shard());
    let (primary, laggard) = (servers.primary(), shard.standbys().last().unwrap());
    laggard.kill().unwrap();
    assert_eq!(insist(&store, append(1)).await, ends_at(1));
    primary.kill().unwrap();
    laggard.start().await.unwrap();
    while laggard.sql("select").await.is_err() {}

    assert_ne!(shard.fail_over().await.unwrap().name, laggard.name);
    assert_eq!(insist(&store, append(2)).await, ends_at(2));
}

/// A server process that waits for standbys heeds no timeout, nor sees that its caller has gone.
#[tokio::test]
async fn abandoned_waits_do_not_use_up_the_servers_connections() {
    let servers = Servers::start().await;
    let (store, primary) = (servers.connected(&append(1)).await, servers.primary());
    servers.shard().detach_standbys().await.unwrap();
    assert!(store.call(append(2)).await.is_err());
    let abandoned = primary.sql(&format!("select pid {WAITING}")).await.unwrap().unwrap();

    for _ in 0..2 {
        assert!(store.call(append(2)).await.is_err());
    }
    let lives_on = format!("select pid {WAITING} and pid = {abandoned}");
    assert_eq!(primary.sql(&lives_on).await.unwrap(), None);
}
