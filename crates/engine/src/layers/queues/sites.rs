//! Where a key goes while its own group is lost.
//!
//! A chunk's name is in its events' ids, and is settled before anybody knows whether its group will
//! answer. So the name stays, and the key moves: it has a *spare* in each of the first few shards,
//! which is its name with a suffix that hashes there. With fewer shards, each spare is in a quarter
//! of the slots, where a split parts them. A chunk is made at one site and stays there.
//! Its pointers say which. An acknowledgement has only the id, and so looks at each in turn.
//!
//! The registry, the directory and a tenure's list have spares too, and are the sum of all their
//! sites. A page needs none, since any name will do for it.

use leaseflow_protocol::store::Layout;
use leaseflow_protocol::{Key, SLOT_COUNT, Space};
use serde::{Deserialize, Serialize};

use crate::health::Outage;

/// Each costs a claim when an id is acknowledged twice. With all of their groups lost, queues wait.
const SPARES: usize = 4;

/// Zero for the key itself, and otherwise one more than the number of its spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Site(pub(crate) u8);

impl Site {
    pub(crate) const HOME: Self = Self(0);

    /// In order of preference.
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..=SPARES as u8).map(Self)
    }

    /// The best one for a key that is about to be made. If none will do, it waits for its own.
    pub(crate) fn for_new(home: &Key, outage: &Outage) -> Self {
        let is_sound = |site: &Self| !outage.covers(&site.key(home, &outage.layout));
        Self::all().find(is_sound).unwrap_or(Self::HOME)
    }

    pub(crate) fn key(self, home: &Key, layout: &Layout) -> Key {
        let Some(spare) = usize::from(self.0).checked_sub(1) else { return home.clone() };
        assert!(spare < SPARES, "only this module makes sites");
        let shards = layout.shards().len();
        let is_there = |key: &Key| {
            usize::from(layout.shard_of(key).0) == spare % shards
                && (shards >= SPARES || key.slot() * SPARES / SLOT_COUNT == spare)
        };
        let mut keys = (0_u64..).map(|it| Key::new(Space::Queue, &format!("{}/{it}", home.name())));
        keys.find(is_there).expect("every shard has some slots")
    }
}
