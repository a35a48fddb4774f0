//! The membership service's part in the [archive](crate::archive): it knows who may be committing.

use std::collections::BTreeMap;

use leaseflow_protocol::archive::{ArchiveRequest, Cut, Report};
use leaseflow_protocol::expiry::CLOCK_TOLERANCE_MS;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::Reply;
use leaseflow_protocol::time::{Scanning, Tick};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Tenure, Value};

use super::Membership;
use crate::archive::Now;

/// A store that has gone back may have records with times that its clock has yet to reach again.
const SUCCESSION_SKIPS_MS: u64 = 3_600_000;
const WENT_BACK: &str = "the store was restarted or restored, and may have lost commits";
const GUARDED_ELSEWHERE: &str =
    "a standby follows this cluster's last archive; run `leaseflow archive stop` first";

impl Membership {
    pub(super) fn now(&self) -> Now {
        Now { wall_ms: self.last_wall_ms, uptime_ms: self.clock_ms }
    }

    pub(super) fn tenures(&self) -> Vec<Tenure> {
        self.members.keys().copied().collect()
    }

    pub(crate) fn archive(&mut self, request: ArchiveRequest) -> Reply {
        let scanning = self.scanning();
        match request {
            ArchiveRequest::Report(report) => return self.hear_report(&report, BTreeMap::new()),
            ArchiveRequest::ReportWithPortions(report, portions) => {
                return self.hear_report(&report, portions);
            }
            ArchiveRequest::Resolved => return self.archive_progress(true),
            ArchiveRequest::Break(timeline, reason) => {
                if self.archive.is_in(timeline) {
                    self.break_timeline(&reason);
                }
                return Reply::Done;
            }
            ArchiveRequest::Retire(tenure) => {
                self.retire(tenure);
                let is_gone = !self.members.contains_key(&tenure);
                self.revision += u64::from(is_gone && self.archive.untrimmed.insert(tenure));
                return Reply::Done;
            }
            ArchiveRequest::Trimmed(tenure) => {
                self.archive.trimmed(tenure);
                self.revision += 1;
                return Reply::Done;
            }
            ArchiveRequest::Name(name) if self.archive.owner.is_empty() => {
                self.archive.owner = name
            }
            ArchiveRequest::Set { setting, .. }
                if self.load.stage.is_closed() || (setting.is_none() && self.owes_backlog()) =>
            {
                return Reply::Refused(Problem::new(Code::BadRequest, self.load.why_closed()));
            }
            ArchiveRequest::Set { setting: Some(setting), .. }
                if self.archive.guards.in_force().is_some_and(|it| it.url != setting.url) =>
            {
                return Reply::Refused(Problem::new(Code::BadRequest, GUARDED_ELSEWHERE));
            }
            ArchiveRequest::Set { setting, after, seen, .. } if seen == self.archive.settings => {
                self.archive.set(setting, after, self.tenures(), self.now());
                self.revision += 1;
            }
            ArchiveRequest::Succeed(predecessor, seen) if seen == self.archive.settings => {
                self.archive.succeed(predecessor);
            }
            ArchiveRequest::Scan(timeline, after) if self.archive.is_in(timeline) => {
                self.archive.begin_scan(after);
            }
            ArchiveRequest::Scanned { timeline, after, shard, scanned }
                if self.archive.is_in(timeline) =>
            {
                self.archive.scanned(after, shard, scanned);
            }
            ArchiveRequest::Written(timeline, through) if self.archive.is_in(timeline) => {
                self.archive.written(through);
            }
            ArchiveRequest::Restorable { timeline, after, from_ms, earliest_ms }
                if self.archive.is_in(timeline) =>
            {
                self.archive.restorable(after, from_ms, earliest_ms, self.now());
            }
            ArchiveRequest::Standby(request) => self.follow(request),
            ArchiveRequest::Guard(request) => {
                let archiving = self.archive.archiving(self.now());
                self.revision += u64::from(self.archive.guards.apply(request, archiving));
            }
            request => self.hear_keeper(request),
        }
        self.revision += u64::from(self.scanning() != scanning);
        self.archive_progress(false)
    }

