//! The engine's public interface: one worker, across all of its tenures.
//!
//! It holds what outlasts a tenure, and hands every other event to the [`Coordinator`] of the
//! current one. When that is fenced it is dropped whole, and late replies to it are ignored (rule
//! 12).

use std::sync::Arc;

use leaseflow_protocol::access::{GoodTokens, RevokedKeys};
use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::request::Code;
use leaseflow_protocol::store::{
    Groups, Layout, MetaRequest, Reply, Request, Sequence, Unavailable,
};
use leaseflow_protocol::{Key, Record, Tenure};

use crate::action::{Action, Call, OwnPurpose, Purpose};
use crate::admission::Quotas;
use crate::archive::{Salvage, Upload, UploadId, UploadOutcome};
use crate::commit::Cutoff;
use crate::config::{Config, IDLE_TICK_MS_MAX, TICK_MS};
use crate::coordinator::{Coordinator, TimeRequest};
use crate::execute::Executed;
use crate::health::{Outage, TRIAL_MS_MAX};
use crate::ids::Ticket;
use crate::membership::{Membership, Renewing};
use crate::peers::Envelope;
use crate::recovery::{Forgetting, Recoveries};
use crate::stats::{Counter, Gauges, Stats};
use crate::submission::Submission;

/// One worker.
///
/// Hand it any number of events, then call [`Engine::poll_actions`] once: all
/// that came in between is batched. Times are milliseconds from any origin.
pub struct Engine {
    config: Config,
    layout: Layout,
    groups: Groups,
    now_ms: u64,
    membership: Membership,
    recoveries: Recoveries,
    salvage: Salvage,
    forgetting: Forgetting,
    /// The code that the shell has.
    loaded: DeploymentId,
    current: Option<Coordinator>,
    /// Until then, a new tenure must show that it can commit before it serves.
    trials_end_ms: u64,
    /// When it woke from a pause as long as its lease, until it hears whether it was fenced.
    woke_ms: Option<u64>,
    actions: Vec<Action>,
    /// All but the current tenure's.
    stats: Stats,
}

impl Engine {
    /// A worker with no tenure yet. `seed` must differ each time that it starts.
    pub fn new(config: Config, layout: Layout, seed: u64) -> Self {
        Self {
            config,
            groups: Groups::unsplit(&layout),
            layout,
            now_ms: 0,
            membership: Membership::new(seed),
            recoveries: Recoveries::default(),
            salvage: Salvage::default(),
            forgetting: Forgetting::new(),
            loaded: DeploymentId::default(),
            current: None,
            trials_end_ms: 0,
            woke_ms: None,
            actions: Vec::new(),
            stats: Stats::default(),
        }
    }

    fn lease_ms(&self) -> u64 {
        self.config.profile.lease_timeout_ms.into()
    }

    /// Moves time on, never back, and gives the coordinator of the tenure.
    fn current_at(&mut self, now_ms: u64) -> Option<&mut Coordinator> {
        if now_ms >= self.now_ms + self.lease_ms() {
            self.woke_ms = Some(now_ms);
        }
        self.now_ms = self.now_ms.max(now_ms);
        let current = self.current.as_mut()?;
        current.advance_to(self.now_ms);
        Some(current)
    }

