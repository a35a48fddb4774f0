//! A queue's index: a priority queue of pointers to chunks, which spills to other keys.
//!
//! When it has too many pointers of one height, a run of neighbours moves into a *page*, and one
//! pointer of the next height takes their place. A page is due no later than anything in it, and
//! is read back when it comes to the front. So the index grows with the logarithm of the backlog.
//!
//! A pointer is only a hint. One too many, or too early, costs a look at its chunk. But of those to
//! one chunk, only one counts its messages, so the counts add up to the backlog.

use std::ops::Range;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::View;
use serde::{Deserialize, Serialize};

use super::sites::Site;
use crate::ids::{Map, Set};

/// Names a chunk or a page. None is ever used twice.
pub(crate) type Name = u128;

/// Pointers in a page. Tests have small pages, so that short queues spill.
const PAGE_POINTERS: usize = if cfg!(test) { 4 } else { 64 };
/// Pointers of one height in the index.
const HEIGHT_POINTERS_MAX: usize = 3 * PAGE_POINTERS;
/// It takes an index that comes and goes so often in one outage. Then its gauge misses the oldest gap.
const COUNTED_RANGES_MAX: usize = 256;
/// Far longer than the sweeper takes to link what a retired tenure has left.
const RETIRED_MAKER_MS: u64 = 3_600_000;

/// A pointer's place in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Due {
    /// Its time has come, and this is its turn. So no clock can hold back a new event.
    Ready(u64),
    /// In milliseconds, by the queue's clock.
    At(u64),
}

impl Due {
    pub(crate) fn unix_ms(self) -> u64 {
        if let Self::At(unix_ms) = self { unix_ms } else { 0 }
    }

