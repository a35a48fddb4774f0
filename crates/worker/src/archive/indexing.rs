//! Each worker's share of making the archive's [index](leaseflow_archive::index).
//!
//! The cuts are dealt out in slices, and a worker follows its own as they are written. A slice is lost
//! if its worker stops, so the periods are dealt out too, and each worker fills the holes in its own.
//! Busy times are left out until a history is first asked for, and every period is then looked at again.
//! Nothing depends on any of this being done, or being done only once.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_archive::feed::Kept;
use leaseflow_archive::index::Indexer;
use leaseflow_archive::{Archive, Error, PERIOD_TICKS};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::archive::Progress;
use leaseflow_protocol::membership::rendezvous_hash;
use leaseflow_protocol::time::{Archiving, TICK_MS, Tick, Timeline};
use tokio::time::{Instant, sleep, sleep_until};

use super::progress::current;
use crate::inbox::Standing;
use crate::shell::Shell;

/// Each divides a period. A reader may have to search a whole slice, so more workers get shorter ones.
const SLICE_TICKS: [u64; 3] = [250, 50, 10];
const SEGMENTS_PER_SLICE_MAX: u64 = 3000;
/// A young timeline's spans end at this age, and at each doubling of it.
const FIRST_SPAN_TICKS: u64 = 4;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// For each worker that there is, so that the archive gets no more requests from a larger cluster.
const SWEEP_PAUSE: Duration = Duration::from_secs(60);
/// Between looks for the first sign that a history has been asked for, for each ten workers.
const WANT_PAUSE: Duration = Duration::from_secs(10);

fn duty(Standing { view, tenure, ready, .. }: &Standing) -> Option<&Archiving> {
    let is_due = *ready && tenure.is_some();
    view.archive.as_deref().filter(|_| is_due)
}

pub(crate) async fn share(shell: Arc<Shell>) {
    let (shell, mut standing) = (&*shell, shell.standing.subscribe());
    loop {
        let due = standing.wait_for(|now| duty(now).is_some()).await;
        let Some(archiving) = due.ok().and_then(|now| duty(&now).cloned()) else { return };
        let is_over = |now: &Standing| duty(now).is_none_or(|it| it.timeline != archiving.timeline);
        tokio::select! {
            () = async { drop(standing.wait_for(is_over).await) } => {}
            () = retry(|| follow(shell, &archiving)) => {}
            () = retry(|| sweep(shell, &archiving)) => {}
        }
    }
}

/// Whatever stops this stops uploads too, and they raise the alarm.
async fn retry<Work: Future<Output = Result<Infallible, Error>>>(work: impl Fn() -> Work) {
    loop {
        let Err(error) = work().await;
        tracing::debug!("the archive is not being indexed: {error}");
        sleep(RETRY_PAUSE).await;
    }
}

fn workers(shell: &Shell) -> u64 {
    shell.standing.borrow().view.live().count() as u64
}

fn is_own(shell: &Shell, number: u64) -> bool {
    let standing = shell.standing.borrow();
    let live = standing.view.live().map(|member| member.tenure);
    live.min_by_key(|worker| rendezvous_hash(Tenure(number as u32), *worker)) == standing.tenure
}

/// Waits until the timeline has the cut `tick`, and gives its first cut and its last.
async fn written_through(shell: &Shell, timeline: Timeline, tick: Tick) -> [Tick; 2] {
    loop {
        let Progress { archiving, written, .. } = current(shell).await;
        let first = archiving.filter(|now| now.timeline == timeline).and_then(|now| now.first);
        let ticks_left = match first.zip(written) {
            Some((first, written)) if written >= tick => return [first, written],
            Some((_, written)) => tick.0 - written.0,
            None => 0,
        };
        sleep(LOOK_INTERVAL.max(Duration::from_millis(ticks_left * TICK_MS))).await;
    }
}

