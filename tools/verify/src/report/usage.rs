//! How much of each feature a run used, and which it should have used and did not.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use clap::ValueEnum;

use crate::Feature;

/// The counts of one run.
#[derive(Default)]
pub struct Usage {
    pub(super) demanded: Vec<Feature>,
    in_all: BTreeMap<Feature, u64>,
    /// `None` unless an upgrade was finalized.
    before_upgrade: Option<BTreeMap<Feature, u64>>,
}

impl Usage {
    pub(super) fn observe(&mut self, so_far: BTreeMap<Feature, u64>) {
        self.in_all = so_far;
    }

    pub(super) fn observe_upgrade(&mut self, so_far: BTreeMap<Feature, u64>) {
        self.before_upgrade = Some(so_far);
    }

    /// Over the whole run.
    pub fn count(&self, feature: Feature) -> u64 {
        self.in_all.get(&feature).copied().unwrap_or(0)
    }

    fn count_at_newest_version(&self, feature: Feature) -> u64 {
        let before = self.before_upgrade.as_ref().and_then(|counts| counts.get(&feature));
        self.count(feature).saturating_sub(before.copied().unwrap_or(0))
    }

    /// Those that the run had to use at the newest cluster version, and did not.
    pub fn unused(&self) -> Vec<Feature> {
        self.demanded.iter().copied().filter(|it| self.count_at_newest_version(*it) == 0).collect()
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let has_upgraded = self.before_upgrade.is_some();
        let columns = if has_upgraded { ", in all and since the upgrade" } else { "" };
        writeln!(out, "\nFeatures used{columns}")?;
        for &feature in Feature::value_variants() {
            write!(out, "{:10}", self.count(feature))?;
            if has_upgraded {
                write!(out, "{:10}", self.count_at_newest_version(feature))?;
            }
            let is_unused = self.unused().contains(&feature);
            writeln!(
                out,
                "  {feature}{}",
                if is_unused { ": UNUSED, which fails a full run" } else { "" }
            )?;
        }
        Ok(())
    }
}
