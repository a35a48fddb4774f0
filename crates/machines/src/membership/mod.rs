//! The membership service: the list of tenures, and what each said in its latest heartbeat.
//!
//! It is a replicated state machine in the meta shard. [`failure_detector`] decides when to expire
//! a tenure. Workers then recover that, and report back so that it is retired.
//!
//! - Its clock is logical, and runs only while requests reach it. So neither an outage of the store
//!   nor a jump of the wall clock expires anybody.
//! - An expiry is final, and an expired tenure's accusations no longer count.
//! - Only an expired tenure is retired. Until then it is a member, and may still be committing.
//! - The revision rises whenever the view changes.

mod archiving;
mod clocks;
mod failure_detector;
mod hosts;
mod loading;
mod succession;
mod versions;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::num::NonZeroU32;

use leaseflow_protocol::load::Load;
use leaseflow_protocol::membership::{
    AwaitedClocks, Changes, DeploymentId, ExpiryReason, Member, Profile, Renewal, SnapshotStatus,
    Stall, View,
};
use leaseflow_protocol::store::{Numbers, Succession};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{IdWindow, SnapshotEpoch, Tenure};
use serde::{Deserialize, Serialize};

use self::clocks::{LeaseClock, Testimony};
use self::hosts::Hosts;
use crate::archive::Archive;
use crate::expiry::ExpiryHorizon;
use crate::full_disks::FullDisks;
use crate::horizon::Horizon;
use crate::snapshots::Snapshots;

/// The most that one request moves the clock: a little more than the time between renewals.
const CLOCK_STEP_MS_MAX: u64 = 250;
/// A tenure that has been quiet this long has missed a renewal.
const RENEWAL_MISSED_MS: u64 = 300;
/// Suspects are pinged. If a congested network made suspects of all, that would keep it so.
const SUSPECTS_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    members: BTreeMap<Tenure, MemberState>,
    tenures_begun: u32,
    deployment: DeploymentId,
    revision: u64,
    clock_ms: u64,
    last_wall_ms: u64,
    next_unreachable_ms: u64,
    snapshots: Snapshots,
    horizon: Horizon,
    succession: Option<Succession>,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    archive: Archive,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    load: Load,
    #[serde(default)]
    pub(crate) version: ClusterVersion,
    #[serde(default)]
    version_floor: ClusterVersion,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    expiry: ExpiryHorizon,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    lease_clock: LeaseClock,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    testimonies: Vec<Testimony>,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    hosts: Hosts,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    full_disks: FullDisks,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    salt: u32,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    creation: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    has_unchecked_queues: bool,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    has_quoted_ids: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct MemberState {
    member: Member,
    /// The revision that last changed `member`.
    changed_in: u64,
    nonce: u64,
    renewed_ms: u64,
    /// Its first renewal after the last that it missed.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    resumed_ms: u64,
    /// The extra time that it has earned by being slow rather than lost.
    #[serde(rename = "grace_ms")]
    allowance_ms: u64,
    stall: Option<Stall>,
    /// Since when it has been unable to commit, not counting outages that stalled most others too.
    stalled_ms: u64,
    /// It runs nothing more on a view older than this, nor for a token revoked by then.
    revision: u64,
    /// All that it will ever commit from before this snapshot is in its journal.
    snapshot: SnapshotEpoch,
    /// Those that it cannot reach, in order. All were live when it said so.
    silent: Vec<Tenure>,
    /// How many members have this one in `silent`.
    accusers: usize,
    /// Since when it has had some, and no withdrawal has left them a minority of its probers.
    accused_ms: u64,
}

impl MemberState {
    fn is_live(&self) -> bool {
        self.member.expiry_reason.is_none()
    }
}

/// A member that was given up on still counts: it can commit until it is sealed.
fn behind(members: &BTreeMap<Tenure, MemberState>, revision: u64) -> impl Iterator<Item = Tenure> {
    members.values().filter(move |state| state.revision < revision).map(|state| state.member.tenure)
}

