//! An archive, as a source: the pages of a base, and then the log, a cut at a time.

use std::num::NonZero;
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use leaseflow_archive::{Archive, Error, Moment, Name, Part, StoredCut};
use leaseflow_client::unix_ms;
use leaseflow_protocol::time::TICK_MS;
use tokio::time::sleep;

use super::loading::{Source, Target};
use super::settings::Settings;
use super::{To, tell_age};
use crate::terminal::{exact_time, progress_bar};

const LAG_MS_MAX: u64 = 5000;
const OBJECTS_AT_ONCE: usize = 32;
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
    check(&archive, &moment, part_count).await.context(UNFIT)?;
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
    target
        .restore(Source { name, contents, part_count, parts: parts(&archive, &moment), settings })
        .await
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
    Ok(Settings { unix_ms: cut.unix_ms, code, id_window: cut.id_window, tokens })
}

/// Reads every object that the restore will.
async fn check(
    archive: &Archive,
    Moment { timeline, base, tick, .. }: &Moment,
    part_count: u64,
) -> Result<()> {
    let progress = progress_bar("checking", part_count);
    let pages = stream::iter(&base.pages).map(|page| Ok(vec![Name::Page(base.after, *page)]));
    let segments = archive.cuts(*timeline, base.after.next(), *tick).map_ok(
        |(tick, StoredCut { cut, .. })| {
            cut.tenures.into_iter().map(|tenure| Name::Segment(tick, tenure)).collect()
        },
    );
    let parts = pages.chain(segments).inspect(|_| progress.inc(1));
    let names = parts.map_ok(|names| stream::iter(names).map(Ok)).try_flatten();
    let checked =
        names.try_for_each_concurrent(OBJECTS_AT_ONCE, |name| archive.check(*timeline, name)).await;
    progress.finish_and_clear();
    Ok(checked?)
}

fn parts(archive: &Archive, moment: &Moment) -> impl Stream<Item = Result<Part>> {
    let &Moment { timeline, ref base, tick, .. } = moment;
    let page = move |number: &u64| archive.part_of_page(timeline, base.after, *number);
    let cut = move |(tick, StoredCut { cut, .. })| {
        archive.parts_of_cut(timeline, base.after, (tick, cut))
    };
    let cuts_at_once = available_parallelism().map_or(1, NonZero::get).clamp(2, CUTS_AT_ONCE_MAX);
    let log =
        archive.cuts(timeline, base.after.next(), tick).map_ok(cut).try_buffered(cuts_at_once);
    stream::iter(&base.pages)
        .map(page)
        .buffered(OBJECTS_AT_ONCE)
        .chain(log.try_flatten())
        .err_into()
}
