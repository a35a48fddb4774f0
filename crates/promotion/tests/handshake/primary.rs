//! A primary with one tenure at a time, which commits at every step that it may.

use leaseflow_promotion::{Guardian, Lookout, PULSE_INTERVAL_MS, Service, Ward, Yielding};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::archive::{ArchiveRequest, Progress, Report, Setting, Uploaded};
use leaseflow_protocol::guard::GuardRequest;
use leaseflow_protocol::load::Load;
use leaseflow_protocol::membership::{ExpiryReason, Profile, Renewal, View};
use leaseflow_protocol::standby::Pulse;
use leaseflow_protocol::store::{MetaRequest, Reply};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use rand::Rng;

use crate::archive::Cut;
use crate::{Fault, STEP_MS, Site, World};

const URL: &str = "file:///archive";
/// As in the engine.
const EXPOSED_AFTER_TICKS: u64 = 20;
const READ_MS_MAX: u64 = 40_000;

#[derive(Default)]
pub(crate) struct Primary {
    pub(crate) site: Site,
    dies_ms: Option<u64>,
    yielding: Yielding,
    lookout: Lookout,
    /// Looks on their way: when each arrives, when it began, and whether it found a claim.
    looks: Vec<(u64, u64, bool)>,
    guardian: Guardian,
    tenure: Option<Tenure>,
    /// The last that the tenure has heard of.
    view: View,
    /// The tick of each.
    pub(crate) commits: Vec<Tick>,
    /// How many of those a timeline is no longer owed.
    uploaded: (Timeline, usize),
    /// Retired tenures that still owe some, and how many commits there were when each ended.
    tails: Vec<(Tenure, usize)>,
    /// For how long it has been able to show that it lives.
    able_ms: u64,
    /// When that last was long enough for a pulse.
    pub(crate) lived_ms: u64,
    /// How many times it has been able to read a claim, and to act on it, since it last started.
    chances_to_stop: u64,
}

impl Primary {
    pub(crate) fn new(dies_ms: Option<u64>) -> Self {
        let (mut site, url) = (Site::default(), URL.to_owned());
        let setting = Some(Setting { url, keep_ms: u64::MAX });
        site.tell(ArchiveRequest::Set { setting, after: Timeline(0), seen: 0, by: None });
        Self { site, dies_ms, ..Self::default() }
    }

    pub(crate) fn step(&mut self, world: &mut World) {
        let runs = self.site.runs() && self.dies_ms.is_none_or(|dies_ms| world.now_ms < dies_ms);
        let has_store = runs && !self.site.has_any(&[Fault::StoreDown]);
        self.able_ms = if has_store && self.site.writes() { self.able_ms + STEP_MS } else { 0 };
        if self.able_ms > PULSE_INTERVAL_MS {
            self.lived_ms = world.now_ms;
        }
        if self.site.has_any(&[Fault::Crash]) {
            (self.yielding, self.lookout, self.looks, self.guardian) = Default::default();
            self.chances_to_stop = 0;
            self.lookout.handle_start(world.now_ms);
            self.tenure.into_iter().for_each(|it| drop(self.site.ask(MetaRequest::Resign(it))));
        }
        if has_store {
            self.keep_a_tenure(world);
            self.commit(world);
            self.upload(world);
            self.write_cuts(world);
            self.keep_the_guard(world);
            let (view, progress) = (self.site.meta.view(), self.site.progress());
            if let Some(load) = self.yielding.poll(world.now_ms, &view, &progress) {
                let load = Box::new(Load { revision: load.revision + 1, ..load });
                self.site.ask(MetaRequest::ReplaceLoad { load, tenures: 0, by: None });
            }
        }
        if runs {
            self.shake_hands(world);
        }
    }

    fn archiving(&mut self) -> Archiving {
        self.site.progress().archiving.unwrap()
    }

