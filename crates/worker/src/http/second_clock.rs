//! Timing a connection's batches by the store's clock as well as by this machine's.
//!
//! This one's may have stood still in a suspension that was too short to end a tenure. The store's
//! can only shorten a batch's time, so it costs at most a retry if it is wrong.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use tokio::sync::{Notify, OnceCell};
use tokio::time::timeout_at;

use crate::intake::Intake;
use crate::offload::Stage;
use crate::responder::Responder;
use crate::shell::Shell;

/// Of one connection whose calls are dated.
pub(super) struct SecondClock {
    shell: Arc<Shell>,
    opened: Instant,
    /// The same moment, by the store's clock.
    opened_ms: OnceCell<u64>,
    one_is_late: Notify,
}

impl SecondClock {
    pub(super) fn new(shell: Arc<Shell>, opened: Instant) -> Self {
        Self { shell, opened, opened_ms: OnceCell::new(), one_is_late: Notify::new() }
    }

    /// Takes the first reading. Fails once a batch is too late, so that its connection ends and
    /// the next has a new origin.
    pub(super) async fn keep(&self) -> io::Result<Infallible> {
        self.opened_ms().await;
        self.one_is_late.notified().await;
        Err(io::Error::other("a batch came after its timeout, by the store's clock"))
    }

    /// Submits a batch whose time ends `due_ms` after the opening. Other calls do not wait for it.
    pub(super) fn submit(self: Arc<Self>, batch: Operation, mut responder: Responder, due_ms: u64) {
        let offload = self.shell.offload.clone();
        let checking = async move {
            let Responder { received, timeout_ms, .. } = responder;
            let deadline = received + Duration::from_millis(timeout_ms.into());
            match timeout_at(deadline.into(), self.allowed_ms(received, due_ms)).await {
                Ok(Some(allowed_ms)) => {
                    responder.timeout_ms = allowed_ms.min(timeout_ms.into()) as u32;
                    return Intake::new(&self.shell).submit(batch, responder);
                }
                Ok(None) => self.one_is_late.notify_one(),
                Err(_) => {}
            }
            let problem = Problem::new(Code::Timeout, "there was no outcome in the time allowed");
            responder.send(Answer::turned_away(batch.id().is_some(), problem), None, &self.shell);
        };
        offload.spawn(Stage::Intake, Box::pin(checking));
    }

    /// How long a batch has from when it was `received`. The store may have read its clock as soon
    /// as it was asked, however long its answer takes.
    async fn allowed_ms(&self, received: Instant, due_ms: u64) -> Option<u64> {
        let opened_ms = self.opened_ms().await;
        let asked_ms = received.elapsed().as_millis() as u64;
        let left_ms = due_ms.checked_sub(self.now_ms().await.saturating_sub(opened_ms))?;
        Some(left_ms.saturating_add(asked_ms))
    }

    async fn opened_ms(&self) -> u64 {
        let reading =
            async || self.now_ms().await.saturating_sub(self.opened.elapsed().as_millis() as u64);
        *self.opened_ms.get_or_init(reading).await
    }

    async fn now_ms(&self) -> u64 {
        match self.shell.ask_store(Request::Meta(MetaRequest::Clock)).await {
            Reply::Clock { unix_ms, .. } => unix_ms,
            _ => pending().await,
        }
    }
}
