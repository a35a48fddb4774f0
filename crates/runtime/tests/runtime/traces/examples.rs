//! The examples, on usual inputs and then on some odd ones.

use std::path::Path;

use leaseflow_protocol::workflow::Invocation;
use leaseflow_runtime::compile;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::inputs::fill;
use super::pair::Pair;
use crate::support::invocation;

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const RUNS: u64 = 1_500;
const SETTLE: &str =
    r#"settle {"id":$,"riders":%,"driver":$,"city":$,"fare":#‹,"promo":$›‹,"tariff":$›}"#;
const ACCOUNTS: &str =
    r#"wallet: {"cents":#} driver: {"cents":#} tariff: {"version":#,"feePercent":#}"#;

fn pairs(text: &str) -> Vec<[&str; 2]> {
    text.split_whitespace().collect::<Vec<_>>().as_chunks().0.to_vec()
}

/// `values` has a pattern for each prefix of keys, and `workflows` one for each one's arguments.
#[track_caller]
fn assert_traced(file: &str, values: &str, workflows: &str) {
    let mut pair = Pair::new(&compile(&Path::new(EXAMPLES).join(file)).unwrap());
    let random = &mut StdRng::seed_from_u64(7);
    for odd_percent in [0, 3] {
        for run in 0..RUNS {
            if run % 4 == 0 {
                let keys =
                    pairs(values).into_iter().flat_map(|it| (0..4).map(move |name| (it, name)));
                let entry = |([prefix, value], name): ([&str; 2], _)| {
                    (format!("{prefix}{name}"), fill(value, random, odd_percent).into())
                };
                pair.books.keys = keys.map(entry).collect();
            }
            pair.books.id = Some((run % 4).to_string());
            for [workflow, pattern] in pairs(workflows) {
                let arguments = fill(pattern, random, odd_percent);
                let now_unix_ms = 1_800_000_000_000 + run * 70_001;
                pair.compare(Invocation { now_unix_ms, ..invocation(workflow, &arguments) })
                    .unwrap();
            }
        }
        for [workflow, _] in pairs(workflows) {
            let stats = pair.stats(workflow).unwrap();
            assert!(odd_percent > 0 || stats.share() > 0.8, "{stats:?}");
        }
    }
}

#[test]
fn kestrel_is_traced() {
    let values = format!(r#"{ACCOUNTS} fees: {{"cents":#}} promo: {{"cents":#,"centsPerRide":#}}"#);
    let others = r#"transfer {"from":$,"to":$,"cents":#} order {"from":$,"to":%,"cents":#}
        statement {"accounts":["wallet:1"‹,"fees:2"›]‹,"tariff":$›}
        publishTariff {"name":$,"version":#,"feePercent":#}"#;
    assert_traced("kestrel/index.ts", &values, &format!("{SETTLE} {others}"));
    assert_traced("kestrel/events.ts", &values, SETTLE);
    assert_traced("kestrel/counters.ts", &format!("{ACCOUNTS} fees: # promo: #"), SETTLE);
}

#[test]
fn an_example_with_zod_schemas_is_traced() {
    let workflows = r#"ride {"rider":$,"driver":$,"cents":#‹,"hold":$›}
        statement {"rider":$‹,"limit":5›}
        payout {"key":"earnings:0","night":#} startPayouts null midnight {"night":#}"#;
    assert_traced("rides/index.ts", "", workflows);
}

#[test]
fn the_other_examples_are_traced() {
    assert_traced(
        "quotas/index.ts",
        r#"bucket: {"burst":#,"perSecond":#,"tokens":#,"at":#}"#,
        r#"setPlan {"name":$,"burst":#,"perSecond":#} spend {"buckets":%,"cost":#}"#,
    );
    assert_traced(
        "holds/index.ts",
        r#"wallet: # hold: {"rider":$,"cents":#}"#,
        r#"topUp {"rider":$,"cents":#} hold {"rider":$,"cents":#‹,"forMs":#›} capture {"name":$}
        release {"name":$} startNightly null nightly {"night":#}"#,
    );
    assert_traced(
        "tickets/index.ts",
        r#"seat:0: {"cents":#}"#,
        r#"offer {"show":"0","seats":%,"cents":#} hold {"order":$,"show":"0","seats":%}
        buy {"order":$}"#,
    );
    assert_traced(
        "migration/index.ts",
        "wallet: #",
        r#"topUp {"rider":$,"cents":#} migrate {"key":"wallet:1"}"#,
    );
}