    fn keep_a_tenure(&mut self, world: &mut World) {
        let (timeline, view) = (self.archiving().timeline, self.site.meta.view());
        let ended = self.tenure.and_then(|it| Some((it, view.member(it)?.expiry_reason?)));
        if let Some((tenure, reason)) = ended.filter(|_| world.random.random_ratio(1, 15)) {
            self.site.tell(ArchiveRequest::Retire(tenure));
            self.tails.push((tenure, self.commits.len()));
            self.tenure = None;
            let is_clean =
                reason == ExpiryReason::Superseded && !self.site.faults.contains_key(&Fault::Deaf);
            assert!(!is_clean || self.archiving().timeline == timeline, "stopping made a gap");
        }
        if self.site.since_ms(Fault::Gap) == Some(world.now_ms) {
            self.site.tell(ArchiveRequest::Break(timeline, String::new()));
        }
        if self.tenure.is_none() {
            let (name, url, peer_address, program) = Default::default();
            let profile = Profile {
                name,
                url,
                peer_address,
                lease_timeout_ms: u32::MAX,
                program,
                zone: None,
            };
            match self.site.ask(MetaRequest::Begin { profile, nonce: world.now_ms }) {
                Reply::Begun(tenure, view) => (self.tenure, self.view) = (Some(tenure), view),
                other => panic!("{other:?}"),
            }
        }
    }

    fn commit(&mut self, world: &mut World) {
        if !self.site.has_any(&[Fault::Deaf]) {
            self.view = self.site.meta.view();
            self.renew();
            let reads = self.site.reads() && !self.site.has_any(&[Fault::SlowReads]);
            self.chances_to_stop += u64::from(reads && world.archive.promoted.is_some());
        }
        // Timers, and requests that it had taken, commit whether or not it may answer.
        if !self.view.is_closed() {
            let service = self.lookout.poll(world.now_ms, self.view.guard_in_force());
            world.reached.extend((service == Service::Lapsed).then_some("a lapsed lease"));
            if world.opened_ms.is_some() {
                let answers = matches!(service, Service::Open | Service::Draining);
                assert!(!answers, "both clusters take payments");
                world.reached.insert(match service {
                    Service::Lapsed => "a primary that is cut off as its standby opens",
                    _ => "a late commit that is not acknowledged",
                });
            }
            let takes_requests = service == Service::Open;
            assert!(
                self.chances_to_stop <= 1 || !takes_requests,
                "it has read a claim, and is open"
            );
            assert!(self.chances_to_stop <= 2, "it serves, though it has seen a promotion");
            let tick = Tick::at(self.archiving().clock_ms);
            self.commits.push(tick);
        }
    }

    fn renew(&mut self) {
        let Some(tenure) = self.tenure else { return };
        let (revision, (serving, snapshot, silent, gone, stall)) =
            (self.view.revision, Default::default());
        let renewal = Renewal { tenure, revision, serving, snapshot, silent, gone, stall };
        self.site.ask(MetaRequest::Renew(renewal));
    }

    fn keep_the_guard(&mut self, World { now_ms, archive, reached, .. }: &mut World) {
        if self.site.has_any(&[Fault::LostRequest]) {
            archive.guard_request = None;
        }
        if !self.site.writes() {
            return;
        }
        let (view, request) = (self.site.meta.view(), archive.guard_request);
        let found = (request.as_ref().map(|it| &it[..]), archive.marks);
        match self.guardian.poll(*now_ms, view.guard_in_force(), found) {
            Ward::Rest => {}
            Ward::Raise(after) => self.site.tell(ArchiveRequest::Guard(GuardRequest::Raise(after))),
            Ward::Mark(number) => {
                if self.site.ask(MetaRequest::Heard(view.revision)) == Reply::Behind(Vec::new()) {
                    archive.marks.held = number;
                }
            }
            Ward::Withdraw => archive.guard_request = None,
            Ward::Lift(_) if archive.promoted.is_some() => {
                reached.insert("a guard that a claim keeps");
            }
            Ward::Lift(number) => {
                archive.marks.lifted = number;
                self.site.tell(ArchiveRequest::Guard(GuardRequest::Lift(number)));
                reached.insert("a lifted guard");
            }
        }
    }

    fn oldest_owed(&self) -> Option<Tick> {
        self.commits.get(self.uploaded.1).copied()
    }

