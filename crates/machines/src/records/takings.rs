//! What each tenure's latest claims gave it, by which its premises are judged.
//!
//! A premise that is met stays so for ever. One that is unmet when its tenure is closed
//! stays so too, even past retirement. So however many recover a tenure, and however
//! slowly, they all find that its journal ends at the same entry.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::forecast::{ClaimNumber, Premise};
use serde::{Deserialize, Serialize};

/// Far more keys than a worker has in flight to one shard.
const UNVOUCHED_KEYS_MAX: usize = 1 << 18;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Takings {
    /// Of the tenures that are not retired.
    accounts: BTreeMap<Tenure, Account>,
    /// What closing found unmet. It takes a crash on top of a failover to add any.
    unmet: BTreeMap<Tenure, BTreeSet<Premise>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account {
    vouched: ClaimNumber,
    /// By the claims after `vouched`.
    taken: Vec<Premise>,
    is_closed: bool,
}

impl Account {
    fn admits_claims(&self) -> bool {
        !self.is_closed && self.taken.len() < UNVOUCHED_KEYS_MAX
    }

    pub(crate) fn vouch(&mut self, vouched: ClaimNumber) {
        if vouched > self.vouched {
            self.vouched = vouched;
            self.taken.retain(|premise| premise.claim > vouched);
        }
    }

    pub(crate) fn record(&mut self, taken: impl Iterator<Item = Premise>) {
        self.taken.extend(taken.filter(|premise| premise.claim > self.vouched));
    }
}

impl Takings {
    pub(crate) fn admits_claims(&self, tenure: Tenure) -> bool {
        self.accounts.get(&tenure).is_none_or(Account::admits_claims)
    }

    /// For a tenure that is not retired.
    pub(crate) fn account(&mut self, tenure: Tenure) -> &mut Account {
        self.accounts.entry(tenure).or_default()
    }

    /// Those of `premises` that are unmet, for a tenure that is not retired.
    pub(crate) fn audit(
        &mut self,
        tenure: Tenure,
        premises: &[Premise],
        closes: bool,
    ) -> Vec<Premise> {
        let account = self.account(tenure);
        account.is_closed |= closes;
        let taken: BTreeSet<&Premise> = account.taken.iter().collect();
        let is_met =
            |premise: &Premise| premise.claim <= account.vouched || taken.contains(premise);
        let unmet: Vec<Premise> =
            premises.iter().filter(|premise| !is_met(premise)).cloned().collect();
        if closes && !unmet.is_empty() {
            self.unmet.entry(tenure).or_default().extend(unmet.iter().cloned());
        }
        unmet
    }

    /// The same for one that is. Whoever retired it had every doubtful premise audited first.
    pub(crate) fn audit_retired(&self, tenure: Tenure, premises: &[Premise]) -> Vec<Premise> {
        let Some(unmet) = self.unmet.get(&tenure) else { return Vec::new() };
        premises.iter().filter(|premise| unmet.contains(premise)).cloned().collect()
    }

    /// Adds all that another part of the shard knows, so that a premise is judged the same
    /// wherever its key has gone.
    pub(crate) fn inherit(&mut self, former: &Self, is_retired: impl Fn(Tenure) -> bool) {
        for (tenure, theirs) in &former.accounts {
            let account = self.account(*tenure);
            account.is_closed |= theirs.is_closed;
            account.vouch(theirs.vouched);
            account.record(theirs.taken.iter().cloned());
            account.taken.sort_unstable();
            account.taken.dedup();
        }
        self.accounts.retain(|tenure, _| !is_retired(*tenure));
        for (tenure, unmet) in &former.unmet {
            self.unmet.entry(*tenure).or_default().extend(unmet.iter().cloned());
        }
    }

    pub(crate) fn retire(&mut self, tenure: Tenure) {
        self.accounts.remove(&tenure);
    }
}
