//! Histories that no serial order fits, and some that one does.

use super::*;

#[test]
fn overlapping_jobs_may_take_either_order() {
    let history = script().commit(1, 0..9, &[("x", &[2], APPEND)]).commit(2, 1..8, FIRST_APPEND);
    history.get(3, 8..9, "x", &[]).ends_as("x", &[2, 1]).shows(&[]);
}

#[test]
fn an_unanswered_job_may_commit_late_or_never() {
    let history = || script().unanswered(1, 0..1, FIRST_APPEND).get(2, 5..6, "x", &[]);
    history().ends_as("x", &[1]).shows(&[]);
    history().ends_as("x", &[]).shows(&[]);
}

#[test]
fn a_stale_read_is_a_cycle_even_across_a_gap() {
    let history = (1..=4).fold(script(), |so_far, job| so_far.unanswered(job, 0..1, FIRST_APPEND));
    let history = history.get(5, 2..3, "x", &[1, 2, 3, 4]).get(6, 4..5, "x", &[]);
    history.ends_as("x", &[1, 2, 3, 4]).shows(&[Anomaly::Cycle]);
}

#[test]
fn a_stale_read_behind_an_abort_is_a_cycle() {
    let history = script().commit(1, 0..1, FIRST_APPEND);
    let history =
        history.call(2, 2..3, run(None, FIRST_APPEND), original(aborted(2, FIRST_APPEND)));
    history.ends_as("x", &[1]).shows(&[Anomaly::Cycle]);
}

#[test]
fn a_read_from_the_future_is_a_cycle() {
    let history = script().get(1, 0..1, "x", &[2]).commit(2, 2..3, FIRST_APPEND);
    history.ends_as("x", &[2]).shows(&[Anomaly::Cycle]);
}

#[test]
fn write_skew_is_a_cycle() {
    let history = script().commit(1, 0..9, &[("x", &[], READ), ("y", &[], APPEND)]).commit(
        2,
        0..9,
        &[("y", &[], READ), ("x", &[], APPEND)],
    );
    history.ends_as("x", &[2]).ends_as("y", &[1]).shows(&[Anomaly::Cycle]);
}

#[test]
fn seeing_half_of_a_job_is_a_cycle() {
    let history = script().commit(1, 0..9, &[("x", &[], APPEND), ("y", &[], APPEND)]).commit(
        2,
        0..9,
        &[("x", &[1], READ), ("y", &[], READ)],
    );
    history.ends_as("x", &[1]).ends_as("y", &[1]).shows(&[Anomaly::Cycle]);
}

#[test]
fn unanswered_jobs_that_append_in_opposite_orders_are_a_cycle() {
    let both: &[Touch] = &[("x", &[], APPEND), ("y", &[], APPEND)];
    let history = script().unanswered(1, 0..1, both).unanswered(2, 0..1, both);
    history.ends_as("x", &[1, 2]).ends_as("y", &[2, 1]).shows(&[Anomaly::Cycle]);
}

#[test]
fn a_stale_read_in_a_long_history_is_explained_by_two_jobs() {
    let list: Vec<Number> = (1..=400).collect();
    let history = list.iter().fold(script(), |so_far, &job| {
        let sent_us = u64::from(job) * 2;
        so_far.commit(job, sent_us..sent_us + 1, &[("x", &list[..job as usize - 1], APPEND)])
    });
    let findings = history.get(401, 900..901, "x", &list[..99]).ends_as("x", &list).findings();
    assert_eq!(
        findings.0[&Anomaly::Cycle].examples[0].explanation,
        "no order fits these jobs: \
         100 comes before 401, as 100 was answered before 401 was sent; \
         401 comes before 100, as 401 did not see 100 in x"
    );
}
