//! Reading a journal's tail, page by page, while its worker may be appending and trimming.
//!
//! A scan finds each after-image that was durable when it began and is not yet in its record. So it
//! reads to the end that it first saw, and on through any carried entries that it is then among:
//! those may stand for entries that were trimmed before it got to them.

use leaseflow_protocol::store::{JournalRequest, Sequence};
use leaseflow_protocol::{AfterImage, Value};

use crate::entry::Entry;

/// How far one reading of a journal has got.
#[derive(Clone, Copy, Default)]
pub struct Scan {
    read: Sequence,
    /// How far it must read, once that is known.
    end: Option<Sequence>,
    /// Whether it has passed anything that the archive may need.
    pub(crate) has_marks: bool,
}

impl Scan {
    /// The next call to make, unless it is done.
    pub fn request(&self) -> Option<JournalRequest> {
        let has_more = self.end.is_none_or(|end| self.read < end);
        has_more.then_some(JournalRequest::Read { after: self.read })
    }

    /// The last entry that it has passed.
    pub(crate) fn position(&self) -> Sequence {
        self.read
    }

    /// Takes a page, and gives its after-images. Of several about one key, the highest stamp is the
    /// newest. Gives `None`, and stays where it was, if an entry is in an unknown format.
    pub fn take(&mut self, page: &[(Sequence, Value)], end: Sequence) -> Option<Vec<AfterImage>> {
        let entries = page.iter().map(|(_, entry)| Entry::decode_with_marks(entry));
        let entries = entries.collect::<Option<Vec<_>>>()?;
        self.read = page.last().map_or(end, |(sequence, _)| *sequence);
        let last = self.end.get_or_insert(end);
        if matches!(entries.last(), Some((Entry::Carried(_), _))) {
            *last = self.read.next().min(end).max(*last);
        }
        self.has_marks |= entries.iter().any(|(_, marks)| !marks.is_empty());
        Some(entries.into_iter().flat_map(|(entry, _)| entry.into_images()).collect())
    }
}