    fn hear_keeper(&mut self, request: ArchiveRequest) {
        match request {
            ArchiveRequest::Keep(tenure, keeper) if self.oldest() == Some(tenure) => {
                self.archive.begin_term(keeper, self.now());
            }
            ArchiveRequest::Announce(timeline, next) if self.archive.is_in(timeline) => {
                self.archive.announce(next);
            }
            ArchiveRequest::Lost(timeline, gap) if self.archive.is_in(timeline) => {
                let reason = gap.reason.clone();
                if self.archive.lose(gap) {
                    self.break_timeline(&reason);
                }
            }
            ArchiveRequest::Overtake(timeline, (rivals, rivals_ms))
                if self.archive.is_in(timeline) =>
            {
                let clock_ms = self.archive.clock_ms(self.now());
                if rivals_ms > clock_ms {
                    self.archive.skip((rivals_ms - clock_ms).saturating_add(SUCCESSION_SKIPS_MS));
                }
                self.archive.pass(rivals);
                self.break_timeline("another copy of this cluster wrote the archive");
            }
            ArchiveRequest::Yield(timeline) if self.archive.is_in(timeline) => {
                self.archive.yield_to_rival(self.version);
                self.revision += 1;
            }
            ArchiveRequest::Absent(timeline, why) if self.archive.is_in(timeline) => {
                self.archive.set_trouble(why);
            }
            _ => {}
        }
    }

    /// A promoted standby waits for what only the archive can bring it.
    fn owes_backlog(&self) -> bool {
        self.load.is_replaced() && self.version >= ClusterVersion::HANDSHAKE
    }

    fn oldest(&self) -> Option<Tenure> {
        self.live().next().map(|state| state.member.tenure)
    }

    fn scanning(&self) -> Option<Scanning> {
        self.archive.archiving(self.now())?.scanning
    }

    pub(crate) fn archive_progress(&self, wants_cuts: bool) -> Reply {
        let has_cuts = wants_cuts || self.version < ClusterVersion::REPORTED_PORTIONS;
        let name_of = |tenure: Tenure| match self.members.get(&tenure) {
            Some(state) => state.member.profile.name.clone(),
            None => format!("{tenure}, which has ended"),
        };
        let waiting_for = self.archive.lagging(self.now()).map(name_of).collect();
        Reply::Archive(Box::new(self.archive.progress(waiting_for, has_cuts, self.now())))
    }

    fn hear_report(&mut self, report: &Report, portions: BTreeMap<Tick, Value>) -> Reply {
        let clock_ms = self.archive.clock_ms(self.now());
        // Whoever uploads a dead tenure's tail knows nothing of its clock but that.
        let uploaded = report.segments.last().filter(|_| self.version >= ClusterVersion::AUDITS);
        let tick = uploaded.map_or(report.tick, |(tick, _)| report.tick.max(*tick));
        if self.archive.is_in(report.timeline) && tick > Tick::at(clock_ms).next() {
            self.archive.skip(tick.end_ms() - clock_ms);
            self.break_timeline(WENT_BACK);
        }
        let uploaded = self.archive.report(report, portions, self.dated_now());
        uploaded.map_or(Reply::Done, |uploaded| Reply::Archived { clock_ms, uploaded })
    }

    fn break_timeline(&mut self, reason: &str) {
        self.revision += u64::from(self.archive.break_timeline(reason, self.tenures(), self.now()));
    }

    /// What cuts are dated by. A clock that is behind the latest cut may just have been put right, so
    /// it is overruled only by workers whose own are not.
    fn dated_now(&self) -> Now {
        let is_behind = |unix_ms: u64| {
            Some(unix_ms.saturating_add(CLOCK_TOLERANCE_MS)) < self.archive.latest_ms()
        };
        let is_doubted =
            self.version >= ClusterVersion::STEADY_DATES && is_behind(self.last_wall_ms);
        let workers_ms = is_doubted.then(|| self.workers_ms()).flatten();
        let wall_ms = workers_ms.filter(|it| !is_behind(*it)).unwrap_or(self.last_wall_ms);
        Now { wall_ms, ..self.now() }
    }

    pub(super) fn advance_archive(&mut self) {
        let (deployment, id_window) = (self.deployment, self.horizon.window);
        let first = self.archive.first();
        let present = Cut { deployment, id_window, ..Cut::default() };
        self.archive.advance(self.dated_now(), &present, self.version);
        self.revision += u64::from(self.archive.first() != first);
        if self.archive.is_overdue() {
            self.break_timeline("no cut could be written for 20 minutes");
        }
    }

    pub(super) fn retire_from_archive(&mut self, tenure: Tenure, name: &str) {
        if self.archive.retire(tenure) {
            self.break_timeline(&format!("{name} ended before it could upload its commits"));
        }
    }

    pub(super) fn succeed_in_archive(&mut self) {
        if self.archive.settings > 0 {
            let clock_ms = self.archive.clock_ms(self.now());
            self.archive.lineage.end(clock_ms);
            self.archive.skip(SUCCESSION_SKIPS_MS);
            self.break_timeline(WENT_BACK);
        }
    }
}
