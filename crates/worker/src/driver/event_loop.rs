//! The task that owns the engine: the worker's event loop.
//!
//! In each *turn* it hands the engine everything that has arrived, and only then polls it. So
//! the busier the worker is, the more each batch, append and write carries. [`Pacing`] spaces them.
//!
//! Short workflows run between turns, on the same thread. Once that is the engine's own, a
//! [`StandIn`] takes the turns during a run that turns out to be long.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};
use std::{io, iter, mem, thread};

use leaseflow_engine::{Action, Engine, Executed, Submission, Ticket};
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::membership::{Profile, View};
use leaseflow_protocol::prefetch;
use leaseflow_protocol::request::{Answer, Code, Problem};
use slab::Slab;
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

use crate::clients::responder::{ReplyTo, Responder};
use crate::driver::executors::{Executors, run_inline};
use crate::driver::network::Outgoing;
use crate::driver::pacing::{Load, Pacing};
use crate::driver::withheld::Withheld;
use crate::inbox::{Input, Report, Standing};
use crate::shell::Shell;
use crate::stats::tally::{Tally, WorkflowSlot};
use crate::stats::timing::{SlowLog, Timing};
use crate::threads::offload::Stage;
use crate::threads::stand_in::StandIn;

const REPORTED_HOT_KEYS_MAX: usize = 20;

/// The memory of more requests than this would not stay in the core's cache until it was used.
const PREFETCHED_MAX: usize = 32;
/// How often requests are checked for clients that have hung up.
const SWEEP_INTERVAL_MS: u64 = 100;

/// Gives the task, which runs until [`Input::Stop`]. Fails if its threads cannot be started.
pub(crate) fn start(
    shell: Arc<Shell>,
    profile: Profile,
    inbox: mpsc::UnboundedReceiver<Input>,
    network: mpsc::UnboundedSender<Outgoing>,
) -> io::Result<impl Future<Output = ()>> {
    let driver = Box::new(Driver::new(shell, profile, inbox, network)?);
    let stand_in = StandIn::start(|driver: &mut Box<Driver>| {
        driver.inputs.extend(iter::from_fn(|| driver.inbox.try_recv().ok()));
        driver.take_turn();
    })?;
    Ok(unconstrained(driver.drive(stand_in)))
}

struct Driver {
    shell: Arc<Shell>,
    inbox: mpsc::UnboundedReceiver<Input>,
    /// Taken from that, for the next turn.
    inputs: Vec<Input>,
    withheld: Withheld,
    is_stopped: bool,
    engine: Engine,
    /// A ticket is an index into this.
    requests: Slab<(Arc<Submission>, Responder, WorkflowSlot)>,
    /// For the answer that follows it.
    advice: Option<(Ticket, Advice)>,
    next_sweep_ms: u64,
    network: mpsc::UnboundedSender<Outgoing>,
    pacing: Pacing,
    /// The last that the network was given.
    view: Arc<View>,
    executors: Executors,
    tally: Tally,
    slow_log: SlowLog,
    standing: Standing,
    /// What the store's client showed at the last turn.
    journal_progress: u64,
}

impl Driver {
    fn new(
        shell: Arc<Shell>,
        profile: Profile,
        inbox: mpsc::UnboundedReceiver<Input>,
        network: mpsc::UnboundedSender<Outgoing>,
    ) -> io::Result<Self> {
        let pacing = Pacing::new(Instant::now());
        let mut config = leaseflow_engine::Config {
            origin_ms: pacing.origin_ms,
            executors: shell.config.executors,
            cache_bytes_max: shell.config.cache_mib.saturating_mul(1 << 20),
            ..leaseflow_engine::Config::new(profile)
        };
        config.archive_bytes_max =
            shell.config.archive_bytes_max.unwrap_or(config.archive_bytes_max);
        if shell.store.has_durable_claims() {
            // That store is PostgreSQL, where SQL would show a split value as null.
            config.split_runs_per_second_min = None;
        }
        config.split_runs_per_second_min =
            shell.config.split_rate.map_or(config.split_runs_per_second_min, |rate| rate.0);
        Ok(Self {
            engine: Engine::new(config, shell.store.layout().clone(), rand::random()),
            inbox,
            inputs: Vec::new(),
            withheld: Withheld::default(),
            is_stopped: false,
            requests: Slab::new(),
            advice: None,
            next_sweep_ms: 0,
            network,
            pacing,
            view: Arc::default(),
            executors: Executors::start(&shell)?,
            tally: Tally::default(),
            slow_log: SlowLog::default(),
            standing: Standing::default(),
            journal_progress: 0,
            shell,
        })
    }