impl Membership {
    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn changes_since(&self, revision: u64, tokens_revision: u64) -> Changes {
        let view = self.view_since(revision, tokens_revision);
        Changes { view, tenures: self.members.keys().copied().collect() }
    }

    pub(crate) fn view_since(&self, revision: u64, tokens_revision: u64) -> View {
        let changed = self.members.values().filter(|state| state.changed_in > revision);
        let (snapshot, is_snapshot_open) = self.snapshots.latest();
        let awaited = self.hosts.awaited();
        View {
            revision: self.revision,
            members: changed.map(|state| state.member.clone()).collect(),
            tenures_begun: self.tenures_begun,
            suspects: self.suspects().iter().map(|state| state.member.tenure).collect(),
            deployment: self.deployment,
            trial: None,
            snapshot,
            is_snapshot_open,
            id_window: self.horizon.window,
            id_date_ms: self.horizon.id_date_ms(),
            forget_ids_before_ms: self.horizon.forget_before_ms,
            tokens_revision,
            salt: self.salt,
            creation: self.creation,
            has_unchecked_queues: self.has_unchecked_queues,
            has_quoted_ids: self.has_quoted_ids,
            load: (self.load.revision > 0).then(|| Box::new(self.load.clone())),
            archive: self.archive.archiving(self.now()).map(Box::new),
            guard: self.archive.guards.current.clone().map(Box::new),
            unarchived: self.archive.untrimmed.iter().copied().collect(),
            version: self.version,
            version_floor: self.version_floor,
            expired_before_ms: self.expiry.before_ms,
            awaited_clocks: (!awaited.is_empty())
                .then(|| Box::new(AwaitedClocks(awaited.to_vec()))),
            full_node: self.full_disks.node.clone(),
            is_reserve_spent: self.full_disks.spent_ms.is_some(),
        }
    }

    /// The most accused first.
    fn suspects(&self) -> Vec<&MemberState> {
        let mut suspects: Vec<_> = self.live().filter(|state| state.accusers > 0).collect();
        suspects.sort_by_key(|state| Reverse((state.accusers, state.member.tenure)));
        suspects.truncate(SUSPECTS_MAX);
        suspects
    }

    pub(crate) fn advance_clock(&mut self, wall_ms: u64) {
        self.clock_ms += wall_ms.saturating_sub(self.last_wall_ms).min(CLOCK_STEP_MS_MAX);
        if self.version >= ClusterVersion::TIME_BOUNDS {
            self.lease_clock.follow([self.last_wall_ms, wall_ms], self.clock_ms);
        }
        if hosts::is_break(self.last_wall_ms, wall_ms) {
            self.hosts.doubt();
        }
        self.last_wall_ms = wall_ms;
        self.change_snapshots(Snapshots::expire);
        self.revision += u64::from(self.full_disks.expire(self.clock_ms));
        let has_seen = |revision| behind(&self.members, revision).next().is_none();
        let (_, is_open) = self.snapshots.latest();
        let horizon_ms_max = self.horizon_ms_max();
        let heeds_workers =
            self.version >= ClusterVersion::MACHINE_VOTES && self.horizon.is_due(self.clock_ms);
        let passed_ms = if heeds_workers { self.passed_ms() } else { wall_ms };
        self.horizon.advance(
            (wall_ms, self.clock_ms),
            passed_ms,
            has_seen,
            is_open,
            &mut self.revision,
        );
        self.horizon.window.horizon_ms = self.horizon.window.horizon_ms.min(horizon_ms_max);
        self.advance_archive();
    }

    pub(crate) fn behind(&self, revision: u64) -> Vec<Tenure> {
        behind(&self.members, revision).collect()
    }

    /// Makes a new view, for a change to a part of it that is kept elsewhere.
    pub(crate) fn announce(&mut self) {
        self.revision += 1;
    }

