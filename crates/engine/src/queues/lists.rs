//! A tenure's list of chunks to link, and the registry that leads the sweeper to it.
//!
//! A tenure has a list at a [site](super::sites) for just as long as the registry at that site names
//! it. It has more than one only if a shard has been lost. A sort moves all that it finds in them to
//! the first.
//!
//! Links to a lost index would fill the list, and so stop the sorting for every queue. They are
//! *parked* in keys of their own, which the list leads to, until no shard is lost.

use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::workflow::Stop;

use super::format::{Link, Links, Names, index_key, links_key, parked_key, registry_key};
use super::index::Name;
use super::sites::{Site, sound_name};
use super::steps::{delete, read, write};
use crate::execute::Transaction;
use crate::ids::Set;

/// With this many chunks not yet linked, sorting waits, and so in the end do workflows.
const LINKS_MAX: usize = if cfg!(test) { 32 } else { 2048 };
/// Until so many are parked, each sort writes them again.
const PARKED_LINKS_MIN: usize = 16;

/// A tenure's lists, as one.
pub(super) struct List {
    tenure: Tenure,
    /// Where those that were read are, in order.
    sites: Vec<Site>,
    links: Links,
    /// Those that are to have this sort's number.
    added: Vec<Link>,
    /// Some site was out of reach.
    is_partial: bool,
}

impl List {
    pub(super) fn read(
        keys: &mut Transaction<'_>,
        tenure: Tenure,
        sites: &[Site],
    ) -> Result<Self, Stop> {
        let (links, added) = Default::default();
        let mut list = Self { tenure, sites: Vec::new(), links, added, is_partial: false };
        let key_at = |site: &Site| (*site, site.key(&links_key(tenure), &keys.outage().layout));
        let (near, far): (Vec<_>, Vec<_>) =
            sites.iter().map(key_at).partition(|(_, key)| keys.can_reach(key));
        list.is_partial = !far.is_empty();
        // All are touched before any stops the run, so that one miss finds them all.
        let stored: Vec<_> = near.iter().map(|(_, key)| read::<Links>(keys, key)).collect();
        for ((site, _), links) in near.into_iter().zip(stored) {
            let Some(Links { pending, sorts, parked }) = links? else { continue };
            list.sites.push(site);
            list.links.pending.extend(pending);
            list.links.parked.extend(parked);
            list.links.sorts = list.links.sorts.max(sorts);
        }
        Ok(list)
    }

    pub(super) fn exists(&self) -> bool {
        !self.sites.is_empty()
    }

    pub(super) fn has_room(&self) -> bool {
        self.links.pending.len() < LINKS_MAX
    }

    /// Whether it may have links that [`Self::write`] does not give.
    pub(super) fn has_more(&self) -> bool {
        self.is_partial || !self.links.parked.is_empty()
    }

    /// Makes one at the best of `sites`, unless one that is as good exists.
    pub(super) fn make(&mut self, keys: &mut Transaction<'_>, sites: &[Site]) -> Result<(), Stop> {
        let better = sites.iter().take_while(|site| !self.sites.contains(site));
        if let Some(site) = better.copied().find(|site| can_register(keys, self.tenure, *site)) {
            register(keys, self.tenure, site)?;
            self.sites.insert(0, site);
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, linked: &[Name]) {
        let linked: Set<_> = linked.iter().collect();
        self.links.pending.retain(|(_, (_, pointer))| !linked.contains(&pointer.name));
    }

    /// Parks the links to lost indexes, if there are many. With none lost, takes some back.
    pub(super) fn park(
        &mut self,
        keys: &mut Transaction<'_>,
        names: &mut Names,
    ) -> Result<(), Stop> {
        let (tenure, outage, Links { pending, parked, .. }) =
            (self.tenure, keys.outage(), &mut self.links);
        let is_stuck = |(_, (queue, _)): &(u64, Link)| outage.covers(&index_key(queue));
        if !outage.lost().is_empty() {
            if pending.iter().filter(|link| is_stuck(link)).count() >= PARKED_LINKS_MIN {
                let name = sound_name(names, outage, |name| parked_key(tenure, name));
                let pending = pending.extract_if(.., |link| is_stuck(link)).collect();
                let links = Links { pending, sorts: 0, parked: mem::replace(parked, vec![name]) };
                write(keys, &parked_key(tenure, name), Some(&links));
            }
        } else if let Some(name) = parked.pop_if(|_| pending.len() < LINKS_MAX / 2) {
            let key = parked_key(tenure, name);
            let links: Links =
                read(keys, &key)?.expect("it goes only with the name that leads to it");
            delete(keys, &key);
            parked.extend(links.parked);
            // Their index may have had later sorts, and would take these for repeats.
            self.added.extend(links.pending.into_iter().map(|(_, link)| link));
        }
        Ok(())
    }

    /// Adds what a sort has made, and gives all that are to be linked. Sorts are numbered by the
    /// time too, since a list that is out of reach may have counted further.
    pub(super) fn write(
        &mut self,
        keys: &mut Transaction<'_>,
        made: impl Iterator<Item = Link>,
        unix_ms: u64,
    ) -> Vec<(u64, Link)> {
        let sort = unix_ms.max(self.links.sorts + 1);
        self.links.sorts = sort;
        self.links.pending.extend(self.added.drain(..).chain(made).map(|link| (sort, link)));
        let (home, empty) = (links_key(self.tenure), Links::default());
        for (place, site) in self.sites.iter().enumerate() {
            let key = site.key(&home, &keys.outage().layout);
            write(keys, &key, Some(if place == 0 { &self.links } else { &empty }));
        }
        mem::take(&mut self.links.pending)
    }

    /// A registry keeps a value even so, which says that the cluster has used queues.
    pub(super) fn unregister(self, keys: &mut Transaction<'_>) -> Result<(), Stop> {
        let layout = &keys.outage().layout;
        for site in self.sites {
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
    Site::all(&keys.outage().layout).find(|site| can_register(keys, tenure, *site))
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
