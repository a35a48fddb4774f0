//! The cells of some filters of one geometry, interleaved and cut down to their low bits.
//!
//! XOR treats each bit alone, so any slice of a [fuse](super::fuse) filter's bits is a filter too. It
//! misses no key, and each bit that it lacks doubles how often it matches an absent one.

use std::ops::Range;

pub(super) const CELL_BITS: usize = u16::BITS as usize;
const WORD_BITS: usize = u64::BITS as usize;

/// For each place, a cell for each column, with no gaps.
pub(super) struct Cells {
    /// With two to spare, so that a word can be read at any bit.
    words: Vec<u64>,
    places: usize,
    columns: usize,
    pub bits: usize,
    /// How many cells are compared at once, and the lowest bit of each.
    lanes: usize,
    lows: u64,
}

impl Cells {
    pub(super) fn new(places: usize, columns: usize, bits: usize) -> Self {
        let (words, lanes) = (places * columns * bits / WORD_BITS + 2, WORD_BITS / bits.max(1));
        let lows = (0..lanes).fold(0, |lows, lane| lows | 1 << (lane * bits));
        Self { words: vec![0; words], places, columns, bits, lanes, lows }
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.places * self.columns * self.bits / 8
    }

    /// Each is set only once.
    #[inline]
    pub(super) fn set(&mut self, place: usize, column: usize, cell: u16) {
        self.put(self.start(place, column), cell.into(), self.bits);
    }

    /// Sets the columns from `first` on to some of `old`'s, which has as many bits.
    pub(super) fn copy(&mut self, first: usize, old: &Self, columns: Range<usize>) {
        let bits = columns.len() * self.bits;
        for place in 0..self.places {
            let (from, to) = (old.start(place, columns.start), self.start(place, first));
            for done in (0..bits).step_by(WORD_BITS) {
                self.put(to + done, old.word(from + done), WORD_BITS.min(bits - done));
            }
        }
    }

    /// The words that hold a place's cells.
    pub(super) fn at(&self, place: usize) -> &[u64] {
        &self.words[self.start(place, 0) / WORD_BITS..=self.start(place + 1, 0) / WORD_BITS]
    }

    /// A bit for each column whose cells at those places XOR to the fingerprint.
    #[inline]
    pub(super) fn matches(&self, (places, fingerprint): ([usize; 3], u16)) -> u64 {
        let Some(top) = self.bits.checked_sub(1) else { return low_bits(self.columns) };
        let (wanted, highs) =
            ((u64::from(fingerprint) & low_bits(self.bits)) * self.lows, self.lows << top);
        let (starts, belows) = (places.map(|place| self.start(place, 0)), highs - self.lows);
        let (mut matches, mut first) = (0, 0);
        while first < self.columns {
            let rest =
                starts.iter().fold(wanted, |rest, at| rest ^ self.word(at + first * self.bits));
            // The sum carries into a cell's highest bit if any of its others is set.
            let mut zeros = !(((rest & belows) + belows) | rest) & highs;
            zeros &= low_bits(self.lanes.min(self.columns - first) * self.bits);
            while zeros != 0 {
                matches |= 1 << (first + zeros.trailing_zeros() as usize / self.bits);
                zeros &= zeros - 1;
            }
            first += self.lanes;
        }
        matches
    }

    #[inline]
    fn start(&self, place: usize, column: usize) -> usize {
        (place * self.columns + column) * self.bits
    }

    #[inline]
    fn word(&self, start: usize) -> u64 {
        let pair = &self.words[start / WORD_BITS..][..2];
        ((u128::from(pair[1]) << WORD_BITS | u128::from(pair[0])) >> (start % WORD_BITS)) as u64
    }

    #[inline]
    fn put(&mut self, start: usize, word: u64, bits: usize) {
        let shifted = u128::from(word & low_bits(bits)) << (start % WORD_BITS);
        let pair = &mut self.words[start / WORD_BITS..][..2];
        pair[0] |= shifted as u64;
        pair[1] |= (shifted >> WORD_BITS) as u64;
    }
}

#[inline]
fn low_bits(count: usize) -> u64 {
    ((1_u128 << count) - 1) as u64
}

#[test]
fn at_every_width_cells_miss_no_key_and_match_only_what_their_low_bits_do() {
    const KEYS: usize = 50;
    let hash = |number: usize| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
    let build =
        |first| (first, super::fuse::build(&Vec::from_iter((first..first + KEYS).map(hash))));
    let (_, (geometry, _)) = build(0);
    let alike = (0..).step_by(KEYS).map(build).filter(|(_, filter)| filter.0 == geometry);
    let filters = Vec::from_iter(alike.map(|(first, (_, cells))| (first, cells)).take(32));
    for (bits, columns) in itertools::iproduct!(0..=CELL_BITS, 1..=filters.len()) {
        let mut whole = Cells::new(geometry.cells(), columns, bits);
        for (column, (_, cells)) in filters[..columns].iter().enumerate() {
            cells.iter().enumerate().for_each(|(place, cell)| whole.set(place, column, *cell));
        }
        let (mut copy, gone) = (Cells::new(geometry.cells(), columns - 1, bits), columns / 3);
        copy.copy(0, &whole, 0..gone);
        copy.copy(gone, &whole, gone + 1..columns);
        let kept = (0..columns).filter(|column| *column != gone).collect();
        for (cells, members) in [(whole, Vec::from_iter(0..columns)), (copy, kept)] {
            for number in 0..filters[columns - 1].0 + 2 * KEYS {
                let probe @ ([a, b, c], fingerprint) = geometry.probe(hash(number));
                let expected = members.iter().rev().fold(0, |matches, member| {
                    let (first, own) = &filters[*member];
                    let is_match =
                        (own[a] ^ own[b] ^ own[c] ^ fingerprint).trailing_zeros() >= bits as u32;
                    assert!(is_match || !(*first..first + KEYS).contains(&number));
                    matches << 1 | u64::from(is_match)
                });
                assert_eq!(cells.matches(probe), expected, "{columns} filters of {bits} bits");
            }
        }
    }
}
