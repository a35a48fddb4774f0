//! A part: workflows that one executor runs back to back.
//!
//! A hot key's workflows run one after another, so its executor must never wait for the engine.
//! The next part is therefore queued while the last is still running, with stale copies of the keys
//! that they share. It takes their true values from a [`Carry`] before it starts.

use std::borrow::Cow;
use std::mem;
use std::sync::{Arc, Mutex};

use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::feed::{Abort, CallerMark, Change};
use leaseflow_protocol::id::unquoted;
use leaseflow_protocol::limits::{
    ENTRY_BYTES_MAX, SMALL_ARGUMENTS_BYTES_MAX, VALUE_BYTES_MAX, WORKFLOW_KEYS_CEILING,
    WORKFLOW_KEYS_MAX,
};
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::portion::Era;
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome};
use leaseflow_protocol::workflow::Runner;
use leaseflow_protocol::{SnapshotEpoch, Tenure, Value, prefetch};
use smallvec::SmallVec;

use super::dating::{catch_up, date_anew, date_if_old, is_outdated, needs_time};
use super::full_disks;
use super::neighbours::Neighbours;
use super::perform::perform;
use super::reconnaissance::{Chain, reconnoitre, sequence_among};
use super::run::{Run, RunEnd, answer_bytes};
use super::trial::Trying;
use crate::archive::Timing;
use crate::command::Command;
use crate::commit::Cutoff;
use crate::health::Outage;
use crate::layers::counters::Counters;
use crate::submission::Submission;
use crate::transaction::{Cell, Transaction};

/// An import has many more keys than a workflow, and may make no larger an entry with their
/// before-images.
const IMPORT_RECORD_BYTES_MAX: usize = WORKFLOW_KEYS_MAX * 2 * VALUE_BYTES_MAX;

/// An entry that the store refused would end the tenure, and all its work with it. The
/// rest is for the runs before this one, and for what the entry had already.
const KEPT_RUN_BYTES_MAX: usize = ENTRY_BYTES_MAX - (8 << 20);
/// The same without before-images.
const RUN_BYTES_MAX: usize = 88 << 20;

/// No more of a part's runs start once its answers are this large.
const ANSWERED_BYTES_MAX: usize = 4 << 20;

/// Workflows that one executor runs back to back.
#[derive(Debug)]
pub struct Part {
    pub(crate) tenure: Tenure,
    pub(crate) executor: usize,
    /// Counts that executor's parts from 1.
    pub(crate) number: u64,
    /// That executor's. A part that is held has none yet.
    pub(crate) carry: Option<Arc<Mutex<Carry>>>,
    pub(crate) began_ms: u64,
    pub(crate) began_us: u32,
    /// Its workflows have lately run into their limits.
    pub(crate) has_suspects: bool,
    /// It will probably run on the engine's thread, and so never leave that core's cache.
    pub(crate) is_inline: bool,
    pub(crate) timing: Timing,
    /// The latest snapshot that its workflows are after.
    pub(crate) snapshot: SnapshotEpoch,
    /// That snapshot is still open, so their writes keep the old values too.
    pub(crate) keeps_before_images: bool,
    /// Otherwise its runs merge any plain value that is split.
    pub(crate) uses_portions: bool,
    /// Its workflows run this code, or newer.
    pub(crate) deployment: DeploymentId,
    /// The latest that a listing had asked for.
    pub(crate) cutoff: Cutoff,
    /// The latest cutoff of any kind was at least this long before it runs.
    pub(crate) cutoff_age_ms: u64,
    pub(crate) view: Arc<View>,
    pub(crate) outage: Arc<Outage>,
    pub(crate) runs: Vec<Run>,
    pub(crate) cells: Vec<Cell>,
    /// Indexes into `cells`. Each run owns a range of them.
    pub(crate) cell_indexes: Vec<usize>,
    /// What may have to be journaled, once it has run.
    pub(crate) journaled_bytes: usize,
    /// No run starts once this much may have to be journaled.
    pub(crate) journaled_bytes_max: usize,
}

