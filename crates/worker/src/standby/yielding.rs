//! Driving the primary's side of a promotion, which [`Yielding`] decides.
//!
//! Each loop here waits for either the store or the archive, so neither holds up what needs only
//! the other.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_archive::{Error, Name};
use leaseflow_promotion::{PULSE_INTERVAL_MS, Yielding};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::standby::{Answer, Pulse};
use leaseflow_protocol::time::{Archiving, TICK_MS};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::looking::{every, replace};
use crate::archive::progress::{POLL_INTERVAL, tell, unless_damaged};
use crate::inbox::Standing;
use crate::shell::{Shell, current_view};

struct Driver<'a> {
    shell: &'a Shell,
    machine: Mutex<Yielding>,
    origin: Instant,
}

fn is_duty(Standing { view, tenure, .. }: &Standing) -> bool {
    view.archive.is_some() && Yielding::is_duty_of(view, *tenure)
}

pub(crate) async fn watch(shell: Arc<Shell>) {
    let (shell, mut standing) = (&*shell, shell.standing.subscribe());
    while !shell.config.is_drill && standing.wait_for(is_duty).await.is_ok() {
        let driver = Driver { shell, machine: Mutex::default(), origin: Instant::now() };
        tokio::select! {
            () = async { drop(standing.wait_for(|now| !is_duty(now)).await) } => {}
            () = every(shell, PULSE_INTERVAL_MS, || driver.pulse()) => {}
            () = driver.step() => {}
            () = driver.keep_answering() => {}
        }
    }
}

impl Driver<'_> {
    fn now_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    async fn pulse(&self) -> Result<(), Error> {
        let Some(archiving) = self.machine.lock().pulse(self.now_ms()).cloned() else {
            return Ok(());
        };
        let pulse = Pulse { tick: archiving.tick_max(), nonce: rand::random() };
        let archive = self.shell.uploads.open(&archiving).await?;
        archive.put(archiving.timeline, Name::Pulse, [pulse]).await
    }

    async fn step(&self) {
        loop {
            let is_claimed = self.shell.looks.is_claimed();
            if is_claimed {
                self.machine.lock().handle_claim(self.now_ms());
            }
            if let Ok(view) = current_view(self.shell.store.as_ref()).await {
                let progress = tell(self.shell, ArchiveRequest::Status).await;
                let next = self.machine.lock().poll(self.now_ms(), &view, &progress);
                if let Some(load) = next {
                    replace(self.shell.store.as_ref(), load).await;
                }
            }
            let is_awaited = self.machine.lock().is_awaited();
            let pause = if is_awaited { POLL_INTERVAL } else { Duration::from_millis(TICK_MS) };
            tokio::select! {
                () = sleep(pause) => {}
                () = self.shell.looks.until_claimed(), if !is_claimed => {}
            }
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
