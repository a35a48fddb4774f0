//! Every step.

use super::scenario::{Rule, Scenario};
use super::state::{Base, FOR_EVER, Stage, Tenure, Time, Transaction, World, key_name, name};
use crate::search::State;
use crate::step::{require, spend, tell};

#[derive(Clone, Copy)]
pub(super) enum Step {
    OfStore(fn(&mut World) -> Option<()>),
    /// Of a tenure, a key or a transaction.
    Of(fn(&mut World, usize) -> Option<()>, usize),
    Run {
        tenure: usize,
        key: usize,
        deletes: bool,
        reads_other: bool,
    },
}

impl State for World {
    type Scenario = Scenario;
    type Step = Step;

    fn steps(&self, scenario: &Scenario) -> Vec<Step> {
        let mut steps = [Self::tick, Self::scan].map(Step::OfStore).to_vec();
        let drops_rows = scenario.releases > 0;
        if drops_rows {
            steps.extend([Self::read_latest_time, Self::replace_leader].map(Step::OfStore));
        }
        for tenure in 0..self.tenures.len() {
            steps.extend([Self::enter, Self::report, Self::retire].map(|it| Step::Of(it, tenure)));
            for key in 0..self.keys.len() {
                let run = |deletes, reads_other| Step::Run { tenure, key, deletes, reads_other };
                steps.extend([run(false, false), run(drops_rows, self.keys.len() > 1)]);
            }
        }
        for key in 0..self.keys.len() {
            steps.extend(
                [Self::write_back, Self::release, Self::drop_row].map(|it| Step::Of(it, key)),
            );
        }
        for transaction in 0..self.transactions.len() {
            steps.extend([Self::commit, Self::trim].map(|it| Step::Of(it, transaction)));
        }
        steps
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::OfStore(step) => step(self),
            Step::Of(step, whom) => step(self, whom),
            Step::Run { tenure, key, deletes, reads_other } => {
                self.run(tenure, key, deletes, reads_other)
            }
        }
    }

    fn violation(&self) -> Option<String> {
        self.wrong()
    }

    fn story(&mut self) -> &mut Option<Vec<String>> {
        &mut self.story
    }
}

impl World {
    fn tick(&mut self) -> Option<()> {
        spend(&mut self.left.ticks)?;
        self.tick += 1;
        tell!(self, "The store's clock enters tick {}.", self.tick);
        if spend(&mut self.left.newcomers).is_some() {
            let clock = (if self.has(Rule::NewTenureStartsAtClock) { self.tick } else { 1 }, 0);
            tell!(self, "{} begins, in tick {}.", name(self.tenures.len()), clock.0);
            let closed = Some(self.tick - 1);
            self.tenures.push(Tenure { is_timing: true, clock, closed, is_retired: false });
        }
        Some(())
    }

    fn enter(&mut self, who: usize) -> Option<()> {
        let tick_max = self.tick + if self.has(Rule::ClockAwaitsStore) { 1 } else { 2 };
        let tenure = &mut self.tenures[who];
        require(!tenure.is_retired && (!tenure.is_timing || tenure.clock.0 < tick_max))?;
        let tick = if tenure.is_timing { tenure.clock.0 + 1 } else { 1 };
        (tenure.is_timing, tenure.clock) = (true, tenure.clock.max((tick, 0)));
        tell!(self, "{} is timing in tick {}.", name(who), tenure.clock.0);
        Some(())
    }

    /// Whether the key's last write has got so far.
    fn has_reached(&self, key: usize, stage: Stage) -> bool {
        self.keys[key].writer.is_none_or(|writer| self.transactions[writer].stage >= stage)
    }

    /// The version that the key comes with, from its holder or by a soft grant.
    fn version_given(&self, key: usize) -> Time {
        let key = self.keys[key];
        let is_missing = key.writer.is_none_or(|writer| self.transactions[writer].deletes);
        if key.holder.is_none() && is_missing && self.has(Rule::MissingKeyGetsLatestTime) {
            return key.version.max(self.latest_time_read.unwrap_or(self.latest_time));
        }
        key.version
    }

