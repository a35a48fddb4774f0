//! An archive, as a source: the pages of a base, and then the log, a cut at a time.

use std::num::NonZero;
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use leaseflow_archive::{Archive, Error, Moment, Name, Part};
use leaseflow_client::unix_ms;
use leaseflow_protocol::load::Load;
use leaseflow_protocol::load_parts::{Origin, PartName, PartReport, PartTask};
use leaseflow_protocol::time::TICK_MS;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::loading::{Source, Target};
use super::readers::Readers;
use super::settings::Settings;
use super::{To, tell_age};
use crate::terminal::{exact_time, progress_bar};

const LAG_MS_MAX: u64 = 5000;
/// So much of a part's objects counts as one batch.
const BATCH_STORED_BYTES: usize = 256 << 10;
/// These bound the parts that the command reads for itself.
const PARTS_AT_ONCE: usize = 32;
/// And one for each core. Each may be half a second of a whole cluster's commits.
const CUTS_AT_ONCE_MAX: usize = 8;

/// With no `target`, it only checks.
pub(super) async fn restore(
    url: &str,
    to: Option<To>,
    patience: Duration,
    target: Option<Target>,
) -> Result<()> {
    const UNFIT: &str = "the archive cannot be restored, and nothing was changed";
    let archive = Archive::open_with_patience(url, patience).await.context(UNFIT)?;
    // An earlier run's choice stands, though the archive may since have a later base, or a gap.
    let end = match to {
        Some(To::Time(to_ms)) => to_ms.to_string(),
        Some(To::Cursor(cursor)) => cursor.to_string(),
        None => u64::MAX.to_string(),
    };
    let asked = format!("archive {} to {end} at", archive.owner());
    let moment = if let Some(target) = &target
        && let Some(load) = target.remote.connect().await?.view().await?.load
        && let Some(Ok((timeline, after, tick))) =
            load.source.strip_prefix(&asked).map(serde_json::from_str)
    {
        let (base, cut) = future::try_join(
            archive.get(timeline, Name::Base(after)),
            archive.get(timeline, Name::Cut(tick)),
        )
        .await
        .context(UNFIT)?;
        Moment { timeline, base, tick, cut }
    } else {
        await_moment(&archive, to).await.context(UNFIT)?
    };
    let Moment { timeline, ref base, tick, .. } = moment;
    let part_count = base.pages.len() as u64 + (tick.0 - base.after.0);
    let settings = settings_of(&archive, &moment).await.context(UNFIT)?;
    let (owner, end) = (archive.owner().to_owned(), (tick, moment.cut.cut.unix_ms));
    let origin = Origin { url: url.to_owned(), owner, timeline, after: base.after, end };
    let readers = Readers::new(&origin, target.as_ref()).await?;
    let reading = Reading { archive: &archive, origin: &origin, pages: &base.pages, readers };
    let at_once = target.as_ref().map_or(1, Target::batches_at_once);
    let weights = reading.check(part_count, at_once).await.context(UNFIT)?;
    let contents = format!(
        "a base of {} keys and ids, and every commit from then until {}",
        base.keys,
        exact_time(settings.unix_ms)
    );
    tell_age(settings.unix_ms);
    let Some(target) = target else {
        eprintln!("{url} is whole, with {contents}");
        return Ok(());
    };
    let name = asked + &serde_json::to_string(&(timeline, base.after, tick))?;
    let at_once = target.batches_at_once_in(reading.readers.record_groups());
    let parts = |load| reading.load(load, &weights, at_once);
    target.restore(Source { name, contents, part_count, parts, settings }).await
}

/// A time that is about now may have yet to reach the archive.
async fn await_moment(archive: &Archive, to: Option<To>) -> Result<Moment, Error> {
    let to_ms = match to {
        Some(To::Cursor(cursor)) => return archive.moment_before(cursor).await,
        Some(To::Time(to_ms)) => Some(to_ms),
        None => None,
    };
    loop {
        let is_about_now = to_ms.is_some_and(|to_ms| to_ms.abs_diff(unix_ms()) < LAG_MS_MAX);
        match archive.moment(to_ms).await {
            Err(Error::Refused(_)) if is_about_now => sleep(Duration::from_millis(TICK_MS)).await,
            moment => return moment,
        }
    }
}

