//! Forming batches from the ready jobs, whenever an executor is free.
//!
//! Jobs are taken oldest first. One that needs a key which an executor still
//! has is passed over, and so is every younger job that it shares a key with,
//! so that each key sees its jobs in order. There is no barrier between
//! batches: a slow workflow delays only its own part and its own keys.
//!
//! Waking an executor costs as much as several workflows. So a few jobs wait for one that has
//! only just begun, rather than waking another.

use std::mem;
use std::sync::Arc;

use super::Life;
use crate::cache::Slot;
use crate::execute::{Cell, Counting, Run, RunEnd};
use crate::job::{JobId, Phase};
use crate::placement::Heat;
use crate::{Action, Counter, Map, Part, Set, Split};

/// How many batches' worth of the queue are searched for work that can run. The rest
/// is searched once a tick, and for as long as that finds some.
const LOOKAHEAD_BATCHES: usize = 4;

/// A workflow is taken to need at most this many runs, so that its first misses alone
/// do not make it seem endless.
const RUNS_PER_WORKFLOW_MAX: f32 = 8.0;

/// Less work than this is not worth another executor,
const PART_MS_MIN: f32 = 1.0;
/// unless it is this share of a full batch,
const PARTS_PER_BATCH_MAX: usize = 8;
/// or the latest part has been out for this long. That is noticed by the next tick.
const PATIENCE_MS: u64 = 2;

/// How long workflows have lately taken to run, counting the runs that missed.
#[derive(Default)]
pub(super) struct Pace {
    runs: Heat,
    finished: Heat,
    busy_ms: Heat,
    /// Until then, an executor is expected back at any moment.
    patient_until_ms: u64,
}

impl Pace {
    pub(super) fn record(&mut self, part: &Part, now_ms: u64) {
        self.patient_until_ms = 0;
        if !part.has_suspects {
            let finished = part.runs.iter().filter(|run| matches!(run.end, RunEnd::Answered(_)));
            self.finished.add(finished.count() as f32, now_ms);
            self.runs.add(part.runs.len() as f32, now_ms);
            self.busy_ms.add((now_ms - part.began_ms) as f32, now_ms);
        }
    }

    /// Leans towards zero while there is little to go on.
    pub(super) fn run_ms(&self, now_ms: u64) -> f32 {
        let workflows =
            self.finished.uses(now_ms).max(self.runs.uses(now_ms) / RUNS_PER_WORKFLOW_MAX);
        self.busy_ms.uses(now_ms) / (workflows + 1.0)
    }
}

impl Life {
    pub(super) fn schedule(&mut self) {
        while self.queue_changed && self.parts_running < self.config.executors {
            if self.now_ms < self.pace.patient_until_ms && self.queue.len() < self.part_jobs_min() {
                return;
            }
            self.queue_changed = false;
            if self.runaways.have_turn(self.now_ms) {
                self.start_batch(true, 1);
            }
            if self.parts_running < self.config.executors {
                self.start_batch(false, self.config.executors - self.parts_running);
            }
        }
    }

    fn part_jobs_min(&self) -> usize {
        let jobs = (PART_MS_MIN / self.pace.run_ms(self.now_ms)) as usize;
        jobs.min(self.config.batch_jobs_max / PARTS_PER_BATCH_MAX).max(1)
    }

    fn start_batch(&mut self, of_suspects: bool, parts_max: usize) {
        let (batch, bereft) = self.choose_batch(of_suspects);
        match (batch.len() / self.part_jobs_min()).min(parts_max) {
            _ if batch.is_empty() => {}
            0 | 1 => self.dispatch(batch.iter().copied(), of_suspects),
            parts_max => self.dispatch_apart(&batch, parts_max, of_suspects),
        }
        self.queue_changed |= batch.len() == self.config.batch_jobs_max;
        for job in bereft {
            if self.has_anchor_on_loan(job) { self.start_over(job) } else { self.set_back(job) }
        }
    }

    /// Only a batch that is worth several executors pays for a graph.
    fn dispatch_apart(&mut self, batch: &[JobId], parts_max: usize, has_suspects: bool) {
        for id in batch {
            let slots = self.jobs[*id].needs.iter().map(|need| need.slot);
            self.graph.add(slots.filter(|slot| self.cache[*slot].is_writable()));
        }
        for part in self.graph.split(parts_max) {
            self.dispatch(part.into_iter().map(|node| batch[node]), has_suspects);
        }
    }