/// What one executor's latest part wrote. Only that executor's parts touch it.
#[derive(Debug, Default)]
pub(crate) struct Carry {
    part: u64,
    /// By their places among its cells, in order.
    written: Vec<(u32, Option<Value>)>,
}

impl Carry {
    fn pass_to(&self, part: u64, cells: &mut [Cell]) {
        assert_eq!(self.part + 1, part, "an executor's parts run in the order given out");
        for cell in cells {
            let Some(from) = cell.carried_from else { continue };
            if let Ok(place) = self.written.binary_search_by_key(&from, |(index, _)| *index) {
                cell.value.clone_from(&self.written[place].1);
                let value_bytes = cell.value.as_ref().map_or(0, |value| value.len() as u32);
                cell.record_bytes += value_bytes;
                cell.before_image_bytes = cell.before_image_bytes.max(value_bytes);
            }
        }
    }

    fn take_from(&mut self, part: u64, cells: &[Cell]) {
        let written = (0..).zip(cells).filter(|(_, cell)| cell.writes > 0);
        self.part = part;
        self.written.clear();
        self.written.extend(written.map(|(index, cell)| (index, cell.value.clone())));
    }
}

/// A [`Part`] that has run.
#[derive(Debug)]
pub struct Executed(pub(crate) Part);

impl Part {
    /// Below `Config::executors`. Parts with the same number must run
    /// one at a time, in the order given out, though on any thread.
    pub fn executor(&self) -> usize {
        self.executor
    }

    /// Whether a run may take far longer than its CPU limit, to parse its arguments or to merge
    /// counters. Such a part must not run on a thread that has anything urgent to do.
    pub fn is_large(&self) -> bool {
        self.runs.iter().any(|run| {
            run.submission.bytes as usize > SMALL_ARGUMENTS_BYTES_MAX
                || run.cells.len() > 2 * WORKFLOW_KEYS_CEILING
        })
    }

    /// Fetches it from whichever core had it last.
    pub(crate) fn prefetch(&self) {
        if self.is_inline {
            return;
        }
        prefetch(&self.runs[..]);
        prefetch(&self.cells[..]);
        prefetch(&self.cell_indexes[..]);
        self.runs.iter().for_each(|run| prefetch(&*run.submission));
        self.cells.iter().filter_map(|cell| cell.value.as_deref()).for_each(prefetch);
        for run in &self.runs {
            run.submission.prefetch();
            if let RunEnd::Answered(Answer::Decided {
                outcome: Outcome::Committed { result },
                ..
            }) = &run.end
            {
                prefetch(&result[..]);
            }
        }
    }

    /// Makes it as if none of its workflows had run. No later part may have taken its writes.
    pub(crate) fn undo(&mut self) {
        self.runs.iter_mut().for_each(|run| run.end = RunEnd::NotStarted);
        for cell in self.cells.iter_mut().filter(|cell| cell.writes > 0) {
            (cell.value, cell.writes) = (cell.original.take(), 0);
        }
    }

    /// That of the split values which its runs may use, unless they may use none.
    fn era(&self) -> Option<Era> {
        self.uses_portions.then_some(())?;
        match (&self.timing, &self.view.archive) {
            (Timing::Untimed, None) => Some(None),
            (Timing::Timed { timeline, time, .. }, Some(archive)) => {
                let tick = time.tick()?;
                let is_in_feed = *timeline == archive.timeline && tick > archive.first?;
                is_in_feed.then_some(Some((*timeline, self.snapshot, tick)))
            }
            _ => None,
        }
    }

    /// Runs the workflows. This takes as long as they do.
    pub fn execute(self, runner: &mut dyn Runner) -> Executed {
        self.execute_while(runner, || true)
    }

