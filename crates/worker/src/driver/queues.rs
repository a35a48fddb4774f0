//! The worker as the [`Host`] of the loops that deliver events and run timers.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_engine::{Command, Host};
use leaseflow_net::access::Caller;
use leaseflow_protocol::request::{Answer, Code, Problem};
use leaseflow_protocol::store::{Reply, Request};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::clients::responder::{ReplyTo, Responder};
use crate::clock::{steady_ms, unix_ms};
use crate::driver::intake::Intake;
use crate::shell::Shell;
use crate::threads::offload::{Stage, TIME_SLICE};

/// Batches of timers that a worker runs at once. As many again may be having longer tries.
const TIMER_BATCHES_MAX: usize = 4;
const BACKLOG_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn start(shell: &Arc<Shell>) {
    let (relay, sweeper) = (shell.clone(), shell.clone());
    shell.tasks.spawn(async move { relay.queues.deliver(&relay.host()).await });
    shell.tasks.spawn(async move { sweeper.queues.sweep(&sweeper.host()).await });
    let checker = shell.clone();
    shell.tasks.spawn(async move { checker.queues.check(&checker.host()).await });
    let (timekeeper, reclaimer) = (shell.clone(), shell.clone());
    shell.tasks.spawn(async move { timekeeper.queues.keep_time(&timekeeper.host()).await });
    shell.tasks.spawn(async move { reclaimer.queues.reclaim(&reclaimer.host()).await });
    // These call workflows' `keys`, as clients' connections do, so they are offloaded with those.
    for _ in 0..TIMER_BATCHES_MAX {
        let (first, late) = (shell.clone(), shell.clone());
        let first_tries = async move { first.queues.run_timers(&first.host()).await };
        let later_tries = async move { late.queues.run_late_timers(&late.host()).await };
        shell.offload.spawn(Stage::Intake, Box::pin(first_tries));
        shell.offload.spawn(Stage::Intake, Box::pin(later_tries));
    }
    shell.tasks.spawn(watch_backlog(shell.clone()));
}

async fn watch_backlog(shell: Arc<Shell>) {
    loop {
        let backlog = shell.queues.backlog(&shell.host()).await;
        *shell.queued.lock() = backlog;
        sleep(BACKLOG_INTERVAL).await;
    }
}

/// Where a command's answer will come, or why it was not submitted.
type Pending = Result<oneshot::Receiver<Answer>, Problem>;

/// Submits commands for one time slice. `keys` is user code, so a whole batch could take longer
/// than the worker's lease, and any that it leaves no time for are not submitted.
fn submit_slice(
    OnBehalf { shell, caller }: &OnBehalf<'_>,
    commands: &mut impl Iterator<Item = Command>,
    (unix_ms, deadline): (u64, Instant),
    pending: &mut Vec<Pending>,
) {
    let (began, mut intake) = (Instant::now(), Intake::at(shell, unix_ms));
    let mut submit = |command: Command| {
        let received = Instant::now();
        let timeout_ms = deadline.saturating_duration_since(received).as_millis() as u32;
        if timeout_ms == 0 {
            return Err(Problem::new(Code::Timeout, "those before it took all the time allowed"));
        }
        let reservation = shell.memory.reserve(command.size_bytes())?;
        let (sender, receiver) = oneshot::channel();
        let reply_to = match command {
            Command::Queue(_) => ReplyTo::Step(sender),
            _ => ReplyTo::Http(sender),
        };
        let responder = Responder {
            reply_to,
            received,
            timeout_ms,
            reservation,
            caller: caller.clone(),
            may_read: true,
            timing: None,
        };
        intake.submit(command, responder);
        Ok(receiver)
    };
    for command in commands {
        pending.push(submit(command));
        if began.elapsed() >= TIME_SLICE {
            break;
        }
    }
}

/// The worker as the host of one caller's work, whose steps begin only while that caller may.
pub(crate) struct OnBehalf<'a> {
    pub(crate) shell: &'a Shell,
    pub(crate) caller: Caller,
}

impl Shell {
    /// For the worker's own work.
    pub(crate) fn host(&self) -> OnBehalf<'_> {
        OnBehalf { shell: self, caller: Caller::default() }
    }
}

impl Host for OnBehalf<'_> {
    fn unix_ms(&self) -> u64 {
        unix_ms()
    }

    fn steady_ms(&self) -> u64 {
        steady_ms()
    }

    async fn perform(&self, commands: Vec<Command>, unix_ms: u64, timeout_ms: u32) -> Vec<Answer> {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms.into());
        let (mut commands, mut receivers) = (commands.into_iter(), Vec::new());
        loop {
            submit_slice(self, &mut commands, (unix_ms, deadline), &mut receivers);
            if commands.len() == 0 {
                break;
            }
            tokio::task::yield_now().await;
        }
        let stopped = |_| Problem::new(Code::Unavailable, "this worker stopped; ask another");
        let mut answers = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            let answer = async { receiver?.await.map_err(stopped) };
            answers.push(answer.await.unwrap_or_else(Answer::Unknown));
        }
        answers
    }

    async fn call_store(&self, request: Request) -> Option<Reply> {
        self.shell.store.call(request).await.ok()
    }

    async fn wait(&self, timeout_ms: Option<u64>, is_over: impl Fn() -> bool) {
        let waiting = async move {
            loop {
                let mut news = pin!(self.shell.queue_news.notified());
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
        self.shell.queue_news.notify_waiters();
    }
}
