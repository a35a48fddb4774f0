//! Lending keys to executors, and taking in what they wrote.
//!
//! A key that may be written is with one executor at a time, though perhaps in two of its parts.
//! Those are checked in in the order that they were checked out.

use std::mem;

use leaseflow_protocol::time::FIRST_TIME;
use leaseflow_protocol::{BeforeImage, Record, SnapshotEpoch, Space, Tenure, Version};
use smallvec::SmallVec;

use super::line::Line;
use super::table::{Leases, Need, Stage};
use crate::context::Context;
use crate::ids::{JobId, LineId};
use crate::layers::counters::{Owner, Split};
use crate::peers::{Message, Task};
use crate::placement::Role;
use crate::transaction::{Cell, Counting};

/// The most passes of the clock hand that frequent use can earn a key.
const CREDIT_MAX: u8 = 3;
/// After this long a key must show again that it is a sequence, which costs a few claims' waits.
const SEQUENCE_MEMORY_MS: u64 = 1000;

/// How one of a job's keys stands.
#[derive(Clone, Copy)]
pub(crate) struct KeyState {
    pub line: LineId,
    /// It is here, with the lease that the job needs.
    pub is_usable: bool,
    pub is_writable: bool,
    /// The executor that may be writing it.
    pub executor: Option<usize>,
    /// Another worker waits for it, so it must come back from its executor.
    pub is_asked_for: bool,
}

impl Leases {
    pub(crate) fn keys_of(&self, job: JobId) -> impl Iterator<Item = KeyState> {
        self.jobs[job].needs.iter().map(|&Need { line, exclusive }| {
            let cached = &self.cache[line];
            KeyState {
                line,
                is_usable: cached.is_usable(exclusive),
                is_writable: cached.is_writable(),
                executor: (cached.running > 0).then_some(cached.executor.into()),
                is_asked_for: !cached.requests().is_empty(),
            }
        })
    }

    pub(crate) fn prefetch_keys_of(&self, job: JobId) {
        let needs = self.jobs.get(job).into_iter().flat_map(|request| &request.needs);
        self.cache.prefetch(needs.map(|need| need.line));
    }

    pub(crate) fn key_count(&self, job: JobId) -> usize {
        self.jobs[job].needs.len()
    }

    pub(crate) fn is_running(&self, line: LineId) -> bool {
        self.cache.get(line).is_some_and(|cached| cached.running > 0)
    }

    /// Whether another worker, or a job that is not running, wants a key that is checked out.
    pub(crate) fn is_awaited(&self, line: LineId) -> bool {
        self.cache.get(line).filter(|cached| cached.running > 0).is_some_and(|cached| {
            !cached.requests().is_empty()
                || cached.users().any(|user| self.jobs[user.job].stage != Stage::Running)
        })
    }

    /// Adds the job's keys to a part's `cells` unless they are there, and their places to `indexes`.
    pub(crate) fn check_out(
        &mut self,
        cx: &Context,
        job: JobId,
        executor: usize,
        cells: &mut Vec<Cell>,
        indexes: &mut Vec<usize>,
    ) {
        let request = &mut self.jobs[job];
        request.stage = Stage::Running;
        for &Need { line, exclusive } in &request.needs {
            let cached = &mut self.cache[line];
            assert!(cached.is_usable(exclusive), "a job runs only with the leases that it needs");
            indexes.push(Self::check_out_key(cx, (line, cached), executor, cells));
        }
    }

    /// Adds an outbox to a part's `cells`, if one is free, and gives its place.
    pub(crate) fn check_out_outbox(
        &mut self,
        cx: &Context,
        executor: usize,
        cells: &mut Vec<Cell>,
    ) -> Option<usize> {
        let line = self.outboxes.choose(cx, &self.cache)?;
        Some(Self::check_out_key(cx, (line, &mut self.cache[line]), executor, cells))
    }