    fn upload(&mut self, world: &mut World) {
        let Archiving { timeline, clock_ms, .. } = self.archiving();
        let tick = Tick::at(clock_ms);
        if self.uploaded.0 != timeline {
            self.uploaded = (timeline, self.commits.len());
        }
        let room = match () {
            () if !self.site.writes() || self.site.has_any(&[Fault::StalledUploads]) => 0,
            () if self.site.has_any(&[Fault::SlowUploads]) => {
                world.random.random_ratio(1, 3).into()
            }
            () => 200,
        };
        let complete = self.commits.partition_point(|it| *it < tick);
        self.uploaded.1 = complete.clamp(self.uploaded.1, self.uploaded.1 + room);
        let exposed =
            self.oldest_owed().filter(|it| it.0 + EXPOSED_AFTER_TICKS <= tick.0).map(|_| tick);
        if exposed.is_some() && self.view.is_replaced() {
            world.reached.insert("a claim over an exposed backlog");
        }
        let closed = Some(self.oldest_owed().unwrap_or(tick).previous());
        let own = self.tenure.filter(|tenure| !self.view.has_ended(*tenure));
        let own = own.map(|tenure| (tenure, Uploaded { closed, exposed }));
        let salvaged = self.tails.extract_if(.., |(_, commits)| *commits <= self.uploaded.1);
        let for_good = Uploaded { closed: Some(Tick(u64::MAX)), exposed: None };
        for (tenure, uploaded) in salvaged.map(|(tenure, _)| (tenure, for_good)).chain(own) {
            let report = Report { timeline, tenure, tick, uploaded, segments: Vec::new() };
            self.site.tell(ArchiveRequest::Report(report));
        }
    }

    fn write_cuts(&mut self, world: &mut World) {
        let Progress { archiving, resolved, .. } = self.site.progress();
        let (timeline, is_first) =
            (archiving.unwrap().timeline, world.archive.latest_base().is_none());
        for (tick, cut) in if self.site.writes() { resolved } else { Vec::new() } {
            let commits = self.commits.partition_point(|it| *it <= tick);
            let objects = world.archive.write_in(timeline);
            objects
                .cuts
                .insert(tick, Cut { unix_ms: cut.unix_ms, written_ms: world.now_ms, commits });
            if is_first
                || !self.site.has_any(&[Fault::StalledUploads]) && world.random.random_ratio(1, 12)
            {
                objects.base.get_or_insert(tick);
            }
            self.site.tell(ArchiveRequest::Written(timeline, tick));
        }
    }

    fn shake_hands(&mut self, World { now_ms, archive, reached, random, .. }: &mut World) {
        self.lookout.handle_tick(*now_ms);
        if self.site.reads() {
            let is_slow = self.site.has_any(&[Fault::SlowReads]);
            let delay_ms =
                if is_slow { random.random_range(READ_MS_MAX / 2..READ_MS_MAX) } else { 0 };
            self.looks.push((*now_ms + delay_ms, *now_ms, archive.promoted.is_some()));
        }
        for (_, began_ms, is_claimed) in self.looks.extract_if(.., |look| look.0 <= *now_ms) {
            self.lookout.handle_look(began_ms, Some(URL), is_claimed);
            if is_claimed {
                self.yielding.handle_claim(*now_ms);
                reached
                    .extend((!self.site.writes()).then_some("a claim that could not be answered"));
            }
        }
        if !self.site.writes() {
            return;
        }
        let is_due = now_ms.is_multiple_of(PULSE_INTERVAL_MS);
        if let Some(archiving) = self.yielding.pulse(*now_ms).filter(|_| is_due) {
            let pulse = Pulse { tick: archiving.tick_max(), nonce: *now_ms };
            archive.write_in(archiving.timeline).pulse = Some(pulse);
        }
        if let Some((archiving, answer)) = self.yielding.answer() {
            let stored = &mut archive.write_in(archiving.timeline).answer;
            if answer.replaces(*stored) {
                *stored = Some(answer);
            }
        }
    }
}