    pub(crate) fn set_id_window(&mut self, window: IdWindow, seen: u64) {
        self.horizon.set(window, seen, (self.last_wall_ms, self.clock_ms), &mut self.revision);
    }

    /// It stands still during a snapshot, since a key that is dropped takes its before-image along.
    pub(crate) fn advance_expiry(&mut self, worker_ms: u64) {
        let (_, is_snapshot_open) = self.snapshots.latest();
        let now_ms = worker_ms.min(self.last_wall_ms);
        self.revision += u64::from(!is_snapshot_open && self.expiry.advance(now_ms, self.clock_ms));
    }

    pub(crate) fn report_full(&mut self, node: String) {
        self.revision += u64::from(self.full_disks.report(node, self.clock_ms));
    }

    pub(crate) fn report_reserve_spent(&mut self) {
        self.revision += u64::from(self.full_disks.spent_ms.replace(self.clock_ms).is_none());
    }

    pub(crate) fn hold_snapshot(&mut self, nonce: u64, is_stalled: bool) -> SnapshotStatus {
        let entered = self.members.values().map(|state| state.snapshot).min();
        self.change_snapshots(|snapshots, clock_ms| {
            snapshots.hold(nonce, is_stalled, entered, clock_ms)
        })
    }

    pub(crate) fn end_snapshot(&mut self, nonce: u64) {
        self.change_snapshots(|snapshots, _| snapshots.end(nonce));
    }

    fn change_snapshots<T>(&mut self, change: impl FnOnce(&mut Snapshots, u64) -> T) -> T {
        let before = self.snapshots.latest();
        let result = change(&mut self.snapshots, self.clock_ms);
        self.revision += u64::from(self.snapshots.latest() != before);
        result
    }

    /// Makes a new deployment current, and returns its id.
    pub(crate) fn next_deployment(&mut self) -> DeploymentId {
        self.deployment.0 += 1;
        self.revision += 1;
        self.deployment
    }

    /// `None` during a succession, or if every id has been used.
    pub(crate) fn begin(
        &mut self,
        mut profile: Profile,
        nonce: u64,
        numbers: &Numbers,
    ) -> Option<Tenure> {
        if self.is_in_succession() {
            return None;
        }
        profile.zone.take_if(|_| self.version < ClusterVersion::SILENT_ZONES);
        let is_here =
            |state: &&MemberState| state.member.profile.peer_address == profile.peer_address;
        if let Some(state) =
            self.members.values().filter(is_here).find(|state| state.nonce == nonce)
        {
            // Or a tenure whose reply was slow would expire before its worker had heard of it.
            let tenure = state.member.tenure;
            let state = self.members.get_mut(&tenure)?;
            state.hear(self.clock_ms, self.version);
            // A tenure from before an upgrade repeats its beginning, to name its zone.
            if state.member.profile.zone.is_none() && profile.zone.is_some() {
                self.revision += 1;
                (state.member.profile.zone, state.changed_in) = (profile.zone, self.revision);
            }
            return Some(tenure);
        }
        if self.tenures_begun == 0 && self.version >= ClusterVersion::CREATIONS {
            self.creation = NonZeroU32::new(nonce as u32);
        }
        self.tenures_begun = numbers.first_from(self.tenures_begun.checked_add(1)?);
        let replaced = self.live().find(is_here).map(|state| state.member.tenure);
        if let Some(replaced) = replaced {
            self.give_up_on(replaced, ExpiryReason::Replaced);
        }
        // A store that stopped cleanly keeps its incarnation, and its clock may show no gap.
        if self.live().next().is_none() {
            self.hosts.doubt();
        }
        let tenure = Tenure(self.tenures_begun);
        let member =
            Member { tenure, profile, expiry_reason: None, serving: DeploymentId::default() };
        self.revision += 1;
        // It starts from a view that is at least this new.
        let (renewed_ms, revision, (snapshot, _)) =
            (self.clock_ms, self.revision, self.snapshots.latest());
        let state = MemberState {
            member,
            changed_in: revision,
            nonce,
            renewed_ms,
            resumed_ms: 0,
            allowance_ms: 0,
            stall: None,
            stalled_ms: 0,
            revision,
            snapshot,
            silent: vec![],
            accusers: 0,
            accused_ms: 0,
        };
        self.members.insert(tenure, state);
        self.archive.begin(tenure, self.now());
        Some(tenure)
    }

