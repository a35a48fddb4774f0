//! The arguments of `tx.sorted`'s methods, for the interpreter and for traces alike.

use leaseflow_protocol::collection::{Entry, Misuse, Range, SortKey};
use leaseflow_protocol::item_texts;
use leaseflow_protocol::workflow::SortedCall;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SortedMethod {
    Open,
    Get,
    /// The prelude has put the sort key and the value in an array.
    Put,
    Delete,
    Range,
}

impl SortedMethod {
    /// The call that it makes, given its argument as the sandbox writes it.
    pub(crate) fn with(self, json: &[u8]) -> Result<SortedCall, Misuse> {
        match self {
            Self::Open => Ok(SortedCall::Open),
            Self::Get => SortKey::parse(json).map(SortedCall::Get),
            Self::Put => {
                let key = item_texts(json).next().unwrap_or_default();
                let sort_key = SortKey::parse(key)?;
                Entry::new(sort_key, json["[,".len() + key.len()..json.len() - 1].into())
                    .map(SortedCall::Put)
            }
            Self::Delete => SortKey::parse(json).map(SortedCall::Delete),
            Self::Range => Range::parse(json).map(SortedCall::Range),
        }
    }
}
