//! The calls about the archive, and reading the change feed.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::archive::{Order, Seen, Status};
use leaseflow_protocol::feed::{CURSOR_HEADER, FeedQuery};
use leaseflow_protocol::history::{Held, HistoryQuery, Page, PastValue};
use leaseflow_protocol::standby::{Consent, Follow, Promote, StandbyStatus};
use reqwest::Method;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::admin::{encode, query_of, unreadable};
use crate::client::is_passing;
use crate::{Client, Download, Error};

const RESUME_PAUSE: Duration = Duration::from_millis(200);

impl Client {
    /// What can be restored, and how far behind that is.
    pub async fn archive(&self) -> Result<Status, Error> {
        self.call(Method::GET, "/v1/archive", "").await
    }

    /// Turns the archive on, or changes how long it keeps things. It does not wait for a base.
    pub async fn start_archive(&self, order: impl Into<Order>) -> Result<Status, Error> {
        let order = Order { revision: self.archive().await?.revision, ..order.into() };
        let body = serde_json::to_vec(&order).expect("it is plain data");
        self.call(Method::PUT, "/v1/archive", body).await
    }

    /// Turns it off. What it has stays there.
    pub async fn stop_archive(&self) -> Result<Status, Error> {
        self.stop_archive_with(false).await
    }

    /// The same. With `abandon_standby`, the lease ends even if the standby cannot be told so.
    pub async fn stop_archive_with(&self, abandon_standby: bool) -> Result<Status, Error> {
        let seen = query_of(Seen { revision: self.archive().await?.revision, abandon_standby });
        self.call(Method::DELETE, &format!("/v1/archive?{seen}"), "").await
    }

    /// Whether the cluster is a standby, and how far behind.
    pub async fn standby(&self) -> Result<StandbyStatus, Error> {
        self.call(Method::GET, "/v1/standby", "").await
    }

    /// Makes a new cluster a standby of the archive at `url`. It does not wait for any of that.
    pub async fn follow(&self, url: &str) -> Result<StandbyStatus, Error> {
        self.follow_with(&Follow { url: url.to_owned(), unguarded: false }).await
    }

    /// The same with options. For a cluster that follows that archive already, it changes those.
    pub async fn follow_with(&self, order: &Follow) -> Result<StandbyStatus, Error> {
        let body = serde_json::to_vec(order).expect("it is plain data");
        self.call(Method::PUT, "/v1/standby", body).await
    }

    /// Begins a standby's promotion, which stops its primary for good. It may be repeated.
    pub async fn promote(&self) -> Result<StandbyStatus, Error> {
        self.promote_with(Consent::None).await
    }

    /// The same, and says what it may do if the primary is silent. A later call takes none of that back.
    pub async fn promote_with(&self, consent: Consent) -> Result<StandbyStatus, Error> {
        let body = serde_json::to_vec(&Promote::from(consent)).expect("it is plain data");
        self.call(Method::POST, "/v1/standby/promote", body).await
    }

    /// An [export](Self::export), and the cursor from which the feed continues it exactly.
    pub async fn export_with_cursor(&self, prefix: &str) -> Result<(Download, String), Error> {
        let path = format!("/v1/export?cursor=true&prefix={}", encode(prefix));
        self.export_with_header(&path, CURSOR_HEADER).await
    }

    /// A page of one key's history.
    pub async fn history(&self, key: &str, query: &HistoryQuery) -> Result<Page, Error> {
        let path = format!("/v1/by-name/history?name={}&{}", encode(key), query_of(query));
        self.call(Method::GET, &path, "").await
    }

    /// What a key held at the last cut that is dated by `at_ms`.
    pub async fn get_at(&self, key: &str, at_ms: u64) -> Result<Held, Error> {
        let path = format!("/v1/by-name/past?name={}&at_unix_ms={at_ms}", encode(key));
        self.call(Method::GET, &path, "").await.map(|past: PastValue| past.held)
    }

    /// The change feed, in chunks of whole JSON lines. If it breaks off, it resumes at any worker,
    /// and misses and repeats nothing. It fails once that has been in vain for the client's timeout.
    pub fn changes(&self, query: FeedQuery) -> Download {
        let feed = Feed { client: self.clone(), query, chunks: None };
        stream::try_unfold(feed, async |mut feed| Ok(feed.next().await?.map(|lines| (lines, feed))))
            .boxed()
    }
}

struct Feed {
    client: Client,
    query: FeedQuery,
    chunks: Option<Download>,
}

impl Feed {
    async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let mut deadline = None;
        loop {
            match self.read().await {
                Err(Error::Refused(problem)) if !is_passing(problem.code) => {
                    return Err(Error::Refused(problem));
                }
                Err(_)
                    if Instant::now()
                        < *deadline.get_or_insert(Instant::now() + self.client.timeout) =>
                {
                    self.chunks = None;
                    sleep(RESUME_PAUSE).await;
                }
                read => return read,
            }
        }
    }

    async fn read(&mut self) -> Result<Option<Bytes>, Error> {
        #[derive(Deserialize)]
        struct Line {
            cursor: String,
        }
        let chunks = match &mut self.chunks {
            Some(chunks) => chunks,
            unopened => {
                let path = format!("/v1/changes?{}", query_of(&self.query));
                let response = self.client.request(Method::GET, &path, "").await?;
                unopened.insert(self.client.lines_of(response, "feed")?)
            }
        };
        while let Some(lines) = chunks.try_next().await? {
            let Some(last) = lines.rsplit(|byte| *byte == b'\n').nth(1) else { continue };
            self.query.after =
                Some(serde_json::from_slice::<Line>(last).map_err(unreadable)?.cursor);
            return Ok(Some(lines));
        }
        if self.query.follow { Err(unreadable("the feed has ended")) } else { Ok(None) }
    }
}
