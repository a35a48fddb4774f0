//! A congestion window for the batches of an import or a restore.
//!
//! Batches in flight share every link on their way, and each must commit within the timeout. On a
//! slow link, too many would all run out of time together. So the bytes in flight start at one
//! batch, double while batches are quick, and halve at each that is not, as in TCP's slow start.
//!
//! A link that slows abruptly finds the window too wide. Batches that run out of time then, while
//! others get through, wait for room in the narrower one. If none gets through, each is sent again
//! by itself, as after TCP's retransmission timeout. One that fails even so ends them all.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use leaseflow_client::{Code, Error, Problem, Value};
use leaseflow_protocol::limits::IMPORT_BYTES_MAX;
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::Instant;

/// A batch is quick within this share of its timeout. That leaves room for the window's last
/// doubling, and for a retry.
const QUICK_SHARE: u32 = 12;
/// Batches that were crowded out are given time to drain at 1 Mbit/s.
const DRAINED_BYTES_PER_MS: usize = 125;

pub(crate) struct Window {
    quick: Duration,
    /// First come, first served.
    line: Mutex<()>,
    bytes: watch::Sender<Bytes>,
    /// How many batches have got through, but not quickly.
    slow_count: Cell<u64>,
    /// How many have been let in beside another.
    crowded_count: Cell<u64>,
    /// Until then, those that were crowded out may still be on their way from the workers to the
    /// store, and hold up even a batch that is sent by itself.
    drained: Cell<Instant>,
    /// Why a batch was given up on.
    failure: OnceCell<Problem>,
}

struct Bytes {
    in_flight: usize,
    allowed: usize,
}

/// One batch's room in the window. Drop it when the batch has ended.
struct Room<'a> {
    window: &'a Window,
    bytes: usize,
    began: Instant,
    /// The window's, before this batch was let in.
    crowded_count: u64,
    /// It keeps the others out.
    _line: Option<MutexGuard<'a, ()>>,
}

impl Window {
    pub(crate) fn new(timeout: Duration) -> Self {
        let bytes = watch::Sender::new(Bytes { in_flight: 0, allowed: IMPORT_BYTES_MAX });
        let quick = timeout / QUICK_SHARE;
        let (line, slow_count, crowded_count, failure) = Default::default();
        let drained = Cell::new(Instant::now());
        Self { quick, line, bytes, slow_count, crowded_count, drained, failure }
    }

    /// Makes `attempt` when there is room for `pairs`, and again if others crowded it out. So it
    /// must be safe to repeat.
    pub(crate) async fn send<T>(
        &self,
        pairs: &[(String, Value)],
        attempt: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.send_bytes(pairs.iter().map(|(name, value)| name.len() + value.len()).sum(), attempt)
            .await
    }

    /// The same, for a batch of this size.
    pub(crate) async fn send_bytes<T>(
        &self,
        bytes: usize,
        mut attempt: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut is_alone = false;
        loop {
            let room = self.room_for(bytes, is_alone).await;
            if let Some(problem) = self.failure.get() {
                return Err(Error::Unknown(problem.clone()));
            }
            let slow_count = self.slow_count.get();
            let sent = attempt().await;
            let problem = match &sent {
                Err(Error::Unknown(problem)) => problem,
                // A batch of a restore has no id, so it is refused if no copy of it has run.
                Err(Error::Refused(problem)) if is_slow(problem) => problem,
                Ok(_) if !room.is_quick() => {
                    self.slow_count.update(|count| count + 1);
                    return sent;
                }
                _ => return sent,
            };
            is_alone = self.slow_count.get() == slow_count;
            if self.crowded_count.get() > room.crowded_count {
                let draining = Duration::from_millis((room.bytes / DRAINED_BYTES_PER_MS) as u64);
                self.drained.update(|drained| drained.max(Instant::now()) + draining);
            } else if !is_slow(problem) || Instant::now() >= self.drained.get() {
                self.failure.get_or_init(|| problem.clone());
                return sent;
            }
        }
    }

    async fn room_for(&self, bytes: usize, is_alone: bool) -> Room<'_> {
        let first = self.line.lock().await;
        let fits =
            |now: &Bytes| now.in_flight == 0 || !is_alone && now.in_flight + bytes <= now.allowed;
        self.bytes.subscribe().wait_for(fits).await.expect("the window has the sender");
        let crowded_count = self.crowded_count.get();
        self.crowded_count.set(crowded_count + u64::from(self.bytes.borrow().in_flight > 0));
        self.bytes.send_modify(|now| now.in_flight += bytes);
        let _line = is_alone.then_some(first);
        Room { window: self, bytes, began: Instant::now(), crowded_count, _line }
    }
}

fn is_slow(problem: &Problem) -> bool {
    matches!(problem.code, Code::Timeout | Code::Overloaded)
}

