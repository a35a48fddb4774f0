//! A tenure's list of chunks to link, and the registry that leads the sweeper to it.
//!
//! A tenure has a list at a [site](super::sites) for just as long as the registry at that site names
//! it. It has more than one only if a group has been lost. New links go in the first that can be
//! reached. A link stays with its list, and keeps its sort's number, by which an index knows a repeat.
//!
//! Links to a lost index would fill the list, and so stop the sorting for every queue. They are
//! *parked* in keys of their own, which the list leads to, until that index answers.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::workflow::Stop;

use super::format::{
    Link, Links, Names, Parked, delete, index_key, links_key, parked_key, read, registry_key,
    sound_name, write,
};
use super::index::{Name, Offer};
use super::sites::Site;
use crate::ids::Set;
use crate::transaction::Transaction;

/// With this many chunks not yet linked, sorting waits, and so in the end do workflows.
const LINKS_MAX: usize = if cfg!(test) { 32 } else { 2048 };
/// Until so many are parked, each sort writes them again.
const PARKED_LINKS_MIN: usize = 16;
/// How many keys one sort parks a list's links in, and how many it takes them back from.
const PARKED_KEYS_MAX: usize = 256;
const UNPARKED_KEYS_MAX: usize = 16;

/// A tenure's lists.
pub(super) struct List {
    tenure: Tenure,
    /// Those that were read, in order.
    lists: Vec<(Site, Links)>,
    /// Some site was out of reach.
    is_partial: bool,
    /// The slots of the indexes that have just taken links, though their groups may be lost.
    served: BTreeSet<usize>,
}

fn slot_of(queue: &str) -> usize {
    index_key(queue).slot()
}

impl List {
    pub(super) fn read(
        keys: &mut Transaction<'_>,
        tenure: Tenure,
        sites: &[Site],
    ) -> Result<Self, Stop> {
        let key_at = |site: &Site| (*site, site.key(&links_key(tenure), &keys.outage().layout));
        let (near, far): (Vec<_>, Vec<_>) =
            sites.iter().map(key_at).partition(|(_, key)| keys.can_reach(key));
        // All are touched before any stops the run, so that one miss finds them all.
        let stored: Vec<_> = near.iter().map(|(_, key)| read::<Links>(keys, key)).collect();
        let mut lists = Vec::new();
        for ((site, _), links) in near.into_iter().zip(stored) {
            lists.extend(links?.map(|links| (site, links)));
        }
        Ok(Self { tenure, lists, is_partial: !far.is_empty(), served: BTreeSet::new() })
    }

    pub(super) fn exists(&self) -> bool {
        !self.lists.is_empty()
    }

    fn pending(&self) -> impl Iterator<Item = &Link> {
        self.lists.iter().flat_map(|(_, links)| &links.pending).map(|(_, link)| link)
    }

    pub(super) fn has_room(&self) -> bool {
        self.pending().count() < LINKS_MAX
    }

    /// Whether it may have links that [`Self::write`] does not give.
    pub(super) fn has_more(&self) -> bool {
        self.is_partial || self.lists.iter().any(|(_, links)| !links.parked.is_empty())
    }

