//! Loading one worker's share of a standby's parts.

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::Part;
use leaseflow_engine::{Requeue, is_backed_up, is_outbox};
use leaseflow_protocol::load_parts::PartName;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{Following, LANES, PartOf, Promotion, StandbyRequest};
use leaseflow_protocol::{Key, Space, Value};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::crossing;
use super::duties::insist;
use super::source::{SET_ASIDE, Source};
use crate::archive::progress::POLL_INTERVAL;
use crate::loader::checked;

/// Each may be half a second of a whole cluster's commits.
const PARTS_AT_ONCE: usize = 3;
const BATCHES_AT_ONCE: usize = 8;

pub(super) fn check_has_room(view: &View) -> Result<(), Problem> {
    let Some(node) = &view.full_node else { return Ok(()) };
    let message = format!("the disk of this standby's {node} is nearly full; give it more room");
    Err(Problem::new(Code::BadRequest, message))
}

/// Each lane gets past its own failures, so one that is stuck holds up no other.
pub(super) async fn load(source: &Source<'_>, lanes: &[u64]) {
    let following = source.following().await;
    let latest = &watch::Sender::new(following.clone());
    let turns = &Semaphore::new(PARTS_AT_ONCE);
    let try_to_load = |part| async move {
        let _turn = turns.acquire().await;
        // Once the primary has stopped, the last few cuts may go into the disks' reserve.
        if latest.borrow().promotion <= Promotion::Asked {
            check_has_room(&source.shell.standing.borrow().view)?;
        }
        load_part(source, part).await
    };
    let load_from = |first: u64| async move {
        for part in (first..).step_by(LANES as usize) {
            let follows = source.followed.parts_before(part);
            let is_due = |now: &Following| now.released > part && now.loaded() >= follows;
            drop(latest.subscribe().wait_for(is_due).await);
            insist(source.shell, || try_to_load(part)).await;
            source.tell(StandbyRequest::Loaded(part)).await;
        }
    };
    let listen = async {
        loop {
            sleep(POLL_INTERVAL).await;
            latest.send_replace(source.following().await);
        }
    };
    tokio::join!(join_all(lanes.iter().map(|lane| load_from(following.next_in(*lane)))), listen);
}

async fn load_part(source: &Source<'_>, number: u64) -> Result<(), Problem> {
    let (archive, timeline, after) =
        (&source.archive, source.followed.timeline, source.followed.after);
    let part = match source.followed.part(number) {
        PartOf::Page(place) => PartName::Page(source.page(place).await?),
        PartOf::Sweep => return crossing::sweep(source, number).await,
        PartOf::Cut(tick) => PartName::Cut(tick, source.cut(tick).await?.tenures),
    };
    let pieces = archive.pieces(timeline, after, part).await?;
    pieces.err_into().try_for_each(|piece| write(source, number, piece)).await
}

async fn write(source: &Source<'_>, number: u64, part: Part) -> Result<(), Problem> {
    let Part { version, batches, queued, .. } = part;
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
