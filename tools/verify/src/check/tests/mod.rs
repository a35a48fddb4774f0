//! Hand-made histories: one for each anomaly, and the near misses that are allowed.

mod counters;
mod effects;
mod order;
mod outcomes;

use std::ops::Range;

use serde_json::{Value, json};

use super::*;
use crate::history::Transport;
use crate::workload::{Job, Step};

/// What a job finds in a list, and whether it then appends.
type Touch<'a> = (&'a str, &'a [Number], bool);
const READ: bool = false;
const APPEND: bool = true;

/// A history under construction. Each method adds a call, over a span of time.
#[derive(Default)]
struct Script(Vec<Call>);

impl Script {
    fn call(mut self, number: Number, span: Range<u64>, request: Request, reply: Reply) -> Self {
        let purpose = if span.start >= 1000 { Purpose::Final } else { Purpose::Shared };
        let (worker, transport, sent_us, answered_us) = (0, Transport::Http, span.start, span.end);
        self.0.push(Call {
            number,
            purpose,
            worker,
            transport,
            sent_us,
            answered_us,
            request,
            reply,
        });
        self
    }

    fn commit(self, number: Number, span: Range<u64>, touches: &[Touch]) -> Self {
        self.call(number, span, run(None, touches), original(committed(number, touches)))
    }

    fn unanswered(self, number: Number, span: Range<u64>, touches: &[Touch]) -> Self {
        self.call(number, span, run(None, touches), Reply::Unknown("timeout".into()))
    }

    fn get(self, number: Number, span: Range<u64>, key: &str, list: &[Number]) -> Self {
        let value = (!list.is_empty()).then(|| glimpse(list, READ));
        self.call(number, span, Request::Get { key: key.into() }, Reply::Found(value))
    }

    fn ends_as(self, key: &str, list: &[Number]) -> Self {
        let number = 1000 + self.0.len() as Number;
        self.get(number, 1000..1001, key, list)
    }

    fn bank(self, number: Number, span: Range<u64>, field: &str, cents: Value) -> Self {
        let result = json!({ "number": number, field: cents });
        let request = Request::Run { id: None, job: Job::Audit { bank: 0 } };
        self.call(number, span, request, original(Outcome::Committed { result }))
    }

    fn findings(&self) -> Findings {
        let mut checker = Checker::default();
        self.0.iter().for_each(|call| checker.observe(call));
        checker.finish()
    }

    /// The order in which calls reach the file must not matter.
    #[track_caller]
    fn shows(mut self, expected: &[Anomaly]) {
        for _ in 0..2 {
            let findings = self.findings();
            assert!(findings.0.keys().eq(expected), "{findings:#?}");
            self.0.reverse();
        }
    }
}

fn script() -> Script {
    Script::default()
}

fn run(id: Option<Number>, touches: &[Touch]) -> Request {
    let steps = touches.iter().map(|&(key, _, append)| Step { append, ..Step::read(key) });
    Request::Run { id, job: Job::lists(steps) }
}

/// Tails are short here, so that short scripts have elements which fall out of them.
fn glimpse(list: &[Number], append: bool) -> Value {
    let tail = &list[list.len().saturating_sub(2)..];
    json!({ "length": list.len(), "tail": tail, "appended": u8::from(append) })
}

fn testimony(number: Number, touches: &[Touch]) -> Value {
    let lists = touches.iter().map(|&(key, list, append)| (key, glimpse(list, append)));
    json!({ "number": number, "lists": lists.collect::<Value>() })
}

fn committed(number: Number, touches: &[Touch]) -> Outcome {
    Outcome::Committed { result: testimony(number, touches) }
}

fn aborted(number: Number, touches: &[Touch]) -> Outcome {
    Outcome::Aborted { code: ON_PURPOSE.into(), message: testimony(number, touches).to_string() }
}

fn cancelled() -> Outcome {
    Outcome::Aborted { code: "cancelled".into(), message: String::new() }
}

fn original(outcome: Outcome) -> Reply {
    Reply::Decided { outcome, replayed: false }
}

fn replay(outcome: Outcome) -> Reply {
    Reply::Decided { outcome, replayed: true }
}

const FIRST_APPEND: &[Touch] = &[("x", &[], APPEND)];
