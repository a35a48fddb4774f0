//! Costly work that many calls need done, though once will do for all that are waiting.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const REST_PER_EFFORT: u32 = 7;
const REST_MAX: Duration = Duration::from_secs(2);
/// From the start of work that fails, or whose caller hangs up.
const REST_IF_UNFINISHED: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SharedChore(Mutex<Rounds>);

#[derive(Default)]
struct Rounds {
    /// When the last one that was finished began.
    began: Option<Instant>,
    rests_until: Option<Instant>,
}

impl SharedChore {
    /// Returns once `work`, or another caller's, has been done from start to end since this call.
    /// The work gives how much of its time was costly, and a rest follows in proportion.
    pub(crate) async fn have_done<E>(
        &self,
        work: impl Future<Output = Result<Duration, E>>,
    ) -> Result<(), E> {
        let asked = Instant::now();
        let mut rounds = self.0.lock().await;
        if rounds.began > Some(asked) {
            return Ok(());
        }
        if let Some(rests_until) = rounds.rests_until {
            sleep_until(rests_until).await;
        }
        let began = Instant::now();
        rounds.rests_until = Some(began + REST_IF_UNFINISHED);
        let rest = REST_MAX.min(work.await? * REST_PER_EFFORT);
        *rounds = Rounds { began: Some(began), rests_until: Some(Instant::now() + rest) };
        Ok(())
    }
}

#[tokio::test]
async fn calls_that_come_during_the_work_share_the_next_round() {
    for first_ms in [2, 1100] {
        let (chore, rounds) = (SharedChore::default(), std::cell::Cell::new(0));
        let work = async || {
            rounds.update(|count| count + 1);
            let took_ms = if rounds.get() == 1 { first_ms } else { 2 };
            tokio::time::sleep(Duration::from_millis(took_ms)).await;
            tokio::task::yield_now().await;
            Ok::<_, ()>(Duration::ZERO)
        };
        futures::future::join_all((0..4).map(|_| chore.have_done(work()))).await;
        assert_eq!(rounds.get(), 2);
    }
}
