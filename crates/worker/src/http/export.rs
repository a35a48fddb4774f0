//! What is read from a [`Snapshot`]: an export for other programs, a backup, the dead letters and
//! the audit log.
//!
//! All are streamed, so a failure can only break the response off. None ends
//! cleanly unless the snapshot held throughout, and a revocation of its token ends it.

use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use leaseflow_engine::{Expired, Waiting, entries_in, is_backed_up, is_outbox, messages_in};
use leaseflow_net::access::Caller;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::admin::{HEARTBEAT_HEADER, SNAPSHOT_HEADER};
use leaseflow_protocol::audit::{AUDIT_HEADER, AUDIT_RECORD, AuditEvent};
use leaseflow_protocol::backup::{Ending, Section, Writer};
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::expiry::{is_unexpired, spelled};
use leaseflow_protocol::failure::DEAD_LETTERS;
use leaseflow_protocol::feed::{CURSOR_HEADER, Share};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem, import_batches};
use leaseflow_protocol::{Key, SnapshotEpoch, Space, Value, on_one_line};
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::call::{Call, malformed};
use super::spelling::{self, Failure};
use super::streams::{check_can_stream, hang_up_if, streamed, streamed_lines};
use crate::archive::feed;
use crate::clock::unix_ms;
use crate::reads::cutting_off::outwait_clocks;
use crate::reads::loaded::{Loaded, Wanted};
use crate::reads::records;
use crate::reads::snapshot::{OUTAGE_MAX, Pairs, Reader, Snapshot, lost};
use crate::shell::Shell;

const QUEUED_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// As long as a scan bears an outage of the store.
const QUEUED_TIMEOUT: Duration = Duration::from_secs(30);
const HEARTBEAT_MS_MIN: u64 = 10;
/// One from each shard that is being read.
const PAGES_PER_CHECK_MAX: usize = 16;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ExportQuery {
    /// Whether a standby or an unfinished restore is to give what it has.
    as_loaded: bool,
    /// Whether to say where the change feed continues it.
    cursor: bool,
    prefix: String,
    share: Option<Share>,
    /// That of another share, as [`SNAPSHOT_HEADER`] named it.
    snapshot: Option<String>,
}

pub(super) async fn export(call: Call) -> Result<Response, Failure> {
    let ExportQuery { as_loaded, prefix, cursor, share, snapshot: name } = call.query()?;
    call.check_may_read(&prefix)?;
    call.audit("export", &prefix).await?;
    let loaded = loaded(&call, Wanted::of(as_loaded)).await?;
    // Before the snapshot, since a deadline may be put off just after it.
    let now = async { Ok(call.shell.queues.expired(&call.shell.host()).await) };
    let expired = call.ask(now).await?;
    outwait_clocks(expired).await;
    match (share, cursor, &name) {
        (Some(share), false, _) => {
            return export_share(call, loaded, share, name, prefix, expired).await;
        }
        (None, _, None) => {}
        _ => {
            return Err(
                malformed("snapshot needs share, which cannot have a cursor".to_owned()).into()
            );
        }
    }
    if !cursor {
        return export_of(snapshot(&call).await?, loaded, prefix, expired, call);
    }
    let before = call.ask(feed::before_export(&call.shell)).await?;
    let snapshot = snapshot(&call).await?;
    let cursor = call.ask(feed::after_export(&call.shell, before, snapshot.epoch)).await?;
    Ok(([(CURSOR_HEADER, cursor.to_string())], export_of(snapshot, loaded, prefix, expired, call)?)
        .into_response())
}

