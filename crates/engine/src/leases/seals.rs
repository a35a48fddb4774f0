//! Finding out that an ended sharer is fenced, without waiting for its retirement.
//!
//! That takes every record group, and one may be out. But a sharer is harmless as soon as its journal
//! is sealed (rule 2). So a holder that is kept waiting seals it, as a recovery would.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::{Reply, Unavailable};

#[derive(Default)]
pub(crate) struct Seals(BTreeMap<Tenure, Seal>);

#[derive(PartialEq)]
enum Seal {
    Wanted,
    Sent,
    Confirmed,
}

impl Seals {
    /// Only for a tenure that has ended.
    pub(super) fn want(&mut self, tenure: Tenure) {
        self.0.entry(tenure).or_insert(Seal::Wanted);
    }

    pub(super) fn is_confirmed(&self, tenure: Tenure) -> bool {
        self.0.get(&tenure) == Some(&Seal::Confirmed)
    }

    /// The next journal to seal.
    pub(crate) fn poll(&mut self) -> Option<Tenure> {
        let (tenure, seal) = self.0.iter_mut().find(|(_, seal)| **seal == Seal::Wanted)?;
        *seal = Seal::Sent;
        Some(*tenure)
    }

    /// After a failure, it is sealed again only if that is wanted again.
    pub(crate) fn handle_reply(&mut self, tenure: Tenure, reply: Result<Reply, Unavailable>) {
        if let Ok(Reply::Journal { sealed: true, .. }) = reply {
            self.0.insert(tenure, Seal::Confirmed);
        } else if !self.is_confirmed(tenure) {
            self.0.remove(&tenure);
        }
    }

    pub(crate) fn handle_view(&mut self, view: &View) {
        self.0.retain(|tenure, _| !view.is_retired(*tenure));
    }
}
