//! An archive, as a source: the pages of a base, and then the log, a cut at a time.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use leaseflow_archive::{Archive, Moment, Name};
use leaseflow_protocol::load::{Load, PartName, PartObjects, PartTask};

use super::loading::{Source, Target};
use super::readers::Readers;
use super::settings::Settings;
use crate::terminal::{exact_time, progress_bar};

/// Several times the interval between cuts.
const SHORTFALL_USUAL_MAX_MS: u64 = 2_000;

/// With no `target`, it only checks.
pub(super) async fn restore(url: &str, to_ms: Option<u64>, target: Option<Target>) -> Result<()> {
    const UNFIT: &str = "the archive cannot be restored, and nothing was changed";
    let archive = Archive::open(url).await.context(UNFIT)?;
    let mut moment = archive.moment(to_ms).await.context(UNFIT)?;
    // The archive may have grown since an earlier run began, and have a later base.
    let asked = format!("archive {} to {} at", archive.owner(), to_ms.unwrap_or(u64::MAX));
    if let Some(target) = &target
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
        moment = Moment { timeline, base, tick, cut };
    }
    let Moment { timeline, ref base, tick, .. } = moment;
    let part_count = base.pages.len() as u64 + (tick.0 - base.after.0);
    let settings = settings_of(&archive, &moment).await.context(UNFIT)?;
    let readers = Readers::new(url, &archive, target.as_ref()).await?;
    let progress = progress_bar("checking", part_count);
    let sizes = readers.check(names(&archive, &moment)).inspect(|_| progress.inc(1));
    let sizes: Result<Vec<_>> = sizes.try_collect().await;
    progress.finish_and_clear();
    let sizes = sizes.context(UNFIT)?;
    let contents = format!(
        "a base of {} keys and ids, and every commit from then until {}",
        base.keys,
        exact_time(settings.unix_ms)
    );
    if let Some(to_ms) = to_ms.filter(|to_ms| *to_ms > settings.unix_ms + SHORTFALL_USUAL_MAX_MS) {
        let shortfall = Duration::from_secs((to_ms - settings.unix_ms) / 1000);
        eprintln!(
            "warning: the archive's last cut before {} is {} earlier; check that time and its zone",
            exact_time(to_ms),
            humantime::format_duration(shortfall)
        );
    }
    let Some(target) = target else {
        eprintln!("{url} is whole, with {contents}");
        return Ok(());
    };
    let name = asked + &serde_json::to_string(&(timeline, base.after, tick))?;
    // Those that an earlier run has loaded are read again, for their queues.
    let parts = |Load { source, parts, .. }| {
        let task = move |number| {
            if number < parts { PartTask::Read } else { PartTask::Load(source.clone()) }
        };
        let sizes = stream::iter(sizes.into_iter().zip((0..).map(task)));
        readers.read(
            names(&archive, &moment).zip(sizes).map(|(name, (size, task))| Ok((name?, size, task))),
        )
    };
    target.restore(Source { name, contents, part_count, parts, settings }).await
}

async fn settings_of(archive: &Archive, moment: &Moment) -> Result<Settings> {
    let cut = &moment.cut.cut;
    let code = archive.code(moment.timeline, cut.deployment).await?;
    let tokens = archive.tokens().await?.tokens;
    Ok(Settings { unix_ms: cut.unix_ms, code, id_window: cut.id_window, tokens })
}

fn names(archive: &Archive, moment: &Moment) -> impl Stream<Item = Result<PartName>> {
    let &Moment { timeline, ref base, tick, .. } = moment;
    let pages = stream::iter(&base.pages).map(|number| Ok(PartObjects::Page(*number)));
    let cuts = archive.cuts(timeline, base.after.next(), tick);
    let cuts = cuts.map_ok(|(tick, it)| PartObjects::Segments(tick, it.cut.tenures));
    pages
        .chain(cuts)
        .map_ok(move |objects| PartName { timeline, after: base.after, objects })
        .err_into()
}
