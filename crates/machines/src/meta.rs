//! The meta shard: the membership service, the code that has been deployed, and the access tokens.

mod trial;

use std::collections::VecDeque;

use leaseflow_protocol::Value;
use leaseflow_protocol::access::TokenList;
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::membership::{
    self, Changes, DeploymentId, ExpiryReason, Note, Profile, View,
};
use leaseflow_protocol::standby::StandbyRequest;
use leaseflow_protocol::store::{Basis, MachineId, MetaRequest, Numbers, Reply};
use leaseflow_protocol::trial::{TrialRequest, TrialState};
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::membership::Membership;

/// How many of the latest deployments keep their code.
const CODES_MAX: usize = 8;
/// How many keep their nonce, which stops a late repeat from rolling the cluster back.
const DEPLOYMENTS_MAX: usize = 1024;

/// The whole state of the meta shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Meta {
    membership: Membership,
    /// The newest first.
    deployments: VecDeque<Deployment>,
    tokens: TokenList,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    trial: Option<trial::Latest>,
}

leaseflow_protocol::self_describing!(Meta);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Deployment {
    id: DeploymentId,
    nonce: u64,
    wall_ms: u64,
    digest: u64,
    note: Note,
    code: Option<Value>,
}

impl Default for Meta {
    /// That of a new cluster.
    fn default() -> Self {
        let mut meta = Self::before_any_entry();
        meta.enter(ClusterVersion::NEWEST);
        meta
    }
}

impl Meta {
    /// For replaying a log, which may be of any version.
    pub fn before_any_entry() -> Self {
        let (membership, deployments, tokens) = Default::default();
        Self { membership, deployments, tokens, trial: None }
    }

    /// Call it before each entry of the log, with the version that this names.
    pub fn enter(&mut self, version: ClusterVersion) {
        self.membership.enter(version);
    }

    /// The latest that any entry has named. The rules go by this.
    pub fn version(&self) -> ClusterVersion {
        self.membership.version
    }

    /// Carries out a request. Every replica must be given the same `wall_ms`
    /// for it, but that clock may jump either way.
    pub fn apply(&mut self, request: MetaRequest, wall_ms: u64) -> Reply {
        self.apply_with(request, wall_ms, xxh3_64)
    }

    /// Like [`Meta::apply`], for a store that keeps code elsewhere, and deploys references to it.
    pub fn apply_with(
        &mut self,
        request: MetaRequest,
        wall_ms: u64,
        digest_of: fn(&[u8]) -> u64,
    ) -> Reply {
        let request = match request {
            MetaRequest::Heartbeat(heartbeat) => MetaRequest::Renew(heartbeat.into()),
            request => request,
        };
        // That the store can reach itself does not show that any worker could have renewed.
        if !matches!(request, MetaRequest::Await { .. } | MetaRequest::ReportSilentZone(_)) {
            self.membership.advance_clock(wall_ms);
        }
        // A renewal is heard before anyone is judged, and told of the expiries.
        if let MetaRequest::Renew(renewal) = &request {
            self.membership.renew(renewal.clone());
        }
        self.membership.judge();
        if self.is_by_a_revoked_token(&request) {
            return Reply::Revoked;
        }
        self.carry_out(request, wall_ms, digest_of)
    }

    /// Its worker checked the token, but may have been suspended since, and no seal stops this.
    fn is_by_a_revoked_token(&self, request: &MetaRequest) -> bool {
        let by = match request {
            MetaRequest::Deploy { by, .. }
            | MetaRequest::SetIdWindow { by, .. }
            | MetaRequest::ReplaceLoad { by, .. }
            | MetaRequest::Archive(ArchiveRequest::Set { by, .. })
            | MetaRequest::Archive(ArchiveRequest::Standby(StandbyRequest::Promote(by)))
            | MetaRequest::RaiseVersionFloor { by, .. } => by,
            MetaRequest::Trial(request) => match &**request {
                TrialRequest::Begin { by, .. }
                | TrialRequest::Set { by, .. }
                | TrialRequest::DeployUnlessOpen { by, .. }
                | TrialRequest::End { by, .. } => by,
                TrialRequest::Status | TrialRequest::Report { .. } => return false,
            },
            _ => return false,
        };
        by.is_some_and(|by| !self.tokens.has(&by))
    }

