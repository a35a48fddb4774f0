//! The checks must pass a good history, and name the promise that a bad one breaks.

use std::collections::BTreeMap;

use leaseflow_protocol::Value;
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome, Problem};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Secret, Stop, Transaction};

use super::check;
use crate::Property;
use crate::counting::{COUNTERS, Step};
use crate::history::History;
use crate::workflows::{Arguments, Program};

/// A database with no protection at all. Cloning one makes a stale copy.
#[derive(Clone, Default)]
struct Keys(BTreeMap<String, Option<Value>>);

impl Transaction for Keys {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        Ok(self.0.get(key).cloned().flatten())
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.0.insert(key.into(), value);
        Ok(())
    }
}

impl History {
    fn send(&mut self, program: Program, id: Option<&str>) -> usize {
        let request = self.requests.len();
        let arguments = Arguments { request, program, declared: vec![], padding_bytes: 0 };
        self.add_request(arguments.to_operation(id.map(Into::into)));
        self.add_call(request)
    }

    fn execute(&mut self, call: usize, keys: &mut Keys) -> Answer {
        let Operation::Run { workflow, arguments, .. } =
            self.requests[self.calls[call].request].clone()
        else {
            panic!("only workflows are executed")
        };
        let invocation = Invocation {
            workflow: &workflow,
            arguments: &arguments,
            now_unix_ms: 0,
            seed: 0,
            secret: Secret::default(),
        };
        let outcome = match self.run(invocation, keys) {
            Ending::Finished(outcome) => outcome,
            Ending::Failed(fault, message) => fault.outcome(message),
            other => panic!("{other:?}"),
        };
        Answer::Decided { outcome, replayed: false }
    }

    fn finish(&mut self, call: usize, keys: &mut Keys) {
        let answer = self.execute(call, keys);
        self.add_answer(call, answer);
    }

    fn commit(&mut self, program: Program, keys: &mut Keys) {
        let call = self.send(program, None);
        self.finish(call, keys);
    }

    fn get(&mut self, key: &str, keys: &mut Keys) {
        let request = self.add_request(Operation::Get { key: key.into() });
        let call = self.add_call(request);
        self.add_answer(call, Answer::Found(keys.get(key).unwrap()));
    }

    fn broken(&self) -> Option<Property> {
        check(self).err().map(|violation| violation.property)
    }
}

fn append(reads: &[&str], writes: &[&str]) -> Program {
    let owned = |keys: &[&str]| keys.iter().map(|key| key.to_string()).collect();
    Program::Append { reads: owned(reads), writes: owned(writes) }
}

fn toggle() -> Program {
    Program::Toggle { keys: vec!["a".into()] }
}

fn problem() -> Problem {
    Problem::new(Code::Unavailable, "")
}

#[test]
fn a_write_whose_client_never_heard_back_may_show() {
    let (mut history, mut keys) = <(History, Keys)>::default();
    let call = history.send(append(&[], &["a"]), None);
    history.add_answer(call, Answer::Unknown(problem()));
    history.get("a", &mut keys);
    history.execute(call, &mut keys);
    history.commit(append(&[], &["a"]), &mut keys);
    assert_eq!(history.broken(), None);
}

#[test]
fn a_read_may_be_stale_only_while_the_write_is_unanswered() {
    let (mut history, mut keys) = <(History, Keys)>::default();
    let call = history.send(append(&[], &["a"]), None);
    let answer = history.execute(call, &mut keys);
    history.get("a", &mut Keys::default());
    history.add_answer(call, answer);
    assert_eq!(history.broken(), None);
    history.get("a", &mut Keys::default());
    assert_eq!(history.broken(), Some(Property::StrictSerializability));
}

#[test]
fn lost_updates_and_write_skew_are_cycles() {
    for programs in [
        [append(&[], &["a"]), append(&[], &["a"])],
        [append(&["a"], &["b"]), append(&["b"], &["a"])],
    ] {
        let mut history = History::default();
        for call in programs.map(|program| history.send(program, None)) {
            history.finish(call, &mut Keys::default());
        }
        assert_eq!(history.broken(), Some(Property::StrictSerializability));
    }
}

