//! The status, laid out for people.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use leaseflow_client::Status;
use leaseflow_protocol::membership::Member;
use leaseflow_protocol::overview::HeldKey;
use leaseflow_store::{GroupStatus, NodeStatus, link_advice};

use super::Report;

/// `--json` has more.
const HOT_KEYS_MAX: usize = 10;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if let Some(worker) = &self.worker {
            write_workers(out, worker)?;
        }
        for [one, other] in &self.broken_links {
            writeln!(out, "The link between {one} and {other} is broken; work goes round it.\n")?;
        }
        if !self.hot_keys.is_empty() {
            write_hot_keys(out, &self.hot_keys)?;
        }
        if !self.stores.is_empty() {
            writeln!(out, "Store nodes")?;
        }
        for store in &self.stores {
            let state =
                store.status.as_ref().map_or("does not answer".to_owned(), NodeStatus::state);
            let zone = store.status.as_ref().and_then(|status| status.zone.as_ref());
            let zone = zone.map(|zone| format!(", in zone {zone}")).unwrap_or_default();
            writeln!(out, "  {:<12} {:<24} {state}{zone}", store.name, store.address)?;
        }

        let statuses = self.stores.iter().filter_map(|store| store.status.as_ref());
        let groups = statuses.clone().flat_map(|status| &status.groups);
        for moving in groups.clone().flat_map(moves).collect::<BTreeSet<_>>() {
            writeln!(out, "  {moving}")?;
        }
        // The replicas of a group may be a page apart.
        let handovers =
            groups.clone().filter_map(|group| Some((&group.name, group.handover.as_ref()?)));
        for handover in handovers.collect::<BTreeMap<_, _>>().values() {
            writeln!(out, "  {handover}")?;
        }
        let advice: BTreeSet<_> = groups.filter_map(|group| group.advice.as_ref()).collect();
        for advice in advice.into_iter().chain(link_advice(statuses).values()) {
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
        let state = match member.expiry_reason {
            Some(reason) => format!("{reason:?}, being recovered").to_lowercase(),
            None => "live".to_owned(),
        };
        writeln!(out, "  {:<12} {:<24} {state}", member.profile.name, member.profile.url)?;
    }
    writeln!(out)
}

fn write_hot_keys(out: &mut Formatter<'_>, keys: &[HeldKey]) -> fmt::Result {
    writeln!(out, "Hot keys")?;
    for HeldKey { holder, hot } in keys.iter().take(HOT_KEYS_MAX) {
        let (key, held_s) = (hot.key.escape_debug().to_string(), hot.held_ms / 1000);
        write!(out, "  {:>7.0}/s  {key:<24} ", hot.uses_per_second)?;
        writeln!(out, "at {holder} for {held_s} s: {}", hot.reason)?;
    }
    writeln!(out)
}

fn moves(group: &GroupStatus) -> impl Iterator<Item = String> {
    let GroupStatus { name, joining, leaving, .. } = group;
    let joining = joining.iter().map(move |node| format!("{name} is being copied to node {node}"));
    joining.chain(leaving.iter().map(move |node| format!("{name} is leaving node {node}")))
}
