//! Driving the primary's side of a promotion, which [`Yielding`] decides.
//!
//! Each loop here waits for either the store or the archive, so neither holds up what needs only
//! the other.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use leaseflow_archive::{Archive, Error, Name};
use leaseflow_promotion::{PULSE_INTERVAL_MS, SILENCE_MS_MAX, Yielding};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::load::Load;
use leaseflow_protocol::standby::{Answer, Pulse};
use leaseflow_protocol::store::{JournalRequest, MetaRequest, Request, Store};
use leaseflow_protocol::time::{Archiving, TICK_MS};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::archive::progress::{POLL_INTERVAL, tell, unless_damaged};
use crate::inbox::Standing;
use crate::shell::{Shell, ask, current_view};

/// A slow archive delays each pulse and each look, but does not space them out.
const CALLS_AT_ONCE_MAX: usize = 32;
/// An archive that is out of reach must not stop the cluster.
const FIRST_LOOK_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter, since a worker that has a tenure does nothing else meanwhile.
const WAKING_LOOK_TIMEOUT: Duration = Duration::from_secs(1);
/// A cluster that does nothing for so long may be taken for dead.
pub(crate) const FROZEN_MIN: Duration = Duration::from_millis(SILENCE_MS_MAX - PULSE_INTERVAL_MS);

struct Driver<'a> {
    shell: &'a Shell,
    machine: Mutex<Yielding>,
    origin: Instant,
    claimed: Notify,
}

fn is_duty(Standing { view, tenure, .. }: &Standing) -> bool {
    view.archive.is_some() && Yielding::is_duty_of(view, *tenure)
}

pub(crate) async fn watch(shell: Arc<Shell>) {
    let (shell, mut standing) = (&*shell, shell.standing.subscribe());
    while !shell.config.is_drill && standing.wait_for(is_duty).await.is_ok() {
        let (machine, claimed) = Default::default();
        let driver = Driver { shell, machine, origin: Instant::now(), claimed };
        tokio::select! {
            () = async { drop(standing.wait_for(|now| !is_duty(now)).await) } => {}
            () = driver.every(PULSE_INTERVAL_MS, || driver.pulse()) => {}
            () = driver.every(TICK_MS, || driver.look()) => {}
            () = driver.step() => {}
            () = driver.keep_answering() => {}
        }
    }
}

/// For a worker that has been away for so long that its cluster may have been taken for dead.
pub(crate) async fn look_before_serving(store: &dyn Store, archiving: &Archiving) {
    look_within(FIRST_LOOK_TIMEOUT, store, archiving).await;
}

/// Says whether it found a claim, in which case the store now knows.
async fn look_within(limit: Duration, store: &dyn Store, archiving: &Archiving) -> bool {
    let look = async { Archive::open_as(&archiving.url, &archiving.owner).await?.promoted().await };
    let is_claimed = matches!(timeout(limit, look).await, Ok(Ok(Some(_))));
    while is_claimed
        && let Ok(view) = current_view(store).await
        && !view.is_replaced()
    {
        replace(store, view.load.unwrap_or_default().yielding()).await;
    }
    is_claimed
}

/// The same, for one that was frozen with a tenure, which would commit until it heard the next view.
pub(crate) async fn look_on_waking(shell: &Shell) {
    let Standing { view, tenure, .. } = shell.standing.borrow().clone();
    let look = async {
        if let Some((archiving, tenure)) = view.archive.as_ref().zip(tenure)
            && !(view.is_replaced() || shell.config.is_drill)
            && look_within(WAKING_LOOK_TIMEOUT, shell.store.as_ref(), archiving).await
        {
            shell.ask_store(Request::Journal(tenure, JournalRequest::Seal)).await;
        }
    };
    timeout(FROZEN_MIN, look).await.ok();
}

async fn replace(store: &dyn Store, load: Load) {
    tracing::warn!("this cluster's standby is being promoted, so it stops for good");
    let load = Box::new(Load { revision: load.revision + 1, ..load });
    ask(store, Request::Meta(MetaRequest::ReplaceLoad { load, tenures: 0, by: None })).await;
}

impl Driver<'_> {
    fn now_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    async fn every<Call: Future<Output = Result<(), Error>>>(
        &self,
        interval_ms: u64,
        call: impl Fn() -> Call,
    ) {
        let later = stream::repeat(Duration::from_millis(interval_ms)).then(sleep);
        let calls = stream::iter([()]).chain(later).map(|()| call());
        let mut results = std::pin::pin!(calls.buffer_unordered(CALLS_AT_ONCE_MAX));
        while let Some(result) = results.next().await {
            result.unwrap_or_else(|error| self.shell.uploads.note_failure(&error));
        }
    }

    async fn pulse(&self) -> Result<(), Error> {
        let Some(archiving) = self.machine.lock().pulse(self.now_ms()).cloned() else {
            return Ok(());
        };
        let pulse = Pulse { tick: archiving.tick_max(), nonce: rand::random() };
        let archive = self.shell.uploads.open(&archiving).await?;
        archive.put(archiving.timeline, Name::Pulse, [pulse]).await
    }

    async fn look(&self) -> Result<(), Error> {
        let view = self.shell.standing.borrow().view.clone();
        if let Some(archiving) = view.archive.as_ref().filter(|_| !view.is_replaced())
            && self.shell.uploads.open(archiving).await?.promoted().await?.is_some()
        {
            self.machine.lock().handle_claim(self.now_ms());
            self.claimed.notify_one();
        }
        Ok(())
    }

    async fn step(&self) {
        loop {
            if let Ok(view) = self.shell.current_view().await {
                let progress = tell(self.shell, ArchiveRequest::Status).await;
                let next = self.machine.lock().poll(self.now_ms(), &view, &progress);
                if let Some(load) = next {
                    replace(self.shell.store.as_ref(), load).await;
                }
            }
            let is_awaited = self.machine.lock().is_awaited();
            let pause = if is_awaited { POLL_INTERVAL } else { Duration::from_millis(TICK_MS) };
            timeout(pause, self.claimed.notified()).await.ok();
        }
    }

    /// It never stops, since another worker's earlier answer may arrive after the last.
    async fn keep_answering(&self) {
        loop {
            let due = self.machine.lock().answer();
            let Some((archiving, answer)) = due else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            if let Err(error) = self.answer(&archiving, answer).await {
                self.shell.uploads.note_failure(&error);
            }
            let is_last = matches!(answer, Answer::Last(_));
            sleep(if is_last { Duration::from_millis(PULSE_INTERVAL_MS) } else { POLL_INTERVAL })
                .await;
        }
    }

    async fn answer(&self, archiving: &Archiving, answer: Answer) -> Result<(), Error> {
        let (archive, timeline) = (self.shell.uploads.open(archiving).await?, archiving.timeline);
        if answer.replaces(unless_damaged(archive.find(timeline, Name::Replaced).await)?) {
            archive.put(timeline, Name::Replaced, [answer]).await?;
        }
        Ok(())
    }
}