    fn run(&mut self, tenure: usize, key: usize, deletes: bool, reads_other: bool) -> Option<()> {
        let other = reads_other.then(|| 1 - key);
        let can_use = |key: usize| {
            let is_own = self.keys[key].holder == Some(tenure);
            self.has_reached(key, if is_own { Stage::Journaled } else { Stage::Durable })
        };
        let Tenure { is_timing, mut clock, is_retired, .. } = self.tenures[tenure];
        require(!is_retired && can_use(key) && other.is_none_or(can_use))?;
        spend(&mut self.left.transactions)?;
        let version = self.version_given(key);
        if self.has(Rule::AdoptionRaisesClock) {
            clock = clock.max(version);
        }
        if let Some(other) = other.filter(|_| self.has(Rule::ReadLeaseRaisesClock)) {
            clock = clock.max(self.version_given(other));
        }
        clock.1 += u8::from(is_timing);
        let time = if is_timing { clock } else { (0, 0) };
        let saw = [self.keys[key].writer, other.and_then(|other| self.keys[other].writer)];
        self.tenures[tenure].clock = clock;
        let written = &mut self.keys[key];
        (written.holder, written.writer) = (Some(tenure), Some(self.transactions.len()));
        written.version = version.max(time);
        let (stage, is_uploaded, is_trimmed) = (Stage::Running, false, false);
        self.transactions.push(Transaction {
            tenure,
            time,
            key,
            deletes,
            saw,
            stage,
            is_uploaded,
            is_trimmed,
        });
        let (number, verb) = (self.transactions.len(), if deletes { "deletes" } else { "writes" });
        tell!(self, "{} runs T{number} at {time:?}, which {verb} {}.", name(tenure), key_name(key));
        if let Some(other) = other {
            tell!(self, "It reads {}.", key_name(other));
        }
        Some(())
    }

    fn commit(&mut self, which: usize) -> Option<()> {
        let Transaction { stage, saw, .. } = self.transactions[which];
        let (next, news) = match stage {
            Stage::Running => (Stage::Journaled, "journaled"),
            Stage::Journaled => (Stage::Durable, "durable"),
            Stage::Lost | Stage::Durable => return None,
        };
        require(saw.iter().flatten().all(|seen| self.transactions[*seen].stage >= next))?;
        self.transactions[which].stage = next;
        tell!(self, "T{} is {news}.", which + 1);
        Some(())
    }

    /// With the rule, a trim drops nothing that anybody would look for.
    fn trim(&mut self, which: usize) -> Option<()> {
        require(
            !self.has(Rule::TrimAwaitsUpload) && self.keys.iter().any(|it| it.row == Some(which)),
        )?;
        self.transactions[which].is_trimmed = true;
        tell!(self, "T{} is trimmed.", which + 1);
        Some(())
    }

    fn report(&mut self, who: usize) -> Option<()> {
        let Tenure { is_timing, clock, is_retired, .. } = self.tenures[who];
        require(is_timing || is_retired)?;
        let holds_up = |it: &&Transaction| match it.stage {
            Stage::Running => it.tenure == who && self.has(Rule::TickAwaitsRunningParts),
            Stage::Journaled => it.tenure == who && self.has(Rule::TickAwaitsDurability),
            Stage::Lost | Stage::Durable => false,
        };
        let open =
            self.transactions.iter().filter(holds_up).map(|it| it.time.0).fold(clock.0, u8::min);
        let closed = if is_retired { FOR_EVER } else { open.checked_sub(1)? };
        for it in self.transactions.iter_mut().filter(|it| it.tenure == who && it.time.0 <= closed)
        {
            it.is_uploaded |= it.stage == Stage::Durable && !(is_retired && it.is_trimmed);
        }
        self.tenures[who].closed = self.tenures[who].closed.max(Some(closed));
        if is_retired {
            tell!(self, "The tail of {}'s journal is uploaded.", name(who));
        } else {
            tell!(self, "{} uploads, and closes tick {closed}.", name(who));
        }
        let have_all_heard = self.tenures.iter().all(|tenure| tenure.closed.is_some());
        if self.first.is_none() && (have_all_heard || !self.has(Rule::FirstCutAwaitsAll)) {
            self.first = Some(self.tick + 1);
            tell!(self, "The first cut will be {}.", self.tick + 1);
        }
        Some(())
    }

