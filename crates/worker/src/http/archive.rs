//! The HTTP calls about the archive, and the change feed.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::response::Response;
use futures::{Stream, StreamExt, stream};
use leaseflow_archive::feed::Filter;
use leaseflow_protocol::archive::Status;
use leaseflow_protocol::feed::FeedQuery;
use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use super::call::Call;
use super::export::{silence_max, while_allowed};
use super::spelling::Failure;
use super::streams::{check_can_stream, streamed_lines};
use crate::archive::feed::Reader;
use crate::archive::setting;
use crate::shell::Shell;

const UNREAD_MAX: Duration = Duration::from_secs(5);
const UNREAD: &str = "it was not being read, and every place for a reader was taken";
const SETTING_BYTES_MAX: usize = 4 << 10;
const LATE: &str =
    "the archive or the store did not answer in time; see `leaseflow archive status`";
const EXPIRED: &str = "what follows that cursor is no longer kept, or it is another archive's; start \
                       again from `leaseflow export --cursor-file`";

pub(super) async fn status(call: Call) -> Result<Json<Status>, Failure> {
    let _permit = call.acquire(&call.shell.limits.reports).await?;
    Ok(Json(call.ask(setting::status(&call.shell)).await?))
}

pub(super) async fn start(call: Call, body: Body) -> Result<Json<Status>, Failure> {
    let setting = call.json(body, SETTING_BYTES_MAX).await?;
    call.change(LATE, setting::start(&call.shell, setting, call.caller.token())).await.map(Json)
}

pub(super) async fn stop(call: Call, body: Body) -> Result<Json<Status>, Failure> {
    call.nothing(body).await?;
    let seen = call.query()?;
    call.change(LATE, setting::stop(&call.shell, seen, call.caller.token())).await.map(Json)
}

pub(super) async fn changes(call: Call) -> Result<Response, Failure> {
    let FeedQuery { after, prefix, share, follow } = call.query()?;
    let after = after.map(|cursor| cursor.parse()).transpose().map_err(Problem::from)?;
    let silence_max = check_can_stream(&call).and(silence_max(&call))?;
    let permit = call.acquire(&call.shell.limits.feeds).await?;
    let opening = Reader::open(call.shell.clone(), after, Filter { prefix, share }, follow);
    let Some(mut reader) = call.within(LATE, opening).await? else {
        return Err(Failure::Refused(Problem::new(Code::CursorExpired, EXPIRED)));
    };
    // A stream can only break off. So a client that resumes is told here what it broke off at.
    let first = call.within(LATE, reader.at_hand()).await?;
    let rest = giving_way(&call.shell, reader, permit);
    let lines = while_allowed(call.caller.clone(), stream::iter(first).map(Ok).chain(rest));
    let with_heartbeats = stream::unfold(lines.boxed(), move |mut lines| async move {
        let next = timeout(silence_max, lines.next()).await;
        Some((next.unwrap_or_else(|_| Some(Ok(vec![b'\n'])))?, lines))
    });
    Ok(streamed_lines(&call, with_heartbeats))
}

/// The reader's lines. It breaks off if they lie unread while nobody else could have a `permit`.
fn giving_way(
    shell: &Shell,
    reader: Reader,
    permit: OwnedSemaphorePermit,
) -> impl Stream<Item = Result<Vec<u8>, Problem>> + use<> {
    let held = Arc::new(Mutex::new(Some((reader, Instant::now(), permit))));
    let (watched, feeds) = (Arc::downgrade(&held), shell.limits.feeds.clone());
    shell.tasks.spawn(async move {
        loop {
            sleep(UNREAD_MAX / 5).await;
            let Some(held) = watched.upgrade() else { return };
            if feeds.available_permits() == 0
                && let Ok(mut held) = held.try_lock()
            {
                held.take_if(|(_, read, _)| read.elapsed() > UNREAD_MAX);
            }
        }
    });
    stream::try_unfold(held, async |held| {
        let mut locked = held.lock().await;
        let (reader, read, _) =
            locked.as_mut().ok_or_else(|| Problem::new(Code::Timeout, UNREAD))?;
        let lines = reader.next().await?;
        *read = Instant::now();
        Ok(lines.map(|lines| (lines, held.clone())))
    })
}
