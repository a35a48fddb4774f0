//! The status, laid out for people.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use leaseflow_client::Status;
use leaseflow_protocol::roster::Member;
use leaseflow_store::{NodeStatus, Phase};

use super::Report;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if let Some(worker) = &self.worker {
            write_workers(out, worker)?;
        }
        if !self.stores.is_empty() {
            writeln!(out, "Store nodes")?;
        }
        for store in &self.stores {
            let state = store.status.as_ref().map_or("does not answer".to_owned(), store_state);
            writeln!(out, "  {:<12} {:<24} {state}", store.name, store.address)?;
        }

        let statuses = self.stores.iter().filter_map(|store| store.status.as_ref());
        let groups = statuses.flat_map(|status| &status.groups);
        let advice: BTreeSet<_> = groups.filter_map(|group| group.advice.as_ref()).collect();
        for advice in advice {
            writeln!(out, "\nThe store says: {advice}.")?;
        }
        if !self.awaiting.is_empty() {
            writeln!(out, "\nThe store is waiting for {}.", self.awaiting.join(" and "))?;
            writeln!(out, "To give up on a node's data, see: leaseflow go-on-without --help")?;
        }
        Ok(())
    }
}

fn write_workers(out: &mut Formatter<'_>, status: &Status) -> fmt::Result {
    match status.serving.0 {
        0 => writeln!(out, "Nothing is deployed.\n")?,
        number => writeln!(out, "Deployment {number}: {}\n", status.workflows.join(", "))?,
    }
    let readiness = if status.ready { "ready" } else { "not ready" };
    writeln!(out, "Workers, as last seen by {}, which is {readiness}", status.name)?;
    let mut members: Vec<&Member> = status.view.members.iter().collect();
    // Shorter first, so that worker-2 comes before worker-10.
    members.sort_by_key(|member| (member.profile.name.len(), &member.profile.name));
    for member in members {
        let state = match member.verdict {
            Some(verdict) => format!("{verdict:?}, being recovered").to_lowercase(),
            None => "live".to_owned(),
        };
        writeln!(out, "  {:<12} {:<24} {state}", member.profile.name, member.profile.url)?;
    }
    if !status.hot_keys.is_empty() {
        writeln!(out, "\nHot keys at {}", status.name)?;
    }
    for hot in &status.hot_keys {
        writeln!(out, "  {:>8.0}/s  {}", hot.uses_per_second, hot.key.escape_debug())?;
    }
    writeln!(out)
}

fn store_state(status: &NodeStatus) -> String {
    let groups = status.groups.iter();
    let in_phase = |phase| groups.clone().filter(|group| group.phase == phase).count();
    let led_by = |leader| groups.clone().filter(|group| group.leader == leader).count();
    let (state, count) = match &status.fault {
        Some(fault) => return format!("stopped: {fault}"),
        None if status.groups.is_empty() => return "starting".to_owned(),
        None if status.is_ready() => ("ready, leads", led_by(Some(status.index))),
        None if in_phase(Phase::Waiting) > 0 => ("waiting in", in_phase(Phase::Waiting)),
        None if in_phase(Phase::CatchingUp) > 0 => ("catching up in", in_phase(Phase::CatchingUp)),
        None => ("has no leader in", led_by(None)),
    };
    format!("{state} {count} of {} groups", status.groups.len())
}
