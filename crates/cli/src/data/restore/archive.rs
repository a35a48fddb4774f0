//! An archive, as a source: the pages of a base, and then the log, a cut at a time.

use std::num::NonZero;
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use leaseflow_archive::{Archive, Moment, Name, Pair, StoredCut};
use leaseflow_protocol::Value;
use leaseflow_protocol::access::TokenList;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::{Tick, Timeline};
use tokio::task::spawn_blocking;

use super::loading::{Source, Target};
use super::part::{Part, Segment};
use super::settings::Settings;
use crate::terminal::{exact_time, progress_bar};

const OBJECTS_AT_ONCE: usize = 32;
/// And one for each core. Each may be half a second of a whole cluster's commits.
const CUTS_AT_ONCE_MAX: usize = 8;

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
    check(&archive, &moment, part_count).await.context(UNFIT)?;
    let contents = format!(
        "a base of {} keys and ids, and every commit from then until {}",
        base.keys,
        exact_time(settings.unix_ms)
    );
    let Some(target) = target else {
        eprintln!("{url} is whole, with {contents}");
        return Ok(());
    };
    let name = asked + &serde_json::to_string(&(timeline, base.after, tick))?;
    target
        .restore(Source { name, contents, part_count, parts: parts(&archive, &moment), settings })
        .await
}

async fn settings_of(archive: &Archive, moment: &Moment) -> Result<Settings> {
    let cut = &moment.cut.cut;
    let mut code: Option<Value> = None;
    if cut.deployment > DeploymentId(0) {
        code = archive.get(moment.timeline, Name::Code(cut.deployment)).await?;
        ensure!(
            code.is_some(),
            "deployment {} was replaced before it could be archived; choose another time",
            cut.deployment.0
        );
    }
    // The very latest, so that no revoked one comes back.
    let mut latest = (moment.timeline, moment.cut.tokens_revision);
    for timeline in archive.timelines().await? {
        latest = archive
            .last_cut(timeline)
            .await?
            .map_or(latest, |(_, last)| (timeline, last.tokens_revision));
    }
    let TokenList { tokens, .. } = archive.get(latest.0, Name::Tokens(latest.1)).await?;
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

/// Each is read by a task of its own, so reading goes on while batches are sent.
fn parts(archive: &Archive, moment: &Moment) -> impl Stream<Item = Result<Part>> {
    let &Moment { timeline, ref base, tick, .. } = moment;
    let page = async move |number: &u64| {
        let (archive, name) = (archive.clone(), Name::Page(base.after, *number));
        let take = |part: &mut Part, (key, value): Pair| part.take((key, Some(value)));
        let read = async move { archive.fold(timeline, name, Part::new(1, []), take).await };
        Ok(tokio::spawn(read).await??)
    };
    let cut = async move |(tick, cut): (Tick, StoredCut)| {
        let version = u32::try_from(1 + tick.0 - base.after.0)?;
        tokio::spawn(part_of_cut(archive.clone(), (timeline, tick), cut, version)).await?
    };
    let cuts_at_once = available_parallelism().map_or(1, NonZero::get).clamp(2, CUTS_AT_ONCE_MAX);
    let cuts = archive.cuts(timeline, base.after.next(), tick).err_into();
    let log = cuts.map_ok(move |it| async move { cut(it).await }).try_buffered(cuts_at_once);
    let pages = stream::iter(&base.pages).map(move |it| async move { page(it).await });
    pages.buffered(OBJECTS_AT_ONCE).chain(log)
}

async fn part_of_cut(
    archive: Archive,
    (timeline, tick): (Timeline, Tick),
    StoredCut { cut, .. }: StoredCut,
    version: u32,
) -> Result<Part> {
    let read =
        |it| archive.fold(timeline, Name::Segment(tick, it), Segment::default(), Segment::take);
    let segments =
        stream::iter(cut.tenures).map(read).buffered(OBJECTS_AT_ONCE).try_collect().await?;
    Ok(spawn_blocking(move || Part::of_cut(version, segments)).await?)
}