    #[expect(clippy::too_many_lines, reason = "it is one arm for each request")]
    fn carry_out(
        &mut self,
        request: MetaRequest,
        wall_ms: u64,
        digest_of: fn(&[u8]) -> u64,
    ) -> Reply {
        match request {
            MetaRequest::Begin { profile, nonce } => self.begin(profile, nonce, Numbers::ANY),
            MetaRequest::BeginAmong(profile, nonce, numbers) => self.begin(profile, nonce, numbers),
            MetaRequest::RaiseVersionFloor { floor, .. } => self.raise_version_floor(floor),
            MetaRequest::Heartbeat(_) => unreachable!("it has been made a renewal"),
            MetaRequest::Renew(renewal) if renewal.revision == self.membership.revision() => {
                Reply::Done
            }
            MetaRequest::Renew(renewal) => {
                let changes = self.membership.changes_since(renewal.revision, self.tokens.revision);
                Reply::Changes(Changes { view: self.with_trial(changes.view), ..changes })
            }
            MetaRequest::View => Reply::View(self.view()),
            MetaRequest::ReplaceLoad { load, tenures, .. } => {
                self.membership.replace_load(*load, tenures);
                Reply::Done
            }
            MetaRequest::Archive(request) => self.membership.archive(request),
            MetaRequest::Clock => {
                Reply::Clock { unix_ms: wall_ms, uptime_ms: self.membership.lease_clock_ms() }
            }
            MetaRequest::Clocks(given) => Reply::Clocks(self.membership.exchange_clocks(
                MachineId::default(),
                given,
                Basis::OwnClock,
            )),
            MetaRequest::Testify(given, basis) => {
                self.membership.testify(MachineId::default(), given, basis)
            }
            MetaRequest::TestifyOn(machine, given, basis) => {
                self.membership.testify(machine, given, basis)
            }
            MetaRequest::Succession => Reply::Succession(self.membership.succession()),
            MetaRequest::BeginSuccession { incarnation, traces } => {
                self.membership.begin_succession(incarnation, &traces);
                Reply::Done
            }
            MetaRequest::CompleteSuccession(succession) => {
                self.membership.complete_succession(succession);
                Reply::Done
            }
            MetaRequest::NoteQueuesCheckedAt(checked) | MetaRequest::NoteNoQuotedIdsAt(checked)
                if !self.membership.is_as(checked) =>
            {
                Reply::Done
            }
            MetaRequest::NoteQueuesChecked | MetaRequest::NoteQueuesCheckedAt(_) => {
                self.membership.note_queues_checked();
                Reply::Done
            }
            MetaRequest::NoteNoQuotedIds | MetaRequest::NoteNoQuotedIdsAt(_) => {
                self.membership.note_no_quoted_ids();
                Reply::Done
            }
            MetaRequest::Resign(tenure) => {
                self.membership.give_up_on(tenure, ExpiryReason::Resigned);
                Reply::Done
            }
            MetaRequest::Await { mut tenures, waited_ms } => {
                self.membership.judge_awaited(&tenures, waited_ms);
                tenures.retain(|tenure| self.membership.is_retired(*tenure));
                Reply::Retired(tenures)
            }
            MetaRequest::ReportSilentZone(zone) => {
                self.membership.judge_zone(&zone);
                Reply::Done
            }
            MetaRequest::Retire(tenure) => {
                self.membership.retire(tenure);
                Reply::Done
            }
            MetaRequest::Deploy { code, nonce, note, replaces, .. } => {
                self.answer_to_stale_deploy(nonce, replaces).unwrap_or_else(|| {
                    self.close_trial(TrialState::Stopped, wall_ms);
                    Reply::Deployed(self.deploy(digest_of(&code), code, nonce, note, wall_ms))
                })
            }
            MetaRequest::Trial(request) => self.apply_to_trial(*request, wall_ms, digest_of),
            MetaRequest::Code(id) => self.code(id),
            MetaRequest::Deployments => self.deployments(),
            MetaRequest::Heard(revision) => Reply::Behind(self.membership.behind(revision)),
            MetaRequest::Tokens { known } => self.tokens_unless(known),
            MetaRequest::ReplaceTokens(list) => self.replace_tokens(list),
            MetaRequest::HoldSnapshot { nonce, is_stalled } => {
                Reply::Snapshot(self.membership.hold_snapshot(nonce, is_stalled))
            }
            MetaRequest::EndSnapshot { nonce } => {
                self.membership.end_snapshot(nonce);
                Reply::Done
            }
            MetaRequest::ReportFull { node } => {
                self.membership.report_full(node);
                Reply::Done
            }
            MetaRequest::ReportReserveSpent => {
                self.membership.report_reserve_spent();
                Reply::Done
            }
            MetaRequest::AdvanceExpiry { now_ms } => {
                self.membership.advance_expiry(now_ms);
                Reply::View(self.view())
            }
            MetaRequest::SetIdWindow { window, revision, .. } => {
                self.membership.set_id_window(window, revision);
                Reply::View(self.view())
            }
        }
    }