impl Room<'_> {
    fn is_quick(&self) -> bool {
        self.began.elapsed() <= self.window.quick
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        let was_quick = self.is_quick();
        self.window.bytes.send_modify(|now| {
            if !was_quick {
                now.allowed = IMPORT_BYTES_MAX.max(now.allowed / 2);
            } else if now.allowed < 2 * now.in_flight + IMPORT_BYTES_MAX {
                // A window that is far from full has not been shown to be safe.
                now.allowed += self.bytes;
            }
            now.in_flight -= self.bytes;
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tokio::time::{sleep, timeout};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// The longest that any of 240 batches took, and all of them. They cross a link in turn.
    async fn load(crossing: Duration, round_trip: Duration) -> (Duration, Duration) {
        let (window, link, began) = (Window::new(TIMEOUT), Mutex::new(()), Instant::now());
        let batch = [(String::new(), Value::from(vec![0; IMPORT_BYTES_MAX]))];
        let send = async |_| {
            let room = window.room_for(batch[0].1.len(), false).await;
            let turn = link.lock().await;
            sleep(crossing).await;
            drop(turn);
            sleep(round_trip).await;
            room.began.elapsed()
        };
        let times: Vec<_> = stream::iter(0..240).map(send).buffer_unordered(24).collect().await;
        (times.into_iter().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn no_batch_runs_out_of_time_behind_others_on_a_slow_link() {
        for crossing_ms in [300, 2000, 9000] {
            let (longest, _) = load(Duration::from_millis(crossing_ms), Duration::ZERO).await;
            assert!(longest < TIMEOUT / 3, "{longest:?}");
        }
    }

    /// How many of 240 batches are given up on, if each from the hundredth takes `crossing`.
    async fn failures_once_slowed(crossing: Duration) -> usize {
        let (window, link) = (Window::new(TIMEOUT), Mutex::new(()));
        let batch = [(String::new(), Value::from(vec![0; IMPORT_BYTES_MAX]))];
        let cross = async |number| {
            let _turn = link.lock().await;
            sleep(if number < 100 { Duration::from_millis(20) } else { crossing }).await;
        };
        let late = |_| Error::Unknown(Problem::new(Code::Timeout, "too late"));
        let send = async |number| {
            window.send(&batch, async || timeout(TIMEOUT, cross(number)).await.map_err(late)).await
        };
        let sent: Vec<_> = stream::iter(0..240).map(send).buffer_unordered(24).collect().await;
        sent.iter().filter(|sent| sent.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_slows_abruptly_fails_no_batch_but_one_that_stops_does() {
        assert_eq!(failures_once_slowed(Duration::from_secs(4)).await, 0);
        assert_eq!(failures_once_slowed(TIMEOUT * 2).await, 140);
    }

    /// Sends 240 batches of `bytes`. From the hundredth on, each try takes a whole timeout and ends
    /// with `code` if `fails`, given how many are in flight and the time since the first of them.
    /// Gives how many were given up on, and when the last one ended.
    async fn send_all(
        bytes: usize,
        code: Code,
        fails: impl Fn(usize, Duration) -> bool,
    ) -> (usize, Duration) {
        let (window, in_flight, slowed) = (Window::new(TIMEOUT), Cell::new(0), OnceCell::new());
        let batch = [(String::new(), Value::from(vec![0; bytes]))];
        let attempt = async |number| {
            in_flight.update(|count| count + 1);
            sleep(Duration::from_millis(20)).await;
            let has_failed =
                number >= 100 && fails(in_flight.get(), slowed.get_or_init(Instant::now).elapsed());
            sleep(if has_failed { TIMEOUT } else { TIMEOUT / 6 * u32::from(number >= 100) }).await;
            in_flight.update(|count| count - 1);
            let error = if number % 2 == 0 { Error::Unknown } else { Error::Refused };
            if has_failed { Err(error(Problem::new(code, "too late"))) } else { Ok(()) }
        };
        let send = async |number| window.send(&batch, async || attempt(number).await).await;
        let sent: Vec<_> = stream::iter(0..240).map(send).buffered(24).collect().await;
        (sent.iter().filter(|sent| sent.is_err()).count(), slowed.get().unwrap().elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn batches_that_crowd_each_other_out_so_that_none_gets_through_are_sent_by_themselves() {
        let (failures, _) = send_all(IMPORT_BYTES_MAX, Code::Timeout, |count, _| count > 1).await;
        assert_eq!(failures, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn batches_wait_for_workers_to_drain_those_that_were_crowded_out() {
        let is_draining = |_, since| since < 5 * TIMEOUT;
        for code in [Code::Timeout, Code::Overloaded] {
            assert_eq!(send_all(IMPORT_BYTES_MAX, code, is_draining).await.0, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue")]
    async fn batches_wait_for_workers_that_drain_very_slowly() {
        let is_draining = |_, since| since < 12 * TIMEOUT;
        let (failures, _) = send_all(IMPORT_BYTES_MAX, Code::Timeout, is_draining).await;
        assert_eq!(
            failures, 0,
            "known issue: a store that drains so slowly looks like a silent one"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_cluster_that_is_down_or_never_answers_is_given_up_on() {
        for (bytes, code, timeouts) in [
            (100, Code::Timeout, 3),
            (IMPORT_BYTES_MAX, Code::Unavailable, 3),
            (IMPORT_BYTES_MAX, Code::Timeout, 9),
        ] {
            let (failures, took) = send_all(bytes, code, |_, _| true).await;
            assert!(failures == 140 && took < timeouts * TIMEOUT, "{failures} in {took:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_is_soon_filled() {
        let (_, all) = load(Duration::ZERO, Duration::from_secs(1)).await;
        assert!(all < Duration::from_secs(20), "{all:?}, where a full window takes 10 s");
    }
}