    /// These requests are about to be handled. Saying so makes that faster, and does nothing else.
    pub fn prefetch<'a>(&self, submissions: impl Iterator<Item = &'a Submission> + Clone) {
        Submission::prefetch_all(submissions.clone());
        if let Some(current) = &self.current {
            current.prefetch(submissions.flat_map(|submission| &submission.keys));
        }
    }

    /// A client's request has arrived.
    pub fn handle_request(
        &mut self,
        now_ms: u64,
        ticket: Ticket,
        submission: impl Into<Arc<Submission>>,
    ) {
        let submission = submission.into();
        self.stats.count(Counter::Requests);
        if let Some(current) = self.current_at(now_ms).filter(|current| current.is_serving()) {
            current.handle_request(ticket, submission);
        } else {
            let message = "this worker is not in touch with the cluster; try another";
            self.actions
                .push(Action::Answer(ticket, submission.not_run(Code::Unavailable, message)));
        }
    }

    /// The caller has gone. Unless the request has run or been forwarded, it is dropped, and
    /// answered at the next poll. `ticket` must not have been answered yet.
    pub fn handle_abandoned(&mut self, now_ms: u64, ticket: Ticket) {
        if let Some(current) = self.current_at(now_ms) {
            current.handle_abandoned(ticket);
        }
    }

    /// Another worker's message has arrived.
    pub fn handle_peer(&mut self, now_ms: u64, envelope: Envelope) {
        let Envelope { from, to, .. } = envelope;
        if let Some(current) =
            self.current_at(now_ms).filter(|current| current.tenure() == to && from != to)
        {
            current.handle_peer(envelope);
        }
    }

    /// A connection to `tenure`'s address was refused, so its process is probably dead.
    pub fn handle_peer_gone(&mut self, now_ms: u64, tenure: Tenure) {
        if let Some(current) = self.current_at(now_ms) {
            current.handle_peer_gone(tenure);
        }
        // One that was stopped has retired its tenure by now.
        if !self.membership.view.is_retired(tenure) {
            self.membership.prompt();
        }
    }

    /// No connection to `tenure`'s address could be made, so not even small packets get there.
    pub fn handle_peer_unreachable(&mut self, now_ms: u64, tenure: Tenure) {
        if let Some(current) = self.current_at(now_ms) {
            current.accuse_if_silent(tenure);
        }
    }

    /// More of a long message to or from `tenure` has crossed, so it is not out of reach.
    pub fn handle_peer_progress(&mut self, now_ms: u64, tenure: Tenure) {
        if let Some(current) = self.current_at(now_ms) {
            current.handle_peer_progress(tenure);
        }
    }

    /// A part has run. Parts may come back in any order.
    pub fn handle_executed(&mut self, now_ms: u64, executed: Executed) {
        let Executed(part) = executed;
        part.prefetch();
        if let Some(current) =
            self.current_at(now_ms).filter(|current| current.tenure() == part.tenure)
        {
            current.handle_executed(part);
        }
    }

    /// From now on, the shell runs this deployment's code.
    pub fn handle_deployed(&mut self, deployment: DeploymentId) {
        self.loaded = deployment;
        if let Some(current) = &mut self.current {
            current.handle_deployed(deployment);
        }
    }

    /// Whether the shell's code is recent enough for this tenure. Until then, give it no requests.
    pub fn has_code(&self) -> bool {
        self.current.as_ref().is_none_or(Coordinator::has_code)
    }

    /// Says which access tokens are good, or `None` if that is not known, and which certificates
    /// are not. A request that could no longer be let in is given up, unless it is running or has
    /// run. Say it before each batch of events.
    pub fn handle_access(&mut self, tokens: Option<Arc<GoodTokens>>, keys: Arc<RevokedKeys>) {
        if let Some(current) = &mut self.current {
            current.handle_access(tokens, keys);
        }
    }

    /// Sets the clock that [`Stages`](crate::Stages) are timed by, which may wrap.
    pub fn set_clock_us(&mut self, clock_us: u32) {
        self.current.iter_mut().for_each(|current| current.set_clock_us(clock_us));
    }

    /// Changes [`Config::call_interval_ms`].
    pub fn set_call_interval(&mut self, interval_ms: u64) {
        self.config.call_interval_ms = interval_ms;
    }

    /// Says whether parts run at the same time, as they do at first. If not, one is out at a time.
    pub fn set_parallel(&mut self, is_parallel: bool) {
        self.current.iter_mut().for_each(|current| current.set_parallel(is_parallel));
    }

    /// Says how the store's shards have been split. It is news only if there are more groups, each
    /// of which has been split from one that was known.
    pub fn set_groups(&mut self, groups: Groups) {
        if groups.all().len() > self.groups.all().len() {
            self.current.iter_mut().for_each(|current| current.regroup(&groups));
            self.groups = groups;
        }
    }

    /// More of a long message to or from a journal has crossed. So the tenure's appends are not
    /// stalled, unless they have waited far longer than their size explains.
    pub fn handle_journal_progress(&mut self, now_ms: u64) {
        if let Some(current) = self.current_at(now_ms) {
            current.handle_journal_progress();
        }
    }

    /// The worker is about to stop. Each hot key goes to another worker when it is next used,
    /// and the journal is kept short, since the cold keys will wait for its recovery.
    pub fn handle_leaving(&mut self, now_ms: u64) {
        if let Some(current) = self.current_at(now_ms) {
            current.leave();
        }
    }

    /// A reader waits for `tenure`'s journal to be in the records through `entry`. Gives how far it
    /// is, if that tenure is the current one and its write-backs are not failing.
    pub fn hurry_write_back(&mut self, tenure: Tenure, entry: Sequence) -> Option<Sequence> {
        let current = self.current.as_mut().filter(|current| current.tenure() == tenure)?;
        current.hurry_write_back(entry)
    }

    /// Has `tenure` make a cutoff, unless it has `made` one for this reader. No later run there writes
    /// anything if it finds a key alive whose deadline has passed by now. Gives the cutoff, and
    /// whether all that ran before it is durable, if that tenure is the current one.
    pub fn cut_off(
        &mut self,
        now_ms: u64,
        tenure: Tenure,
        made: Option<Cutoff>,
    ) -> Option<(Cutoff, bool)> {
        let current = self.current_at(now_ms).filter(|current| current.tenure() == tenure)?;
        Some(current.cut_off(made))
    }

    /// A call to the store is over.
    pub fn handle_store(&mut self, now_ms: u64, call: Call, reply: Result<Reply, Unavailable>) {
        self.current_at(now_ms);
        if matches!(call.0, Purpose::Begin { .. } | Purpose::Renew { .. }) && reply.is_ok() {
            self.membership.handle_answer(self.now_ms, &self.config);
            if let Purpose::Renew { sent_ms } = call.0 {
                self.woke_ms.take_if(|woke_ms| *woke_ms <= sent_ms);
            }
        }
        match (call.0, reply) {
            (Purpose::Own(tenure, purpose), reply) => {
                if let Some(current) =
                    self.current.as_mut().filter(|current| current.tenure() == tenure)
                {
                    if matches!(purpose, OwnPurpose::Append(_) | OwnPurpose::Trial)
                        && reply.is_err()
                    {
                        let since_ms = self.membership.in_touch_since_ms(self.now_ms, &self.config);
                        current.resign_if_unable_to_commit(since_ms);
                    }
                    current.handle_store(purpose, reply);
                }
            }
            (Purpose::Salvage(call), reply) => self.salvage.handle_store(self.now_ms, call, reply),
            (Purpose::Recover(tenure, call), reply) => {
                if self.recoveries.handle_store(self.now_ms, tenure, call, reply) {
                    self.stats.count(Counter::Recoveries);
                    self.membership.hurry();
                }
            }
            (Purpose::Forget(call), reply) => {
                self.forgetting.handle_store(self.now_ms, call, reply);
            }
            (Purpose::Begin { nonce }, Ok(Reply::Begun(tenure, view))) => {
                self.membership.learn(view);
                if self.current.is_none() && nonce == self.membership.nonce {
                    self.begin(tenure);
                }
                self.spread_view();
            }
            (Purpose::Begin { .. }, Ok(Reply::Refused(problem))) => {
                self.membership.handle_refusal(problem.message);
            }
            (Purpose::Renew { .. }, Ok(Reply::Changes(changes))) => {
                if self.membership.learn_changes(changes) {
                    self.spread_view();
                }
            }
            (Purpose::Begin { .. } | Purpose::Renew { .. }, _) => {}
        }
        self.end_if_fenced();
    }

    /// A new tenure starts with no cache and no attempts (rule 12).
    fn begin(&mut self, tenure: Tenure) {
        assert!(self.current.is_none(), "rule 12: nothing is left of the last tenure");
        let is_rejoining = self.stats.get(Counter::TenuresBegun) > 0;
        self.stats.count(Counter::TenuresBegun);
        self.woke_ms = None;
        let (config, store) = (self.config.clone(), (self.layout.clone(), self.groups.clone()));
        let code = (self.loaded, &*self.membership.view);
        let mut current = Coordinator::new(tenure, config, store, self.now_ms, is_rejoining, code);
        if self.now_ms < self.trials_end_ms {
            current.begin_trial(self.trials_end_ms);
        }
        self.current = Some(current);
    }

    fn spread_view(&mut self) {
        let view = &self.membership.view;
        self.salvage.handle_view(view, self.tenure());
        self.recoveries.handle_view(self.now_ms, view, self.tenure());
        self.forgetting.handle_view(view, self.tenure(), &self.layout);
        if let Some(current) = &mut self.current {
            current.handle_view(Arc::clone(view));
        }
    }

    fn end_if_fenced(&mut self) {
        if let Some(current) = self.current.take_if(|current| current.is_fenced()) {
            if current.is_serving() && current.stall().is_some() {
                self.trials_end_ms = self.now_ms + TRIAL_MS_MAX;
            }
            self.stats.count(Counter::TenuresEnded);
            self.stats.merge(&current.end(&mut self.actions));
            self.membership.start_over();
        }
    }

    /// Acts on all that has been handled, and on the time. Perform the actions in order.
    pub fn poll_actions(&mut self, now_ms: u64) -> impl Iterator<Item = Action> {
        self.current_at(now_ms);
        if let Some(current) = &mut self.current {
            let is_out_of_touch = self.membership.is_out_of_touch(self.now_ms, &self.config);
            current.poll(self.config.call_interval_ms, is_out_of_touch, &mut self.actions);
        }
        let renewing = self.current.as_ref().map(|current| current as &dyn Renewing);
        let mut call = |purpose, request| self.actions.push(Action::Store(Call(purpose), request));
        if let Some(request) = self.membership.poll(self.now_ms, &self.config, renewing) {
            let purpose = match request {
                MetaRequest::Begin { nonce, .. } => Purpose::Begin { nonce },
                _ => Purpose::Renew { sent_ms: self.now_ms },
            };
            call(purpose, Request::Meta(request));
        }
        while let Some((id, request)) = self.salvage.poll(self.now_ms) {
            call(Purpose::Salvage(id), request);
        }
        while let Some((tenure, id, request)) =
            self.recoveries.poll(self.now_ms, &self.layout, &self.groups)
        {
            call(Purpose::Recover(tenure, id), request);
        }
        while let Some((id, request)) = self.forgetting.poll(self.now_ms) {
            call(Purpose::Forget(id), request);
        }
        let calls = self.actions.iter().filter(|action| matches!(action, Action::Store(..)));
        self.stats.add(Counter::StoreCalls, calls.count());
        self.actions.drain(..)
    }

    /// The next segment to put in the archive. Call it after each [`Engine::poll_actions`].
    pub fn poll_upload(&mut self) -> Option<Upload> {
        let own = self.current.as_mut().and_then(|it| it.recorder().poll_upload(self.now_ms));
        own.or_else(|| self.salvage.poll_upload(self.now_ms))
    }

    /// An upload is over. One that has not surely succeeded will be given out again.
    pub fn handle_uploaded(&mut self, now_ms: u64, id: UploadId, outcome: &UploadOutcome) {
        if let Some(current) = self.current_at(now_ms) {
            current.recorder().handle_uploaded(id, outcome, now_ms);
        }
        self.salvage.handle_uploaded(id, outcome, now_ms);
    }

    /// Whether runs wait for the store's time to be read. Call it after each [`Engine::poll_actions`].
    pub fn poll_time_request(&mut self) -> Option<TimeRequest> {
        self.current.as_mut()?.poll_time_request()
    }

    /// The time has been read, and runs are now given that reading or a later one.
    pub fn handle_time_read(&mut self, now_ms: u64, request: TimeRequest) {
        if let Some(current) = self.current_at(now_ms).filter(|it| it.tenure() == request.tenure) {
            current.handle_time_read(request);
        }
    }

    /// When to call [`Engine::poll_actions`] again, if nothing happens before.
    pub fn poll_timeout(&self) -> u64 {
        // Where calls wait for a beat, upkeep can wait too. Timers that others wait for cannot.
        let step_ms = IDLE_TICK_MS_MAX.min(TICK_MS * (1 + 2 * self.config.call_interval_ms));
        let next_ms = |step_ms| (self.now_ms / step_ms + 1) * step_ms;
        let timers = self.current.iter().flat_map(Coordinator::timers_ms);
        let due_ms = timers.chain(self.recoveries.due_ms()).fold(self.membership.due_ms, u64::min);
        let tick_ms = due_ms.clamp(next_ms(TICK_MS), next_ms(step_ms));
        self.current.as_ref().and_then(Coordinator::next_call_ms).unwrap_or(tick_ms).min(tick_ms)
    }

    /// The latest view. It has every tenure that a message is sent to.
    pub fn view(&self) -> &Arc<View> {
        &self.membership.view
    }

    /// The current tenure, if there is one.
    pub fn tenure(&self) -> Option<Tenure> {
        self.current.as_ref().map(Coordinator::tenure)
    }

    /// Whether requests are taken, and nothing shows that they cannot commit.
    pub fn is_ready(&self) -> bool {
        let current = self.current.as_ref();
        // If the membership service is down, a check of the journal has told by then.
        self.woke_ms.is_none_or(|woke_ms| self.now_ms >= woke_ms + self.lease_ms())
            && current.is_some_and(|current| current.is_serving() && current.stall().is_none())
    }

    /// Counts what the shell has turned away, and refills its admission quotas. This is not the
    /// tenure's renewal, which [`Engine::poll_actions`] sends.
    pub fn renew(&mut self, quotas: &mut Quotas) {
        self.stats.add(Counter::Overloaded, quotas.refused());
        *quotas = self.current.as_mut().map(|current| current.renew(quotas)).unwrap_or_default();
    }

    /// What has happened since the engine was made.
    pub fn stats(&self) -> Stats {
        let mut stats = self.stats.clone();
        self.current.iter().for_each(|current| stats.merge(current.stats()));
        stats
    }

    /// How full it is.
    pub fn gauges(&self) -> Gauges {
        self.current.as_ref().map(Coordinator::gauges).unwrap_or_default()
    }

    /// The names of the workers that it reaches only through a third.
    pub fn broken_links(&self) -> Vec<String> {
        self.current.as_ref().map(Coordinator::broken_links).unwrap_or_default()
    }

    /// The state of `key` that workflows here would read under a read lease, if there is one.
    pub fn read_lease_of(&self, key: &Key) -> Option<&Record> {
        self.current.as_ref()?.read_lease_of(key)
    }

    /// A bit for each of this tenure's outboxes that has been written since the last call.
    pub(crate) fn take_written_outboxes(&mut self) -> u64 {
        self.current.as_mut().map_or(0, Coordinator::take_written_outboxes)
    }

    pub(crate) fn outage(&self) -> Option<&Arc<Outage>> {
        self.current.as_ref().map(Coordinator::outage)
    }

    /// The hottest of the users' keys whose home is here, hottest first.
    pub fn hot_keys(&self, count_max: usize) -> Vec<HotKey> {
        let mut keys: Vec<_> = self.current.iter().flat_map(Coordinator::hot_keys).collect();
        keys.sort_by(|one, other| other.uses_per_second.total_cmp(&one.uses_per_second));
        keys.truncate(count_max);
        keys
    }
}
