//! Costly work that many calls need done, though once will do for all that are waiting.

use std::ops::Range;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

const REST_PER_WORK: u32 = 7;
const REST_MAX: Duration = Duration::from_millis(500);
/// A call then does the work by itself.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// It holds when the work was last done.
#[derive(Default)]
pub(crate) struct SharedChore(Mutex<Option<Range<Instant>>>);

impl SharedChore {
    /// Returns once `work`, or another caller's, has been done from start to end since this call.
    pub(crate) async fn have_done<E>(
        &self,
        work: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let asked = Instant::now();
        let Ok(mut last) = timeout(STUCK_AFTER, self.0.lock()).await else { return work.await };
        if let Some(Range { start, end }) = *last {
            if start > asked {
                return Ok(());
            }
            sleep_until(end + REST_MAX.min((end - start) * REST_PER_WORK)).await;
        }
        let start = Instant::now();
        work.await.map(|()| *last = Some(start..Instant::now()))
    }
}

#[tokio::test]
async fn calls_that_come_during_the_work_share_the_next_round() {
    let (chore, rounds) = (SharedChore::default(), std::cell::Cell::new(0));
    let work = async || {
        rounds.update(|count| count + 1);
        tokio::time::sleep(Duration::from_millis(2)).await;
        tokio::task::yield_now().await;
        Ok::<(), ()>(())
    };
    futures::future::join_all((0..4).map(|_| chore.have_done(work()))).await;
    assert_eq!(rounds.get(), 2);
}