/// A snapshot's name is its readers' nonce, its epoch, and the time by which keys had expired. If the
/// clocks disagreed, the time by which they may have follows.
async fn export_share(
    call: Call,
    loaded: Loaded,
    share: Share,
    name: Option<String>,
    prefix: String,
    expired: Expired,
) -> Result<Response, Failure> {
    let settled = call.ask(call.shell.queues.settle(&call.shell.host(), expired)).await?;
    let parse = |name: &str| {
        let numbers: Vec<u64> = name.split('.').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let (&[nonce, epoch, through_ms], rest @ ([] | [_])) = numbers.split_first_chunk()? else {
            return None;
        };
        let doubtful_ms = rest.first().copied();
        Some((nonce, Some(SnapshotEpoch(epoch)), Expired { through_ms, doubtful_ms, ..settled }))
    };
    let named = name.map_or(Some((rand::random(), None, settled)), |name| parse(&name));
    let unnamed = || malformed("snapshot is not what Leaseflow-Snapshot gave".to_owned());
    let (nonce, epoch, expired) = named.ok_or_else(unnamed)?;
    if let Some(epoch) = epoch
        && call.ask(call.shell.current_view()).await?.has_snapshot_ended(epoch)
    {
        return Err(lost().into());
    }
    let snapshot = snapshot_for(&call, Reader { nonce, share: Some(share) }).await?;
    if epoch.is_some_and(|epoch| epoch != snapshot.epoch) {
        return Err(lost().into());
    }
    let doubt = expired.doubtful_ms.map(|it| format!(".{it}")).unwrap_or_default();
    let name = format!("{nonce}.{}.{}{doubt}", snapshot.epoch.0, expired.through_ms);
    Ok(([(SNAPSHOT_HEADER, name)], export_of(snapshot, loaded, prefix, expired, call)?)
        .into_response())
}

fn export_of(
    snapshot: Arc<Snapshot>,
    loaded: Loaded,
    prefix: String,
    expired: Expired,
    call: Call,
) -> Result<Response, Failure> {
    let (pages, shell) = (snapshot.clone().scan_with_leaves(&prefix), call.shell.clone());
    let settled = async move { shell.queues.settle(&shell.host(), expired).await }.boxed().shared();
    let pages = pages.and_then(move |page| unexpired(page, expired, settled.clone()));
    json_lines(&call, snapshot, loaded, pages, move |name, value, lines| {
        if is_collection(value) {
            return entries_in(value)
                .for_each(|entry| spelling::push_entry_line(lines, name, entry));
        }
        spelling::push_pair(lines, name, &on_one_line(&spelled(value)));
        lines.push(b'\n');
    })
}

/// Waits for the time to be `settled` only if a key turns on that.
async fn unexpired(
    mut page: Pairs,
    expired: Expired,
    settled: impl Future<Output = Result<Expired, Problem>>,
) -> Result<Pairs, Problem> {
    // Says whether the rest are surely alive.
    let mut sift = |expired: Expired| {
        page.retain(|(_, value)| is_unexpired(value, expired.through_ms));
        expired.doubtful_ms.is_none_or(|at_ms| page.iter().all(|(_, it)| is_unexpired(it, at_ms)))
    };
    if !sift(expired) && !sift(settled.await?) {
        return Err(Expired::in_doubt());
    }
    Ok(page)
}

