//! A write is seen only if its job could commit, and only once.

use crate::anomaly::Anomaly;
use crate::job::Fate;

/// What is wrong, if anything, when a job's write has been seen. The words go after "which".
///
/// `fate` is `None` if no such job ran to its end. `is_repeat` says that the write is not from
/// the one run by which the job, or its id, took effect.
pub fn fault_of_write(fate: Option<Fate>, is_repeat: bool) -> Option<(Anomaly, &'static str)> {
    match fate {
        None => Some((Anomaly::Garbage, "was never sent, or never ran to its end")),
        Some(Fate::NoEffects) => Some((Anomaly::AbortedRead, "was to have no effects")),
        Some(_) if is_repeat => Some((Anomaly::Duplicate, "took effect more than once")),
        Some(_) => None,
    }
}
