//! Counters that are split over workers by escrow (O'Neil), or the demarcation protocol.
//!
//! A hot counter's count is its *pool*, in its own key, plus one *escrow* for each worker that uses
//! it, in a key of its own. A budget of 1,000 might be a pool of 940, with 30 at A and 30 at B. A
//! takes 5 from its own without asking anyone, and refills from the pool when it is short. Whatever
//! depends on the whole count *merges* them back into a plain number.
//!
//! The pool stays at the counter's home. Work that has no escrow comes to it there, and opens one
//! for the worker that it came from.
//!
//! - Neither the pool nor an escrow is ever negative.
//! - An escrow has a value exactly while its counter is split and lists it. A store that goes back
//!   can break that, so each incarnation has owners of its own. Earlier escrows are only drained.
//! - Escrows are ordinary keys, changed by ordinary transactions. So a dead worker's is never lost,
//!   and the lease protocol knows nothing of this.
//!
//! A plain value whose runs only add to it is split in the same way: see `additions`.

mod additions;
mod escrow;
mod split;

pub(crate) use self::additions::Additions;
pub(crate) use self::escrow::{Counters, read_whole, replace};
#[cfg(test)]
pub(crate) use self::escrow::{ESCROWS_MAX, merge};
pub(crate) use self::split::Owner;
pub use self::split::Split;
