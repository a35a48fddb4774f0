//! The list of tenures, and what each last said of itself and of the others.
//!
//! The roster keeps its own clock, which only runs while requests reach it. So
//! neither an outage of the store nor a jump of the wall clock expires anybody.
//! A verdict is final, and a tenure that has one accuses nobody.

mod verdicts;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::roster::{
    Changes, CutStanding, DeploymentId, Member, Profile, Renewal, Stall, Verdict, View,
};
use leaseflow_protocol::{Cut, IdWindow, Tenure};
use serde::{Deserialize, Serialize};

use crate::cuts::Cuts;
use crate::horizon::Horizon;

/// The most that one request moves the clock: a little more than the time between renewals.
const CLOCK_STEP_MS_MAX: u64 = 250;
/// A tenure that has been quiet this long has missed a renewal.
const RENEWAL_MISSED_MS: u64 = 300;
/// Suspects are pinged. If a congested network made suspects of all, that would keep it so.
const SUSPECTS_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    seats: BTreeMap<Tenure, Seat>,
    tenures_begun: u32,
    deployment: DeploymentId,
    revision: u64,
    clock_ms: u64,
    last_wall_ms: u64,
    next_unreachable_ms: u64,
    cuts: Cuts,
    horizon: Horizon,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seat {
    member: Member,
    /// The revision that last changed `member`.
    changed_in: u64,
    nonce: u64,
    renewed_ms: u64,
    /// The extra time that it has earned by being slow rather than lost.
    slack_ms: u64,
    stall: Option<Stall>,
    /// Since when it has been unable to commit, not counting outages that stalled most others too.
    stalled_ms: u64,
    /// It runs nothing more on a view older than this.
    revision: u64,
    /// All that it will ever commit from before this cut is in its journal.
    cut: Cut,
    /// Those that it cannot reach, in order. All were live when it said so.
    silent: Vec<Tenure>,
    /// How many seats have this one in `silent`.
    accusers: usize,
    /// Since when it has had some, and none has taken it back.
    accused_ms: u64,
}

impl Seat {
    fn is_live(&self) -> bool {
        self.member.verdict.is_none()
    }
}

/// A member that was given up on still counts: it can commit until it is sealed.
fn all_have_heard(seats: &BTreeMap<Tenure, Seat>, revision: u64) -> bool {
    seats.values().all(|seat| seat.revision >= revision)
}

impl Roster {
    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn view(&self) -> View {
        self.view_since(0)
    }

    pub(crate) fn changes_since(&self, revision: u64) -> Changes {
        Changes { view: self.view_since(revision), tenures: self.seats.keys().copied().collect() }
    }

    fn view_since(&self, revision: u64) -> View {
        let changed = self.seats.values().filter(|seat| seat.changed_in > revision);
        let (cut, is_cut_open) = self.cuts.latest();
        View {
            revision: self.revision,
            members: changed.map(|seat| seat.member.clone()).collect(),
            tenures_begun: self.tenures_begun,
            suspects: self.suspects().iter().map(|seat| seat.member.tenure).collect(),
            deployment: self.deployment,
            cut,
            is_cut_open,
            id_window: self.horizon.window,
            forget_ids_before_ms: self.horizon.forget_before_ms,
        }
    }

    /// The most accused first.
    fn suspects(&self) -> Vec<&Seat> {
        let mut suspects: Vec<_> = self.live().filter(|seat| seat.accusers > 0).collect();
        suspects.sort_by_key(|seat| Reverse((seat.accusers, seat.member.tenure)));
        suspects.truncate(SUSPECTS_MAX);
        suspects
    }

    pub(crate) fn advance_clock(&mut self, wall_ms: u64) {
        self.clock_ms += wall_ms.saturating_sub(self.last_wall_ms).min(CLOCK_STEP_MS_MAX);
        self.last_wall_ms = wall_ms;
        self.change_cuts(Cuts::expire);
        let has_seen = |revision| all_have_heard(&self.seats, revision);
        self.horizon.advance((wall_ms, self.clock_ms), has_seen, &mut self.revision);
    }

    pub(crate) fn is_heard(&self, revision: u64) -> bool {
        all_have_heard(&self.seats, revision)
    }

    pub(crate) fn set_id_window(&mut self, window: IdWindow, seen: u64) {
        self.horizon.set(window, seen, self.clock_ms, &mut self.revision);
    }

    pub(crate) fn hold_cut(&mut self, nonce: u64, is_stalled: bool) -> CutStanding {
        let entered = self.seats.values().map(|seat| seat.cut).min();
        self.change_cuts(|cuts, clock_ms| cuts.hold(nonce, is_stalled, entered, clock_ms))
    }

    pub(crate) fn end_cut(&mut self, nonce: u64) {
        self.change_cuts(|cuts, _| cuts.end(nonce));
    }

    fn change_cuts<T>(&mut self, change: impl FnOnce(&mut Cuts, u64) -> T) -> T {
        let before = self.cuts.latest();
        let result = change(&mut self.cuts, self.clock_ms);
        self.revision += u64::from(self.cuts.latest() != before);
        result
    }

