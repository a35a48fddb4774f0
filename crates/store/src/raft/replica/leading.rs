//! The life of a record group's leader: one epoch of soft grants, from election to handover.
//!
//! It begins once the leader has applied an entry of its own. From then on it tells every client
//! of the epoch, logs its table's upkeep, and tells the membership service whom it awaits.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, mem};

use futures::future::join_all;
use leaseflow_machines::{Directive, GrantLimits, LeaderEpoch, Records};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Store};
use leaseflow_protocol::version::ClusterVersion;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use crate::client::Client;
use crate::codec::encode;
use crate::command::Command;
use crate::consensus::{LogId, Proposal, epoch_of};
use crate::raft::Raft;
use crate::shape::Group;

const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const GRACE_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// Longer than a healthy client takes to resend.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

impl Replica {
    /// `latest` is the epoch of the vote that was on the disk at the start.
    pub(super) async fn lead(&self, raft: &Raft, latest: LeaderEpoch) -> io::Result<Infallible> {
        if !matches!(self.group, Group::Records(_)) {
            return std::future::pending().await;
        }
        let is_preferred = || self.preferred_leader() == Some(self.context.identity.index);
        let keeps_rows = || self.leading().is_some() || is_preferred() || self.handovers.is_heir();
        tokio::select! {
            biased;
            failure = self.lead_when_elected(raft, latest) => failure,
            failure = self.machine.keep_cache_warm(keeps_rows) => failure,
        }
    }

    async fn lead_when_elected(
        &self,
        raft: &Raft,
        mut latest: LeaderEpoch,
    ) -> io::Result<Infallible> {
        let mut server = raft.server_metrics();
        loop {
            let elected = server.wait_until(|server| {
                server.state == ServerState::Leader && epoch_of(server.vote.leader_id) > latest
            });
            let vote = elected.await.map_err(io::Error::other)?.vote;
            latest = epoch_of(vote.leader_id);
            tokio::select! {
                biased;
                deposed = server.wait_until(|server| server.vote != vote) => drop(deposed),
                () = self.until_moved_away() => {}
                never = self.lead_in(latest, raft) => match never {},
            }
            self.machine.end_leading();
            self.context.epochs.set(self.group, None);
        }
    }

    async fn lead_in(&self, epoch: LeaderEpoch, raft: &Raft) -> Infallible {
        while !self.machine.begin_leading(epoch, GrantLimits::default()) {
            sleep(POLL_INTERVAL).await;
        }
        self.context.epochs.set(self.group, Some(epoch));
        futures::join!(self.keep_up(raft), self.shorten_grace(raft), self.announce_grants(epoch)).0
    }

    /// Announces the epoch again as its grace period ends, which has clients retry their claims.
    async fn announce_grants(&self, epoch: LeaderEpoch) {
        let resent_so_far = || {
            let count = |_: &mut _, records: &Records| {
                (!records.awaited().is_empty()).then(|| records.registered().len())
            };
            self.machine.with_grants(count).flatten()
        };
        let Some(mut resent) = resent_so_far() else { return };
        self.is_in_grace.store(true, Ordering::Relaxed);
        let _ending = scopeguard::guard((), |()| self.is_in_grace.store(false, Ordering::Relaxed));
        let (began, mut last_resend_ms) = (Instant::now(), 0);
        while let Some(count) = resent_so_far() {
            if mem::replace(&mut resent, count) < count {
                last_resend_ms = began.elapsed().as_millis();
            }
            sleep(GRACE_POLL_INTERVAL).await;
        }
        self.context.epochs.set(self.group, Some(epoch));
        let (group, within_ms) = (self.group, began.elapsed().as_millis());
        tracing::info!(%group, within_ms, last_resend_ms, "every worker has resent or been recovered");
    }

