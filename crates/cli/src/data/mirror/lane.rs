//! One prefix's part of the feed, a line at a time.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use leaseflow_archive::feed::Cursor;
use leaseflow_client::{Client, Download};
use leaseflow_protocol::feed::FeedQuery;
use serde::de::DeserializeOwned;

/// JSON lines, which come in chunks of whole ones.
pub(super) struct Lines {
    chunks: Download,
    chunk: Bytes,
}

impl Lines {
    pub(super) fn new(chunks: Download) -> Self {
        Self { chunks, chunk: Bytes::new() }
    }

    /// The next one, and its length.
    pub(super) async fn next<Line: DeserializeOwned>(&mut self) -> Result<Option<(Line, usize)>> {
        loop {
            let end = self.chunk.iter().position(|byte| *byte == b'\n');
            let line = self.chunk.split_to(end.map_or(self.chunk.len(), |end| end + 1));
            if !line.trim_ascii().is_empty() {
                let parsed =
                    serde_json::from_slice(&line).context("a worker's line is unreadable")?;
                return Ok(Some((parsed, line.len())));
            } else if self.chunk.is_empty() {
                let Some(chunk) = self.chunks.try_next().await? else { return Ok(None) };
                self.chunk = chunk;
            }
        }
    }
}

pub(super) struct Lane {
    pub lines: Lines,
    /// That of its export, or of the last cut that it has given.
    pub cursor: Cursor,
}

impl Lane {
    /// It asks for nothing until it is read.
    pub(super) fn new(client: &Client, prefix: &str, cursor: Cursor, follow: bool) -> Self {
        let (after, prefix) = (Some(cursor.to_string()), prefix.to_owned());
        let feed = client.changes(FeedQuery { after, prefix, follow, ..FeedQuery::default() });
        Self { lines: Lines::new(feed), cursor }
    }
}
