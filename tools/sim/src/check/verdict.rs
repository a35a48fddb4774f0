//! Turning what the judge finds into the simulator's verdict.

use leaseflow_judge::{Anomaly, Findings};

use crate::violation::{Checked, Property, Violation};

/// Fails with the first of the findings, if there is any.
pub(crate) fn verdict(findings: &Findings) -> Checked {
    let Some((anomaly, finding)) = findings.0.first_key_value() else { return Ok(()) };
    Err(violation(*anomaly, &finding.examples[0].explanation))
}

/// A seed stops at one violation, so this names only the promise that is most plainly broken.
pub(super) fn violation(anomaly: Anomaly, explanation: &str) -> Violation {
    use Anomaly::*;
    let property = match anomaly {
        LostWrite | WrongBooks => Property::Durability,
        Cycle | DirtyRead | ForgottenOutcome | Garbage | Miscount | Outlived | Unbalanced => {
            Property::StrictSerializability
        }
        Fork => Property::Fencing,
        ChangedOutcome | Duplicate | MistakenIdentity => Property::ExactlyOnce,
        AbortedRead | RefusedWithId => Property::NoEffects,
        NoFinalAnswer => Property::Progress,
    };
    Violation { property, evidence: format!("{anomaly:?}: {explanation}") }
}
