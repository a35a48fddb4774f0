//! What is read from a [`Snapshot`]: an export for other programs, a backup, and the dead letters.
//!
//! All are streamed, so a failure can only break the response off. None ends
//! cleanly unless the snapshot held throughout.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use leaseflow_engine::{Waiting, is_backed_up, messages_in};
use leaseflow_protocol::Space;
use leaseflow_protocol::backup::{Ending, Section, Writer};
use leaseflow_protocol::failure::DEAD_LETTERS;
use leaseflow_protocol::limits::{IMPORT_BYTES_MAX, IMPORT_KEYS_MAX};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::request::Problem;
use serde::Deserialize;
use tokio::time::Instant;

use super::deadlines::{STORE_IS_LATE, acquire, by, deadline};
use super::reading::malformed;
use super::spelling::{self, Failure};
use crate::clock::unix_ms;
use crate::deployments;
use crate::shell::Shell;
use crate::snapshot::{Pairs, Snapshot};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ExportQuery {
    prefix: String,
}

pub(super) async fn export(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let query = Query::try_from_uri(&uri).map_err(|error| malformed(error.body_text()))?;
    let Query(ExportQuery { prefix }) = query;
    let snapshot = snapshot(&shell, deadline(&headers)?).await?;
    let pages = snapshot.clone().scan(Space::User).map_ok(move |mut pairs| {
        pairs.retain(|(name, _)| name.starts_with(&prefix));
        lines(&pairs)
    });
    let end = stream::once(async move { snapshot.confirm().await.map(|_| Vec::new()) });
    Ok(streamed("application/jsonl", pages.chain(end)))
}

/// Unlike receiving them, this leases none, and gives each exactly once.
pub(super) async fn dead_letters(
    State(shell): State<Arc<Shell>>,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let snapshot = snapshot(&shell, deadline(&headers)?).await?;
    let pages = snapshot.clone().scan(Space::Queue).map_ok(|pairs| {
        let messages = pairs.iter().filter_map(|(name, value)| messages_in(name, value)).flatten();
        let line = |Waiting { id, body, .. }| {
            [br#"{"id":""#, id.as_bytes(), br#"","value":"#, &body, b"}\n"].concat()
        };
        messages.filter(|message| message.queue == DEAD_LETTERS).flat_map(line).collect()
    });
    let end = stream::once(async move { snapshot.confirm().await.map(|_| Vec::new()) });
    Ok(streamed("application/jsonl", pages.chain(end)))
}

pub(super) async fn backup(
    State(shell): State<Arc<Shell>>,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let deadline = deadline(&headers)?;
    let (snapshot, taken_unix_ms) = (snapshot(&shell, deadline).await?, unix_ms());
    let code = match by(deadline, STORE_IS_LATE, shell.current_view()).await?.deployment {
        DeploymentId(0) => None,
        current => Some(by(deadline, STORE_IS_LATE, deployments::code_of(&shell, current)).await?),
    };
    let keys = snapshot.clone().scan(Space::User).map_ok(|page| sections(page, Section::Keys));
    let ids = snapshot.clone().scan(Space::Id).map_ok(|page| sections(page, Section::Ids));
    let queues = snapshot.clone().scan(Space::Queue).map_ok(|mut page| {
        page.retain(|(name, _)| is_backed_up(name));
        sections(page, Section::Queues)
    });
    let end = stream::once(async move {
        // As it is after the scan, since ids were being forgotten all the while.
        let id_window = snapshot.confirm().await?.id_window;
        Ok(vec![Section::End(Ending { nonce: rand::random(), taken_unix_ms, code, id_window })])
    });
    let mut writer = Writer::default();
    let chunks = keys.chain(ids).chain(queues).chain(end).map_ok(move |sections| {
        let mut bytes = Vec::new();
        sections.iter().for_each(|section| writer.write(section, &mut bytes));
        bytes
    });
    Ok(streamed("application/octet-stream", chunks))
}

async fn snapshot(shell: &Arc<Shell>, deadline: Instant) -> Result<Arc<Snapshot>, Problem> {
    let permit = acquire(&shell.limits.exports, deadline).await?;
    let late = "no snapshot was taken in time; another backup or export may be running, \
                or the store may be down";
    by(deadline, late, Snapshot::take(shell.clone(), permit)).await
}

fn streamed(
    content_type: &'static str,
    chunks: impl Stream<Item = Result<Vec<u8>, Problem>> + Send + 'static,
) -> Response {
    let chunks = chunks.map_err(|problem| {
        tracing::warn!("an export or a backup broke off: {}", problem.message);
        io::Error::other(problem.message)
    });
    ([(header::CONTENT_TYPE, content_type)], Body::from_stream(chunks)).into_response()
}

fn lines(pairs: &Pairs) -> Vec<u8> {
    let mut lines = Vec::new();
    for (name, value) in pairs {
        // An imported value keeps its spacing. In JSON, a raw line break is never inside a string.
        if value.contains(&b'\n') || value.contains(&b'\r') {
            let pieces: Vec<_> = value.split(|byte| matches!(byte, b'\n' | b'\r')).collect();
            spelling::push_pair(&mut lines, name, &pieces.concat());
        } else {
            spelling::push_pair(&mut lines, name, value);
        }
        lines.push(b'\n');
    }
    lines
}

/// Cuts a page into batches that can each be restored in one transaction.
fn sections(page: Pairs, section: fn(Pairs) -> Section) -> Vec<Section> {
    let (mut batches, mut batch_bytes) = (Vec::<Pairs>::new(), 0);
    for (name, value) in page {
        let bytes = name.len() + value.len();
        batch_bytes += bytes;
        match batches.last_mut() {
            Some(batch) if batch.len() < IMPORT_KEYS_MAX && batch_bytes <= IMPORT_BYTES_MAX => {
                batch.push((name, value));
            }
            _ => {
                batches.push(vec![(name, value)]);
                batch_bytes = bytes;
            }
        }
    }
    batches.into_iter().map(section).collect()
}
