//! One entry's after-images, from when they are made until write-back has them.
//!
//! Each is encoded once, straight from its line, and write-back copies those bytes. So its value can be
//! freed while that is still in the core's cache. Only a *rewrite* stays whole: a new value of a key
//! that is often written, which a later one will probably replace.

use std::mem;
use std::ops::Range;

use leaseflow_protocol::{AfterImage, Key, Record, Value};

use crate::entry::Entry;
use crate::ids::Map;

/// Roughly what an after-image takes, in a journal or on its way to a record.
pub(crate) fn image_bytes(image: &AfterImage) -> usize {
    bytes_of(&image.key, &image.record)
}

fn bytes_of(key: &Key, record: &Record) -> usize {
    16 + key.encoded().len() + record.value_bytes()
}

/// An after-image that is no rewrite.
pub(super) struct Span {
    /// Among those that its entry has encoded.
    range: Range<u32>,
    pub slot: u32,
    /// See [`image_bytes`].
    pub bytes: u32,
}

impl Span {
    fn of<'a>(&self, images: &'a [u8]) -> &'a [u8] {
        &images[self.range.start as usize..self.range.end as usize]
    }
}

#[derive(Default)]
pub(super) struct OpenBatch {
    encoded: Vec<u8>,
    /// How many that has.
    pub count: usize,
    spans: Vec<Span>,
    /// The last of each key, unless it has another after-image since, and whether it is encoded.
    rewrites: Map<Key, (Record, bool)>,
    pub bytes: usize,
}

#[derive(Default)]
pub(super) struct Batch {
    /// The whole entry, and where its after-images begin.
    pub encoded: Value,
    start: usize,
    spans: Vec<Span>,
    pub rewrites: Vec<AfterImage>,
    pub bytes: usize,
}

impl OpenBatch {
    pub(super) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    fn encode(&mut self, key: &Key, record: &Record) -> Range<u32> {
        let start = self.encoded.len() as u32;
        AfterImage::encode(key, record, &mut self.encoded);
        self.count += 1;
        start..self.encoded.len().try_into().expect("an entry is far below 4 GiB")
    }

    fn discount(&mut self, key: &Key, replaced: Option<(Record, bool)>) {
        if let Some((record, false)) = replaced {
            self.bytes -= bytes_of(key, &record);
        }
    }

    pub(super) fn push(&mut self, key: &Key, record: &Record) {
        let (replaced, bytes) = (self.rewrites.remove(key), bytes_of(key, record));
        self.discount(key, replaced);
        self.bytes += bytes;
        let range = self.encode(key, record);
        self.spans.push(Span { range, slot: key.slot() as u32, bytes: bytes as u32 });
    }

    /// Unless it `keeps_its_place`, the entry has only the key's last, at its end.
    pub(super) fn push_rewrite(&mut self, key: &Key, record: &Record, keeps_its_place: bool) {
        let replaced = self.rewrites.insert(key.clone(), (record.clone(), keeps_its_place));
        self.discount(key, replaced);
        self.bytes += bytes_of(key, record);
        if keeps_its_place {
            self.encode(key, record);
        }
    }

    pub(super) fn images(&self) -> impl Iterator<Item = AfterImage> {
        let rewrites = self.rewrites.iter();
        let rewrites = rewrites
            .map(|(key, (record, _))| AfterImage { key: key.clone(), record: record.clone() });
        self.spans.iter().map(|span| AfterImage::decode(span.of(&self.encoded))).chain(rewrites)
    }

    /// Leaves it empty. `marks` follow the entry.
    pub(super) fn close(&mut self, marks: &[u8]) -> Batch {
        let mut rewrites = Vec::with_capacity(self.rewrites.len());
        for (key, (record, is_encoded)) in self.rewrites.drain() {
            if !is_encoded {
                AfterImage::encode(&key, &record, &mut self.encoded);
                self.count += 1;
            }
            rewrites.push(AfterImage { key, record });
        }
        let head = Entry::head(mem::take(&mut self.count));
        self.encoded.splice(..0, head.iter().copied());
        self.encoded.extend_from_slice(marks);
        let (encoded, next) =
            (self.encoded.as_slice().into(), Vec::with_capacity(self.spans.len()));
        self.encoded.clear();
        let (spans, bytes) = (mem::replace(&mut self.spans, next), mem::take(&mut self.bytes));
        Batch { encoded, start: head.len(), spans, rewrites, bytes }
    }
}

impl Batch {
    /// One that gives write-back nothing to do.
    pub(super) fn carrying(images: Vec<AfterImage>) -> Self {
        let bytes = images.iter().map(image_bytes).sum();
        let encoded =
            postcard::to_stdvec(&Entry::Carried(images)).expect("it is plain data").into();
        Self { encoded, bytes, ..Self::default() }
    }

    /// With their encodings.
    pub(super) fn spans(&self) -> impl Iterator<Item = (&Span, &[u8])> {
        let images = &self.encoded[self.start..];
        self.spans.iter().map(|span| (span, span.of(images)))
    }

    pub(super) fn images(&self) -> impl Iterator<Item = AfterImage> {
        self.spans()
            .map(|(_, image)| AfterImage::decode(image))
            .chain(self.rewrites.iter().cloned())
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::Version;

    use super::*;

    #[test]
    fn an_entry_and_its_write_back_have_the_last_after_image_of_every_key() {
        let versions = |images: Vec<AfterImage>| -> Vec<_> {
            images.iter().map(|image| image.record.version.0).collect()
        };
        for (keeps_places, journaled) in [(false, &[3, 4][..]), (true, &[1, 2, 3, 4])] {
            let at = |version| Record { version: Version(version), ..Record::default() };
            let (mut open, hot, leaving) = (OpenBatch::default(), Key::user("a"), Key::user("b"));
            open.push_rewrite(&hot, &at(1), keeps_places);
            open.push_rewrite(&leaving, &at(2), keeps_places);
            open.push(&leaving, &at(3));
            open.push_rewrite(&hot, &at(4), keeps_places);
            assert_eq!(versions(open.images().collect()), [3, 4]);
            let batch = open.close(b"marks");
            let (entry, marks) = Entry::decode_with_marks(&batch.encoded).unwrap();
            assert_eq!((&versions(entry.into_images())[..], marks), (journaled, &b"marks"[..]));
            assert_eq!(versions(batch.images().collect()), [3, 4]);
            assert_eq!(batch.bytes, journaled.len() * bytes_of(&hot, &at(0)));
            assert!(open.is_empty());
        }
    }
}