async fn follow(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let timeline = archiving.timeline;
    let [start, written] = written_through(shell, timeline, Tick(0)).await;
    let (archive, mut next) = (shell.uploads.open(archiving).await?, written.next());
    let mut seen = (written, Instant::now());
    loop {
        // Ticks never outrun the time, so a worker need not ask the store about another's slice.
        let ticks_left = next.0.saturating_sub(seen.0.0);
        sleep_until(seen.1 + Duration::from_millis(ticks_left * TICK_MS)).await;
        let fits = |ticks: &u64| ticks * workers(shell) <= SEGMENTS_PER_SLICE_MAX;
        let ticks = SLICE_TICKS.into_iter().find(fits).unwrap_or(SLICE_TICKS[2]);
        let first = next.0 / ticks * ticks;
        let slice = [Tick(first).max(start.next()), Tick(first + ticks - 1)];
        if is_own(shell, first) {
            seen = (written_through(shell, timeline, next).await[1], Instant::now());
            for hole in archive.unindexed(timeline, slice).await? {
                follow_hole(shell, &archive, (timeline, start), hole).await?;
            }
        }
        next = slice[1].next();
    }
}

async fn follow_hole(
    shell: &Shell,
    archive: &Archive,
    (timeline, start): (Timeline, Tick),
    [mut next, last]: [Tick; 2],
) -> Result<(), Error> {
    let mut indexer = Indexer::new(archive.clone(), timeline, next);
    while next <= last {
        let age = (next.0 - start.0).max(FIRST_SPAN_TICKS).next_power_of_two();
        let end = last.min(Tick(start.0 + age));
        let [_, written] = written_through(shell, timeline, next).await;
        if !indexer.add_through(written.min(end)).await? {
            return indexer.write().await;
        } else if written >= end {
            indexer.write().await?;
        }
        next = written.min(end).next();
    }
    Ok(())
}

/// The latest periods go first. Each is looked at once, since a reader can do without a span.
async fn sweep(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let (mut swept, mut was_wanted) = (BTreeSet::new(), None);
    loop {
        let [_, written] = written_through(shell, archiving.timeline, Tick(0)).await;
        let archive = shell.uploads.open(archiving).await?;
        let is_wanted = archive.is_index_wanted().await?;
        let is_newly_wanted = was_wanted.replace(is_wanted) == Some(false) && is_wanted;
        swept.retain(|_| !is_newly_wanted);
        let kept = archive.kept((archiving.timeline, Some(written))).await?;
        for &Kept { timeline, first: (start, _), last: (last, _), .. } in kept.iter().rev() {
            // The present period and the one before may yet be indexed by those who follow them.
            let unfinished = if timeline == archiving.timeline { 2 } else { 0 };
            let end = last.0 / PERIOD_TICKS + 1;
            let finished = end.saturating_sub(unfinished);
            for period in
                (start.0 / PERIOD_TICKS..if is_newly_wanted { end } else { finished }).rev()
            {
                if swept.contains(&(timeline, period)) || !is_own(shell, period) {
                    continue;
                }
                let first = Tick(period * PERIOD_TICKS);
                let ticks = [first.max(start.next()), last.min(Tick(first.0 + PERIOD_TICKS - 1))];
                for [first, last] in archive.unindexed(timeline, ticks).await? {
                    let mut indexer = Indexer::new(archive.clone(), timeline, first);
                    indexer.add_through(last).await?;
                    indexer.write().await?;
                }
                swept.extend((period < finished).then_some((timeline, period)));
            }
        }
        let oldest = kept.first().map(|it| (it.timeline, it.first.0.0 / PERIOD_TICKS));
        swept = swept.split_off(&oldest.unwrap_or_default());
        rest(shell, &archive, is_wanted).await;
    }
}

/// It ends early if the index comes to be wanted.
async fn rest(shell: &Shell, archive: &Archive, was_wanted: bool) {
    let workers = workers(shell).max(1) as u32;
    let end = Instant::now() + SWEEP_PAUSE * workers;
    while Instant::now() < end {
        sleep(WANT_PAUSE * workers.div_ceil(10)).await;
        if !was_wanted && archive.is_index_wanted().await.unwrap_or(false) {
            break;
        }
    }
}
