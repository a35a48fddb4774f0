//! What one append holds: an [`Entry`], and behind it whatever the archive needs to know of that.

use leaseflow_protocol::AfterImage;
use serde::{Deserialize, Serialize};

/// A new format is a new variant.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// After-images that take effect together or not at all.
    AfterImages(Vec<AfterImage>),
    /// Copies of earlier ones that are not yet written back, so that their entries can be trimmed.
    Carried(Vec<AfterImage>),
}

impl Entry {
    /// All that comes before the after-images of an [`Entry::AfterImages`] with so many.
    pub(crate) fn head(count: usize) -> Vec<u8> {
        const VARIANT: u32 = 0;
        postcard::to_stdvec(&(VARIANT, count)).expect("it is plain data")
    }

    /// `None` if the entry is in a format that this version does not know.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Some(Self::decode_with_marks(bytes)?.0)
    }

    /// The same, with the bytes that follow it.
    pub(crate) fn decode_with_marks(bytes: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(bytes).ok()
    }

    /// Its after-images, whether new or carried.
    pub fn into_images(self) -> Vec<AfterImage> {
        let (Self::AfterImages(images) | Self::Carried(images)) = self;
        images
    }
}
