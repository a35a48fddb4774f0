//! Loading one worker's share of a standby's parts.

use std::convert::Infallible;

use futures::future::Either;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::{Base, Name, Part};
use leaseflow_engine::{Requeue, is_backed_up, is_outbox};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{LANES, StandbyRequest};
use leaseflow_protocol::{Key, Space, Value};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::source::{SET_ASIDE, Source};
use crate::archive::progress::POLL_INTERVAL;
use crate::loader::checked;

/// Each may be half a second of a whole cluster's commits.
const PARTS_AT_ONCE: usize = 3;
const BATCHES_AT_ONCE: usize = 8;

pub(super) async fn load(source: &Source<'_>, lanes: &[u64]) -> Result<Infallible, Problem> {
    let (following, followed, mut pages) = (source.following().await, source.followed, Vec::new());
    // Later on, the archive may have dropped the base.
    if following.loaded() < followed.pages {
        let base = source.archive.get::<Base>(followed.timeline, Name::Base(followed.after));
        pages = base.await?.pages;
    }
    let (released, turns) = (watch::Sender::new(0), Semaphore::new(PARTS_AT_ONCE));
    let (pages, released, turns) = (&pages, &released, &turns);
    let load_from = |mut part: u64| async move {
        loop {
            drop(released.subscribe().wait_for(|released| *released > part).await);
            let _turn = turns.acquire().await;
            load_part(source, part, pages.get(part as usize).copied()).await?;
            source.tell(StandbyRequest::Loaded(part)).await;
            part += LANES;
        }
    };
    let listen = async {
        loop {
            released.send_replace(source.following().await.released);
            sleep(POLL_INTERVAL).await;
        }
    };
    let lanes = lanes.iter().map(|lane| Either::Left(load_from(following.next_in(*lane))));
    let all = all_or_first_error(lanes.chain([Either::Right(listen)]));
    all.await.map(|ended: Vec<Infallible>| ended[0])
}

async fn load_part(source: &Source<'_>, number: u64, page: Option<u64>) -> Result<(), Problem> {
    let Source { archive, followed, .. } = source;
    let Part { version, batches, queued } = match page {
        Some(page) => archive.part_of_page(followed.timeline, followed.after, page).await?,
        None => {
            let tick = followed.cut_of(number + 1);
            let cut = (tick, source.cut(tick).await?);
            archive.part_of_cut(followed.timeline, followed.after, cut).await?
        }
    };
    let mut queues = Part::new(version, []);
    for (key, value) in queued.into_iter().filter(|(key, _)| is_backed_up(key.name())) {
        queues.load(&carried_over(key, value)?);
    }
    let is_aside = |key: &Key| key.space() == Space::Queue && key.name().starts_with(SET_ASIDE);
    let check = move |write: (Key, _)| if is_aside(&write.0) { Ok(write) } else { checked(write) };
    let batches = stream::iter(batches.into_iter().chain(queues.batches)).map(Ok);
    batches
        .try_for_each_concurrent(BATCHES_AT_ONCE, |batch| {
            source.write((number, version), batch.into_writes().map(check))
        })
        .await
}

fn carried_over(key: Key, value: Option<Value>) -> Result<(Key, Option<Value>), Problem> {
    if is_outbox(key.name()) {
        return Ok((Key::joined(Space::Queue, [SET_ASIDE, key.name()]), value));
    }
    let chunk = Requeue::default().chunk(key.name(), value.as_deref());
    chunk.ok_or_else(|| Problem::new(Code::BadRequest, "a queue is damaged"))
}