    /// Makes a new deployment current, and returns its id.
    pub(crate) fn next_deployment(&mut self) -> DeploymentId {
        self.deployment.0 += 1;
        self.revision += 1;
        self.deployment
    }

    /// `None` if every id has been used.
    pub(crate) fn begin(&mut self, profile: Profile, nonce: u64) -> Option<Tenure> {
        let is_here = |seat: &&Seat| seat.member.profile.peer_address == profile.peer_address;
        if let Some(seat) = self.seats.values().filter(is_here).find(|seat| seat.nonce == nonce) {
            // Or a tenure whose reply was slow would expire before its worker had heard of it.
            let tenure = seat.member.tenure;
            self.seats.get_mut(&tenure)?.hear(self.clock_ms);
            return Some(tenure);
        }
        self.tenures_begun = self.tenures_begun.checked_add(1)?;
        let replaced = self.live().find(is_here).map(|seat| seat.member.tenure);
        if let Some(replaced) = replaced {
            self.give_up_on(replaced, Verdict::Replaced);
        }
        let tenure = Tenure(self.tenures_begun);
        let member = Member { tenure, profile, verdict: None, serving: DeploymentId::default() };
        self.revision += 1;
        // It starts from a view that is at least this new.
        let (renewed_ms, revision, (cut, _)) = (self.clock_ms, self.revision, self.cuts.latest());
        let seat = Seat {
            member,
            changed_in: revision,
            nonce,
            renewed_ms,
            slack_ms: 0,
            stall: None,
            stalled_ms: 0,
            revision,
            cut,
            silent: vec![],
            accusers: 0,
            accused_ms: 0,
        };
        self.seats.insert(tenure, seat);
        Some(tenure)
    }

    pub(crate) fn renew(&mut self, renewal: Renewal) {
        let Renewal { tenure, revision, serving, cut, mut silent, gone, stall } = renewal;
        let Some(seat) = self.seats.get_mut(&tenure).filter(|seat| seat.is_live()) else { return };
        seat.hear(self.clock_ms);
        (seat.revision, seat.cut) = (seat.revision.max(revision), seat.cut.max(cut));
        seat.hear_stall(stall, self.clock_ms);
        if mem::replace(&mut seat.member.serving, serving) != serving {
            self.revision += 1;
            seat.changed_in = self.revision;
        }
        for other in gone {
            if self.seats.get(&other).is_some_and(|seat| self.quiet_ms(seat) >= RENEWAL_MISSED_MS) {
                self.give_up_on(other, Verdict::Gone);
            }
        }
        silent.retain(|other| *other != tenure && self.seats.get(other).is_some_and(Seat::is_live));
        silent.sort_unstable();
        silent.dedup();
        for accused in self.replace_accusations(tenure, silent.clone()) {
            if let Some(seat) = self.seats.get_mut(&accused).filter(|_| !silent.contains(&accused))
            {
                seat.hear_acquittal(self.clock_ms);
            }
        }
    }

    /// Does nothing unless `tenure` is live.
    pub(crate) fn give_up_on(&mut self, tenure: Tenure, verdict: Verdict) {
        let Some(seat) = self.seats.get_mut(&tenure).filter(|seat| seat.is_live()) else { return };
        seat.member.verdict = Some(verdict);
        self.revision += 1;
        seat.changed_in = self.revision;
        self.replace_accusations(tenure, Vec::new());
    }

    pub(crate) fn is_retired(&self, tenure: Tenure) -> bool {
        (1..=self.tenures_begun).contains(&tenure.0) && !self.seats.contains_key(&tenure)
    }

    pub(crate) fn retire(&mut self, tenure: Tenure) {
        if self.seats.get(&tenure).is_some_and(|seat| !seat.is_live()) {
            self.seats.remove(&tenure);
            self.revision += 1;
        }
    }

    /// Gives those that `accuser` had accused before.
    fn replace_accusations(&mut self, accuser: Tenure, silent: Vec<Tenure>) -> Vec<Tenure> {
        let Some(seat) = self.seats.get_mut(&accuser) else { return Vec::new() };
        let withdrawn = mem::replace(&mut seat.silent, silent.clone());
        // Adding comes first, so that an accusation that stands leaves the revision alone.
        for tenure in silent {
            if let Some(accused) = self.seats.get_mut(&tenure) {
                accused.accusers += 1;
                if accused.accusers == 1 {
                    accused.accused_ms = self.clock_ms;
                    self.revision += 1;
                }
            }
        }
        for tenure in &withdrawn {
            if let Some(accused) = self.seats.get_mut(tenure) {
                accused.accusers -= 1;
                self.revision += u64::from(accused.accusers == 0 && accused.is_live());
            }
        }
        withdrawn
    }

    fn live(&self) -> impl Iterator<Item = &Seat> {
        self.seats.values().filter(|seat| seat.is_live())
    }

    fn quiet_ms(&self, seat: &Seat) -> u64 {
        self.clock_ms - seat.renewed_ms
    }
}