    async fn keep_up(&self, raft: &Raft) -> Infallible {
        loop {
            let now_ms = self.context.now_ms();
            let upkeep = self.machine.with_grants(|grants, records| {
                (grants.poll_upkeep(records, now_ms), grants.is_pressed())
            });
            let (directive, is_pressed) = upkeep.unwrap_or_default();
            let is_busy = directive.is_some() && is_pressed;
            if let Some(directive) = directive {
                // A copy that seems to have failed may yet be applied, but only before this one.
                while !self.log_own(raft, Some(directive.clone()), None).await {
                    sleep(UPKEEP_INTERVAL).await;
                }
                self.machine.with_grants(|grants, _| grants.finish_upkeep());
            }
            if !is_busy {
                timeout(UPKEEP_INTERVAL, self.upkeep_wanted.notified()).await.ok();
            }
        }
    }

    pub(crate) async fn log_own(
        &self,
        raft: &Raft,
        directive: Option<Directive>,
        command: Option<Command>,
    ) -> bool {
        self.commit_own(raft, directive, command).await.is_some()
    }

    /// Gives the entry's id, unless it may not have been committed.
    pub(crate) async fn commit_own(
        &self,
        raft: &Raft,
        directive: Option<Directive>,
        command: Option<Command>,
    ) -> Option<LogId> {
        let commands = command.iter().map(|command| encode(command).into()).collect();
        let proposal =
            Proposal { wall_ms: self.context.entry_time_ms(self.group), directive, commands };
        let packed = proposal.pack(self.group.tier(), self.context.version());
        Some(raft.client_write(packed).await.ok()?.log_id)
    }

    /// Those that may be reported. When only the link between two zones is cut, groups move to the
    /// third, whose nodes hear both. So nobody who awaits a tenure reports either.
    fn silent_zones(&self) -> BTreeSet<String> {
        if self.context.version() < ClusterVersion::SILENT_ZONES {
            return BTreeSet::new();
        }
        let directory = &self.context.directory;
        let heard = directory.detector.distances().into_iter().map(|(_, node)| node);
        directory.placement().zones_without(heard.chain([self.context.identity.index]))
    }

    /// Has the membership service give up on the tenures that do not resend, so that they are
    /// recovered.
    async fn shorten_grace(&self, raft: &Raft) {
        let awaited = || {
            self.machine.with_grants(|_, records| {
                let awaited: Vec<Tenure> = records.awaited().iter().copied().collect();
                (records.registered().len(), awaited)
            })
        };
        let (client, mut stragglers_since, mut count) = (OnceLock::new(), Instant::now(), 0);
        let call = |request| {
            let client = client.get_or_init(|| Client::over(self.context.directory.copy()));
            client.call(Request::Meta(request))
        };
        let report_zones = || {
            join_all(self.silent_zones().into_iter().map(MetaRequest::ReportSilentZone).map(call))
        };
        // No resend will come from there, so that report waits for none.
        if awaited().is_some_and(|(_, all)| !all.is_empty()) {
            drop(report_zones());
        }
        loop {
            sleep(REPORT_INTERVAL).await;
            let Some((resent, tenures)) = awaited().filter(|(_, all)| !all.is_empty()) else {
                return;
            };
            // While resends keep being applied, the rest may only be waiting their turn here.
            let is_coming = mem::replace(&mut count, tenures.len()) > count || count > resent;
            if is_coming {
                stragglers_since = Instant::now();
            }
            let waited_ms = stragglers_since.elapsed().as_millis() as u64;
            let reply = call(MetaRequest::Await { tenures, waited_ms });
            let (reply, _) = futures::join!(reply, report_zones());
            let (Ok(Reply::Retired(retired)), Group::Records(shard)) =
                (reply, self.context.identity.shape.root_of(self.group))
            else {
                continue;
            };
            // These are awaited here, yet retired there. A recovery tells the membership service
            // last, so that happens only if this group has lost writes.
            for retire in retired.into_iter().map(RecordRequest::Retire) {
                self.log_own(raft, None, Some(Command::Serve(Request::Records(shard, retire))))
                    .await;
            }
        }
    }
}
