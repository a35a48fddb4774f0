//! Reconnaissance runs, as in Calvin: finding the keys of a whole chain of workflows at once.
//!
//! Some workflows take the next number from one key, a *sequence*, and name another after it, such
//! as `order/17`. If each found its key only by missing, all that wait would want the same one, and
//! they would finish one for each claim. So from the first that misses, the rest of the chain runs
//! in order on copies, with a guess for each missing value. Each then knows a key of its own, and
//! all are claimed together.
//!
//! Such a run gives nothing but keys to gather. If it guessed wrong, the real run misses again.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::workflow::Runner;

use super::perform::perform;
use super::run::{Run, RunEnd};
use crate::health::Outage;
use crate::layers::counters::Counters;
use crate::transaction::{Cell, SequenceHint, Transaction};

pub(super) fn sequence_among<'a>(cells: &'a [Cell], indexes: &[usize]) -> Option<&'a SequenceHint> {
    indexes.iter().find_map(|index| cells[*index].sequence_hint.as_deref())
}

/// The runs that wait for the first one on a sequence that missed, with the cells of each.
pub(super) type Chain<'a> = Vec<(&'a mut Run, Vec<usize>)>;

/// A run that turns out to miss nothing is left as it was.
pub(super) fn reconnoitre(
    chain: Chain<'_>,
    cells: &[Cell],
    setting: (Tenure, &View),
    outage: &Outage,
    runner: &mut dyn Runner,
    mut goes_on: impl FnMut() -> bool,
) {
    let mut copies = cells.to_vec();
    for (place, (run, indexes)) in chain.into_iter().enumerate() {
        if place > 0 && !goes_on() {
            return;
        }
        let sequence_hint = sequence_among(cells, &indexes);
        let mut transaction = Transaction::new(&mut copies, &indexes);
        transaction.speculate(true, sequence_hint);
        transaction.place_in(outage, runner.store_time());
        let counters = Counters::new(run.escrow_owner, None);
        let answer = perform(&run.submission, setting, &counters, &mut transaction, runner);
        if transaction.fault == Some(Fault::Limit) {
            // A wrong guess may be what made it endless.
            return;
        }
        if transaction.has_missed() {
            let wants = transaction.wants();
            let takes_a_number = answer.is_ok() && transaction.writes_a_sequence();
            run.end =
                if takes_a_number { RunEnd::Reconnoitred(wants) } else { RunEnd::Missed(wants) };
        }
        if answer.is_ok() {
            transaction.commit();
        }
    }
}
