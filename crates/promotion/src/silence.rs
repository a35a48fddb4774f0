//! For how long another cluster has shown no sign of life.
//!
//! Only time spent looking counts. So a pause of the watcher's, or an archive that hangs for both,
//! is not taken for the other's death.

/// A cluster that is silent for so long is taken for dead.
pub const SILENCE_MS_MAX: u64 = 4000;
/// The most that one look counts for.
const LOOK_MS_MAX: u64 = 1000;

/// Watches a sign that changes while its writer lives.
#[derive(Debug)]
pub struct Silence<Sign> {
    last: Option<(Sign, u64)>,
    silent_ms: u64,
    was_broken: bool,
}

impl<Sign> Default for Silence<Sign> {
    fn default() -> Self {
        Self { last: None, silent_ms: 0, was_broken: false }
    }
}

impl<Sign: PartialEq> Silence<Sign> {
    /// Takes what a look found, and gives for how long that has been so.
    pub fn observe(&mut self, now_ms: u64, sign: Sign) -> u64 {
        match &self.last {
            Some((last, then_ms)) if *last == sign => {
                self.silent_ms += (now_ms - then_ms).min(LOOK_MS_MAX);
            }
            last => (self.silent_ms, self.was_broken) = (0, last.is_some()),
        }
        self.last = Some((sign, now_ms));
        self.silent_ms
    }

    /// Whether the sign has ever changed.
    pub fn was_broken(&self) -> bool {
        self.was_broken
    }
}
