//! The bounds of a search.
//!
//! States multiply with every kind of event allowed, so there are several small
//! scenarios rather than one large one. Each allows the events that could
//! conspire against one part of the protocol, in every order and by any tenure.

use clap::{Args, value_parser};

use super::budget::{Budget, NOTHING};
use crate::record::{KEYS_MAX, TENURES_MAX};

/// Who takes part, and how much may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Args)]
pub struct Scenario {
    /// How many tenures there are.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=TENURES_MAX as i64))]
    pub tenures: u8,
    /// How many keys there are, each on its own shard.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=KEYS_MAX as i64))]
    pub keys: u8,
    /// How much may happen.
    #[command(flatten)]
    pub budget: Budget,
}

impl Scenario {
    /// Holders are recovered at any point in appending, writing back and trimming.
    pub const RECOVERY: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget { attempts: 2, writes: 2, reads: 1, trims: 1, recoveries: 2, ..NOTHING },
    };

    /// A key goes back and forth, and is evicted on the way.
    pub const HANDOFFS: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            reads: 1,
            handoffs: 2,
            evictions: 1,
            recoveries: 1,
            ..NOTHING
        },
    };

    /// A key passes down a chain, and any link of it is recovered.
    pub const THREE_TENURES: Self = Self {
        tenures: 3,
        keys: 1,
        budget: Budget { attempts: 3, writes: 1, reads: 1, handoffs: 2, recoveries: 1, ..NOTHING },
    };

    /// Askers hear where a key went, and pass that on to the store.
    pub const REDIRECTS: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            reads: 1,
            handoffs: 1,
            evictions: 1,
            hints: 1,
            recoveries: 1,
            ..NOTHING
        },
    };

    /// A key is released early, by a holder that may be recovered before that is durable.
    pub const EARLY_RELEASE: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            reads: 1,
            early_releases: 1,
            evictions: 1,
            recoveries: 1,
            ..NOTHING
        },
    };

    /// A key is deleted, removed and made again, while old after-images are still about.
    pub const REMOVAL: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            deletes: 1,
            reads: 1,
            releases: 1,
            evictions: 1,
            ..NOTHING
        },
    };

    /// A key is removed while grants and redirections for it are still about.
    pub const REMOVAL_HANDOFFS: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            deletes: 1,
            handoffs: 1,
            releases: 1,
            hints: 1,
            evictions: 1,
            ..NOTHING
        },
    };

    /// A recovered tail has after-images about a key that has since been removed.
    pub const REMOVAL_RECOVERY: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            deletes: 1,
            handoffs: 1,
            releases: 1,
            recoveries: 1,
            ..NOTHING
        },
    };

    /// Transactions span two shards, which recovery reaches at different times.
    pub const TWO_KEYS: Self = Self {
        tenures: 2,
        keys: 2,
        budget: Budget { attempts: 3, writes: 1, reads: 1, recoveries: 1, ..NOTHING },
    };

    /// Two keys are gathered from different holders.
    pub const TWO_KEYS_HANDOFFS: Self = Self {
        tenures: 2,
        keys: 2,
        budget: Budget { attempts: 4, writes: 1, reads: 1, handoffs: 1, ..NOTHING },
    };

    /// Read leases and revocations overtake one another.
    pub const REVOCATIONS: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            reads: 1,
            read_leases: 2,
            revocations: 2,
            ..NOTHING
        },
    };

    /// A shared key changes hands.
    pub const READ_LEASE_HANDOFFS: Self = Self {
        tenures: 2,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            reads: 1,
            read_leases: 1,
            revocations: 1,
            handoffs: 1,
            releases: 1,
            ..NOTHING
        },
    };

    /// The holder of a shared key is recovered, or its sharer is.
    pub const READ_LEASE_RECOVERY: Self = Self {
        tenures: 3,
        keys: 1,
        budget: Budget {
            attempts: 3,
            writes: 1,
            reads: 1,
            read_leases: 1,
            revocations: 1,
            recoveries: 1,
            ..NOTHING
        },
    };

    /// One transaction reads a shared key and writes a held one.
    pub const READ_LEASE_TWO_KEYS: Self = Self {
        tenures: 2,
        keys: 2,
        budget: Budget {
            attempts: 3,
            writes: 2,
            reads: 1,
            read_leases: 1,
            revocations: 1,
            ..NOTHING
        },
    };

    pub(super) const ALL: [(&str, Self); 14] = [
        ("recovery", Self::RECOVERY),
        ("handoffs", Self::HANDOFFS),
        ("three tenures", Self::THREE_TENURES),
        ("redirects", Self::REDIRECTS),
        ("early release", Self::EARLY_RELEASE),
        ("removal", Self::REMOVAL),
        ("removal handoffs", Self::REMOVAL_HANDOFFS),
        ("removal recovery", Self::REMOVAL_RECOVERY),
        ("two keys", Self::TWO_KEYS),
        ("two keys handoffs", Self::TWO_KEYS_HANDOFFS),
        ("recalls", Self::REVOCATIONS),
        ("share handoffs", Self::READ_LEASE_HANDOFFS),
        ("share recovery", Self::READ_LEASE_RECOVERY),
        ("share two keys", Self::READ_LEASE_TWO_KEYS),
    ];
}