    /// Gives the jobs that can run now, and those that turned out to have lost a key.
    fn choose_batch(&mut self, of_suspects: bool) -> (Vec<JobId>, Vec<JobId>) {
        let (mut batch, mut bereft) = (Vec::new(), Vec::new());
        let mut promised = Set::<Slot>::default();
        let near = self.config.batch_jobs_max * LOOKAHEAD_BATCHES;
        let searched = if self.looks_far { usize::MAX } else { near };
        let mut found_far = false;
        for (place, (_, id)) in self.queue.iter().enumerate().take(searched) {
            let job = &self.jobs[*id];
            if self.runaways.is_suspect(&job.task.submission) != of_suspects {
                continue;
            }
            let slots = job.needs.iter().map(|need| need.slot);
            let writable = slots.filter(|slot| self.cache[*slot].is_writable());
            let is_taken = |slot| {
                promised.contains(&slot)
                    || self.cache[slot].activity().is_some_and(|activity| activity.running)
            };
            if let Phase::Gathering { pins_until_ms, .. } = job.phase {
                promised.extend(writable.filter(|_| self.now_ms < pins_until_ms));
            } else if !job.needs.iter().all(|need| self.cache[need.slot].is_usable(need.exclusive))
            {
                bereft.push(*id);
            } else if writable.clone().any(is_taken) {
                promised.extend(writable);
            } else {
                batch.push(*id);
                found_far |= place >= near;
                if batch.len() == self.config.batch_jobs_max {
                    break;
                }
            }
        }
        self.looks_far &= found_far || of_suspects;
        (batch, bereft)
    }

    /// This is the moment at which the jobs take effect, if their append turns out to be durable.
    fn dispatch(&mut self, jobs: impl ExactSizeIterator<Item = JobId>, has_suspects: bool) {
        let cells_expected = jobs.len() * 8;
        let mut part = Part {
            tenure: self.tenure,
            executor: self.idle_executors.pop().expect("an executor is free"),
            began_ms: self.now_ms,
            has_suspects,
            cut: self.cuts.entered,
            keeps_pasts: !self.view.has_cut_ended(self.cuts.entered),
            id_window: self.view.id_window,
            runs: Vec::with_capacity(jobs.len()),
            cells: Vec::with_capacity(cells_expected),
            cell_indexes: Vec::with_capacity(cells_expected),
            journaled_bytes_max: self.config.entry_bytes_max,
        };
        let mut index_of = Map::with_capacity_and_hasher(cells_expected, Default::default());
        for id in jobs {
            let job = &mut self.jobs[id];
            self.queue.remove(&(job.priority(), id));
            if let Phase::Ready { since_ms, .. } = mem::replace(&mut job.phase, Phase::Running) {
                let strain = self.placement.strain();
                strain.runs += 1;
                strain.waited_ms += self.now_ms - since_ms;
            }
            let first = part.cell_indexes.len();
            for place in 0..job.needs.len() {
                let slot = self.jobs[id].needs[place].slot;
                part.cell_indexes.push(*index_of.entry(slot).or_insert_with(|| {
                    part.cells.push(self.check_out(slot));
                    part.cells.len() - 1
                }));
            }
            let cells = part.cell_indexes[first..].iter().map(|index| &part.cells[*index]);
            let job = &self.jobs[id];
            let guest =
                cells.filter(|cell| cell.is_contended).find_map(|cell| self.guest(cell, job));
            part.runs.push(Run {
                job: id,
                submission: Arc::clone(&job.task.submission),
                cells: first..part.cell_indexes.len(),
                reserves: job.reserves,
                guest,
                end: RunEnd::NotStarted,
            });
        }
        self.parts_running += 1;
        if !has_suspects {
            self.pace.patient_until_ms = self.now_ms + PATIENCE_MS;
        }
        self.runaways.is_running |= has_suspects;
        self.stats.count(Counter::Parts);
        self.actions.push(Action::Execute(part));
    }

    /// Copies a key for a part, which has it to itself if it may write it.
    fn check_out(&mut self, slot: Slot) -> Cell {
        let entry = &mut self.cache[slot];
        let (key, value) = (entry.key.clone(), entry.record().value.clone());
        let writable = entry.is_writable();
        let activity = entry.activity_mut();
        activity.running |= writable;
        activity.numbering.take_if(|(_, until_ms)| self.now_ms >= *until_ms);
        let numbering = activity.numbering.clone().map(|(numbering, _)| numbering);
        let is_contended = self.placement.is_contended(&key, self.now_ms)
            || entry.is_borrowed() && value.as_deref().is_some_and(Split::is_split);
        Cell {
            slot,
            key,
            value,
            original: None,
            writable,
            is_contended,
            numbering,
            is_numbering_news: false,
            counting: Counting::default(),
            writes: 0,
            record_bytes: if writable { entry.record().value_bytes() } else { 0 },
        }
    }
}