    /// Answers a request that changes nothing. `None` if it must be applied.
    pub fn query(&self, request: &MetaRequest) -> Option<Reply> {
        match request {
            MetaRequest::View => Some(Reply::View(self.view())),
            MetaRequest::Archive(ArchiveRequest::Status) => {
                Some(self.membership.archive_progress(false))
            }
            MetaRequest::Archive(ArchiveRequest::Resolved) => {
                Some(self.membership.archive_progress(true))
            }
            MetaRequest::Trial(it) if **it == TrialRequest::Status => Some(self.trial_status()),
            MetaRequest::Code(id) => Some(self.code(*id)),
            MetaRequest::Deployments => Some(self.deployments()),
            MetaRequest::Heard(revision) => Some(Reply::Behind(self.membership.behind(*revision))),
            MetaRequest::Tokens { known } => Some(self.tokens_unless(*known)),
            MetaRequest::Succession => Some(Reply::Succession(self.membership.succession())),
            _ => None,
        }
    }

    /// The latest view.
    pub fn view(&self) -> View {
        self.with_trial(self.membership.view_since(0, self.tokens.revision))
    }

    fn with_trial(&self, view: View) -> View {
        View { trial: self.open_trial().cloned().map(Box::new), ..view }
    }

    /// The code of each deployment that still has it, and of an open trial.
    pub fn codes(&self) -> impl Iterator<Item = &Value> {
        self.deployments
            .iter()
            .chain(self.trial_entry())
            .filter_map(|deployment| deployment.code.as_ref())
    }

    fn raise_version_floor(&mut self, floor: ClusterVersion) -> Reply {
        self.membership.raise_version_floor(floor).map_or_else(Reply::Refused, |()| Reply::Done)
    }

    fn begin(&mut self, profile: Profile, nonce: u64, numbers: Numbers) -> Reply {
        if let Err(problem) = self.membership.check_versions(&profile) {
            return Reply::Refused(problem);
        }
        let tenure = self.membership.begin(profile, nonce, &numbers);
        tenure.map_or(Reply::Done, |tenure| Reply::Begun(tenure, self.view()))
    }

    /// `None` unless it is a repeat, or was to replace a deployment that is no longer current.
    fn answer_to_stale_deploy(&self, nonce: u64, replaces: Option<DeploymentId>) -> Option<Reply> {
        let current = self.deployments.front().map(|it| it.id).unwrap_or_default();
        match self.deployments.iter().find(|known| known.nonce == nonce) {
            Some(repeated) => Some(Reply::Deployed(repeated.id)),
            None => replaces.is_some_and(|id| id != current).then_some(Reply::Done),
        }
    }

    fn deploy(
        &mut self,
        digest: u64,
        code: Value,
        nonce: u64,
        note: Note,
        wall_ms: u64,
    ) -> DeploymentId {
        let id = self.membership.next_deployment();
        self.remember(Deployment { id, nonce, wall_ms, digest, note, code: Some(code) });
        id
    }

    fn remember(&mut self, deployment: Deployment) {
        self.deployments.push_front(deployment);
        self.deployments.truncate(DEPLOYMENTS_MAX);
        if let Some(old) = self.deployments.iter_mut().filter(|it| it.code.is_some()).nth(CODES_MAX)
        {
            old.code = None;
        }
    }

    fn deployments(&self) -> Reply {
        let describe = |deployment: &Deployment| membership::Deployment {
            id: deployment.id,
            deployed_unix_ms: deployment.wall_ms,
            digest: format!("{:016x}", deployment.digest),
            has_code: deployment.code.is_some(),
            note: deployment.note.clone(),
        };
        Reply::Deployments(self.deployments.iter().map(describe).collect())
    }

    fn replace_tokens(&mut self, list: TokenList) -> Reply {
        if list.revision == self.tokens.revision {
            self.tokens = TokenList { revision: list.revision + 1, ..list };
            if self.version() >= ClusterVersion::BASE {
                self.membership.announce();
            }
        }
        self.tokens_unless(None)
    }

    fn tokens_unless(&self, known: Option<u64>) -> Reply {
        if known == Some(self.tokens.revision) {
            Reply::Done
        } else {
            Reply::Tokens(self.tokens.clone())
        }
    }

    fn code(&self, id: DeploymentId) -> Reply {
        let deployment = self.deployments.iter().chain(self.trial_entry()).find(|it| it.id == id);
        Reply::Code(deployment.and_then(|deployment| deployment.code.clone()))
    }
}
