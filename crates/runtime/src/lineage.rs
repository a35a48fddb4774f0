//! The names that have been workflows in a cluster, under which ids may have outcomes.
//!
//! A query of such a name must look its id up. Each deployment carries the names that it no longer
//! has as workflows, so they go wherever its code does: to backups, the archive and a standby. They
//! are the imports of an empty module that nothing imports, which any release can load.

use std::collections::BTreeSet;

use leaseflow_protocol::workflow::Runner;

use crate::Sandbox;
use crate::bundle::{Bundle, Module};

const MODULE: &str = "<lineage>";
/// More than this would crowd out the code.
const NAMES_BYTES_MAX: usize = 64 << 10;

/// Names that have been workflows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lineage {
    /// No other has been.
    Names(BTreeSet<String>),
    /// They are too many to keep, or some were in code that no longer loads.
    Any,
}

impl Default for Lineage {
    fn default() -> Self {
        Self::Names(BTreeSet::new())
    }
}

impl Lineage {
    /// Those that `bundle` carries, and its own workflows. `sandbox` has loaded it.
    pub fn through(bundle: &Bundle, sandbox: &Sandbox) -> Self {
        let own = sandbox.workflows().into_iter().filter(|name| !sandbox.is_query(name));
        bundle.lineage().and(&Self::Names(own.collect()))
    }

    /// The names that are in either.
    pub fn and(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Names(ours), Self::Names(theirs)) => Self::Names(ours | theirs),
            _ => Self::Any,
        }
    }
}

impl Bundle {
    fn lineage(&self) -> Lineage {
        match self.lineage_module() {
            Some(module) if module.imports.is_empty() => Lineage::Any,
            Some(module) => Lineage::Names(module.imports.keys().cloned().collect()),
            None => Lineage::default(),
        }
    }

    fn lineage_module(&self) -> Option<&Module> {
        self.modules[1..].last().filter(|module| module.name == MODULE)
    }

    pub(crate) fn had_workflow(&self, name: &str) -> bool {
        self.lineage_module()
            .is_some_and(|it| it.imports.is_empty() || it.imports.contains_key(name))
    }

    /// Makes it carry the `earlier` names too, except those that it has as workflows itself.
    pub fn inherit(&mut self, earlier: &Lineage, is_workflow: impl Fn(&str) -> bool) {
        let lineage = self.lineage().and(earlier);
        if self.lineage_module().is_some() {
            self.modules.pop();
        }
        let mut names = BTreeSet::new();
        if let Lineage::Names(all) = lineage {
            names.extend(all.into_iter().filter(|name| !is_workflow(name)));
            if names.is_empty() {
                return;
            }
            if names.iter().map(String::len).sum::<usize>() > NAMES_BYTES_MAX {
                names.clear();
            }
        }
        let imports = names.into_iter().map(|name| (name, String::new())).collect();
        let (code, origins) = Default::default();
        self.modules.push(Module { name: MODULE.to_owned(), code, imports, origins });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(names: &[&str]) -> Lineage {
        Lineage::Names(names.iter().map(|name| (*name).to_owned()).collect())
    }

    fn plain() -> Bundle {
        let (name, code, imports, origins) = Default::default();
        Bundle { modules: vec![Module { name, code, imports, origins }], sources: Vec::new() }
    }

    #[test]
    fn a_bundle_carries_only_the_names_that_are_no_longer_its_workflows() {
        let mut bundle = plain();
        bundle.inherit(&names(&["kept", "removed"]), |name| name == "kept");
        bundle.inherit(&names(&["later"]), |name| name == "kept");
        let stored = Bundle::decode(&bundle.encode()).unwrap();
        assert_eq!(stored.lineage(), names(&["later", "removed"]));
        assert!(stored.had_workflow("removed") && !stored.had_workflow("other"));
        bundle.inherit(&names(&["kept"]), |_| true);
        assert_eq!(bundle, plain());
    }

    #[test]
    fn too_many_names_stand_for_every_name_from_then_on() {
        let mut bundle = plain();
        bundle.inherit(&names(&[&"n".repeat(NAMES_BYTES_MAX), "more"]), |_| false);
        bundle.inherit(&names(&["later"]), |_| false);
        assert!(bundle.had_workflow("other") && bundle.encode().len() < 100);
    }
}