    /// It yields after it polls, and never in the middle of draining.
    async fn drive(mut self: Box<Self>, stand_in: StandIn<Box<Self>>) {
        let shell = self.shell.clone();
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));

        loop {
            // Replies that were read just now reach the inbox by way of the network's task.
            requeue().await;
            let has_inline_work = self.has_inline_work();
            tokio::select! {
                biased;
                _ = self.inbox.recv_many(&mut self.inputs, usize::MAX) => {}
                () = &mut timer => {}
                () = async {}, if has_inline_work || self.pacing.is_clocked => {}
            }
            let load = self.load();
            self.pacing.begin_turn(Instant::now(), load);
            shell.offload.nap.set(self.pacing.nap());
            shell.offload.measure(Stage::Engine, || self.take_turn());
            if !shell.offload.is_on(Stage::Engine) {
                // The connections share this thread. They now write what it gave them, and read more.
                yield_now().await;
            }
            if self.has_inline_work()
                && let Some(part) = self.executors.begin_inline()
            {
                let executed;
                let run = || run_inline(&shell, part);
                (self, executed) = match shell.offload.is_on(Stage::Engine) {
                    true => stand_in.lend(self, run),
                    false => (self, run()),
                };
                shell.offload.measure(Stage::Engine, || self.finish_inline(executed));
                yield_now().await;
            }
            if self.is_stopped {
                // Freeing a large cache would hold up the tenure's recovery, which may share this thread.
                let engine = self.engine;
                return drop(thread::Builder::new().spawn(move || drop(engine)));
            }
            let due =
                (self.pacing.origin + Duration::from_millis(self.engine.poll_timeout())).into();
            if timer.deadline() != due {
                timer.as_mut().reset(due);
            }
            let pause = self.pacing.pause(Instant::now());
            if !pause.is_zero() && !self.has_inline_work() {
                // The thread itself sleeps, so that no socket can wake it.
                thread::sleep(pause);
                yield_now().await;
            }
        }
    }

    fn load(&self) -> Load {
        let arrivals = |input: &Input| match input {
            Input::Submissions(submissions) => submissions.len(),
            Input::Envelopes(envelopes, _) => envelopes.len(),
            _ => 0,
        };
        Load {
            arrivals: self.inputs.iter().map(arrivals).sum(),
            in_flight: self.engine.gauges().jobs,
            feeds_executors: self.executors.are_parallel(),
            call_interval_ms: self.shell.store.call_interval_ms(),
        }
    }

    /// Another core wrote them. Asked for together, they take about as long as one would.
    /// Says how many of `inputs` that has covered.
    fn prefetch_inputs(&self, inputs: &[Input]) -> usize {
        let mut count = 0;
        let has_room = |input: &&Input| {
            let before = count;
            count += input.submissions().len();
            before < PREFETCHED_MAX
        };
        let inputs = &inputs[..inputs.iter().take_while(has_room).count()];
        let submissions = inputs.iter().flat_map(Input::submissions);
        submissions.clone().for_each(prefetch);
        self.engine.prefetch(submissions.map(|(submission, _)| &**submission));
        inputs.len()
    }

    fn finish_inline(&mut self, executed: Executed) {
        let now_ms = self.now_ms();
        self.executors.end_inline();
        self.engine.handle_executed(now_ms, executed);
        self.act(now_ms);
    }

    fn take_turn(&mut self) {
        let now_ms = self.now_ms();
        self.update_standing();
        self.update_access();
        self.engine.set_call_interval(self.shell.store.call_interval_ms());
        if let Some(groups) = self.shell.store.groups() {
            self.engine.set_groups(groups);
        }
        let progress = self.shell.store.journal_progress();
        if mem::replace(&mut self.journal_progress, progress) != progress {
            self.engine.handle_journal_progress(now_ms);
        }
        let mut inputs = mem::take(&mut self.inputs);
        self.withheld.update(&self.shell, self.engine.view());
        self.withheld.sift(&mut inputs);
        let mut left = inputs.drain(..);
        while let count @ 1.. = self.prefetch_inputs(left.as_slice()) {
            left.by_ref().take(count).for_each(|input| self.handle(now_ms, input));
        }
        drop(left);
        self.inputs = inputs;
        self.act(now_ms);
    }

    /// The engine's finer clock is set by the same reading.
    fn now_ms(&mut self) -> u64 {
        let elapsed = self.pacing.origin.elapsed();
        self.engine.set_clock_us(elapsed.as_micros() as u32);
        elapsed.as_millis() as u64
    }

    fn handle(&mut self, now_ms: u64, input: Input) {
        let (has_code, refusal) = (self.engine.has_code(), self.withheld.refusal());
        let engine = &mut self.engine;
        match input {
            Input::Submissions(submissions) if !has_code || refusal.is_some() => {
                let message =
                    refusal.unwrap_or("this worker is loading the current deployment; try another");
                for (submission, responder) in submissions {
                    let problem = Problem::new(Code::Unavailable, message);
                    let answer = Answer::turned_away(submission.command().id().is_some(), problem);
                    responder.send(answer, None, &self.shell);
                }
            }
            Input::Submissions(submissions) => {
                for (submission, mut responder) in submissions {
                    if submission.command().is_watch() {
                        responder.reservation.give_back();
                    }
                    let slot = self.tally.slot_of(submission.command());
                    let ticket =
                        Ticket(self.requests.insert((submission.clone(), responder, slot)) as u64);
                    engine.handle_request(now_ms, ticket, submission);
                }
            }
            Input::Envelopes(envelopes, _permit) => {
                envelopes.into_iter().for_each(|envelope| engine.handle_peer(now_ms, envelope));
            }
            Input::Replies(replies) => {
                for (call, reply) in replies {
                    engine.handle_store(now_ms, call, reply);
                }
                self.update_standing();
            }
            Input::PeerProgress(tenure) => engine.handle_peer_progress(now_ms, tenure),
            Input::PeerUnreachable(tenure) => engine.handle_peer_unreachable(now_ms, tenure),
            Input::PeerGone(tenure) => engine.handle_peer_gone(now_ms, tenure),
            Input::Executed(executor, executed) => {
                self.executors.handle_finished(executor);
                engine.handle_executed(now_ms, executed);
            }
            Input::Deployed(deployment) => {
                self.tally.follow(&self.shell.deployment.borrow().workflows);
                engine.handle_deployed(deployment);
            }
            Input::Report(reply) => drop(reply.send(self.report())),
            Input::TimeRead(request) => engine.handle_time_read(now_ms, request),
            Input::Uploaded(id, outcome) => engine.handle_uploaded(now_ms, id, &outcome),
            Input::HurryWriteBack(tenure, entry, reply) => {
                reply.send(engine.hurry_write_back(tenure, entry)).ok();
            }
            Input::CutOff(tenure, made, reply) => {
                reply.send(engine.cut_off(now_ms, tenure, made)).ok();
            }
            Input::Leave => engine.handle_leaving(now_ms),
            Input::Stop => self.is_stopped = true,
        }
    }

    /// Polls the engine, and does what it says.
    fn act(&mut self, now_ms: u64) {
        if self.is_stopped {
            return;
        }
        self.engine.set_parallel(self.executors.are_parallel());
        self.update_access();
        self.withheld.update(&self.shell, self.engine.view());
        let (shell, now, mut outgoing) = (&*self.shell, Instant::now(), Outgoing::default());
        for action in self.engine.poll_actions(now_ms) {
            match action {
                Action::Answer(ticket, answer) => {
                    let (submission, responder, slot) = self.requests.remove(ticket.0 as usize);
                    let is_awaited = !submission.command().is_watch()
                        && !matches!(responder.reply_to, ReplyTo::Step(_));
                    shell.metrics.count_if_query(submission.command(), &answer);
                    outgoing.spent.push(submission);
                    self.tally.count(slot, &answer);
                    if is_awaited && !answer.is_overloaded() {
                        let latency = now.saturating_duration_since(responder.received);
                        self.tally.record_latency(slot, latency);
                    }
                    let advice = self.advice.take_if(|(advised, _)| *advised == ticket);
                    self.withheld.send(responder, answer, advice.map(|(_, advice)| advice), shell);
                }
                Action::Advise(ticket, advice) => self.advice = Some((ticket, advice)),
                Action::Time(ticket, stages, submission) => {
                    let (_, responder, _) = &mut self.requests[ticket.0 as usize];
                    let wait = now.saturating_duration_since(responder.received);
                    let timing = Timing::new(wait, stages);
                    _ = responder.timing.take().map(|asker| asker.send(timing));
                    if shell.config.slow_ms.is_some_and(|ms| wait > Duration::from_millis(ms)) {
                        self.slow_log.record(submission.command(), timing);
                    }
                }
                Action::Store(call, request) => outgoing.calls.push((call, request)),
                Action::Send(envelope) => outgoing.envelopes.push(envelope),
                Action::Execute(part) => self.executors.push(part),
            }
        }
        if !Arc::ptr_eq(&self.view, self.engine.view()) {
            self.view = self.engine.view().clone();
            outgoing.view = Some(self.view.clone());
            shell.keyring.iter().for_each(|keyring| keyring.hear_of(self.view.tokens_revision));
        }
        if !outgoing.is_empty() {
            // This fails only once the worker has stopped.
            drop(self.network.send(outgoing));
        }
        if self.engine.has_code() {
            self.executors.dispatch();
        }
        while let Some(upload) = self.engine.poll_upload() {
            let (shell, id) = (self.shell.clone(), upload.id);
            self.shell.tasks.spawn(async move {
                shell.tell_engine(Input::Uploaded(id, shell.uploads.put(upload).await));
            });
        }
        if shell.queues.observe(&mut self.engine) {
            shell.queue_news.notify_waiters();
        }
        if let Some(request) = self.engine.poll_time_request() {
            let shell = self.shell.clone();
            self.shell.tasks.spawn(async move {
                shell.queues.read_time(&shell.host()).await;
                shell.tell_engine(Input::TimeRead(request));
            });
        }
        // The engine waits for no intake thread, and its next poll is never far off.
        if let Some(mut quotas) = shell.quotas.try_lock() {
            self.engine.renew(&mut quotas);
        }
        self.drop_abandoned(now_ms);
    }

    /// Only straight after a poll is every ticket here one that the engine has yet to answer.
    fn drop_abandoned(&mut self, now_ms: u64) {
        if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms + SWEEP_INTERVAL_MS;
            for (index, (_, responder, _)) in &self.requests {
                if responder.is_abandoned() {
                    self.engine.handle_abandoned(now_ms, Ticket(index as u64));
                }
            }
        }
    }

    fn report(&self) -> Report {
        let mut stats = self.engine.stats();
        stats.merge(&self.shell.queues.stats());
        Report {
            stats,
            gauges: self.engine.gauges(),
            hot_keys: self.engine.hot_keys(REPORTED_HOT_KEYS_MAX),
            broken_links: self.engine.broken_links(),
            tally: self.tally.clone(),
        }
    }

    fn update_standing(&mut self) {
        let (view, tenure, old) = (self.engine.view(), self.engine.tenure(), &self.standing);
        if tenure != old.tenure {
            if let Some(old) = old.tenure {
                let expiry_reason = view.member(old).and_then(|member| member.expiry_reason);
                tracing::warn!(
                    expiry_reason = expiry_reason.map(tracing::field::debug),
                    "{old} was fenced"
                );
            }
            tenure.inspect(|new| tracing::info!("began {new}"));
        }
        let ready = self.engine.is_ready() && self.engine.has_code();
        if (view.revision, tenure, ready) != (old.view.revision, old.tenure, old.ready) {
            self.standing = old.next(view.clone(), tenure, ready);
            self.shell.standing.send_replace(self.standing.clone());
        }
    }

    fn update_access(&mut self) {
        if let Some(keyring) = &self.shell.keyring {
            let revoked_keys = self.shell.config.transport.revoked_keys();
            self.engine.handle_access(keyring.good_tokens(), revoked_keys);
        }
    }

    fn has_inline_work(&self) -> bool {
        !self.is_stopped && self.engine.has_code() && self.executors.has_inline_work()
    }
}

/// Goes behind the tasks that are ready. Unlike `yield_now`, it does not poll the sockets.
async fn requeue() {
    let mut has_waited = false;
    poll_fn(|context| {
        if mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
