//! Histories in which writes are lost, repeated, or should never have been seen.

use super::*;

#[test]
fn an_acknowledged_append_must_be_there_at_the_end() {
    let history = || script().commit(1, 0..1, FIRST_APPEND).unanswered(2, 2..3, FIRST_APPEND);
    history().ends_as("x", &[]).shows(&[Anomaly::LostWrite, Anomaly::Cycle]);
    history().ends_as("x", &[2]).shows(&[Anomaly::LostWrite]);
    history().shows(&[Anomaly::NoFinalAnswer]);
}

#[test]
fn two_holders_writing_at_once_are_a_fork() {
    let history = script().commit(1, 0..9, FIRST_APPEND).commit(2, 0..9, FIRST_APPEND);
    history.ends_as("x", &[2]).shows(&[Anomaly::Fork]);
}

#[test]
fn an_append_that_is_seen_and_then_replaced_is_a_dirty_read() {
    let history = script().unanswered(1, 0..9, FIRST_APPEND).get(2, 0..9, "x", &[1]);
    history.commit(3, 0..9, FIRST_APPEND).ends_as("x", &[3]).shows(&[Anomaly::DirtyRead]);
}

#[test]
fn aborted_and_refused_jobs_must_leave_nothing() {
    for reply in [original(aborted(1, FIRST_APPEND)), Reply::Refused("overloaded".into())] {
        let history = || script().call(1, 0..1, run(None, FIRST_APPEND), reply.clone());
        history().ends_as("x", &[]).shows(&[]);
        history().ends_as("x", &[1]).shows(&[Anomaly::AbortedRead]);
    }
}

#[test]
fn a_job_must_not_run_twice() {
    script().commit(1, 0..1, FIRST_APPEND).ends_as("x", &[1, 1]).shows(&[Anomaly::Duplicate]);
    script().unanswered(1, 0..1, FIRST_APPEND).ends_as("x", &[1, 1]).shows(&[Anomaly::Duplicate]);
}

#[test]
fn values_from_nowhere_are_garbage() {
    script().ends_as("x", &[7]).shows(&[Anomaly::Garbage]);
    for value in [json!("text"), json!({ "length": u32::MAX, "tail": [1] })] {
        let request = Request::Get { key: "x".into() };
        script().call(1, 0..1, request, Reply::Found(Some(value))).shows(&[Anomaly::Garbage]);
    }
}

#[test]
fn audits_must_balance_and_match_the_transfers() {
    let history = || {
        let opened = script().bank(1, 0..1, "changes", json!({ "a": 400, "b": 400 }));
        opened.bank(2, 2..3, "changes", json!({ "a": -400, "b": 400 }))
    };
    let audit = |seen| history().bank(3, 4..5, "balances", seen);
    let end = |so_far: Script, seen| so_far.bank(4, 1000..1001, "balances", seen);
    end(audit(json!({ "b": 800 })), json!({ "b": 800 })).shows(&[]);
    for wrong in [json!({ "a": 400, "b": 800 }), json!({ "a": 0, "b": 800 })] {
        end(audit(wrong), json!({ "b": 800 })).shows(&[Anomaly::Unbalanced]);
    }
    end(history(), json!({ "a": 400, "b": 400 })).shows(&[Anomaly::WrongBooks]);
    history().shows(&[Anomaly::NoFinalAnswer]);
}

#[test]
fn a_bank_with_no_final_audit_is_unanswered_rather_than_empty() {
    let opened = script().bank(1, 0..1, "changes", json!({ "0/a": 800, "1/a": 800 }));
    opened.bank(2, 1000..1001, "balances", json!({ "0/a": 800 })).shows(&[Anomaly::NoFinalAnswer]);
}

#[test]
fn an_outcome_first_heard_at_the_end_is_not_a_final_read() {
    let history = || {
        let sent = script().call(1, 0..1, run(Some(1), FIRST_APPEND), Reply::Unknown("".into()));
        sent.call(1, 1002..1003, Request::Outcome { id: 1 }, replay(committed(1, FIRST_APPEND)))
    };
    history().ends_as("x", &[1]).shows(&[]);
    history().ends_as("x", &[]).shows(&[Anomaly::LostWrite]);
    history().shows(&[Anomaly::NoFinalAnswer]);
}