    /// Makes one at the best of `sites`, unless one that is as good exists.
    pub(super) fn make(&mut self, keys: &mut Transaction<'_>, sites: &[Site]) -> Result<(), Stop> {
        let better = sites.iter().take_while(|site| self.lists.iter().all(|(it, _)| it != *site));
        if let Some(site) = better.copied().find(|site| can_register(keys, self.tenure, *site)) {
            register(keys, self.tenure, site)?;
            self.lists.insert(0, (site, Links::default()));
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, linked: &[Name]) {
        let linked: Set<_> = linked.iter().collect();
        for (_, Links { pending, parked, .. }) in &mut self.lists {
            for (_, (queue, _)) in pending.extract_if(.., |(_, (_, it))| linked.contains(&it.name))
            {
                self.served.extend((!parked.is_empty()).then(|| slot_of(&queue)));
            }
        }
    }

    /// Parks the links to lost indexes, if there are many.
    pub(super) fn park(&mut self, keys: &mut Transaction<'_>, names: &mut Names) {
        let (tenure, outage) = (self.tenure, keys.outage());
        let is_stuck = |(queue, _): &Link| outage.covers_slot(slot_of(queue));
        if outage.lost().is_empty()
            || self.pending().filter(|link| is_stuck(link)).count() < PARKED_LINKS_MIN
        {
            return;
        }
        for (_, Links { pending, sorts, parked }) in &mut self.lists {
            let mut by_slot = BTreeMap::<usize, Vec<_>>::new();
            for link in pending.extract_if(.., |(_, link)| is_stuck(link)) {
                by_slot.entry(slot_of(&link.1.0)).or_default().push(link);
            }
            let mut by_slot = Vec::from_iter(by_slot);
            by_slot.sort_by_key(|(_, links)| links.len());
            let unparked = by_slot.drain(..by_slot.len().saturating_sub(PARKED_KEYS_MAX));
            pending.extend(unparked.flat_map(|(_, links)| links));
            for (slot, pending) in by_slot {
                let name = sound_name(names, outage, |name| parked_key(tenure, name));
                let earlier = parked.insert(slot, Parked { name, sort: *sorts });
                let parked = earlier.map(|earlier| (slot, earlier)).into_iter().collect();
                write(keys, &parked_key(tenure, name), Some(&Links { pending, sorts: 0, parked }));
                self.served.remove(&slot);
            }
        }
    }

    /// Takes back the latest that were parked for indexes that answer, while there is much room.
    pub(super) fn unpark(&mut self, keys: &mut Transaction<'_>) -> Result<(), Stop> {
        let mut room = (LINKS_MAX / 2).saturating_sub(self.pending().count());
        for (_, Links { pending, parked, .. }) in &mut self.lists {
            let answers = |slot| !keys.outage().covers_slot(slot) || self.served.contains(&slot);
            let due = parked.iter().filter(|(slot, _)| room > 0 && answers(**slot));
            let due = due.map(|(slot, it)| (*slot, parked_key(self.tenure, it.name)));
            let due: Vec<_> =
                due.filter(|(_, key)| keys.can_reach(key)).take(UNPARKED_KEYS_MAX).collect();
            let stored: Vec<_> = due.iter().map(|(_, key)| read::<Links>(keys, key)).collect();
            for ((slot, key), links) in due.into_iter().zip(stored) {
                let links = links?.unwrap_or_default();
                if room > 0 {
                    room = room.saturating_sub(links.pending.len());
                    delete(keys, &key);
                    parked.remove(&slot);
                    parked.extend(links.parked);
                    pending.extend(links.pending);
                }
            }
        }
        Ok(())
    }

    /// Adds what a sort has made, and gives all that are to be linked, by queue.
    pub(super) fn write(
        &mut self,
        keys: &mut Transaction<'_>,
        made: impl Iterator<Item = Link>,
    ) -> Vec<(String, Offer)> {
        let (_, Links { pending, sorts, .. }) = &mut self.lists[0];
        *sorts += 1;
        pending.extend(made.map(|link| (*sorts, link)));
        let mut offers = Vec::new();
        for (site, links) in &mut self.lists {
            write(keys, &site.key(&links_key(self.tenure), &keys.outage().layout), Some(links));
            let mut queues = BTreeMap::<String, Vec<_>>::new();
            for (sort, (queue, pointer)) in links.pending.drain(..) {
                queues.entry(queue).or_default().push((sort, pointer));
            }
            for (queue, chunks) in queues {
                let first = links.parked.get(&slot_of(&queue)).map_or(0, |it| it.sort + 1);
                offers.push((queue, Offer { site: *site, sorts: first..links.sorts + 1, chunks }));
            }
        }
        offers
    }

    /// A registry keeps a value even so, which says that the cluster has used queues.
    pub(super) fn unregister(self, keys: &mut Transaction<'_>) -> Result<(), Stop> {
        let layout = &keys.outage().layout;
        for (site, _) in self.lists {
            let registry = site.key(&registry_key(), layout);
            let mut tenures: Vec<Tenure> = read(keys, &registry)?.unwrap_or_default();
            tenures.retain(|other| *other != self.tenure);
            write(keys, &registry, Some(&tenures));
            delete(keys, &site.key(&links_key(self.tenure), layout));
        }
        Ok(())
    }
}

/// The best site for a list, if any can be reached.
pub(super) fn site_for_list(keys: &Transaction<'_>, tenure: Tenure) -> Option<Site> {
    Site::all().find(|site| can_register(keys, tenure, *site))
}

fn can_register(keys: &Transaction<'_>, tenure: Tenure, site: Site) -> bool {
    let homes = [links_key(tenure), registry_key()];
    homes.iter().all(|home| keys.can_reach(&site.key(home, &keys.outage().layout)))
}

/// Does nothing if the tenure has a list there.
pub(super) fn register(keys: &mut Transaction<'_>, tenure: Tenure, site: Site) -> Result<(), Stop> {
    let [list, registry] =
        [links_key(tenure), registry_key()].map(|home| site.key(&home, &keys.outage().layout));
    if read::<Links>(keys, &list)?.is_none() {
        let mut tenures: Vec<Tenure> = read(keys, &registry)?.unwrap_or_default();
        tenures.push(tenure);
        write(keys, &registry, Some(&tenures));
        write(keys, &list, Some(&Links::default()));
    }
    Ok(())
}