    /// Gives the key's place in `cells`.
    #[inline(always)]
    fn check_out_key(
        cx: &Context,
        (line, cached): (LineId, &mut Line),
        executor: usize,
        cells: &mut Vec<Cell>,
    ) -> usize {
        if cells.get(cached.cell as usize).is_some_and(|cell| cell.line == line) {
            return cached.cell as usize;
        }
        let (writable, carried_from) =
            (cached.is_writable(), (cached.running > 0).then_some(cached.cell));
        if writable {
            let is_free = cached.running == 0 || usize::from(cached.executor) == executor;
            assert!(is_free, "two executors never have one key that they may write");
            (cached.running, cached.executor) = (cached.running + 1, executor as u16);
        }
        let kept_at = cached.record.before_image().map(|it| it.snapshot);
        assert!(kept_at <= Some(cx.snapshots.entered()), "rule 13: its epoch has been entered");
        cached.cell = cells.len() as u32;
        let sequence_hint = cached.if_contended().and_then(|contention| {
            contention.sequence_hint.take_if(|(_, until_ms)| cx.now_ms >= *until_ms);
            contention.sequence_hint.clone().map(|(sequence_hint, _)| sequence_hint)
        });
        let value = cached.record.value.as_deref();
        let is_split_loan = || cached.is_borrowed() && value.is_some_and(Split::is_split);
        let (is_contended, is_crowded) = match cached.key.space() {
            Space::User if is_split_loan() => (true, false),
            Space::User => cx.placement.contention(&cached.key, cx.now_ms),
            _ => (false, false),
        };
        let (record_bytes, value_bytes) =
            (cached.record.value_bytes(), value.map_or(0, <[u8]>::len));
        cells.push(Cell {
            line,
            key: cached.key.clone(),
            value: cached.record.value.clone(),
            original: None,
            writable,
            carried_from,
            is_contended,
            is_crowded,
            sequence_hint,
            is_sequence_news: false,
            counting: Counting::default(),
            writes: 0,
            record_bytes: if writable { record_bytes as u32 } else { 0 },
            before_image_bytes: value_bytes.max(record_bytes - value_bytes) as u32,
        });
        cells.len() - 1
    }

    /// The worker that should have an escrow of a contended key, going by a use of it from `entry`.
    pub(crate) fn escrow_owner(&self, cx: &Context, cell: &Cell, entry: Tenure) -> Option<Owner> {
        let is_own =
            self.cache[cell.line].is_borrowed() || cx.placement.needs_own_escrow(&cell.key);
        let worker = if is_own {
            cx.tenure
        } else {
            Some(entry).filter(|entry| cx.placement.is_regular(&cell.key, *entry))?
        };
        cx.view.member(worker).map(|member| Owner::of_member(member, &cx.view))
    }

    /// Tells placement of a job that has run.
    pub(crate) fn record_uses(&mut self, cx: &mut Context, job: JobId, task: &Task) {
        let (request, mut hot_keys) = (&self.jobs[job], SmallVec::<[_; 4]>::new());
        for (need, role) in
            request.needs.iter().zip(Role::all(task.submission.shape, request.needs.len()))
        {
            let cached = &mut self.cache[need.line];
            if !cached.can_be_hot() {
                continue;
            }
            cached.heat.add(1.0, cx.now_ms);
            if cached.credit > 0 && !cached.heat.is_hot(cx.now_ms) {
                cx.placement.retention.record_reuse(cached.role);
            }
            (cached.credit, cached.role) = ((cached.credit + 1).min(CREDIT_MAX), role);
            if cached.is_at_home() {
                let weight = cx.placement.record_use(
                    &cached.key,
                    &cached.heat,
                    task.entry,
                    request.hottest,
                    cx.now_ms,
                );
                if let Some(weight) = weight {
                    hot_keys.push((need.line, weight));
                }
            }
        }
        if hot_keys.len() > 1 || request.has_asked {
            let keys = hot_keys.iter().map(|(line, weight)| (&self.cache[*line].key, *weight));
            cx.placement.record_company(&keys.collect::<SmallVec<[_; 4]>>(), request.has_asked);
        }
    }

