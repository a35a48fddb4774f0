//! What the final reads would say of a copy of the keys that can run no workflow.

use serde_json::{Map, Value, json};

use super::Load;
use super::values::Values;
use crate::history::{Call, Event, Mirror, Outcome, Purpose, Reply, Request, Transport};
use crate::workload::{ACCOUNTS_PER_BANK, BANK_COUNT, BUDGET, FEES, Job, Mix, TAKINGS};

impl Load {
    /// Records the feed's copy as final reads, so that it is judged as a cluster is.
    pub(super) async fn read_out(&self, values: &Values, mixes: [&Mix; 2]) {
        let (recorder, purpose) = (&self.caller.recorder, Purpose::Final);
        for mut result in testimonies(values, &self.caller.prefix, mixes.map(Mix::lists).concat()) {
            let number = self.envelope(purpose, 0).number;
            result["number"] = number.into();
            let call = Call {
                number,
                purpose,
                worker: 0,
                transport: Transport::Http,
                sent_us: recorder.now_us(),
                answered_us: recorder.now_us(),
                request: Request::Run { id: None, job: Job::lists([]) },
                reply: Reply::Decided { outcome: Outcome::Committed { result }, replayed: false },
            };
            recorder.record(Event::CallAt(Mirror::Feed, call)).await;
        }
    }
}

/// Testimonies that lack only their numbers. These mirror `workflows.ts`.
fn testimonies(values: &Values, prefix: &str, lists: Vec<String>) -> Vec<Value> {
    let get = |key: &str| values.get(&(format!("{prefix}{key}"), Value::Null.to_string()));
    let lists = lists.into_iter().map(|key| {
        let list = match key.split_once('#') {
            Some((name, part)) => sorted_list(values, &format!("{prefix}{name}"), part),
            None => get(&key).cloned().unwrap_or_else(|| json!({"length": 0, "tail": []})),
        };
        json!({"lists": {key: list}})
    });
    let audits = (0..BANK_COUNT).map(|bank| {
        let accounts = (0..ACCOUNTS_PER_BANK).map(|index| format!("bank/{bank}/{index}"));
        let balances = accounts.filter_map(|key| get(&key).map(|cents| (key, cents.clone())));
        json!({"balances": balances.collect::<Map<_, _>>()})
    });
    let counts = [FEES, BUDGET, TAKINGS].map(|key| {
        let found = get(key).map_or(json!(0), |it| it.get("cents").unwrap_or(it).clone());
        json!({"counts": {key: {"change": 0, "found": found}}})
    });
    lists.chain(audits).chain(counts).collect()
}

fn sorted_list(values: &Values, name: &str, part: &str) -> Value {
    let entries = values.range((name.to_owned(), String::new())..);
    let mut elements: Vec<_> = (entries.take_while(|((key, _), _)| key == name))
        .filter_map(|((_, sort_key), _)| serde_json::from_str::<(String, u32, u32)>(sort_key).ok())
        .filter_map(|(own_part, length, job)| (own_part == part).then_some((length, job)))
        .collect();
    elements.sort_unstable();
    let (lengths, tail): (Vec<_>, Vec<_>) = elements.into_iter().unzip();
    json!({"length": lengths.last().unwrap_or(&0), "tail": tail})
}