    /// The same, but `goes_on` is asked after each. Those that did not run are scheduled again.
    #[allow(clippy::too_many_lines, reason = "it is one loop, on the path of every commit")]
    pub fn execute_while(
        mut self,
        runner: &mut dyn Runner,
        mut goes_on: impl FnMut() -> bool,
    ) -> Executed {
        self.prefetch();
        let era = self.era();
        let carry = self.carry.as_ref().expect("a part that runs has an executor");
        let mut carry = carry.lock().expect("a panic stops the process");
        carry.pass_to(self.number, &mut self.cells);
        let (mut journaled_bytes, setting) = (0, (self.tenure, &*self.view));
        let (mut neighbours, mut chain) = (Neighbours::default(), Chain::new());
        let (mut store_time, keeps) = (runner.store_time(), self.keeps_before_images);
        let mut answered_bytes = 0;
        for run in &mut self.runs {
            let indexes = &self.cell_indexes[run.cells.clone()];
            let record_bytes = indexes.iter().map(|index| self.cells[*index].record_bytes as usize);
            let before_image_bytes = || if keeps { record_bytes.sum() } else { 0 };
            if let Some(answer) = refuse_batch(&run.submission, before_image_bytes) {
                run.end = RunEnd::Answered(answer);
                continue;
            }
            if !chain.is_empty() && sequence_among(&self.cells, indexes).is_some() {
                chain.push((run, indexes.to_vec()));
                continue;
            }
            date_if_old(run, store_time, self.view.expired_before_ms);
            let mut indexes = Cow::Borrowed(indexes);
            let mut counters = Counters::new(run.escrow_owner, Some(&self.view));
            // Its keys keep changing, perhaps because it names them after a portion.
            counters.era = era.filter(|_| !run.reserves);
            let mut trying = self.view.trial.as_ref().and_then(|it| Trying::of(it, run, runner));
            let mut has_caught_up = false;
            run.end = loop {
                let mut transaction = Transaction::new(&mut self.cells, &indexes);
                transaction.speculate(run.speculates, None);
                transaction.explain(matches!(self.timing, Timing::Timed { .. }));
                transaction.place_in(&self.outage, store_time);
                let answer = match &mut trying {
                    None => perform(&run.submission, setting, &counters, &mut transaction, runner),
                    Some(it) => match it.perform(run, setting, &counters, &mut transaction, runner)
                    {
                        Some(answer) => answer,
                        None => continue,
                    },
                };
                if answer.is_ok() && transaction.is_unproved {
                    counters.era = None;
                    continue;
                }
                run.has_passed_a_limit |= transaction.fault == Some(Fault::Limit);
                match answer {
                    Ok(answer) if !transaction.has_missed() => {
                        if needs_time(run, &transaction) {
                            break RunEnd::NeedsTime;
                        }
                        // Only once, or a run that is slow itself would never end.
                        if transaction.deadlines.sets_a_time
                            && !mem::replace(&mut has_caught_up, true)
                            && catch_up(run, &mut store_time, runner.store_time())
                        {
                            continue;
                        }
                        if is_outdated(run, &transaction, self.cutoff_age_ms) {
                            match date_anew(run, store_time, transaction.deadlines.last_passed_ms) {
                                Ok(()) => continue,
                                Err(no) => break RunEnd::Answered(no),
                            }
                        }
                        if let Some(no) =
                            refuse_commit(&run.submission, &transaction, setting.1, keeps)
                        {
                            break RunEnd::Answered(no);
                        }
                        let tried = || trying.as_ref().and_then(|it| it.author());
                        let code = || tried().or(runner.deployment()).unwrap_or(self.deployment);
                        journaled_bytes +=
                            transcribe(run, &answer, code, &transaction, &mut self.timing);
                        journaled_bytes += transaction.commit();
                        break RunEnd::Answered(answer);
                    }
                    _ => {
                        // Until then it may only be choosing among a few keys.
                        if run.reserves {
                            transaction.notice_sequences(&run.submission.keys);
                        }
                        let mut wants = transaction.wants();
                        trying.iter_mut().for_each(|it| it.add_wants(&mut wants));
                        match neighbours.supply(&wants, &self.cells, &indexes) {
                            // A watch hears only of the keys that were gathered for it.
                            Some(more) if !run.submission.command.is_watch() && goes_on() => {
                                indexes.to_mut().extend(more)
                            }
                            _ => break RunEnd::Missed(wants),
                        }
                    }
                }
            };
            if let Some(trying) = trying {
                trying.end(run, runner);
            }
            let must_wait = match &run.end {
                _ if run.has_passed_a_limit => true,
                RunEnd::Answered(answer) => {
                    answered_bytes += answer_bytes(answer);
                    answered_bytes >= ANSWERED_BYTES_MAX
                }
                RunEnd::NeedsTime => false,
                _ if sequence_among(&self.cells, &indexes).is_some() => {
                    chain.push((run, indexes.into_owned()));
                    false
                }
                _ => run.reserves,
            };
            if must_wait || journaled_bytes >= self.journaled_bytes_max || !goes_on() {
                break;
            }
        }
        if !chain.is_empty() {
            reconnoitre(chain, &self.cells, setting, &self.outage, runner, goes_on);
        }
        carry.take_from(self.number, &self.cells);
        drop(carry);
        self.journaled_bytes = journaled_bytes;
        Executed(self)
    }
}

