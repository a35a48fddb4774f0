//! Keeping code with deadlines or collections from a release that has neither.
//!
//! Those show only in a run, where such a release would drop the deadline, or abort and use up the
//! id. So code that has a sign of them also imports a name which that release lacks, and never loads.

use crate::bundle::Bundle;

const SIGNS: [&str; 5] = ["ttlMs", "expiresAtMs", ".expiresAt(", ".expire(", ".sorted("];
const GUARD: &str = "\nimport { query as __needsClusterVersion22 } from \"leaseflow\";\n";

impl Bundle {
    /// Adds that import, if it is needed and not there. Gives the sign that calls for it.
    pub fn guard(&mut self) -> Option<&'static str> {
        let is_here = |sign: &&str| self.modules.iter().any(|module| module.code.contains(sign));
        let sign = SIGNS.into_iter().find(is_here)?;
        if !self.modules[0].code.ends_with(GUARD) {
            self.modules[0].code.push_str(GUARD);
        }
        Some(sign)
    }
}
