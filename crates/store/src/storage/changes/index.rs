//! A hash table from keys to where they start in some bytes.
//!
//! A library's table would do, but for one thing: it cannot be asked to fetch a key's
//! place from memory ahead of time, and waiting for memory is most of what a buffer costs.
//! This one probes linearly, is never full, and has nothing removed from it.

const SPOTS_MIN: usize = 8;

#[derive(Default)]
pub(super) struct Index {
    /// None, or a power of two.
    spots: Box<[Spot]>,
    len: usize,
}

#[derive(Clone, Copy, Default)]
struct Spot {
    /// Zero if the spot is free.
    mark: u32,
    start: u32,
}

/// Never zero, and with the bits that choose a spot unchanged.
fn mark_of(hash: u32) -> u32 {
    hash | 1 << 31
}

impl Index {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    fn probe(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let count = self.spots.len();
        (0..count).map(move |step| (hash as usize + step) & (count - 1))
    }

    /// Fetches the spot at which a search for `hash` begins.
    pub(super) fn prefetch(&self, hash: u32) {
        self.probe(hash).take(1).for_each(|spot| super::prefetch(&self.spots[spot]));
    }

    pub(super) fn find(&self, hash: u32, is_key_at: impl Fn(u32) -> bool) -> Option<usize> {
        for spot in self.probe(hash) {
            match self.spots[spot] {
                Spot { mark: 0, .. } => break,
                Spot { mark, start } if mark == mark_of(hash) && is_key_at(start) => {
                    return Some(spot);
                }
                Spot { .. } => {}
            }
        }
        None
    }

    pub(super) fn start_at(&self, spot: usize) -> u32 {
        self.spots[spot].start
    }

    pub(super) fn set_start_at(&mut self, spot: usize, start: u32) {
        self.spots[spot].start = start;
    }

    /// Adds a key that it does not have.
    pub(super) fn insert(&mut self, hash: u32, start: u32) {
        if self.len >= self.spots.len() / 8 * 5 {
            let larger = vec![Spot::default(); SPOTS_MIN.max(self.spots.len() * 2)];
            let old = std::mem::replace(&mut self.spots, larger.into());
            old.iter().filter(|spot| spot.mark != 0).for_each(|spot| self.place(*spot));
        }
        self.place(Spot { mark: mark_of(hash), start });
        self.len += 1;
    }

    fn place(&mut self, new: Spot) {
        let free = self.probe(new.mark).find(|spot| self.spots[*spot].mark == 0);
        self.spots[free.expect("an index is never full")] = new;
    }

    pub(super) fn starts(&self) -> impl Iterator<Item = u32> {
        self.spots.iter().filter(|spot| spot.mark != 0).map(|spot| spot.start)
    }

    /// Whether it is much larger than its keys need.
    pub(super) fn is_sparse(&self) -> bool {
        self.len <= self.spots.len() / 8
    }

    pub(super) fn clear(&mut self) {
        self.spots.fill(Spot::default());
        self.len = 0;
    }
}