    fn position(self) -> f64 {
        match self {
            Self::Ready(turn) => turn as f64 - (1_u64 << 48) as f64,
            Self::At(unix_ms) => unix_ms as f64,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredPointer", into = "StoredPointer")]
pub(crate) struct Pointer {
    pub(crate) due: Due,
    pub(crate) name: Name,
    /// Zero for a chunk. Otherwise it is a page of pointers that are one lower.
    pub(crate) height: u8,
    /// How many messages it led to when it was made, less any that another pointer counts.
    pub(crate) count: u64,
    /// Which key has the chunk.
    pub(crate) site: Site,
}

/// The site goes above the height in one byte, so that outboxes in backups without it still decode.
type StoredPointer = (Due, Name, u8, u64);

impl From<StoredPointer> for Pointer {
    fn from((due, name, packed, count): StoredPointer) -> Self {
        Self { due, name, height: packed & 0x1f, count, site: Site(packed >> 5) }
    }
}

impl From<Pointer> for StoredPointer {
    fn from(Pointer { due, name, height, count, site }: Pointer) -> Self {
        (due, name, site.0 << 5 | height, count)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    turns: u64,
    /// In order of when they are due, after [`Self::advance`].
    pub pointers: Vec<Pointer>,
    makers: Vec<Maker>,
}

/// What one of a tenure's lists has for an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) site: Site,
    /// Every chunk of these sorts is among `chunks`, or is linked. Earlier ones may be parked.
    pub(crate) sorts: Range<u64>,
    /// Each with the number of its sort.
    pub(crate) chunks: Vec<(u64, Pointer)>,
}

/// A list whose chunks have been linked. Each numbers its own sorts.
#[derive(Debug, Serialize, Deserialize)]
struct Maker {
    tenure: Tenure,
    site: Site,
    /// The sorts whose chunks are counted, in order. There are gaps only while links are parked.
    counted: Vec<Range<u64>>,
    /// When its tenure was first seen to be retired.
    retired_ms: Option<u64>,
}

impl Maker {
    fn count(&mut self, sorts: Range<u64>) {
        self.counted.push(sorts);
        self.counted.sort_by_key(|sorts| sorts.start);
        self.counted.dedup_by(|next, last| {
            let is_joined = next.start <= last.end;
            if is_joined {
                last.end = last.end.max(next.end);
            }
            is_joined
        });
        if self.counted.len() > COUNTED_RANGES_MAX {
            self.counted[0].end = self.counted.remove(1).end;
        }
    }
}

impl Index {
    /// Adds a tenure's new chunks. Those that an earlier try has added may be in pages by now, so
    /// they are known by their sorts. They are linked again even so, but count nothing.
    pub(crate) fn add(&mut self, tenure: Tenure, Offer { site, sorts, chunks }: &Offer) {
        let is_theirs = |it: &Maker| (it.tenure, it.site) == (tenure, *site);
        let place = self.makers.iter().position(is_theirs).unwrap_or_else(|| {
            self.makers.push(Maker { tenure, site: *site, counted: Vec::new(), retired_ms: None });
            self.makers.len() - 1
        });
        let here: Set<_> = self.pointers.iter().map(|pointer| pointer.name).collect();
        let maker = &mut self.makers[place];
        let (repeats, new): (Vec<_>, Vec<_>) = chunks.iter().partition(|(sort, it)| {
            maker.counted.iter().any(|sorts| sorts.contains(sort)) || here.contains(&it.name)
        });
        maker.count(sorts.clone());
        self.update(repeats.into_iter().map(|(_, pointer)| pointer).collect(), &[]);
        self.pointers.extend(new.into_iter().map(|(_, pointer)| pointer));
    }

    /// Replaces the pointers to chunks that have been added. One that is in a page stays there, and
    /// goes on counting its chunk's messages.
    pub(crate) fn update(&mut self, pointers: Vec<Pointer>, emptied: &[Name]) {
        let names = pointers.iter().map(|pointer| pointer.name).chain(emptied.iter().copied());
        let mut counted: Map<Name, u64> = names.map(|name| (name, 0)).collect();
        self.pointers.retain(|old| {
            let count = counted.get_mut(&old.name).filter(|_| old.height == 0);
            count.map(|count| *count += old.count).is_none()
        });
        let recount = |new: Pointer| Pointer { count: new.count.min(counted[&new.name]), ..new };
        self.pointers.extend(pointers.into_iter().map(recount));
    }

    pub(crate) fn forget_retired_makers(&mut self, view: &View, now_ms: u64) {
        self.makers.retain_mut(|maker| {
            !view.is_retired(maker.tenure)
                || now_ms < *maker.retired_ms.get_or_insert(now_ms) + RETIRED_MAKER_MS
        });
    }

    /// Puts whatever is due by `now_ms` at the back of the line of those that are ready.
    pub(crate) fn advance(&mut self, now_ms: u64) {
        self.pointers.sort_by_key(|pointer| pointer.due);
        for pointer in &mut self.pointers {
            if matches!(pointer.due, Due::At(due_ms) if due_ms <= now_ms) {
                self.turns += 1;
                pointer.due = Due::Ready(self.turns);
            }
        }
    }

    /// Takes out the contents of a new page, if one is needed.
    pub(crate) fn spill(&mut self, name: Name) -> Option<Vec<Pointer>> {
        self.pointers.sort_by_key(|pointer| pointer.due);
        let tallest = self.pointers.iter().map(|pointer| pointer.height).max()?;
        let places_at = |height| {
            (0..self.pointers.len()).filter(|at| self.pointers[*at].height == height).collect()
        };
        let places: Vec<usize> =
            (0..=tallest).map(places_at).find(|it: &Vec<_>| it.len() > HEIGHT_POINTERS_MAX)?;
        // A page should be far off for its width, so that by the time that any of it is
        // wanted, most of it is. That sorts timers as the levels of a timing wheel do.
        let position = |place: usize| self.pointers[place].due.position();
        let worth = |run: &&[usize]| {
            let (first, last) = (position(run[0]), position(run[PAGE_POINTERS - 1]));
            (first - position(places[0]) + 1.0) / (last - first + 1.0)
        };
        let runs = places[PAGE_POINTERS..].windows(PAGE_POINTERS);
        let run = runs.max_by(|one, other| worth(one).total_cmp(&worth(other)))?;
        let page: Vec<_> = run.iter().map(|place| self.pointers[*place]).collect();
        for place in run[1..].iter().rev() {
            self.pointers.remove(*place);
        }
        let (height, count) = (page[0].height + 1, page.iter().map(|it| it.count).sum());
        self.pointers[run[0]] = Pointer { name, height, count, site: Site::HOME, ..page[0] };
        Some(page)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// An offer of one chunk from each of `sorts`, which has one message.
    fn offer(tenure: u32, site: u8, sorts: Range<u64>) -> (Tenure, Offer) {
        let name = |sort| Name::from(tenure) << 40 | Name::from(site) << 32 | Name::from(sort);
        let pointer =
            |name| Pointer { due: Due::At(0), name, height: 0, count: 1, site: Site::HOME };
        let chunks = sorts.clone().map(|sort| (sort, pointer(name(sort)))).collect();
        (Tenure(tenure), Offer { site: Site(site), sorts, chunks })
    }

    /// Gives the backlog.
    fn link(index: &mut Index, (tenure, offer): (Tenure, Offer)) -> u64 {
        index.add(tenure, &offer);
        while index.spill(0).is_some() {}
        index.pointers.iter().map(|pointer| pointer.count).sum()
    }

    #[test]
    fn chunks_that_are_linked_again_after_they_have_spilled_count_once() {
        let mut index = Index::default();
        // Another tenure comes between two tries, and the last try is a late copy of the first.
        let tries = [(1, 20, 20), (1, 20, 20), (2, 20, 40), (1, 30, 50), (1, 20, 50)];
        for (tenure, chunks, total) in tries {
            assert_eq!(link(&mut index, offer(tenure, 0, 0..chunks)), total);
        }
    }

    #[test]
    fn a_chunk_that_is_linked_again_under_a_later_number_counts_once() {
        let mut index = Index::default();
        let pointer = Pointer { due: Due::At(0), name: 1, height: 0, count: 3, site: Site::HOME };
        for sort in [1, 2] {
            let (sorts, chunks) = (0..sort + 1, vec![(sort, pointer)]);
            index.add(Tenure(1), &Offer { site: Site::HOME, sorts, chunks });
        }
        assert_eq!(index.pointers, [pointer]);
    }

    #[test]
    fn chunks_that_were_parked_after_they_were_linked_and_had_spilled_count_once() {
        let mut index = Index::default();
        // The first half of what is parked had been linked. Later sorts go ahead of it all.
        for (sorts, total) in [(0..20, 20), (60..80, 40), (40..80, 60), (0..80, 80), (0..20, 80)] {
            assert_eq!(link(&mut index, offer(1, 0, sorts)), total);
        }
        assert_eq!(index.makers[0].counted.len(), 1);
    }

    #[test]
    fn a_chunk_from_a_list_that_was_out_of_reach_counts() {
        let mut index = Index::default();
        assert_eq!(link(&mut index, offer(1, 1, 2..3)), 1);
        assert_eq!(link(&mut index, offer(1, 1, 0..3)), 3);
        assert_eq!(link(&mut index, offer(1, 0, 1..2)), 4);
    }

    #[test]
    fn an_index_remembers_only_so_many_gaps() {
        let mut index = Index::default();
        for sort in (0..4 * COUNTED_RANGES_MAX as u64).step_by(2) {
            assert_eq!(link(&mut index, offer(1, 0, sort..sort + 1)), sort / 2 + 1);
        }
        assert_eq!(index.makers[0].counted.len(), COUNTED_RANGES_MAX);
    }

    #[test]
    fn pointers_come_out_in_order_and_the_index_stays_small() {
        let (mut index, mut pages, mut names) = (Index::default(), BTreeMap::new(), 0..);
        let mut spill = |index: &mut Index, pages: &mut BTreeMap<_, _>| {
            while let Some(name) = names.next()
                && let Some(page) = index.spill(name)
            {
                pages.insert(name, page);
            }
            assert!(index.pointers.len() <= 8 * HEIGHT_POINTERS_MAX);
        };
        let mut dues: Vec<_> =
            (0..20_000_u32).map(|it| Due::At(xxh3_64(&it.to_le_bytes()) >> 40)).collect();
        for due in &dues {
            index.pointers.push(Pointer {
                due: *due,
                name: 0,
                height: 0,
                count: 1,
                site: Site::HOME,
            });
            spill(&mut index, &mut pages);
        }
        assert_eq!(index.pointers.iter().map(|pointer| pointer.count).sum::<u64>(), 20_000);
        let mut taken = Vec::new();
        while !index.pointers.is_empty() {
            match index.pointers.remove(0) {
                Pointer { height: 0, due, .. } => taken.push(due),
                Pointer { name, .. } => index.pointers.extend(pages.remove(&name).unwrap()),
            }
            spill(&mut index, &mut pages);
        }
        dues.sort();
        assert!(taken == dues && pages.is_empty());
    }
}
