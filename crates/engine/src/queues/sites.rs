//! Where a key goes while its own shard is lost.
//!
//! A chunk's name is in its events' ids, and is settled before anybody knows whether its shard will
//! answer. So the name stays, and the key moves: it has a *spare* in each of the first few shards,
//! which is its name with a suffix that hashes there. A chunk is made at one site and stays there.
//! Its pointers say which. An acknowledgement has only the id, and so looks at each in turn.
//!
//! The registry, the directory and a tenure's list have spares too, and are the sum of all their
//! sites. A page needs none, since any name will do for it.

use leaseflow_protocol::store::{Layout, Shard};
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space};
use serde::{Deserialize, Serialize};

use super::format::{Message, Names, chunk_key};
use super::index::Name;
use super::steps::read;
use crate::execute::Transaction;
use crate::outage::Outage;

/// Each costs a claim when an id is acknowledged twice. With all of these shards lost, queues wait.
const SPARES_MAX: usize = 4;

/// Zero for the key itself, and otherwise one more than the shard of its spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Site(pub(super) u8);

impl Site {
    pub(super) const HOME: Self = Self(0);

    /// In order of preference.
    pub(super) fn all(layout: &Layout) -> impl Iterator<Item = Self> + use<> {
        let shards = layout.shards().len();
        (0..=if shards > 1 { shards.min(SPARES_MAX) as u8 } else { 0 }).map(Self)
    }

    /// The best one for a key that is about to be made. If none will do, it waits for its own.
    pub(super) fn for_new(home: &Key, outage: &Outage) -> Self {
        let is_sound = |site: &Self| !outage.covers(&site.key(home, &outage.layout));
        Self::all(&outage.layout).find(is_sound).unwrap_or(Self::HOME)
    }

    fn shard(self) -> Option<Shard> {
        self.0.checked_sub(1).map(|number| Shard(number.into()))
    }

    pub(super) fn key(self, home: &Key, layout: &Layout) -> Key {
        let Some(shard) = self.shard() else { return home.clone() };
        assert!(layout.shards().any(|it| it == shard), "a store's shards never change");
        let mut keys = (0_u64..).map(|it| Key::new(Space::Queue, &format!("{}/{it}", home.name())));
        keys.find(|key| layout.shard_of(key) == shard).expect("every shard has some slots")
    }
}

/// The next name whose key is in a shard that answers.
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
    // A chunk leaves its shard only for another.
    let home_shard = layout.shard_of(&home);
    for site in Site::all(layout).filter(|site| site.shard() != Some(home_shard)) {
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
