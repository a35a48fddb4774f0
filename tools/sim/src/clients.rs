//! The habits of one seed's clients, and the calls that they still await.

use std::collections::{BTreeMap, BTreeSet};

use crate::dice::Dice;
use crate::history::Call;
use crate::workload::Workload;

pub(crate) struct Clients {
    pub(crate) workload: Workload,
    /// While this holds, overload is the only excuse for a request with no outcome.
    pub(crate) expect_service: bool,
    /// The chance that a request goes to the worker now in favour, which draws hot keys to it.
    pub(crate) favouritism: f64,
    /// The chance of each trick with an id.
    pub(crate) mischief: f64,
    pub(crate) impatience: f64,
    /// The length of the id window, once there is one.
    pub(crate) id_window_ms: Option<u64>,
    /// How many calls have had a real answer, and so will not be made again.
    pub(crate) ended: u64,
    /// The calls that await an answer, with their workers and when they were sent.
    pub(crate) open: BTreeMap<usize, (usize, u64)>,
    /// The requests that are sent until they get a real answer, and how often each has failed.
    pub(crate) owed: BTreeMap<usize, u32>,
    /// How many events on the agenda will send something.
    pub(crate) planned: usize,
}

impl Clients {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            workload: Workload::draw(dice),
            expect_service: false,
            favouritism: dice.pick(&[0.0, 0.0, 0.8, 0.95]),
            mischief: dice.pick(&[0.0, 0.03, 0.2]),
            impatience: dice.pick(&[0.0, 0.1, 0.5]),
            id_window_ms: None,
            ended: 0,
            open: BTreeMap::new(),
            owed: BTreeMap::new(),
            planned: 0,
        }
    }

    pub(crate) fn are_done(&self) -> bool {
        self.open.is_empty() && self.planned == 0
    }

    /// The requests that still lack an answer.
    pub(crate) fn waiting(&self, calls: &[Call]) -> BTreeSet<usize> {
        self.open.keys().map(|call| calls[*call].request).chain(self.owed.keys().copied()).collect()
    }
}