#[test]
fn an_old_delete_does_not_excuse_a_missing_value() {
    let (mut history, mut keys) = <(History, Keys)>::default();
    for _ in 0..3 {
        history.commit(toggle(), &mut keys);
        history.get("a", &mut keys);
    }
    assert_eq!(history.broken(), None);
    history.get("a", &mut Keys::default());
    assert_eq!(history.broken(), Some(Property::StrictSerializability));
}

#[test]
fn a_write_that_is_missing_after_the_restart_was_not_durable() {
    let mut history = History::default();
    history.commit(append(&[], &["a"]), &mut Keys::default());
    history.final_restart = Some(history.next_moment());
    history.get("a", &mut Keys::default());
    assert_eq!(history.broken(), Some(Property::Durability));
}

#[test]
fn no_request_may_take_effect_twice() {
    for id in [None, Some("id")] {
        let (mut history, mut keys) = <(History, Keys)>::default();
        let call = history.send(append(&[], &["a"]), id);
        history.execute(call, &mut keys);
        history.finish(call, &mut keys);
        assert_eq!(history.broken(), Some(Property::ExactlyOnce));
    }
}

#[test]
fn a_retry_must_get_the_first_outcome() {
    let (mut history, mut keys) = <(History, Keys)>::default();
    let call = history.send(append(&["a"], &[]), Some("id"));
    history.finish(call, &mut keys);
    let retry = history.add_call(history.calls[call].request);
    history.finish(retry, &mut keys);
    assert_eq!(history.broken(), Some(Property::ExactlyOnce));
}

#[test]
fn an_id_that_was_answered_is_never_again_undecided() {
    let mut history = History::default();
    let call = history.send(append(&[], &["a"]), Some("id"));
    history.finish(call, &mut Keys::default());
    let lookup = history.add_request(Operation::Outcome { id: "id".into() });
    let call = history.add_call(lookup);
    history.add_answer(call, Answer::Undecided);
    assert_eq!(history.broken(), Some(Property::StrictSerializability));
}

#[test]
fn a_cancel_is_not_replayed_before_the_one_that_won_was_sent() {
    let expiry_reason = |replays: [bool; 2]| {
        let mut history = History::default();
        for replayed in replays {
            let request = history.add_request(Operation::Cancel { id: "id".into() });
            let call = history.add_call(request);
            let outcome = Outcome::Aborted { code: "cancelled".into(), message: String::new() };
            history.add_answer(call, Answer::Decided { outcome, replayed });
        }
        history.broken()
    };
    assert_eq!(expiry_reason([false, true]), None);
    assert_eq!(expiry_reason([true, false]), Some(Property::StrictSerializability));
}

#[test]
fn a_refused_request_leaves_no_trace() {
    let (mut history, mut keys) = <(History, Keys)>::default();
    let call = history.send(append(&[], &["a"]), None);
    history.execute(call, &mut keys);
    history.add_answer(call, Answer::Refused(problem()));
    history.get("a", &mut keys);
    assert_eq!(history.broken(), Some(Property::NoEffects));
}

#[test]
fn an_aborted_workflow_leaves_no_trace() {
    let (mut history, mut keys) = <(History, Keys)>::default();
    history.commit(Program::Transfer { from: "a".into(), to: "b".into(), amount: 999 }, &mut keys);
    history.get("b", &mut keys);
    assert_eq!(history.broken(), Some(Property::NoEffects));
}

impl History {
    fn count(&mut self, step: Step, keys: &mut Keys) {
        let steps = vec![(COUNTERS[0].into(), step)];
        self.commit(Program::Count { steps, writes: Vec::new(), commits: true }, keys);
    }
}

#[test]
fn a_counter_is_neither_overdrawn_nor_found_empty_too_soon() {
    for (step, is_from_before_the_add) in
        [(Step::Take(8), false), (Step::Take(1), true), (Step::Read, true), (Step::Read, false)]
    {
        let (mut history, mut keys) = <(History, Keys)>::default();
        history.count(Step::Add(10), &mut keys);
        let mut stale = if is_from_before_the_add { Keys::default() } else { keys.clone() };
        history.count(Step::Take(3), &mut keys);
        history.get(COUNTERS[0], &mut keys);
        assert_eq!(history.broken(), None);
        let mut by_get = history.clone();
        by_get.get(COUNTERS[0], &mut stale);
        history.count(step, &mut stale);
        for history in [history, by_get] {
            assert_eq!(history.broken(), Some(Property::StrictSerializability));
        }
    }
}
