//! Asking for the memory that a batch of keys will need, one level at a time.
//!
//! A thread that has slept finds nothing in its core's cache. A load that depends on another then
//! takes some 300 ns, and one that was asked for together with others about 12. So each step reads
//! only what the step before it has asked for.

use leaseflow_protocol::{Key, Lines};

use super::applier::Applier;

#[derive(Clone, Copy)]
pub(super) enum Level {
    Slots,
    Indexes,
    Chunks,
    Rows,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Access {
    Claim,
    WriteBack,
}

impl Applier {
    /// Notes the lines that `keys` need at `level`, and gives the next.
    pub(super) fn locate<'a>(
        &self,
        keys: impl Iterator<Item = &'a Key> + Clone,
        (access, level): (Access, Level),
        lines: &mut Lines,
    ) -> Option<Level> {
        let (cache, grants) = (&self.cache, self.leader.as_ref().map(|leader| &leader.grants));
        let written = keys.clone().take_while(|_| access == Access::WriteBack);
        match level {
            Level::Slots => {
                keys.for_each(|key| cache.locate_slot(key, lines));
                written.for_each(|key| cache.buffer.locate_bucket(key, lines));
                Some(Level::Indexes)
            }
            Level::Indexes => {
                keys.clone().for_each(|key| cache.locate_index(key, lines));
                written.for_each(|key| cache.buffer.locate_end(key, lines));
                // A follower seldom has rows.
                let grants = grants?;
                keys.for_each(|key| grants.locate_index(key, lines));
                Some(Level::Chunks)
            }
            Level::Chunks => {
                keys.for_each(|key| cache.locate_chunk(key, lines));
                let grants = grants?;
                written.for_each(|key| grants.locate_grants(key, lines));
                Some(Level::Rows)
            }
            Level::Rows => {
                keys.for_each(|key| cache.locate_row(key, lines));
                None
            }
        }
    }
}
