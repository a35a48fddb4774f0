//! How far a job has got, kept only as a shortcut: without it, done keys replay.
//!
//! A bookmark is the start of a page. Its first key is run only once all earlier pages are done. So
//! it holds on data where that key has an outcome, unless the store has lost commits or been restored
//! meanwhile, which makes it another incarnation. A backup may have a later commit without an earlier.
//!
//! It says nothing of keys that have been made before it since. Its digest shows if there are any,
//! and its witness spares listing them if the pass is known to be unfinished.

use leaseflow_client::{Client, Error, KeyQuery};
use leaseflow_protocol::limits::LISTING_KEYS_MAX;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bookmark {
    /// The page's first key.
    pub key: String,
    /// How many keys come before it, and how many of those aborted.
    pub keys: u64,
    pub aborted: u64,
    /// Of those keys' names.
    #[serde(default)]
    pub digest: u64,
    /// The last key, which whoever finishes this pass will do. `None` if somebody may have already.
    pub witness: Option<String>,
}

impl Bookmark {
    /// Whether the keys before it are still just those that were done.
    pub(super) async fn is_past_every_earlier_key(
        &self,
        client: &Client,
        prefix: &str,
    ) -> Result<bool, Error> {
        let (mut digest, mut listed, mut query) = (0, 0, query_from(prefix, ""));
        while query.start.as_ref().is_some_and(|start| *start < self.key) {
            let (page, _) = client.list_and_advance(&mut query).await?;
            digest = digest_with(digest, page.keys.iter().take_while(|key| **key < self.key));
            listed += page.keys.len() as u64;
            shorten(&mut query, listed);
        }
        Ok(digest == self.digest)
    }
}

pub(super) fn query_from(prefix: &str, start: &str) -> KeyQuery {
    KeyQuery { prefix: prefix.to_owned(), start: Some(start.to_owned()), ..KeyQuery::default() }
}

/// Pages grow only as a listing gets on, so that little is lost if it ends amid one.
pub(super) fn shorten(query: &mut KeyQuery, listed: u64) {
    let length = (listed / 2).max(LISTING_KEYS_MAX.into());
    query.limit = query.limit.map(|offered| length.min(offered.into()) as u16);
}

/// The last key. A nearer one may have been done already, by a run that got further.
pub(super) async fn find_witness(client: &Client, prefix: &str) -> Result<Option<String>, Error> {
    let prefix = prefix.to_owned();
    let mut query = KeyQuery { prefix, limit: Some(1), reverse: true, ..KeyQuery::default() };
    loop {
        let (mut page, _) = client.list(&query).await?;
        if !page.keys.is_empty() || page.next.is_none() {
            return Ok(page.keys.pop());
        }
        query.start = page.next;
    }
}

pub(super) fn digest_with<'a>(digest: u64, keys: impl IntoIterator<Item = &'a String>) -> u64 {
    keys.into_iter().map(|key| xxh3_64(key.as_bytes())).fold(digest, u64::wrapping_add)
}

/// The last two, since a job may be stopped before it has run the newer one's key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bookmarks {
    /// Of the store that the job began this pass on.
    incarnation: String,
    newest_first: Vec<Bookmark>,
}

impl Bookmarks {
    pub(super) fn push(&mut self, incarnation: &str, bookmark: Bookmark) {
        self.newest_first.retain(|older| older.key != bookmark.key);
        self.newest_first.truncate(usize::from(self.incarnation == incarnation));
        self.newest_first.insert(0, bookmark);
        incarnation.clone_into(&mut self.incarnation);
    }

    /// Those that may hold in this incarnation, best first.
    pub(super) fn of(&self, incarnation: Option<&str>) -> &[Bookmark] {
        if incarnation == Some(&self.incarnation) { &self.newest_first } else { &[] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The job is stopped each time before it has run the newer one's key.
    #[test]
    fn a_bookmark_that_is_made_again_does_not_push_out_the_one_that_holds() {
        let mut bookmarks = Bookmarks::default();
        for key in ["a", "b", "c", "c"] {
            bookmarks.push("store", Bookmark { key: key.to_owned(), ..Bookmark::default() });
        }
        let keys = bookmarks.of(Some("store")).iter().map(|bookmark| bookmark.key.as_str());
        assert_eq!(Vec::from_iter(keys), ["c", "b"]);
    }
}