    /// Puts all of a part's writes in one entry, so that no workflow spans two (rule 10). Its jobs
    /// that have finished must have let go. `snapshot` is the one that it was dispatched in.
    pub(crate) fn check_in(
        &mut self,
        cx: &mut Context,
        mut cells: Vec<Cell>,
        snapshot: SnapshotEpoch,
    ) {
        let open = cx.commit.journal.open_sequence();
        self.cache.prefetch_index(cells.iter().map(|cell| &cell.key));
        for cell in cells.iter_mut().filter(|cell| cell.writes > 0) {
            self.check_in_cell(cx, cell, snapshot);
        }
        assert!(cx.commit.journal.open_sequence() == open, "rule 10: a part is in one entry");
        cx.snapshots.end_part(snapshot, &mut cx.commit.journal);
        cx.commit.journal.boundary();
        // These may be let go, which journals their values, but in any entry.
        for unwritten in cells.iter_mut().filter(|cell| cell.writable && cell.writes == 0) {
            self.check_in_cell(cx, unwritten, snapshot);
            cx.commit.journal.boundary_after_release();
        }
    }

    fn check_in_cell(&mut self, cx: &mut Context, cell: &mut Cell, snapshot: SnapshotEpoch) {
        let cached = &mut self.cache[cell.line];
        assert!(cached.is_writable() && cached.running > 0, "a key stays writable while it is out");
        cached.running -= 1;
        if let Some(sequence_hint) = cell.sequence_hint.take().filter(|_| cell.is_sequence_news) {
            cached.contention_mut().sequence_hint =
                Some((sequence_hint, cx.now_ms + SEQUENCE_MEMORY_MS));
        }
        let Record { version, value, .. } = &cached.record;
        let is_newborn = cell.writes > 0
            && (*version == Version(0) || value.is_none() && *version >= FIRST_TIME);
        let space = cell.key.space();
        let is_done_with = cached.is_idle()
            && match space {
                Space::Id => true,
                Space::User | Space::Page => {
                    let is_first_use = cached.credit == 1 && !cached.heat.is_hot(cx.now_ms);
                    is_first_use
                        && (is_newborn || !cached.is_large())
                        && !cx.placement.retention.keeps(
                            &cell.key,
                            cached.role,
                            is_newborn,
                            cx.now_ms,
                        )
                }
                Space::Escrow | Space::Queue => false,
            };
        if space != Space::Id {
            cx.placement.record_value(
                &cell.key,
                cell.value.as_deref(),
                cell.writes,
                cell.counting,
                cx.now_ms,
            );
        }
        if cached.contention().is_some() || cell.value.is_none() {
            self.mark_dirty(cell.line);
        }
        if cell.writes > 0 {
            if space == Space::Queue {
                self.outboxes.notice_write(cx, cell);
            }
            self.write(cx, cell, snapshot, is_done_with);
        }
        if is_done_with {
            self.release(cx, cell.line);
            self.forget_if_done(cx, cell.line);
        }
    }

    /// A key that is about to be released is not journaled, since that will do for both.
    fn write(
        &mut self,
        cx: &mut Context,
        cell: &mut Cell,
        snapshot: SnapshotEpoch,
        is_done_with: bool,
    ) {
        let (line, value) = (cell.line, cell.value.take());
        let cached = &self.cache[line];
        if cell.key.space() != Space::Id {
            let old = cached.record.value.as_deref();
            for &event in Split::events(&cell.key, old, value.as_deref()) {
                cx.stats.count(event);
            }
            if let Some((escrow_owner, offer)) =
                cx.placement.offer(&cell.key, &cx.view).filter(|_| value.is_some())
            {
                cx.send(escrow_owner, Message::Placement(offer));
            }
        }
        let needs_before_image = !cx.view.has_snapshot_ended(snapshot)
            && cached
                .record
                .before_image()
                .is_none_or(|before_image| before_image.snapshot != snapshot);
        let journal = &mut cx.commit.journal;
        let cached = self.change(&cx.view, line, |record| {
            let old = mem::replace(&mut record.value, value);
            if needs_before_image {
                record.set_before_image(Some(BeforeImage { snapshot, value: old }));
            }
            journal.recorder.stamp(record);
        });
        if is_done_with {
            return;
        }
        let Line { key, record, journaled_at, heat, .. } = cached;
        let is_rewrite = *journaled_at > cx.commit.write_back.through() || heat.is_hot(cx.now_ms);
        *journaled_at =
            if is_rewrite { journal.push_rewrite(key, record) } else { journal.push(key, record) };
    }
}
