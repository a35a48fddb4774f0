//! Sending a request again while it is still unanswered, since one that stalls holds up every cut.
//!
//! A request is late after four times the usual time for its size. A second copy then races it, and that
//! of a read is itself replaced at intervals that double. The first is never given up here, so a link that
//! has only become slow carries at most two, and the first's time then raises what is usual.

use std::sync::Mutex;
use std::time::Duration;

use leaseflow_protocol::time::TICK_MS;
use tokio::time::{Instant, sleep_until, timeout_at};

const USUAL_TIMES_UNTIL_LATE: u32 = 4;
/// A shorter wait costs the archive less than a cut.
const PATIENCE_MIN: Duration = Duration::from_millis(TICK_MS);
/// The smallest requests are of up to this size, and each further class is four times as large.
const SMALL_BYTES: usize = 64 << 10;
const CLASSES: usize = 8;
/// For the smallest, until any request has been answered.
const FIRST_GUESS: Duration = Duration::from_secs(1);

/// What becomes of a second copy that is late too.
#[derive(Clone, Copy)]
pub(crate) enum LateCopy {
    Replaced,
    Awaited,
}

/// How long one kind of request has lately taken, for each class of size.
#[derive(Debug, Default)]
pub(crate) struct UsualTimes(Mutex<[Option<Duration>; CLASSES]>);

fn class_of(bytes: usize) -> usize {
    (0..CLASSES).find(|class| bytes <= SMALL_BYTES << (2 * class)).unwrap_or(CLASSES - 1)
}

impl UsualTimes {
    /// A size that is new takes no longer than a larger one, or than a smaller one in proportion.
    fn of(&self, class: usize) -> Duration {
        let times = *self.0.lock().expect("a panic stops the process");
        let scaled = |time: Duration, other| time * (1 << (2 * class.saturating_sub(other)));
        let bounds = (0..CLASSES).filter_map(|other| Some(scaled(times[other]?, other)));
        times[class].or(bounds.min()).unwrap_or(scaled(FIRST_GUESS, 0))
    }

    fn note(&self, class: usize, took: Duration) {
        let usual = &mut self.0.lock().expect("a panic stops the process")[class];
        *usual = Some(usual.map_or(took, |usual| (3 * usual + took) / 4));
    }

    /// Gives the first copy's outcome, or an earlier success of another. The future of a copy that loses
    /// is dropped, but the server may carry it out even so, and much later.
    pub(crate) async fn hedge<T, E, Request: Future<Output = Result<T, E>>>(
        &self,
        bytes: usize,
        late_copy: LateCopy,
        send: impl Fn() -> Request,
    ) -> Result<T, E> {
        let class = class_of(bytes);
        let timed = || {
            let (began, request) = (Instant::now(), send());
            async move { request.await.inspect(|_| self.note(class, began.elapsed())) }
        };
        let mut patience = PATIENCE_MIN.max(self.of(class) * USUAL_TIMES_UNTIL_LATE);
        let copies = async {
            let mut due = Instant::now() + patience;
            loop {
                sleep_until(due).await;
                patience *= 2;
                due = Instant::now() + patience;
                let outcome = match late_copy {
                    LateCopy::Replaced => timeout_at(due, timed()).await.ok(),
                    LateCopy::Awaited => Some(timed().await),
                };
                if let Some(Ok(answer)) = outcome {
                    return answer;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = timed() => outcome,
            answer = copies => Ok(answer),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::sleep;

    use super::*;

    const NEVER: u64 = 1 << 30;

    /// Each copy takes the next of `takes_ms`, and fails if that is odd. Gives when each was sent.
    async fn race(times: &UsualTimes, bytes: usize, takes_ms: &[u64]) -> (Vec<u128>, Option<u64>) {
        let (began, sent) = (Instant::now(), RefCell::new(Vec::new()));
        let send = || {
            let takes_ms = takes_ms[sent.borrow().len()];
            sent.borrow_mut().push(began.elapsed().as_millis());
            async move {
                sleep(Duration::from_millis(takes_ms)).await;
                if takes_ms.is_multiple_of(2) { Ok(takes_ms) } else { Err(()) }
            }
        };
        let outcome = times.hedge(bytes, LateCopy::Replaced, send).await.ok();
        (sent.into_inner(), outcome)
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_stalls_is_sent_again_at_intervals_that_double() {
        let times = UsualTimes::default();
        assert_eq!(race(&times, 100, &[20]).await, (vec![0], Some(20)));
        assert_eq!(race(&times, 100, &[NEVER, 20]).await, (vec![0, 500], Some(20)));
        let stalls = race(&times, 100, &[NEVER, NEVER, 1, 20]).await;
        assert_eq!(stalls, (vec![0, 500, 1500, 3500], Some(20)));
        assert_eq!(race(&times, 100, &[21]).await, (vec![0], None));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slower_server_or_a_larger_object_is_given_more_time() {
        let times = UsualTimes::default();
        race(&times, 100, &[100]).await;
        assert_eq!(race(&times, 1 << 20, &[6000]).await, (vec![0], Some(6000)));
        assert_eq!(race(&times, 100, &[3000; 3]).await, (vec![0, 500, 1500], Some(3000)));
        assert_eq!(race(&times, 100, &[3000]).await, (vec![0], Some(3000)));
    }
}
