//! Forecasts and audits, for a store that offers them.

use futures::future::join_all;
use leaseflow_protocol::forecast::{ClaimNumber, Forecast, Premise, Serial};
use leaseflow_protocol::store::{RecordRequest, Reply, Request, Shard, Store};
use leaseflow_protocol::{Key, Record, Tenure};

use crate::{ATTEMPTS_MAX, insist};

fn claim(store: &dyn Store, tenure: u32, key: &Key, number: u64) -> Request {
    let serial = Serial { number: ClaimNumber(number), ..Serial::default() };
    let (tenure, keys, known) = (Tenure(tenure), vec![key.clone()], Vec::new());
    Request::Records(
        store.layout().shard_of(key),
        RecordRequest::Claim { tenure, keys, known, serial },
    )
}

async fn forecast_and_record(store: &dyn Store, request: Request) -> (Option<Forecast>, Record) {
    let (reply, forecast) = store.call_with_forecast(request.clone());
    let forecast = forecast.expect("this store gives forecasts").await;
    let reply = match reply.await {
        Ok(reply) => reply,
        Err(_) => insist(store, request).await,
    };
    let Reply::Records(mut records) = reply else { panic!("a claim got {reply:?}") };
    (forecast, records.remove(0))
}

/// The others may be told who won, but never that they did.
pub async fn only_the_winner_of_a_race_is_forecast_to_win(store: &dyn Store) {
    for attempt in 0..ATTEMPTS_MAX {
        let key = Key::user(&attempt.to_string());
        let race = (1..=20).map(|tenure| forecast_and_record(store, claim(store, tenure, &key, 1)));
        let told = join_all(race).await;
        for (forecast, record) in &told {
            assert!(forecast.iter().flatten().all(|expected| expected == record), "{told:?}");
        }
        if told[0].0.is_some() {
            return;
        }
    }
    panic!("no claim of a new key was ever forecast");
}

/// Though the claim also names keys that another holds.
pub async fn every_key_that_is_taken_is_forecast(store: &dyn Store) {
    forecast_many_keys(store, |record| record.holder == Some(Tenure(1))).await;
}

/// However the store has spread the shard.
pub async fn a_claim_of_many_keys_is_forecast_whole(store: &dyn Store) {
    forecast_many_keys(store, |_| true).await;
}

async fn forecast_many_keys(store: &dyn Store, is_owed: fn(&Record) -> bool) {
    for attempt in 0..ATTEMPTS_MAX {
        let keys = (0..200).map(|number| Key::user(&format!("{attempt}/{number}")));
        let keys: Vec<_> = keys.filter(|key| store.layout().shard_of(key) == Shard(0)).collect();
        let taken = keys.iter().step_by(3).cloned().collect();
        let claim = |tenure, keys| {
            Request::Records(Shard(0), RecordRequest::claim(Tenure(tenure), keys, Vec::new()))
        };
        insist(store, claim(2, taken)).await;
        let (reply, forecast) = store.call_with_forecast(claim(1, keys));
        let forecast = forecast.expect("this store gives forecasts").await;
        let owed = |records: Vec<Record>| -> Vec<_> {
            records.into_iter().map(|record| Some(record).filter(is_owed)).collect()
        };
        if let Ok(Reply::Records(records)) = reply.await
            && forecast.map(owed) == Some(owed(records))
        {
            return;
        }
    }
    panic!("no forecast had all that it should of its reply");
}

/// Whoever asks, and even after retirement.
pub async fn an_audit_that_closes_is_final(store: &dyn Store) {
    let key = Key::user("k");
    let ask = async |request| {
        insist(store, Request::Records(store.layout().shard_of(&key), request)).await
    };
    let (_, record) = forecast_and_record(store, claim(store, 1, &key, 1)).await;
    let premise =
        |number| Premise { claim: ClaimNumber(number), key: key.clone(), stamp: record.stamp() };
    let audit = |closes| RecordRequest::Audit {
        tenure: Tenure(1),
        premises: [1, 2, 3].map(premise).into(),
        closes,
    };
    assert_eq!(ask(audit(false)).await, Reply::Unmet([2, 3].map(premise).into()));
    insist(store, claim(store, 1, &key, 2)).await;

    let unmet = Reply::Unmet(vec![premise(3)]);
    assert_eq!(ask(audit(true)).await, unmet);
    let (_, late) = forecast_and_record(store, claim(store, 1, &key, 3)).await;
    assert_eq!(late.holder, None);
    assert_eq!(ask(audit(true)).await, unmet);
    ask(RecordRequest::Retire(Tenure(1))).await;
    assert_eq!(ask(audit(true)).await, unmet);
}
