//! A forecast comes before the standbys have its claim, so the audit must know what lasted.

use futures::future::join_all;
use leaseflow_contract::insist;
use leaseflow_contract::records::put;
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::forecast::{ClaimNumber, Premise, Serial};
use leaseflow_protocol::store::{RecordRequest, Reply, Request, Store};
use leaseflow_protocol::{Fact, Key, Record, Tenure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::servers::{Servers, WAITING, claim, in_reply, keys, records, until};

fn numbered_claim(tenure: u32, keys: &[Key], number: u64, vouched: u64) -> Request {
    let serial = Serial { number: ClaimNumber(number), vouched: ClaimNumber(vouched) };
    let (tenure, keys) = (Tenure(tenure), keys.to_vec());
    records(RecordRequest::Claim { tenure, keys, known: Vec::new(), serial })
}

fn audit(tenure: u32, premises: &[Premise], closes: bool) -> Request {
    records(RecordRequest::Audit { tenure: Tenure(tenure), premises: premises.to_vec(), closes })
}

fn premise(number: u64, key: &Key, record: &Record) -> Premise {
    Premise { claim: ClaimNumber(number), key: key.clone(), stamp: record.stamp() }
}

#[tokio::test]
async fn audits_answer_just_as_the_state_machine_does() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    let mut reference = MemoryStore::remembering(store.layout().clone(), 0);
    let mut ask = async |request: Request| {
        let reply = insist(&store, request.clone()).await;
        assert_eq!(reply, reference.apply(request.clone(), 0).unwrap(), "{request:?}");
        reply
    };
    let (all_keys, mut random) = (keys(8), StdRng::seed_from_u64(1));
    for tenure in 1..=10 {
        let mut premises = Vec::new();
        for step in 4..20 {
            // Claims come twice, and out of order.
            let number = step - random.random_range(0..3);
            let keys: Vec<_> = all_keys.choose_multiple(&mut random, 3).cloned().collect();
            let told = in_reply(ask(numbered_claim(tenure, &keys, number, number - 2)).await);
            let mut facts = Vec::new();
            for (key, mut record) in keys.into_iter().zip(told) {
                premises.extend([number, number + 1].map(|number| premise(number, &key, &record)));
                record.value = Some("1".into());
                record.pass_to(random.random_bool(0.2).then_some(Tenure(tenure + 1)));
                premises.push(premise(number, &key, &record));
                facts.extend(random.random_bool(0.7).then_some(Fact { key, record }));
            }
            ask(records(RecordRequest::WriteBack(facts))).await;
            premises.sort();
            premises.dedup();
            ask(audit(tenure, &premises, step == 19)).await;
        }
        ask(numbered_claim(tenure, &all_keys, 20, 0)).await;
        ask(records(RecordRequest::Retire(Tenure(tenure)))).await;
        ask(audit(tenure, &premises, true)).await;
    }
}

#[tokio::test]
async fn claims_that_share_a_call_each_meet_their_premises_until_they_are_vouched_for() {
    let servers = Servers::start().await;
    let (store, keys) = (servers.open().await, keys(50));
    let ask = async |(number, key): (u64, &Key)| {
        let reply = insist(&store, numbered_claim(1, std::slice::from_ref(key), number, 0)).await;
        premise(number, key, &in_reply(reply)[0])
    };
    let premises = join_all((1..).zip(&keys).map(ask)).await;
    assert_eq!(insist(&store, audit(1, &premises, false)).await, Reply::Unmet(Vec::new()));

    for number in 51..60 {
        insist(&store, numbered_claim(1, &keys, number, number - 1)).await;
    }
    assert_eq!(insist(&store, audit(1, &premises, false)).await, Reply::Unmet(Vec::new()));
    let kept = servers.primary().sql("select count(*) from leaseflow.takings").await;
    assert_eq!(kept.unwrap().unwrap(), "1");
}

#[tokio::test]
async fn rule_16_closing_waits_for_a_claim_that_is_under_way() {
    let servers = Servers::start().await;
    let (store, keys) = (servers.open().await, keys(1));
    let mut record = put(&store, &keys[0], "1".into()).await;
    insist(&store, records(RecordRequest::Retire(Tenure(1)))).await;
    record.pass_to(Some(Tenure(2)));
    let premises = [premise(1, &keys[0], &record)];
    let obstacle = servers.in_transaction("select from leaseflow.records for update").await;
    let blocked =
        |count| format!("select 1 from pg_locks where not granted having count(*) = {count}");

    let claimed = store.call(numbered_claim(2, &keys, 1, 0));
    until(servers.primary(), &blocked(1)).await;
    let mut audited = store.call(audit(2, &premises, true));
    let both_are_blocked = blocked(2);
    tokio::select! {
        early = &mut audited => panic!("it was answered too soon: {early:?}"),
        () = until(servers.primary(), &both_are_blocked) => {}
    }
    obstacle.batch_execute("commit").await.unwrap();
    assert_eq!(claimed.await, Ok(Reply::Records(vec![record])));
    assert_eq!(audited.await, Ok(Reply::Unmet(Vec::new())));
}

#[tokio::test]
async fn a_deposed_primary_forecasts_only_durable_holders_and_its_heir_finds_the_premise_unmet() {
    let servers = Servers::start().await;
    let (store, keys) = (servers.connected(&claim(9, &[])).await, keys(4));
    let written_back = put(&store, &keys[2], "1".into()).await;
    let mut released = put(&store, &keys[3], "1".into()).await;
    released.pass_to(None);
    let facts = vec![Fact { key: keys[3].clone(), record: released }];
    insist(&store, records(RecordRequest::WriteBack(facts))).await;
    servers.shard().detach_standbys().await.unwrap();
    let rival = numbered_claim(1, &[keys[0].clone(), keys[3].clone()], 1, 0);
    store.call_with_forecast(rival).1.unwrap().await.unwrap();

    let (reply, forecast) = store.call_with_forecast(numbered_claim(2, &keys, 1, 0));
    let forecast = forecast.unwrap().await.unwrap();
    let holders: Vec<_> = forecast.iter().map(|record| record.holder).collect();
    assert_eq!(holders, [None, Some(Tenure(2)), Some(Tenure(1)), None]);
    assert_eq!(forecast[2], written_back);
    servers.shard().fail_over().await.unwrap();
    assert!(reply.await.is_err());
    let premises = vec![premise(1, &keys[1], &forecast[1])];
    assert_eq!(insist(&store, audit(2, &premises, true)).await, Reply::Unmet(premises));
}

#[tokio::test]
async fn a_tenure_is_not_retired_while_its_claims_may_be_lost() {
    let servers = Servers::start().await;
    let retire = |tenure| records(RecordRequest::Retire(Tenure(tenure)));
    let store = servers.connected(&retire(9)).await;
    servers.shard().detach_standbys().await.unwrap();
    let _unconfirmed = store.call(retire(1));
    until(servers.primary(), &format!("select pid {WAITING}")).await;
    let retired = servers.primary().sql("select 1 from leaseflow.retired where tenure = 1").await;
    assert_eq!(retired.unwrap(), None);
}