/// Gives how many bytes that adds to the journal.
fn transcribe(
    run: &Run,
    answer: &Answer,
    code: impl Fn() -> DeploymentId,
    transaction: &Transaction<'_>,
    timing: &mut Timing,
) -> usize {
    let (Timing::Timed { transcript, .. }, command) = (timing, &run.submission.command) else {
        return 0;
    };
    let commits = matches!(answer, Answer::Decided { outcome: Outcome::Committed { .. }, .. })
        && (command.id().is_none() || transaction.has_written_an_id());
    // What any other run writes is only the deletion of expired keys.
    let writes = commits && !matches!(command, Command::Query(..));
    let workflow = command.call().filter(|_| writes).map(|(name, _)| (name, code()));
    let mut notes = SmallVec::<[Change; 2]>::new();
    if let Answer::Decided { outcome: Outcome::Aborted { code: why, .. }, .. } = answer
        && let Some((name, _)) = command.call().filter(|_| transaction.has_written_an_id())
    {
        let workflow = (name.into(), code());
        notes.push(Abort { workflow, code: why.clone(), keys: transaction.used_keys() }.note());
    }
    if let Some(bearer) = run.submission.bearer.as_ref().filter(|_| writes || !notes.is_empty()) {
        notes.push(CallerMark::note(bearer));
    }
    transaction.transcribe(workflow, command.id().map(unquoted).as_deref(), &notes, transcript)
}

/// The answer for a batch that would keep too much of what it replaces.
fn refuse_batch(
    submission: &Submission,
    before_image_bytes: impl FnOnce() -> usize,
) -> Option<Answer> {
    let reason = "this batch replaces too much to run during a backup or an export; \
                  try again when that has ended";
    let is_import = matches!(submission.command, Command::Client(Operation::Import { .. }));
    (is_import && before_image_bytes() > IMPORT_RECORD_BYTES_MAX)
        .then(|| submission.not_run(Code::Overloaded, reason))
}

fn refuse_commit(
    submission: &Submission,
    transaction: &Transaction<'_>,
    view: &View,
    keeps_before_images: bool,
) -> Option<Answer> {
    let bytes = transaction.image_bytes(keeps_before_images);
    let has_room_to_keep =
        || bytes <= KEPT_RUN_BYTES_MAX && transaction.image_bytes(false) <= RUN_BYTES_MAX;
    if bytes > RUN_BYTES_MAX && !has_room_to_keep() {
        return Some(too_large(submission, transaction));
    }
    full_disks::refusal(submission, view, transaction)
}

/// The limits keep workflows and imports within [`RUN_BYTES_MAX`]. This is for whatever they miss.
fn too_large(submission: &Submission, transaction: &Transaction<'_>) -> Answer {
    if transaction.image_bytes(false) > RUN_BYTES_MAX {
        return submission.not_run(Code::TooLarge, "this writes too much for one commit; split it");
    }
    let reason = "this replaces too much to run during a backup or an export; \
                  try again when that has ended";
    submission.not_run(Code::Overloaded, reason)
}
