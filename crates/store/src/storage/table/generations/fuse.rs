//! A binary fuse filter: 18 bits a key, and wrong for one absent key in 65,536.
//!
//! A key is in the filter if the cells at its three places XOR to its fingerprint. See Graf and
//! Lemire, "Binary fuse filters: fast and smaller than xor filters" (2022).
//!
//! The libraries choose a filter's size and seed themselves, and keep its places private. Here both
//! are part of a stored format, and filters of like size must share them to be interleaved.

use serde::{Deserialize, Serialize};

use crate::scheduling::{give_way, giving_way};

const BUCKET_KEYS: usize = 256;
/// Smaller filters come only in powers of two, since their room matters less than their number.
const FINE_SIZES_KEYS_MIN: usize = 16 << 10;
const SIZES_PER_DOUBLING: usize = 4;
const SEEDS_PER_SIZE: u32 = 4;

/// Filters with the same geometry have the same places for every key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Geometry {
    seed: u32,
    segment_bits: u8,
    /// Those that a key's first place may be in. Its others are in the next two.
    segments: u32,
}

impl Geometry {
    /// By the paper's formulas, for a round number of keys.
    fn with_room_for(keys: usize) -> Self {
        let power = keys.max(64).next_power_of_two();
        let step = if keys < FINE_SIZES_KEYS_MIN { power } else { power / 2 / SIZES_PER_DOUBLING };
        let keys = keys.max(1).next_multiple_of(step) as f64;
        let segment_bits = (keys.log(3.33) + 2.25).min(18.0) as u8;
        let cells = keys * (0.875 + 0.25 * 1e6_f64.log(keys)).max(1.125);
        Self { seed: 0, segment_bits, segments: (cells as u32).div_ceil(1 << segment_bits) - 2 }
    }

    pub(super) fn is_well_formed(self) -> bool {
        self.segment_bits <= 18 && self.segments > 0
    }

    pub(super) fn cells(self) -> usize {
        (self.segments as usize + 2) << self.segment_bits
    }

    /// A key's places and its fingerprint.
    #[inline]
    pub(super) fn probe(self, hash: u64) -> ([usize; 3], u16) {
        self.probe_mixed(self.mix(hash))
    }

    /// The last step of MurmurHash3, which maps no two numbers to one.
    #[inline]
    fn mix(self, hash: u64) -> u64 {
        let mixed = hash.wrapping_add(u64::from(self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mixed = (mixed ^ mixed >> 33).wrapping_mul(0xff51_afd7_ed55_8ccd);
        let mixed = (mixed ^ mixed >> 33).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
        mixed ^ mixed >> 33
    }

    #[inline]
    fn probe_mixed(self, mixed: u64) -> ([usize; 3], u16) {
        let (length, bits) = (1_usize << self.segment_bits, mixed as usize);
        let starts = u64::from(self.segments) << self.segment_bits;
        let first = ((u128::from(mixed) * u128::from(starts)) >> 64) as usize;
        let second = (first + length) ^ (bits >> 18 & (length - 1));
        let third = (first + 2 * length) ^ (bits & (length - 1));
        ([first, second, third], (mixed ^ mixed >> 32) as u16)
    }
}

/// The filter of these keys, some of which may have one hash.
pub(super) fn build(hashes: &[u64]) -> (Geometry, Vec<u16>) {
    let mut geometry = Geometry::with_room_for(hashes.len());
    loop {
        if let Some(cells) = solve(geometry, hashes) {
            return (geometry, cells);
        }
        geometry.seed += 1;
        geometry.segments += u32::from(geometry.seed.is_multiple_of(SEEDS_PER_SIZE));
    }
}

/// A bucket sort, for numbers that are evenly spread. Unlike the library's, it can give way.
fn sorted(numbers: impl ExactSizeIterator<Item = u64> + Clone) -> Vec<u64> {
    let count = numbers.len().div_ceil(BUCKET_KEYS);
    let bucket_of = |number| ((u128::from(number) * count as u128) >> u64::BITS) as usize;
    let (mut ends, mut sorted, mut total) = (vec![0; count], vec![0; numbers.len()], 0);
    giving_way(numbers.clone()).for_each(|number| ends[bucket_of(number)] += 1);
    ends.iter_mut().for_each(|end| (*end, total) = (total, total + *end));
    for number in giving_way(numbers) {
        let end = &mut ends[bucket_of(number)];
        sorted[*end] = number;
        *end += 1;
    }
    let mut start = 0;
    for end in ends {
        sorted[std::mem::replace(&mut start, end)..end].sort_unstable();
        give_way();
    }
    sorted
}

/// Peels off a key that is alone in some cell, again and again, and then sets those cells in reverse.
fn solve(geometry: Geometry, hashes: &[u64]) -> Option<Vec<u16>> {
    // This is the order of their first places too, so the cells are visited almost in turn.
    let mut keys = sorted(hashes.iter().map(|hash| geometry.mix(*hash)));
    keys.dedup();
    let (mut counts, mut sums) = (vec![0_u8; geometry.cells()], vec![0; geometry.cells()]);
    let key_count = keys.len();
    for key in giving_way(keys) {
        for place in geometry.probe_mixed(key).0 {
            counts[place] = counts[place].checked_add(1)?;
            sums[place] ^= key;
        }
    }
    let (mut peeled, mut lone) = (Vec::with_capacity(key_count), Vec::new());
    for start in giving_way(0..geometry.cells()) {
        lone.push(start);
        while let Some(own) = lone.pop() {
            if counts[own] != 1 {
                continue;
            }
            let key = sums[own];
            for place in geometry.probe_mixed(key).0 {
                counts[place] -= 1;
                sums[place] ^= key;
                if counts[place] == 1 && place < start {
                    lone.push(place);
                }
            }
            sums[own] = key;
            peeled.push(own as u32);
        }
    }
    let mut cells = (peeled.len() == key_count).then(|| vec![0; geometry.cells()])?;
    for own in giving_way(peeled.into_iter().rev()).map(|place| place as usize) {
        let (places, fingerprint) = geometry.probe_mixed(sums[own]);
        cells[own] = places.iter().fold(fingerprint, |rest, place| rest ^ cells[*place]);
    }
    Some(cells)
}

#[test]
fn a_filter_of_any_size_misses_no_key_and_is_seldom_wrong() {
    let hash = |number: usize| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
    for count in (0..70).chain([1000, 11_500, 16 << 10, 50_000, 1 << 20]) {
        let (geometry, cells) = build(&Vec::from_iter((0..count).chain(0..count % 4).map(hash)));
        let has = |number: &usize| {
            let ([first, second, third], fingerprint) = geometry.probe(hash(*number));
            cells[first] ^ cells[second] ^ cells[third] == fingerprint
        };
        assert_eq!((0..count).filter(has).count(), count);
        assert!((count..count + 200_000).filter(has).count() < 16);
        assert!(count < 1 << 20 || cells.len() * 16 / count == 18);
    }
}