/// Unlike receiving them, this leases none, and gives each exactly once.
pub(super) async fn dead_letters(call: Call) -> Result<Response, Failure> {
    call.audit("dead-letters", "").await?;
    let loaded = loaded(&call, Wanted::Everything).await?;
    let (snapshot, shell) = (snapshot(&call).await?, call.shell.clone());
    let pages = snapshot.clone().scan(Key::new(Space::Queue, ""));
    let pages = pages.and_then(move |page| once_queued(shell.clone(), page));
    json_lines(&call, snapshot, loaded, pages, |name, value, lines| {
        for Waiting { id, body, .. } in letters_in(name, value) {
            lines.extend([br#"{"id":""#, id.as_bytes(), br#"","value":"#, &body, b"}\n"].concat());
        }
    })
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct AuditQuery {
    since_unix_ms: u64,
}

pub(super) async fn audit_log(call: Call) -> Result<Response, Failure> {
    let AuditQuery { since_unix_ms } = call.query()?;
    call.audit("read-audit", "").await?;
    let (loaded, snapshot) = (loaded(&call, Wanted::Everything).await?, snapshot(&call).await?);
    let pages = snapshot.clone().scan(Key::new(Space::Queue, ""));
    let lines = json_lines(&call, snapshot, loaded, pages, move |name, value, lines| {
        let is_wanted = |it: &Waiting<'_>| {
            let is_older = |event: AuditEvent| event.unix_ms < since_unix_ms;
            it.queue == AUDIT_RECORD && !serde_json::from_slice(&it.body).is_ok_and(is_older)
        };
        for Waiting { body, .. } in messages_in(name, value).into_iter().flatten().filter(is_wanted)
        {
            lines.extend(body.iter().chain(b"\n"));
        }
    })?;
    let state = if call.shell.is_audited() { "on" } else { "off" };
    Ok(([(AUDIT_HEADER, state)], lines).into_response())
}

fn letters_in<'a>(name: &'a str, value: &'a [u8]) -> impl Iterator<Item = Waiting<'a>> {
    messages_in(name, value).into_iter().flatten().filter(|message| message.queue == DEAD_LETTERS)
}

/// Holds a page back until its letters have left their outboxes, since until then acknowledging
/// them removes nothing. An outbox is emptied in order, and no record is older than the snapshot.
async fn once_queued(shell: Arc<Shell>, page: Pairs) -> Result<Pairs, Problem> {
    let queued = async {
        for (name, value) in page.iter().filter(|(name, _)| is_outbox(name)) {
            let Some(Waiting { id, .. }) = letters_in(name, value).last() else { continue };
            let key = Key::new(Space::Queue, name);
            while let Some(outbox) = records::read(shell.store.as_ref(), &key).await?.value
                && letters_in(name, &outbox).any(|letter| letter.id == id)
            {
                sleep(QUEUED_POLL_INTERVAL).await;
            }
        }
        Ok(())
    };
    let late =
        "new dead letters are still behind other events on their way to the queue; try again";
    let late = |_| Err(Problem::new(Code::Timeout, late));
    timeout(QUEUED_TIMEOUT, queued).await.unwrap_or_else(late).map(|()| page)
}

/// Whatever `write` adds for each key of the snapshot's `pages`.
fn json_lines(
    call: &Call,
    snapshot: Arc<Snapshot>,
    loaded: Loaded,
    pages: impl Stream<Item = Result<Pairs, Problem>> + Send + 'static,
    write: impl Fn(&str, &Value, &mut Vec<u8>) + Send + 'static,
) -> Result<Response, Failure> {
    let pages = pages.map_ok(move |pairs| {
        let mut lines = Vec::new();
        pairs.iter().for_each(|(name, value)| write(name, value, &mut lines));
        lines
    });
    let (served, heartbeat) = (snapshot.clone(), (b'\n', silence_max(call)?));
    let end =
        stream::once(
            async move { loaded.confirm(&snapshot.confirm().await?).map(|()| Vec::new()) },
        );
    let pages = while_allowed(call.caller.clone(), pages.chain(end));
    Ok(streamed_lines(call, served.serve(pages, heartbeat)))
}

pub(super) async fn backup(call: Call) -> Result<Response, Failure> {
    call.audit("backup", "").await?;
    let (snapshot, taken_unix_ms) = (snapshot(&call).await?, unix_ms());
    let before = call.ask(call.shell.current_view()).await?;
    if before.is_closed() {
        return Err(Problem::new(Code::Unavailable, before.why_closed()).into());
    }
    let heartbeat = (Section::Keys(Vec::new()), silence_max(&call)?);
    let read = snapshot.clone();
    let sections = async move {
        // The code is first, since the store keeps that of only the last few deployments.
        let code = read.code().await?;
        Ok(backed_up(read, before, code, taken_unix_ms))
    };
    let mut writer = Writer::default();
    let sections = while_allowed(call.caller.clone(), sections.try_flatten_stream());
    let chunks = snapshot.serve(sections, heartbeat).map_ok(move |sections| {
        let mut bytes = Vec::new();
        sections.iter().for_each(|section| writer.write(section, &mut bytes));
        bytes
    });
    Ok(streamed("application/octet-stream", chunks))
}

fn backed_up(
    snapshot: Arc<Snapshot>,
    before: View,
    code: Option<Value>,
    taken_unix_ms: u64,
) -> impl Stream<Item = Result<Vec<Section>, Problem>> {
    let keys = snapshot.clone().scan(Key::user("")).map_ok(|page| sections(page, Section::Keys));
    let pages = snapshot
        .clone()
        .scan(Key::new(Space::Page, ""))
        .map_ok(|pages| sections(pages, Section::Pages));
    let ids = snapshot.clone().scan(Key::id("")).map_ok(|page| sections(page, Section::Ids));
    let queues = snapshot.clone().scan(Key::new(Space::Queue, "")).map_ok(|mut page| {
        page.retain(|(name, _)| is_backed_up(name));
        sections(page, Section::Queues)
    });
    let end = stream::once(async move {
        // As it is after the scan, since ids were being forgotten all the while.
        let View { id_window, load, .. } = snapshot.confirm().await?;
        if load != before.load {
            return Err(Problem::new(Code::Unavailable, load.unwrap_or_default().why_closed()));
        }
        let tokens = snapshot.tokens().await?.tokens;
        let has_tokens = !tokens.is_empty();
        let end = Section::End(Ending { nonce: rand::random(), taken_unix_ms, code, id_window });
        Ok(has_tokens.then_some(Section::of_tokens(tokens)).into_iter().chain([end]).collect())
    });
    keys.chain(pages).chain(ids).chain(queues).chain(end)
}

async fn loaded(call: &Call, wanted: Wanted) -> Result<Loaded, Problem> {
    call.shell.check_is_not_replaced()?;
    wanted.check(&call.ask(call.shell.current_view()).await?)
}

async fn snapshot(call: &Call) -> Result<Arc<Snapshot>, Problem> {
    snapshot_for(call, Reader::alone()).await
}

async fn snapshot_for(call: &Call, reader: Reader) -> Result<Arc<Snapshot>, Problem> {
    check_can_stream(call)?;
    call.shell.check_is_not_replaced()?;
    call.confirm_afresh().await?;
    let permit = call.acquire(&call.shell.limits.exports).await?;
    let late = "no snapshot was taken in time; another backup or export may be running, \
                or the store may be down; if it is only slow or busy, allow a longer timeout";
    let snapshot = call.within(late, Snapshot::take(call.shell.clone(), reader, permit)).await?;
    hang_up_if(call, &snapshot, Snapshot::is_let_go);
    // On a slow link this takes as long as the latest commits did. The stream then waits for it,
    // where heartbeats keep the client waiting too.
    let outage_max = Duration::from_millis(call.timeout_ms()?.into()) / 2;
    match call.within(late, snapshot.written_back()).await {
        Err(Problem { code: Code::Timeout, .. }) if snapshot.outage() < outage_max => Ok(snapshot),
        waited => waited.map(|()| snapshot),
    }
}

/// Passes a page on only if the store has vouched for the caller's token since it was read, and
/// this worker has heard nothing against it. Pages that are ready together share a question.
pub(super) fn while_allowed<T: Send>(
    caller: Caller,
    pages: impl Stream<Item = Result<Vec<T>, Problem>>,
) -> impl Stream<Item = Result<Vec<T>, Problem>> {
    let pages_max = if caller.token().is_some() { PAGES_PER_CHECK_MAX } else { 1 };
    let pages = pages.try_filter(|page| future::ready(!page.is_empty()));
    pages.ready_chunks(pages_max).then(move |pages| vouched(caller.clone(), pages)).flatten()
}

async fn vouched<T>(
    caller: Caller,
    pages: Vec<Result<T, Problem>>,
) -> impl Stream<Item = Result<T, Problem>> {
    let verdict = caller.confirm_with_store(OUTAGE_MAX).await;
    // A copy that goes out of date while the client is slow to read is no news of a revocation.
    stream::iter(pages).map(move |page| {
        verdict.clone().and_then(|()| caller.rights().check(Need::Token)).and(page)
    })
}

pub(super) fn silence_max(call: &Call) -> Result<Duration, Problem> {
    let asked_ms = call.milliseconds(HEARTBEAT_HEADER)?;
    Ok(asked_ms.map_or(Duration::MAX, |it| Duration::from_millis(it.max(HEARTBEAT_MS_MIN))))
}

/// Cuts a page into batches that can each be restored in one transaction.
fn sections(page: Pairs, section: fn(Pairs) -> Section) -> Vec<Section> {
    import_batches(page).map(section).collect()
}
