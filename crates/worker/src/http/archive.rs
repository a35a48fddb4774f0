//! The HTTP calls about the archive, and the change feed.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::response::Response;
use futures::{StreamExt, stream};
use leaseflow_archive::feed::Filter;
use leaseflow_protocol::archive::{Order, Status};
use leaseflow_protocol::feed::FeedQuery;
use leaseflow_protocol::request::{Code, Problem};
use tokio::time::timeout;

use super::call::{Call, malformed};
use super::export::{silence_max, while_allowed};
use super::spelling::Failure;
use super::streams::{check_can_stream, hang_up_if, streamed_lines};
use crate::archive::feed::Reader;
use crate::archive::history::Times;
use crate::archive::setting;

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
    let setting: Order = call.json(body, SETTING_BYTES_MAX).await?;
    // Such a URL is refused later, and may have a password.
    let url = Some(&*setting.url).filter(|url| !url.contains(['@', '?']));
    call.audit("start-archive", url.unwrap_or_default()).await?;
    call.change(LATE, setting::start(&call.shell, setting, call.caller.token())).await.map(Json)
}

pub(super) async fn stop(call: Call, body: Body) -> Result<Json<Status>, Failure> {
    call.nothing(body).await?;
    let seen = call.query()?;
    call.audit_if_able("stop-archive", "").await?;
    call.change(LATE, setting::stop(&call.shell, seen, call.caller.token())).await.map(Json)
}

pub(super) fn check_times(since_ms: Option<u64>, until_ms: Option<u64>) -> Result<(), Problem> {
    match since_ms.zip(until_ms) {
        Some((since_ms, until_ms)) if since_ms > until_ms => Err(malformed("since is after until")),
        _ => Ok(()),
    }
}

pub(super) async fn changes(call: Call) -> Result<Response, Failure> {
    let FeedQuery { after, since_unix_ms, until_unix_ms, prefix, share, follow } = call.query()?;
    call.check_may_read(&prefix)?;
    check_times(since_unix_ms, until_unix_ms)?;
    if follow && until_unix_ms.is_some() {
        return Err(
            malformed("a feed that is followed has no end; leave out follow or until").into()
        );
    }
    let times = Times { since_ms: since_unix_ms, until_ms: until_unix_ms.unwrap_or(u64::MAX) };
    let after = after.map(|cursor| cursor.parse()).transpose().map_err(Problem::from)?;
    let silence_max = check_can_stream(&call).and(silence_max(&call))?;
    call.audit("changes", &prefix).await?;
    let permit = call.acquire(&call.shell.limits.feeds).await?;
    let filter = Filter { prefix, share };
    let opening =
        Reader::open(call.shell.clone(), &call.connection, (after, times), filter, follow);
    let Some(mut reader) = call.within(LATE, opening).await? else {
        return Err(Failure::Refused(Problem::new(Code::CursorExpired, EXPIRED)));
    };
    // A stream can only break off. So a client that resumes is told here what it broke off at.
    let first = call.within(LATE, reader.at_hand()).await?;
    let permit = Arc::new(permit);
    hang_up_if(&call, &permit, |permit| permit.semaphore().available_permits() == 0);
    let rest = stream::try_unfold(reader, async |mut reader| {
        Ok(reader.next().await?.map(|lines| (lines, reader)))
    });
    let lines = while_allowed(call.caller.clone(), stream::iter(first).map(Ok).chain(rest));
    // The permit lasts until the last lines are taken, which may be long after they are made.
    let with_heartbeats =
        stream::unfold((lines.boxed(), permit), move |(mut lines, permit)| async move {
            let next = timeout(silence_max, lines.next()).await;
            Some((next.unwrap_or_else(|_| Some(Ok(vec![b'\n'])))?, (lines, permit)))
        });
    Ok(streamed_lines(&call, with_heartbeats))
}
