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
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, SLOT_COUNT, Space};
use serde::{Deserialize, Serialize};

use super::format::{Message, Names, chunk_key};
use super::index::Name;
use super::steps::read;
use crate::execute::Transaction;
use crate::health::Outage;

/// Each costs a claim when an id is acknowledged twice. With all of their groups lost, queues wait.
const SPARES: usize = 4;

/// Zero for the key itself, and otherwise one more than the number of its spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Site(pub(super) u8);

impl Site {
    pub(super) const HOME: Self = Self(0);

    /// In order of preference.
    pub(super) fn all() -> impl Iterator<Item = Self> {
        (0..=SPARES as u8).map(Self)
    }

    /// The best one for a key that is about to be made. If none will do, it waits for its own.
    pub(super) fn for_new(home: &Key, outage: &Outage) -> Self {
        let is_sound = |site: &Self| !outage.covers(&site.key(home, &outage.layout));
        Self::all().find(is_sound).unwrap_or(Self::HOME)
    }

    pub(super) fn key(self, home: &Key, layout: &Layout) -> Key {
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

/// The next name whose key is in a group that answers.
pub(super) fn sound_name(names: &mut Names, outage: &Outage, key: impl Fn(Name) -> Key) -> Name {
    loop {
        let name = names.next();
        if outage.lost().is_empty() || !outage.covers(&key(name)) {
            return name;
        }
    }
}

/// What has become of a chunk.
pub(super) enum Found {
    At(Site, Key, Vec<Message>),
    Gone,
    /// It is at no site that can be reached, and there are others.
    OutOfReach,
}

/// Looks for chunks by their names alone. One miss finds the keys of them all.
pub(super) fn find_chunks(
    keys: &mut Transaction<'_>,
    queue: &str,
    names: impl Iterator<Item = Name>,
) -> Result<Vec<Found>, Stop> {
    let found: Vec<_> = names.map(|name| find_chunk(keys, chunk_key(queue, name))).collect();
    found.into_iter().collect()
}

fn find_chunk(keys: &mut Transaction<'_>, home: Key) -> Result<Found, Stop> {
    let (layout, mut ending) = (&keys.outage().layout, Ok(Found::Gone));
    for site in Site::all() {
        let key = site.key(&home, layout);
        if !keys.can_reach(&key) {
            ending = ending.and(Ok(Found::OutOfReach));
            continue;
        }
        match read(keys, &key) {
            Ok(Some(messages)) => return Ok(Found::At(site, key, messages)),
            Ok(None) => {}
            Err(stop) => ending = Err(stop),
        }
    }
    ending
}
