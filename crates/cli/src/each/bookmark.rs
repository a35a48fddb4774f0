//! How far a job has got, kept only as a shortcut: without it, done keys replay.
//!
//! A bookmark is the start of a page. Its first key is run only once all earlier pages are done. So
//! it holds on data where that key has an outcome, unless the store has lost commits or been restored
//! meanwhile, which makes it another incarnation. A backup may have a later commit without an earlier.

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bookmark {
    /// The page's first key.
    pub key: String,
    /// How many keys come before it, and how many of those aborted.
    pub keys: u64,
    pub aborted: u64,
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
        self.newest_first.truncate(usize::from(self.incarnation == incarnation));
        self.newest_first.insert(0, bookmark);
        incarnation.clone_into(&mut self.incarnation);
    }

    /// Those that may hold in this incarnation, best first.
    pub(super) fn of(&self, incarnation: Option<&str>) -> &[Bookmark] {
        if incarnation == Some(&self.incarnation) { &self.newest_first } else { &[] }
    }
}
