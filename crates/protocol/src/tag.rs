//! What sets a layer's value apart from plain JSON, in a user's own key.
//!
//! Such a value is its [`Tag`], and then whatever that layer stores. Tags are stored, so each keeps
//! its number for ever. No JSON starts with a byte below 9. A new tag needs a cluster version, and
//! a case wherever values leave the cluster: listings, exports and PostgreSQL's `lagging_values`.

/// The first byte of a value that is not JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Tag {
    /// A counter whose count is spread over workers' escrows.
    SplitCounter = 0,
    /// JSON with a deadline.
    Expiring = 1,
    /// The root page of a sorted collection. In an import, one of its entries.
    Collection = 2,
    /// A [portion](crate::portion) of a plain value that is split. Its escrows have this too.
    Portion = 3,
}

impl Tag {
    /// Whether `value` begins with any tag.
    #[inline]
    pub fn begins(value: &[u8]) -> bool {
        value.first().is_some_and(|first| *first < b'\t')
    }

    /// What follows this tag, if `value` has it.
    #[inline]
    pub fn strip(self, value: &[u8]) -> Option<&[u8]> {
        value.strip_prefix(&[self as u8])
    }
}
