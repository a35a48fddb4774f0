//! The releases that a leader has been told of ahead of their write-backs (S11).
//!
//! A writes `k`, and hands it to nobody. Its record names A for up to half a second more, so B would
//! be sent to ask A, and then claim again. Instead A's next claim of other keys brings the release,
//! and the leader answers B as if B had brought it.
//!
//! A claim may bring any durable after-image, however late. So a release may stay here for ever, or
//! be forgotten at any time, and the next that falls on its place simply replaces it.

use leaseflow_protocol::{AfterImage, Key, Record};

/// About as many as a busy group is told of while one is written back.
const PLACES: usize = 1 << 14;

/// It takes no memory until it is used.
#[derive(Clone, Debug, Default)]
pub(super) struct Releases(Vec<Option<AfterImage>>);

impl Releases {
    pub(super) fn insert(&mut self, image: &AfterImage) {
        if image.record.is_small_release() {
            self.0.resize(PLACES, None);
            self.0[place_of(&image.key)] = Some(image.clone());
        }
    }

    #[inline]
    pub(super) fn get(&self, key: &Key) -> Option<&Record> {
        let image = self.0.get(place_of(key))?.as_ref()?;
        (image.key == *key).then_some(&image.record)
    }
}

fn place_of(key: &Key) -> usize {
    key.stable_hash() as usize % PLACES
}
