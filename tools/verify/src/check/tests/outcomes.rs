//! Histories in which an id does not keep to one outcome.

use super::*;

fn sent(span: Range<u64>, reply: Reply) -> Script {
    script().call(1, span, run(Some(1), FIRST_APPEND), reply)
}

fn decided() -> Script {
    sent(2..3, original(committed(1, FIRST_APPEND)))
}

#[test]
fn a_retry_may_learn_what_the_first_copy_did_long_before() {
    let history = sent(0..1, Reply::Unknown("timeout".into())).get(2, 2..3, "x", &[1]);
    let retry = replay(committed(1, FIRST_APPEND));
    history.call(1, 8..9, run(Some(1), FIRST_APPEND), retry).ends_as("x", &[1]).shows(&[]);
}

#[test]
fn a_lookup_that_shows_a_commit_orders_later_reads() {
    let history = sent(0..9, original(committed(1, FIRST_APPEND)));
    let history =
        history.call(1, 1..2, Request::Outcome { id: 1 }, replay(committed(1, FIRST_APPEND)));
    history.get(2, 3..4, "x", &[]).ends_as("x", &[1]).shows(&[Anomaly::Cycle]);
}

#[test]
fn an_outcome_never_changes() {
    let history = decided().call(1, 4..5, Request::Cancel { id: 1 }, original(cancelled()));
    assert!(history.findings().0.contains_key(&Anomaly::ChangedOutcome));
    let again = original(committed(1, FIRST_APPEND));
    let history = decided().call(1, 4..5, run(Some(1), FIRST_APPEND), again);
    history.ends_as("x", &[1]).shows(&[Anomaly::ChangedOutcome]);
}

#[test]
fn an_outcome_is_never_forgotten() {
    let lookup = |span| decided().call(1, span, Request::Outcome { id: 1 }, Reply::Undecided);
    lookup(2..9).ends_as("x", &[1]).shows(&[]);
    lookup(4..5).ends_as("x", &[1]).shows(&[Anomaly::ForgottenOutcome]);
}

#[test]
fn a_cancelled_job_must_leave_nothing() {
    let history = sent(0..1, Reply::Unknown("timeout".into()));
    let history = history.call(1, 2..3, Request::Cancel { id: 1 }, original(cancelled()));
    history.ends_as("x", &[1]).shows(&[Anomaly::AbortedRead]);
}

#[test]
fn another_job_under_a_used_id_is_turned_away() {
    let first = committed(1, FIRST_APPEND);
    let reuse = |reply| decided().call(2, 4..5, run(Some(1), FIRST_APPEND), reply);
    reuse(Reply::IdReused(first.clone())).ends_as("x", &[1]).shows(&[]);
    reuse(Reply::IdReused(first.clone())).ends_as("x", &[1, 2]).shows(&[Anomaly::AbortedRead]);
    reuse(replay(first.clone())).ends_as("x", &[1]).shows(&[Anomaly::MistakenIdentity]);
    sent(0..1, Reply::IdReused(first)).ends_as("x", &[1]).shows(&[Anomaly::MistakenIdentity]);
}

#[test]
fn every_id_ends_with_an_outcome_and_is_never_refused() {
    sent(0..1, Reply::Unknown("timeout".into())).shows(&[Anomaly::NoFinalAnswer]);
    let refused = Reply::Refused("overloaded".into());
    let history = decided().call(1, 0..1, run(Some(1), FIRST_APPEND), refused);
    history.ends_as("x", &[1]).shows(&[Anomaly::RefusedWithId]);
}