async fn settings_of(archive: &Archive, moment: &Moment) -> Result<Settings> {
    let cut = &moment.cut.cut;
    let code = archive.code(moment.timeline, cut.deployment).await?;
    let tokens = archive.tokens().await?.tokens;
    let unix_ms = archive.dating(moment.timeline, moment.tick).await?.state_ms();
    Ok(Settings { unix_ms, code, id_window: cut.id_window, tokens })
}

/// The parts of one moment.
struct Reading<'a> {
    archive: &'a Archive,
    origin: &'a Origin,
    pages: &'a [u64],
    readers: Readers<'a>,
}

impl Reading<'_> {
    fn pages(&self) -> impl Stream<Item = Result<PartName>> {
        stream::iter(self.pages).map(|number| Ok(PartName::Page(*number)))
    }

    fn cuts(&self) -> impl Stream<Item = Result<PartName>> {
        let &Origin { timeline, after, end: (last, _), .. } = self.origin;
        let cuts = self.archive.cuts(timeline, after.next(), last);
        cuts.map_ok(|(tick, stored)| PartName::Cut(tick, stored.cut.tenures)).err_into()
    }

    /// Has every object read that the restore will read. It gives each part's size, in batches.
    async fn check(&self, part_count: u64, at_once: usize) -> Result<Vec<usize>> {
        let progress = progress_bar("checking", part_count);
        let chore = |part: PartName| (part.clone(), part.object_count(), PartTask::Check);
        // A cut may have hundreds of objects, and each takes a connection.
        let objects = &Semaphore::new(PARTS_AT_ONCE);
        let weigh = async |(part, report): (PartName, Option<PartReport>)| {
            let stored_bytes = match report {
                Some(report) => report.stored_bytes,
                None => {
                    let count = part.object_count().min(PARTS_AT_ONCE);
                    let _room = objects.acquire_many(count as u32).await?;
                    self.archive.check_part(self.origin, part).await?
                }
            };
            progress.inc(1);
            Ok(stored_bytes.div_ceil(BATCH_STORED_BYTES))
        };
        let reports = self.readers.hand_out(self.pages().chain(self.cuts()).map_ok(chore), at_once);
        let weights = reports.map_ok(weigh).try_buffered(PARTS_AT_ONCE).try_collect().await;
        progress.finish_and_clear();
        weights
    }

    /// Has the workers load the parts, and gives what they have left of each.
    fn load(
        &self,
        load: Load,
        weights: &[usize],
        at_once: usize,
    ) -> impl Stream<Item = Result<Part>> {
        let cores = available_parallelism().map_or(1, NonZero::get);
        let pages = self.load_from(0, self.pages(), load.clone(), weights, at_once);
        let cuts = self.load_from(self.pages.len(), self.cuts(), load, weights, at_once);
        let cuts = cuts.try_buffered(cores.clamp(2, CUTS_AT_ONCE_MAX));
        pages.try_buffered(PARTS_AT_ONCE).chain(cuts).try_flatten()
    }

    fn load_from(
        &self,
        first: usize,
        parts: impl Stream<Item = Result<PartName>>,
        Load { source, parts: loaded, .. }: Load,
        weights: &[usize],
        at_once: usize,
    ) -> impl Stream<Item = Result<impl Future<Output = Result<Pieces>>>> {
        let chores = parts.zip(stream::iter(first..)).map(move |(part, number)| {
            // Those that an earlier run has loaded are read again, for their queues.
            let is_loaded = (number as u64) < loaded;
            let task = if is_loaded { PartTask::Read } else { PartTask::Load(source.clone()) };
            Ok((part?, weights[number], task))
        });
        let &Origin { timeline, after, .. } = self.origin;
        self.readers.hand_out(chores, at_once).map_ok(move |(part, report)| async move {
            let pieces = match report {
                Some(it) => stream::iter([Ok(Part::new(part.version(after), it.queued))]).boxed(),
                None => self.archive.pieces(timeline, after, part).await?,
            };
            Ok(pieces.err_into().boxed())
        })
    }
}

type Pieces = stream::BoxStream<'static, Result<Part>>;
