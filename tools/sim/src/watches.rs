//! Sends queries as watches, whose first results are judged as any query's are.
//!
//! So cold keys are shared and watched amid all else. `leaseflow verify` has the watches that wait.

use leaseflow_protocol::request::{Answer, Mode, Operation, Outcome};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::workflows::QUERY;

#[derive(Deserialize)]
struct Told<'a> {
    #[serde(borrow)]
    result: &'a RawValue,
}

pub(crate) fn watch_if_query(operation: Operation) -> Operation {
    match operation {
        Operation::Run { workflow, arguments, id } if workflow == QUERY => {
            Operation::RunWith { workflow, arguments, id, mode: Mode::Watch(String::new()) }
        }
        other => other,
    }
}

/// The answer that `request` would have had, if it had been sent as it is.
pub(crate) fn as_if_run(request: &Operation, answer: Answer) -> Answer {
    match (request, answer) {
        (Operation::Run { workflow, .. }, Answer::Found(Some(json))) if workflow == QUERY => {
            let Told { result } = serde_json::from_slice(&json).expect("a watch gives a result");
            let outcome = Outcome::Committed { result: result.get().into() };
            Answer::Decided { outcome, replayed: false }
        }
        (_, other) => other,
    }
}
