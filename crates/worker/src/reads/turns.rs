//! Keeping operators' reads from crowding commits out of the store, and off the links to it.
//!
//! Reads of one kind go one at a time, and past a burst they are paced by the bytes that they bring.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// A read that the store takes longer over no longer keeps the next waiting.
const TURN_MAX: Duration = Duration::from_secs(1);
const BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// So many seconds' worth may come at once.
const BURST: Duration = Duration::from_secs(1);
/// What a read is charged if its caller hangs up, since the store answers it all the same.
const ABANDONED_BYTES: usize = 1 << 20;

/// It holds when all the bytes so far will have been paid for.
pub(crate) struct Turns(Mutex<Instant>);

impl Default for Turns {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl Turns {
    pub(super) async fn take<T>(
        &self,
        read: impl Future<Output = T>,
        bytes: impl Fn(&T) -> usize,
    ) -> T {
        let cost = |bytes| Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let (mut paid_at, mut read) = (self.0.lock().await, pin!(read));
        if *paid_at > Instant::now() + BURST {
            sleep_until(*paid_at - BURST).await;
        }
        let began = Instant::now().max(*paid_at);
        *paid_at = began + cost(ABANDONED_BYTES);
        let Ok(reply) = timeout(TURN_MAX, &mut read).await else {
            drop(paid_at);
            return read.await;
        };
        *paid_at = began + cost(bytes(&reply));
        reply
    }
}

#[tokio::test]
async fn a_read_waits_until_those_before_it_are_within_a_burst_of_being_paid_for() {
    let (turns, began) = (Turns::default(), Instant::now());
    turns.take(async {}, |()| 20 << 20).await;
    assert!(turns.take(async { began.elapsed() }, |_| 0).await >= Duration::from_millis(250));
}
