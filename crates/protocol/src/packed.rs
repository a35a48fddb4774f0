//! After-images on their way to their records, as one run of bytes.
//!
//! A write-back is kept until it is acknowledged, and crosses to another thread to be sent. As a
//! list of after-images it would have to be cloned for that, and each value counted and freed
//! by two cores, long after either had it in cache. On the wire it is still that list.

use std::{fmt, iter};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AfterImage, Extras, FencingToken, Key, Record, Tenure, Value, Version};

/// A list of after-images that is cheap to clone, to send and to drop.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PackedImages {
    count: usize,
    bytes: Value,
}

/// Makes [`PackedImages`].
#[derive(Default)]
pub struct Packer {
    count: usize,
    bytes: Vec<u8>,
}

/// Has the encoding of a [`Value`], and leaves it where it is.
#[derive(Deserialize)]
struct Borrowed<'a>(&'a [u8]);

/// The same for a [`Record`](crate::Record).
type BorrowedRecord<'a> = (Option<Borrowed<'a>>, Option<Tenure>, FencingToken, Version, Extras);

impl Packer {
    /// With room for so many bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { count: 0, bytes: Vec::with_capacity(bytes) }
    }

    /// How many it has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Adds one at the end.
    pub fn push(&mut self, image: &AfterImage) {
        self.push_record(&image.key, &image.record);
    }

    /// The same, for one whose parts lie apart.
    #[inline]
    pub fn push_record(&mut self, key: &Key, record: &Record) {
        self.count += 1;
        AfterImage::encode(key, record, &mut self.bytes);
    }

    /// The same, for what [`AfterImage::encode`] has made.
    #[inline]
    pub fn push_encoded(&mut self, image: &[u8]) {
        self.count += 1;
        self.bytes.extend_from_slice(image);
    }

    /// All that it has.
    pub fn packed(&self) -> PackedImages {
        PackedImages { count: self.count, bytes: self.bytes.as_slice().into() }
    }

    /// Keeps room for about as much again.
    pub fn clear(&mut self) {
        self.bytes.shrink_to(4 * self.bytes.len());
        self.bytes.clear();
        self.count = 0;
    }
}

impl PackedImages {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Copies of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = AfterImage> {
        self.decode()
    }

    /// Copies of their keys, in order.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.decode::<(Key, BorrowedRecord<'_>)>().map(|(key, _)| key)
    }

    fn decode<'a, T: Deserialize<'a>>(&'a self) -> impl Iterator<Item = T> {
        let mut decoder = postcard::Deserializer::from_bytes(&self.bytes);
        let next = move || T::deserialize(&mut decoder).expect("a packer encoded it");
        iter::repeat_with(next).take(self.count)
    }
}

impl FromIterator<AfterImage> for PackedImages {
    fn from_iter<I: IntoIterator<Item = AfterImage>>(images: I) -> Self {
        let mut packer = Packer::default();
        images.into_iter().for_each(|image| packer.push(&image));
        packer.packed()
    }
}

impl From<Vec<AfterImage>> for PackedImages {
    fn from(images: Vec<AfterImage>) -> Self {
        images.into_iter().collect()
    }
}

impl fmt::Debug for PackedImages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for Borrowed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for PackedImages {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.count))?;
        self.decode::<(Borrowed<'_>, BorrowedRecord<'_>)>()
            .try_for_each(|image| list.serialize_element(&image))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for PackedImages {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BeforeImage, SnapshotEpoch};

    #[test]
    fn they_are_sent_as_the_list_that_they_were_packed_from() {
        let mut record = Record { value: Some("long".repeat(99).into()), ..Record::default() };
        record.pass_to(Some(Tenure(300)));
        record.set_sharers([Tenure(1), Tenure(2)].into());
        record.set_before_image(Some(BeforeImage { snapshot: SnapshotEpoch(3), value: None }));
        let images = vec![
            AfterImage { key: Key::user("ann"), record },
            AfterImage { key: Key::id("lunch-1"), record: Record::default() },
        ];
        let packed = PackedImages::from(images.clone());
        let sent = postcard::to_stdvec(&images).unwrap();
        assert_eq!(postcard::to_stdvec(&packed).unwrap(), sent);
        assert!(packed.keys().eq([Key::user("ann"), Key::id("lunch-1")]));
        assert!(postcard::from_bytes::<PackedImages>(&sent).unwrap().iter().eq(images));
    }
}
