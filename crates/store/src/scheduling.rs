//! Long work yields as it goes, so that the [prompt](leaseflow_net::scheduling) threads that
//! commits wait for need not wait for a tick.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

const YIELD_INTERVAL: Duration = Duration::from_micros(150);
/// On a full machine each yield gives a whole slice away. So a thread then works for this many times
/// as long as it lost, and keeps most of its share.
const WORK_PER_LOSS: u32 = 4;
const STEPS_PER_LOOK: usize = 128;

thread_local! {
    static NEXT_YIELD: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Call it often in long work that no commit waits for, with no lock held.
pub fn give_way() {
    let began = Instant::now();
    if NEXT_YIELD.get().is_none_or(|due| began >= due) {
        thread::yield_now();
        let lost = began.elapsed();
        NEXT_YIELD.set(Some(began + lost + YIELD_INTERVAL.max(lost * WORK_PER_LOSS)));
    }
}

/// For work whose steps take about as long as reading the clock.
#[derive(Default)]
pub struct SmallSteps(usize);

impl SmallSteps {
    #[inline]
    pub fn give_way(&mut self) {
        self.0 += 1;
        if self.0.is_multiple_of(STEPS_PER_LOOK) {
            give_way();
        }
    }
}

/// The same items, each a [small step](SmallSteps).
pub fn giving_way<T>(items: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
    let mut steps = SmallSteps::default();
    items.into_iter().inspect(move |_| steps.give_way())
}
