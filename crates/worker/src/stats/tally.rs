//! Counting each workflow's answers, at the worker where its requests enter.
//!
//! The driver owns the tally, so a request costs one lookup and no lock. Clients
//! cannot make it grow: only deployed workflows count, each with a few codes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use leaseflow_engine::Command;
use leaseflow_protocol::failure::FAILURE_CODES;
use leaseflow_protocol::overview::{LatestAbort, WorkflowCounts};
use leaseflow_protocol::request::{Answer, Outcome};
use slotmap::{SlotMap, new_key_type};

use crate::clock::unix_ms;
use crate::stats::metrics::Latencies;

const WORKFLOWS_MAX: usize = 256;
const CODES_MAX: usize = 16;
const CODE_BYTES_MAX: usize = 64;
const MESSAGE_BYTES_MAX: usize = 1024;
const LATEST_ABORTS_MAX: usize = 32;
const OTHER_CODES: &str = "(other)";

new_key_type! {
    /// Where a request's answer is counted. The default is nowhere.
    pub(crate) struct WorkflowSlot;
}

#[derive(Clone, Default)]
pub(crate) struct Tally {
    slots: HashMap<String, WorkflowSlot>,
    workflows: SlotMap<WorkflowSlot, Workflow>,
    /// Of all requests that are not for those workflows.
    other_latencies: Latencies,
}

#[derive(Clone, Default)]
struct Workflow {
    counts: WorkflowCounts,
    latencies: Latencies,
    /// One for each code in `counts`.
    latest_aborts: Vec<LatestAbort>,
}

impl Tally {
    /// Keeps the counts of those workflows that are still deployed.
    pub(crate) fn follow(&mut self, deployed: &[String]) {
        let deployed = &deployed[..deployed.len().min(WORKFLOWS_MAX)];
        self.slots.retain(|name, _| deployed.contains(name));
        self.workflows.retain(|_, workflow| {
            let stays = deployed.contains(&workflow.counts.name);
            if !stays {
                self.other_latencies.merge(&workflow.latencies);
            }
            stays
        });
        for name in deployed {
            self.slots.entry(name.clone()).or_insert_with(|| {
                let counts = WorkflowCounts { name: name.clone(), ..WorkflowCounts::default() };
                self.workflows.insert(Workflow { counts, ..Workflow::default() })
            });
        }
    }

    pub(crate) fn slot_of(&self, command: &Command) -> WorkflowSlot {
        let Some((workflow, _)) = command.call().filter(|_| !command.is_watch()) else {
            return WorkflowSlot::default();
        };
        self.slots.get(workflow).copied().unwrap_or_default()
    }

    pub(crate) fn count(&mut self, slot: WorkflowSlot, answer: &Answer) {
        let Some(workflow) = self.workflows.get_mut(slot) else { return };
        match answer {
            Answer::Decided { replayed: true, .. } => workflow.counts.replayed += 1,
            Answer::Decided { outcome: Outcome::Aborted { code, message }, .. } => {
                workflow.abort(code, message);
            }
            Answer::Decided { .. } => workflow.counts.committed += 1,
            _ => workflow.counts.undecided += 1,
        }
    }

    pub(crate) fn record_latency(&mut self, slot: WorkflowSlot, latency: Duration) {
        let workflow = self.workflows.get_mut(slot);
        workflow.map_or(&mut self.other_latencies, |it| &mut it.latencies).record(latency);
    }

    /// Of all requests.
    pub(crate) fn latencies(&self) -> Latencies {
        let mut all = self.other_latencies.clone();
        self.workflows.values().for_each(|workflow| all.merge(&workflow.latencies));
        all
    }

    pub(crate) fn latencies_by_workflow(&self) -> Vec<(String, Latencies)> {
        self.workflows.values().map(|it| (it.counts.name.clone(), it.latencies.clone())).collect()
    }

    /// Without their rates.
    pub(crate) fn counts(&self) -> Vec<WorkflowCounts> {
        self.workflows.values().map(|workflow| workflow.counts.clone()).collect()
    }