    fn retire(&mut self, who: usize) -> Option<()> {
        require(!self.tenures[who].is_retired)?;
        spend(&mut self.left.recoveries)?;
        tell!(self, "{} is sealed and retired.", name(who));
        for lost in self.transactions.iter_mut().rev() {
            if lost.tenure == who && lost.stage < Stage::Durable {
                (lost.stage, self.keys[lost.key].writer) = (Stage::Lost, lost.saw[0]);
            }
        }
        for key in 0..self.keys.len() {
            if self.keys[key].holder == Some(who) {
                // Whatever its soft grant added to the version is forgotten.
                let last = self.keys[key].writer.map(|writer| self.transactions[writer].time);
                self.keys[key].version = last.unwrap_or_default();
                self.write_back(key);
                self.keys[key].holder = None;
            }
        }
        self.tenures[who].is_retired = true;
        if !self.has(Rule::RetiredTenureStillOwes) {
            self.tenures[who].closed = Some(FOR_EVER);
        }
        Some(())
    }

    fn write_back(&mut self, which: usize) -> Option<()> {
        require(self.has_reached(which, Stage::Durable))?;
        let key = &mut self.keys[which];
        (key.row, self.latest_time) = (key.writer, self.latest_time.max(key.version));
        tell!(self, "{} is written back.", key_name(which));
        Some(())
    }

    fn release(&mut self, which: usize) -> Option<()> {
        let key = &mut self.keys[which];
        require(key.holder.is_some() && key.row == key.writer)?;
        spend(&mut self.left.releases)?;
        key.holder = None;
        tell!(self, "{} is let go.", key_name(which));
        Some(())
    }

    fn drop_row(&mut self, which: usize) -> Option<()> {
        let key = &mut self.keys[which];
        require(key.holder.is_none() && self.transactions[key.row?].deletes)?;
        key.version = (0, 0);
        tell!(self, "The row of {} is dropped.", key_name(which));
        Some(())
    }

    fn read_latest_time(&mut self) -> Option<()> {
        require(!self.has(Rule::LatestTimeIsReadAfterRow))?;
        self.latest_time_read = Some(self.latest_time);
        tell!(self, "The leader reads its group's latest time, for a later grant.");
        Some(())
    }

    fn replace_leader(&mut self) -> Option<()> {
        require(!self.has(Rule::LatestTimeIsReplicated))?;
        self.latest_time = (0, 0);
        tell!(self, "Another leader takes the keys over.");
        Some(())
    }

    /// Begins the base, reads its next key, or ends it.
    fn scan(&mut self) -> Option<()> {
        require(self.left.has_base)?;
        let Some(Base { after, rows, good_from }) = &self.base else {
            let after = self.resolved()?;
            self.base = Some(Base { after, rows: Vec::new(), good_from: None });
            tell!(self, "A base is begun after cut {after}.");
            return Some(());
        };
        require(good_from.is_none())?;
        let key = rows.len();
        if key == self.keys.len() {
            let good_from = self.tick + u8::from(self.has(Rule::BaseAwaitsLaterCut));
            self.base.as_mut()?.good_from = Some(good_from);
            tell!(self, "The base is whole, and serves the cuts from {good_from} on.");
            return Some(());
        }
        let is_due =
            |it: &Transaction| it.key == key && it.stage > Stage::Lost && it.time.0 <= *after;
        let row = self.keys[key].row;
        require(
            row >= self.transactions.iter().rposition(is_due)
                || !self.has(Rule::BaseAwaitsWriteBack),
        )?;
        self.base.as_mut()?.rows.push(row);
        tell!(self, "The base reads {}.", key_name(key));
        Some(())
    }
}
