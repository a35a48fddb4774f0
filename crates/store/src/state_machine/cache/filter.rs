//! A Bloom filter that keeps all of a key's bits in one word, so a probe waits for memory once.
//!
//! See Putze, Sanders and Singler, "Cache-, hash- and space-efficient Bloom filters" (2007).

/// With this many keys in each word, about 1% of absent keys seem to be present.
const KEYS_PER_WORD_MAX: usize = 5;
/// Making a filter reads all its keys, so each has room for this many times as many. For the same
/// reason, none is this many times smaller than it may be.
const HEADROOM: usize = 8;

pub(super) struct Filter {
    words: Box<[u64]>,
    keys: usize,
    keys_max: usize,
}

impl Filter {
    /// It takes up to half of `slot_bytes` for headroom, and nearly all if its keys need that. Too
    /// few cost only false positives.
    pub(super) fn of(hashes: &[u64], slot_bytes: usize) -> Self {
        let half = (slot_bytes / 2 / size_of::<u64>()).max(1);
        let needed = hashes.len() / KEYS_PER_WORD_MAX;
        let roomy = (needed * HEADROOM).clamp(half.div_ceil(HEADROOM), half);
        let words = roomy.max((needed * 3 / 2).min(half * 7 / 4));
        let keys_max = words * KEYS_PER_WORD_MAX;
        // Written now, so that no claim waits for the pages to be mapped.
        let words = (0..words).map(|_| std::hint::black_box(0)).collect();
        let mut filter = Self { words, keys: 0, keys_max };
        for hash in hashes {
            filter.insert(*hash);
        }
        Self { keys: hashes.len(), ..filter }
    }

    /// Call it once it has all its keys. It is not worth making again until they have doubled.
    pub(super) fn finish(&mut self) {
        self.keys_max = self.keys_max.max(2 * self.keys);
    }

    fn locate(&self, hash: u64) -> (usize, u64) {
        // Some of the high bits choose the slot, and so are the same for all its keys.
        let word =
            ((hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * self.words.len() as u64) >> 32;
        (word as usize, [0, 6, 12, 18].iter().fold(0, |bits, at| bits | 1 << (hash >> at & 63)))
    }

    pub(super) fn word_of(&self, hash: u64) -> &u64 {
        &self.words[self.locate(hash).0]
    }

    pub(super) fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = self.locate(hash);
        self.words[word] & bits == bits
    }

    /// Says whether the key is surely new.
    pub(super) fn insert(&mut self, hash: u64) -> bool {
        let (is_new, (word, bits)) = (!self.may_have(hash), self.locate(hash));
        self.words[word] |= bits;
        self.keys += usize::from(is_new);
        is_new
    }

    /// Whether a new one would do much better, by being larger or by lacking the keys that went.
    pub(super) fn is_full(&self) -> bool {
        self.keys > self.keys_max
    }

    pub(super) fn mark_full(&mut self) {
        self.keys_max = 0;
    }

    pub(super) fn keys(&self) -> usize {
        self.keys
    }

    pub(super) fn size_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_filter_misses_no_key_and_is_seldom_wrong_until_it_is_full() {
        let hash = |number: u32| xxh3_64(&number.to_le_bytes());
        let mut filter = Filter::of(&Vec::from_iter((0..10_000).map(hash)), 1 << 20);
        let last = (10_000..).find(|number| filter.insert(hash(*number)) && filter.is_full());
        assert!((80_000..81_000).contains(&last.unwrap()));
        assert!((0..=last.unwrap()).all(|number| filter.may_have(hash(number))));
        assert!((100_000..200_000).filter(|number| filter.may_have(hash(*number))).count() < 1200);
    }
}