    pub(crate) fn renew(&mut self, renewal: Renewal) {
        let Renewal { tenure, revision, serving, snapshot, mut silent, gone, stall } = renewal;
        let Some(state) = self.members.get_mut(&tenure).filter(|state| state.is_live()) else {
            return;
        };
        state.hear(self.clock_ms, self.version);
        (state.revision, state.snapshot) =
            (state.revision.max(revision), state.snapshot.max(snapshot));
        state.hear_stall(stall, self.clock_ms);
        if mem::replace(&mut state.member.serving, serving) != serving {
            self.revision += 1;
            state.changed_in = self.revision;
        }
        for other in gone {
            if self
                .members
                .get(&other)
                .is_some_and(|state| self.quiet_ms(state) >= RENEWAL_MISSED_MS)
            {
                self.give_up_on(other, ExpiryReason::Gone);
            }
        }
        silent.retain(|other| {
            *other != tenure && self.members.get(other).is_some_and(MemberState::is_live)
        });
        silent.sort_unstable();
        silent.dedup();
        for accused in self.replace_accusations(tenure, silent.clone()) {
            if !silent.contains(&accused) {
                self.hear_refutation(accused);
            }
        }
    }

    /// Does nothing unless `tenure` is live.
    pub(crate) fn give_up_on(&mut self, tenure: Tenure, expiry_reason: ExpiryReason) {
        let Some(state) = self.members.get_mut(&tenure).filter(|state| state.is_live()) else {
            return;
        };
        state.member.expiry_reason = Some(expiry_reason);
        self.revision += 1;
        state.changed_in = self.revision;
        self.replace_accusations(tenure, Vec::new());
    }

    pub(crate) fn is_retired(&self, tenure: Tenure) -> bool {
        (1..=self.tenures_begun).contains(&tenure.0) && !self.members.contains_key(&tenure)
    }

    pub(crate) fn retire(&mut self, tenure: Tenure) {
        if self.members.get(&tenure).is_some_and(|state| !state.is_live())
            && let Some(state) = self.members.remove(&tenure)
        {
            self.retire_from_archive(tenure, &state.member.profile.name);
            self.revision += 1;
        }
    }

    /// Gives those that `accuser` had accused before.
    fn replace_accusations(&mut self, accuser: Tenure, silent: Vec<Tenure>) -> Vec<Tenure> {
        let Some(state) = self.members.get_mut(&accuser) else { return Vec::new() };
        let withdrawn = mem::replace(&mut state.silent, silent.clone());
        // Adding comes first, so that an accusation that stands leaves the revision alone.
        for tenure in silent {
            if let Some(accused) = self.members.get_mut(&tenure) {
                accused.accusers += 1;
                if accused.accusers == 1 {
                    accused.accused_ms = self.clock_ms;
                    self.revision += 1;
                }
            }
        }
        for tenure in &withdrawn {
            if let Some(accused) = self.members.get_mut(tenure) {
                accused.accusers -= 1;
                self.revision += u64::from(accused.accusers == 0 && accused.is_live());
            }
        }
        withdrawn
    }

    fn live(&self) -> impl Iterator<Item = &MemberState> {
        self.members.values().filter(|state| state.is_live())
    }

    fn quiet_ms(&self, state: &MemberState) -> u64 {
        self.clock_ms - state.renewed_ms
    }
}
