//! Timing a connection's batches by the store's clock as well as by this machine's.
//!
//! This one's may have stood still in a suspension that was too short to end a tenure. The store's
//! can only shorten a batch's time, so it costs at most a retry if it is wrong.
//!
//! The reading that decides is taken once the batch has its keys, in [`crate::executors`]. The one
//! here keeps a batch from taking any keys while the store's clock cannot be read.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_engine::StoreDeadline;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout_at;

use crate::intake::Intake;
use crate::offload::Stage;
use crate::responder::Responder;
use crate::shell::Shell;

/// A batch that has its keys waits this long for a reading, beyond twice what its last one took.
const PATIENCE_MIN: Duration = Duration::from_millis(500);

/// Of one connection whose calls are dated.
pub(super) struct SecondClock {
    shell: Arc<Shell>,
    opened: Instant,
    /// The same moment by the store's clock, or an earlier one.
    opened_ms: Mutex<Option<u64>>,
    needs_new_origin: Notify,
}

impl SecondClock {
    /// Must be made before the client hears that it is connected, since a suspension may follow.
    pub(super) fn new(shell: Arc<Shell>, opened: Instant) -> Self {
        let opened_ms = Mutex::new(shell.store_clock.estimate_ms());
        Self { shell, opened, opened_ms, needs_new_origin: Notify::new() }
    }

    /// Fails once the connection must end, so that the next has a new origin.
    pub(super) async fn keep(&self) -> io::Result<Infallible> {
        let mut needs_new_origin = pin!(self.needs_new_origin.notified());
        tokio::select! {
            _ = self.read() => needs_new_origin.await,
            () = &mut needs_new_origin => {}
        }
        Err(io::Error::other("a batch had too little time left, by the store's clock"))
    }

    /// Submits a batch whose time ends `due_ms` after the opening. Other calls do not wait for it.
    pub(super) fn submit(self: Arc<Self>, batch: Operation, responder: Responder, due_ms: u64) {
        let offload = self.shell.offload.clone();
        let checking = async move {
            let Responder { received, timeout_ms, .. } = responder;
            let deadline = received + Duration::from_millis(timeout_ms.into());
            match timeout_at(deadline.into(), self.store_deadline(due_ms, timeout_ms)).await {
                Ok(Some(deadline)) => {
                    return Intake::new(&self.shell).submit_by(batch, responder, Some(deadline));
                }
                Ok(None) => self.needs_new_origin.notify_one(),
                Err(_) => {}
            }
            let problem = Problem::new(Code::Timeout, "there was no outcome in the time allowed");
            responder.send(Answer::turned_away(batch.id().is_some(), problem), None, &self.shell);
        };
        offload.spawn(Stage::Intake, Box::pin(checking));
    }

    /// `None` if it has passed, or if the origin is so far out that it costs half of the time.
    async fn store_deadline(&self, due_ms: u64, timeout_ms: u32) -> Option<StoreDeadline> {
        let mut asked = Instant::now();
        let mut now_ms = self.read().await;
        // That may have been an outage, which says nothing of how long a round trip takes.
        if asked.elapsed() > PATIENCE_MIN {
            asked = Instant::now();
            now_ms = self.read().await;
        }
        let opened_ms = (*self.opened_ms.lock())?;
        let open_for_ms = self.shell.store_clock.estimate_ms()?.saturating_sub(opened_ms);
        let lost_ms = open_for_ms.saturating_sub(self.opened.elapsed().as_millis() as u64);
        let unix_ms = opened_ms.saturating_add(due_ms);
        (now_ms <= unix_ms && lost_ms <= u64::from(timeout_ms / 2))
            .then(|| StoreDeadline { unix_ms, patience: PATIENCE_MIN + 2 * asked.elapsed() })
    }

    /// Also moves the origin back if it is too late, as it is if this machine's clock runs fast.
    async fn read(&self) -> u64 {
        let open_for_ms = self.opened.elapsed().as_millis() as u64;
        let now_ms = self.shell.store_clock.read(self.shell.store.as_ref()).await;
        if let Some(opened_ms) = &mut *self.opened_ms.lock() {
            *opened_ms = now_ms.saturating_sub(open_for_ms).min(*opened_ms);
        }
        now_ms
    }
}
