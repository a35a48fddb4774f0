//! Forged histories, in which the cluster is right, and a copy or a count is not.

use std::io::Write;

use clap::Parser;
use serde_json::{Value, json};

use super::*;
use crate::history::{Call, Fed, Purpose, Request, Transport};
use crate::workload::{Job, Number, Step};
use crate::{Args, Feature};

fn report(events: impl IntoIterator<Item = Event>) -> Report {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    for event in events.into_iter().chain([Event::End]) {
        writeln!(file, "{}", json!(event)).unwrap();
    }
    Report::of(file.path()).unwrap()
}

fn call(number: Number, sent_us: u64, request: Request, reply: Reply) -> Call {
    let purpose = if sent_us < 100 { Purpose::Shared } else { Purpose::Final };
    let (transport, answered_us) = (Transport::Http, sent_us + 1);
    Call { number, purpose, worker: 0, transport, sent_us, answered_us, request, reply }
}

fn appended(replayed: bool) -> Reply {
    let result = json!({"number": 1, "lists": {"x": {"length": 0, "tail": [], "appended": 1}}});
    Reply::Decided { outcome: Outcome::Committed { result }, replayed }
}

fn read(number: Number, tail: &[Number]) -> Call {
    let list: Value = json!({"length": tail.len(), "tail": tail});
    call(number, number.into(), Request::Get { key: "x".into() }, Reply::Found(Some(list)))
}

/// Job 1 appends to a list, and the cluster keeps that.
fn after_one_append(events: impl IntoIterator<Item = Event>) -> Report {
    let append = Request::Run { id: Some(1), job: Job::lists([Step::append("x")]) };
    let calls = [call(1, 10, append, appended(false)), read(100, &[1])];
    let report = report(calls.map(Event::Call).into_iter().chain(events));
    assert!(Promise::ALL.into_iter().all(|promise| report.kept(promise)), "{report}");
    report
}

#[track_caller]
fn assert_fails(report: &Report, words: &str) {
    assert!(!report.passed() && report.to_string().contains(words), "{report}");
}

#[test]
fn a_copy_that_lacks_or_repeats_a_write_fails_the_run_whatever_the_others_have() {
    let all = [Mirror::Feed, Mirror::Restore, Mirror::Standby];
    for wrong in all {
        let with = |tail: &[Number]| {
            after_one_append(
                all.map(|at| Event::CallAt(at, read(200, if at == wrong { tail } else { &[1] }))),
            )
        };
        assert!(with(&[1]).passed());
        assert_fails(&with(&[]), "LostWrite");
        assert_fails(&with(&[1, 1]), "Duplicate");
        assert_eq!(all.map(|at| with(&[]).agrees_with(at)), all.map(|at| at != wrong));
    }
}

#[test]
fn a_copy_that_has_forgotten_an_id_fails_the_run() {
    let with = |reply| {
        let calls = [read(200, &[1]), call(1, 200, Request::Outcome { id: 1 }, reply)];
        after_one_append(calls.map(|call| Event::CallAt(Mirror::Standby, call)))
    };
    assert!(with(appended(true)).passed());
    assert_fails(&with(Reply::Undecided), "ForgottenOutcome");
}

#[test]
fn the_feed_must_have_just_the_ids_that_committed() {
    let with = |ids, whole_us| {
        after_one_append([
            Event::Fed(Fed { ids, whole_us }),
            Event::CallAt(Mirror::Feed, read(200, &[1])),
        ])
    };
    assert!(with(vec![1], 0..50).passed());
    assert!(with(vec![], 11..50).passed(), "it may be in the export that the reader began with");
    assert_fails(&with(vec![], 0..50), "the feed lacks its id");
    assert_fails(&with(vec![1, 2], 0..50), "id 2, which did not commit");
}

#[test]
fn a_feature_that_is_demanded_must_be_used_and_after_the_upgrade() {
    let with = |demanded, before, in_all| {
        let counts = |count| [(Feature::Watches, count)].into();
        report([
            Event::Demanded(demanded),
            Event::Upgraded(counts(before)),
            Event::Used(counts(in_all)),
        ])
    };
    assert!(with(vec![Feature::Watches], 5, 6).passed());
    assert!(with(vec![], 0, 0).passed());
    assert_fails(&with(vec![Feature::Watches], 0, 0), "watches: UNUSED");
    assert_fails(&with(vec![Feature::Watches], 5, 5), "watches: UNUSED");
    assert_fails(&with(vec![Feature::Traces], 5, 6), "trace: UNUSED");
}

#[test]
fn only_a_full_run_demands_features_and_only_those_of_its_store() {
    let demanded = |flags: &str| Args::parse_from(flags.split(' ')).demanded_features().len();
    let mirror = usize::from(leaseflow_cluster::postgres::find_program("initdb").is_ok());
    let full = ["verify", "verify --tls", "verify --postgres 1"].map(demanded);
    assert_eq!(full.map(|count| count - mirror), [13, 13, 12]);
    for flags in ["--seconds 0", "--faults kill-worker", "--rate 10", "--worker-flags=--traces=off"]
    {
        assert_eq!(demanded(&format!("verify {flags}")), 0);
    }
}
