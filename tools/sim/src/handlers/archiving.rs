//! Uploads that are slow, fail or land long after they seemed to, and the writing of cuts.

use leaseflow_engine::{Upload, UploadOutcome};
use leaseflow_protocol::archive::{ArchiveRequest, Progress, Report, Setting, Uploaded};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Space, Tenure};

use crate::agenda::MS;
use crate::archive::{Archive, Replay, reported_portions};
use crate::violation::{Checked, require};
use crate::worker::Input;
use crate::world::{Event, World};

const CUT_INTERVAL_US: u64 = 100 * MS;

impl World {
    /// The archive is turned on at some moment of the first faults, or before them.
    pub(crate) fn with_archive(mut self) -> Self {
        let is_bounded = self.dice.chance(0.4);
        let outage_chance =
            self.dice.pick(if is_bounded { &[0.0, 0.1, 0.3] } else { &[0.0, 0.0, 0.03] });
        self.archive = Some(Archive { outage_chance, ..Archive::default() });
        if is_bounded {
            let bytes_max = self.dice.magnitude(4000..=400_000) as usize;
            // If all are so bounded, one's gap often covers for another's.
            let bounded = self.workers.iter_mut().take(self.dice.pick(&[1, 1, usize::MAX]));
            bounded.for_each(|it| it.config.archive_bytes_max = bytes_max);
        }
        self.agenda.after(self.dice.magnitude(1..=4000 * MS), Event::WriteCuts);
        self
    }

    fn ask_of_archive(&mut self, request: ArchiveRequest) -> Checked<Progress> {
        match self.apply(Request::Meta(MetaRequest::Archive(request)))? {
            Reply::Archive(progress) => Ok(*progress),
            other => unreachable!("{other:?}"),
        }
    }

    pub(super) fn begin_upload(&mut self, worker: usize, upload: Upload) {
        let archive = self.archive.as_mut().expect("it is on");
        let (now_us, is_faulty) = (self.agenda.now_us(), self.faults.are_on);
        if is_faulty && self.dice.chance(archive.outage_chance) {
            archive.down_until_us = now_us + self.dice.magnitude(500 * MS..=12_000 * MS);
            self.faults.over_us = self.faults.over_us.max(archive.down_until_us);
        }
        let fails = now_us < archive.down_until_us || is_faulty && self.dice.chance(0.1);
        let took_us = self.dice.magnitude(MS..=if is_faulty { 3000 } else { 50 } * MS);
        let portions = reported_portions(upload.id);
        let outcome =
            if fails { UploadOutcome::Failed } else { UploadOutcome::Stored { portions } };
        let answer = Event::Input(worker, Input::Uploaded(upload.id, outcome));
        if !fails {
            self.agenda.after(took_us, Event::Upload(Box::new(upload)));
        } else if self.dice.chance(0.2) {
            self.agenda.after(self.dice.within(0..=5000 * MS), Event::Upload(Box::new(upload)));
        }
        self.agenda.after(took_us, answer);
    }

    pub(super) fn land_upload(&mut self, upload: Upload) -> Checked {
        let (view, tenure) = (self.store.meta().view(), upload.id.tenure);
        let is_retired = view.is_retired(tenure);
        self.tally.add("segments_of_the_expired", (view.has_ended(tenure) && !is_retired).into());
        self.tally.add("segments_of_the_retired", is_retired.into());
        self.archive
            .as_mut()
            .expect("it is on")
            .put(upload.id, upload.into_transactions().collect())
    }

    /// Random faults seldom catch a worker that has just trimmed what it has yet to upload.
    pub(super) fn consider_killing_the_exposed(
        &mut self,
        worker: usize,
        tenure: Tenure,
    ) -> Checked {
        let Some(timeline) = self.replay().map(|replay| replay.timeline) else { return Ok(()) };
        let nothing = Report {
            timeline,
            tenure,
            tick: Tick(0),
            segments: Vec::new(),
            uploaded: Uploaded::default(),
        };
        let request = Request::Meta(MetaRequest::Archive(ArchiveRequest::Report(nothing)));
        if let Reply::Archived { uploaded, .. } = self.apply(request)?
            && uploaded.exposed > uploaded.closed
            && self.faults.are_on
        {
            self.tally.add("deaths_of_the_exposed", 1);
            self.agenda.after(1, Event::Kill(worker));
        }
        Ok(())
    }

    pub(super) fn write_cuts(&mut self) -> Checked {
        self.agenda.after(CUT_INTERVAL_US, Event::WriteCuts);
        let Progress { archiving, resolved, portions, .. } =
            self.ask_of_archive(ArchiveRequest::Resolved)?;
        let Some(archiving) = archiving else {
            let setting = Some(Setting { url: String::new(), keep_ms: u64::MAX });
            let start = ArchiveRequest::Set { setting, after: Timeline(0), seen: 0, by: None };
            return self.ask_of_archive(start).map(drop);
        };
        let timeline = archiving.timeline;
        for (tick, cut) in resolved {
            self.archive.as_mut().expect("it is on").add_up(timeline, tick, &cut, &portions)?;
            if self.replay().is_some_and(|replay| replay.timeline == timeline) {
                let [count, portions] =
                    self.archive.as_mut().expect("it is on").replay(tick, &cut, &self.history)?;
                self.tally.add("transactions_replayed", count);
                self.tally.add("portions_fed", portions);
            } else {
                self.check_cuts_are_whole()?;
                self.tally.add("gaps", self.replay().is_some().into());
                self.archive.as_mut().expect("it is on").replay = Some(Replay {
                    timeline,
                    after: tick,
                    good_from: archiving.tick_max(),
                    reached: tick,
                    stored: self.ledger.values().collect(),
                    fed: None,
                    seen: self.ledger.values().filter_map(|(_, value)| value).collect(),
                    written: Default::default(),
                });
            }
            self.ask_of_archive(ArchiveRequest::Written(timeline, tick))?;
        }
        Ok(())
    }

    fn replay(&self) -> Option<&Replay> {
        self.archive.as_ref()?.replay.as_ref()
    }

    fn check_cuts_are_whole(&self) -> Checked {
        let Some(replay) = self.replay() else { return Ok(()) };
        let is_due = |tick: Tick| replay.after < tick && tick <= replay.reached;
        let lacked =
            self.ledger.timed_writes().filter(|it| is_due(it.1) && !replay.written.contains(it));
        let lacked = lacked.min();
        require!(lacked.is_none(), Cut, "the archive lacks the write of {lacked:?}");
        Ok(())
    }

    /// For a cluster at rest.
    pub(crate) fn check_archive_has_all_through(&self, tick: Tick) -> Checked {
        let replay = self.replay().filter(|it| it.reached >= tick.max(it.good_from));
        require!(replay.is_some(), Progress, "cut {tick} could never be restored");
        let stored = &replay.expect("it was just found").stored;
        // Only the store forgets ids.
        let kept =
            self.ledger.values().filter(|(key, it)| it.is_some() || key.space() != Space::Id);
        let wrong = kept.filter(|(key, value)| stored.get(key).unwrap_or(&None) != value).min();
        require!(wrong.is_none(), Cut, "a restore of the last cut would lack {wrong:?}");
        let is_bounded = self.workers.iter().any(|it| it.config.archive_bytes_max < 1 << 20);
        require!(is_bounded || self.tally.0["gaps"] == 0, Cut, "there is a gap, with no cause");
        self.check_cuts_are_whole()
    }
}