    pub(crate) fn latest_aborts(&self) -> Vec<LatestAbort> {
        let all = self.workflows.values().flat_map(|workflow| &workflow.latest_aborts);
        keep_latest(all.cloned().collect())
    }
}

impl Workflow {
    fn abort(&mut self, code: &str, message: &str) {
        let code = count_abort(&mut self.counts.aborted, clip(code, CODE_BYTES_MAX), 1);
        let (message, unix_ms) = (clip(message, MESSAGE_BYTES_MAX), unix_ms());
        if let Some(latest) = self.latest_aborts.iter_mut().find(|latest| latest.code == code) {
            message.clone_into(&mut latest.message);
            latest.unix_ms = unix_ms;
        } else {
            let (workflow, code, message) = (self.counts.name.clone(), code.into(), message.into());
            self.latest_aborts.push(LatestAbort { workflow, code, message, unix_ms });
        }
    }
}

/// Gives the code that they were counted under.
pub(crate) fn count_abort<'a>(
    aborted: &mut BTreeMap<String, u64>,
    code: &'a str,
    count: u64,
) -> &'a str {
    // A workflow's own codes never crowd out those that mean a bug.
    let has_room = aborted.len() < CODES_MAX || FAILURE_CODES.contains(&code);
    let code = if has_room || aborted.contains_key(code) { code } else { OTHER_CODES };
    match aborted.get_mut(code) {
        Some(sum) => *sum = sum.saturating_add(count),
        None => drop(aborted.insert(code.to_owned(), count)),
    }
    code
}

/// The newest of each kind, newest first.
pub(crate) fn keep_latest(mut aborts: Vec<LatestAbort>) -> Vec<LatestAbort> {
    aborts.sort_by_key(|abort| Reverse(abort.unix_ms));
    let mut kinds = BTreeSet::new();
    let is_first = |abort: &LatestAbort| kinds.insert((abort.workflow.clone(), abort.code.clone()));
    aborts.into_iter().filter(is_first).take(LATEST_ABORTS_MAX).collect()
}

fn clip(text: &str, bytes_max: usize) -> &str {
    &text[..text.floor_char_boundary(bytes_max)]
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::request::Operation;

    use super::*;

    fn slot(tally: &Tally, workflow: &str) -> WorkflowSlot {
        tally.slot_of(
            &Operation::Run { workflow: workflow.into(), arguments: "0".into(), id: None }.into(),
        )
    }

    fn abort(code: &str) -> Answer {
        let outcome = Outcome::Aborted { code: code.into(), message: "€".repeat(1000) };
        Answer::Decided { outcome, replayed: false }
    }

    #[test]
    fn made_up_names_and_codes_take_no_room_and_hide_no_exception() {
        let mut tally = Tally::default();
        tally.follow(&["pay".into()]);
        for number in 0..1000 {
            tally.count(slot(&tally, &number.to_string()), &abort("ignored"));
            tally.count(slot(&tally, "pay"), &abort(&number.to_string()));
        }
        tally.count(slot(&tally, "pay"), &abort("exception"));

        let [WorkflowCounts { aborted, .. }] = &tally.counts()[..] else { panic!() };
        assert_eq!((aborted.len(), aborted.values().sum()), (CODES_MAX + 2, 1001_u64));
        assert_eq!(aborted["exception"], 1);
        assert!(tally.latest_aborts().iter().all(|it| it.message.len() <= MESSAGE_BYTES_MAX));
    }

    #[test]
    fn a_deploy_keeps_what_stays_and_a_late_answer_is_not_counted_for_a_newcomer() {
        let mut tally = Tally::default();
        tally.follow(&["stays".into(), "goes".into()]);
        let slots = ["stays", "goes"].map(|name| slot(&tally, name));
        tally.count(slots[0], &abort("no"));
        tally.follow(&["stays".into(), "comes".into()]);
        slots.into_iter().for_each(|slot| tally.count(slot, &abort("no")));

        let counts = tally.counts();
        let aborts = counts.iter().map(|it| (it.name.as_str(), it.aborted.values().sum::<u64>()));
        assert_eq!(BTreeMap::from_iter(aborts), BTreeMap::from([("stays", 2), ("comes", 0)]));
    }
}
