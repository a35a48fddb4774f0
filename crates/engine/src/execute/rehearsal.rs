//! Finding the keys of a whole chain of runs at once.
//!
//! Some workflows take the next number from one key, a *sequence*, and name another after it.
//! If each found its key only by missing, all that wait would want the same one, and
//! they would finish one for each claim. So from the first that misses, the rest of the chain
//! is *rehearsed*: run in order on copies of the cells, with a guess for each key that they
//! miss. Each then knows a key of its own, and all are claimed together.
//!
//! A rehearsal gives nothing but keys to gather. If it guessed wrong, the real run misses again.

use leaseflow_protocol::workflow::Runner;
use leaseflow_protocol::{IdWindow, Key, Value};

use super::{Cell, Run, RunEnd, Transaction, passed_a_limit, perform};

/// What is known of a key after whose value workflows name others: one of those, and what it
/// held before it was used.
#[derive(Debug)]
pub(crate) struct Numbering {
    pub(super) key: Key,
    pub(super) value: Option<Value>,
}

impl Numbering {
    /// The next item of a queue is much like the last. The next order is absent, and so is
    /// a key of some other kind.
    pub(super) fn guess(&self, name: &str) -> Option<Value> {
        let [one, other] =
            [self.key.name(), name].map(|name| name.bytes().filter(|it| !it.is_ascii_digit()));
        self.value.clone().filter(|_| one.eq(other))
    }
}

pub(super) fn numbering_among<'a>(cells: &'a [Cell], indexes: &[usize]) -> Option<&'a Numbering> {
    indexes.iter().find_map(|index| cells[*index].numbering.as_deref())
}

/// The runs that wait for the first one on a sequence that missed, with the cells of each.
pub(super) type Chain<'a> = Vec<(&'a mut Run, Vec<usize>)>;

/// A run that turns out to miss nothing is left as it was.
pub(super) fn rehearse(
    chain: Chain<'_>,
    cells: &[Cell],
    window: IdWindow,
    runner: &mut dyn Runner,
) {
    let mut copies = cells.to_vec();
    for (run, indexes) in chain {
        let numbering = numbering_among(cells, &indexes);
        let mut transaction =
            Transaction::new(&mut copies, &indexes, run.guest).guessing(numbering);
        let answer = perform(&run.submission, window, &mut transaction, runner);
        if answer.as_ref().is_ok_and(passed_a_limit) {
            // A wrong guess may be what made it endless.
            return;
        }
        if transaction.has_missed() {
            let wants = transaction.wants();
            let takes_a_number = answer.is_ok() && transaction.writes_a_sequence();
            run.end = if takes_a_number { RunEnd::Rehearsed(wants) } else { RunEnd::Missed(wants) };
        }
        if answer.is_ok() {
            transaction.commit();
        }
    }
}
