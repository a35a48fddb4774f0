//! The worker as the [`Host`] of the loops that deliver events and run timers.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_engine::Host;
use leaseflow_net::access::Caller;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use leaseflow_protocol::store::{Reply, Request};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::clock::unix_ms;
use crate::intake::Intake;
use crate::responder::{ReplyTo, Responder};
use crate::shell::Shell;

/// Batches of timers that a worker runs at once.
const TIMER_BATCHES_MAX: usize = 4;
const BACKLOG_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn start(shell: &Arc<Shell>) {
    let (relay, sweeper) = (shell.clone(), shell.clone());
    shell.tasks.spawn(async move { relay.queues.deliver(&*relay).await });
    shell.tasks.spawn(async move { sweeper.queues.sweep(&*sweeper).await });
    for runner in std::iter::repeat_n(shell.clone(), TIMER_BATCHES_MAX) {
        shell.tasks.spawn(async move { runner.queues.run_timers(&*runner).await });
    }
    shell.tasks.spawn(watch_backlog(shell.clone()));
}

async fn watch_backlog(shell: Arc<Shell>) {
    loop {
        let backlog = shell.queues.backlog(&*shell).await;
        *shell.queued.lock() = backlog;
        sleep(BACKLOG_INTERVAL).await;
    }
}

impl Host for Shell {
    fn unix_ms(&self) -> u64 {
        unix_ms()
    }

    async fn perform(
        &self,
        operations: Vec<Operation>,
        unix_ms: u64,
        timeout_ms: u32,
    ) -> Vec<Answer> {
        let receivers: Vec<_> = {
            let mut intake = Intake::at(self, unix_ms);
            let submit = |operation: Operation| {
                let reservation = self.memory.reserve(operation.size_bytes())?;
                let (sender, receiver) = oneshot::channel();
                let reply_to = match operation {
                    Operation::Queue(_) => ReplyTo::Step(sender),
                    _ => ReplyTo::Http(sender),
                };
                let received = Instant::now();
                let responder = Responder {
                    reply_to,
                    received,
                    timeout_ms,
                    reservation,
                    caller: Caller::default(),
                    may_read: true,
                };
                intake.submit(operation, responder);
                Ok(receiver)
            };
            operations.into_iter().map(submit).collect()
        };
        let stopped = |_| Problem::new(Code::Unavailable, "this worker stopped; ask another");
        let mut answers = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            let answer = async { receiver?.await.map_err(stopped) };
            answers.push(answer.await.unwrap_or_else(Answer::Unknown));
        }
        answers
    }

    async fn call_store(&self, request: Request) -> Option<Reply> {
        self.store.call(request).await.ok()
    }

    async fn wait(&self, timeout_ms: Option<u64>, is_over: impl Fn() -> bool) {
        let waiting = async move {
            loop {
                let mut news = pin!(self.queue_news.notified());
                news.as_mut().enable();
                if is_over() {
                    return;
                }
                news.await;
            }
        };
        match timeout_ms {
            Some(timeout_ms) => drop(timeout(Duration::from_millis(timeout_ms), waiting).await),
            None => waiting.await,
        }
    }

    fn wake(&self) {
        self.queue_news.notify_waiters();
    }
}
