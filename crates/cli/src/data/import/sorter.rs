//! Putting the entries of collections in order, in bounded memory.
//!
//! A batch of entries in no order rewrites a page for each, and one in order fills a few pages. So
//! entries are held until the input ends. What does not fit in memory goes to a temporary file, in
//! sorted runs that are then merged. Entries with one sort key keep their order.

use std::cmp::Ordering;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::mem;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use itertools::{Either, Itertools};
use leaseflow_client::Value;
use leaseflow_protocol::collection::Entry;
use rayon::prelude::*;

const MEMORY_BYTES_MAX: usize = 128 << 20;
/// It also bounds the number of runs, each of which takes a buffer.
const FILE_BYTES_MAX: u64 = 4 << 30;
/// About what a pair takes beside its bytes.
const PAIR_BYTES: usize = 96;

/// A collection's name, and [an entry](Entry::to_import).
pub(super) type Pair = (String, Value);

pub(super) fn order((name, entry): &Pair, (other_name, other): &Pair) -> Ordering {
    let keys = || Entry::sort_key_in_import(entry).cmp(&Entry::sort_key_in_import(other));
    name.cmp(other_name).then_with(keys)
}

pub(super) struct Sorter {
    /// One for each partition.
    piles: Vec<Pile>,
    memory_bytes: usize,
    memory_bytes_max: usize,
    file: Option<Arc<File>>,
    file_bytes: u64,
}

#[derive(Default)]
struct Pile {
    /// Oldest first.
    runs: Vec<Range<u64>>,
    pairs: Vec<Pair>,
    bytes: usize,
}

impl Sorter {
    pub(super) fn new(partitions: usize) -> Self {
        let piles = (0..partitions).map(|_| Pile::default()).collect();
        let memory_bytes_max = MEMORY_BYTES_MAX;
        Self { piles, memory_bytes: 0, memory_bytes_max, file: None, file_bytes: 0 }
    }

    /// Says whether there is room for another. If not, [take](Self::take) them all first.
    #[must_use]
    pub(super) fn push(&mut self, partition: usize, pair: Pair) -> bool {
        let (pile, bytes) = (&mut self.piles[partition], pair.0.len() + pair.1.len() + PAIR_BYTES);
        pile.pairs.push(pair);
        pile.bytes += bytes;
        self.memory_bytes += bytes;
        // A file that cannot be written only makes the import slower.
        self.memory_bytes < self.memory_bytes_max
            || self.file_bytes < FILE_BYTES_MAX && self.spill_largest_pile().is_ok()
    }

    fn spill_largest_pile(&mut self) -> io::Result<()> {
        let pile = self.piles.iter_mut().max_by_key(|it| it.bytes).expect("there is a partition");
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(Arc::new(tempfile::tempfile()?)),
        };
        pile.pairs.par_sort_by(order);
        let (mut writer, start) = (BufWriter::new(&**file), self.file_bytes);
        let mut end = start;
        for field in pile.pairs.iter().flat_map(|(name, entry)| [name.as_bytes(), &entry[..]]) {
            writer.write_all(&(field.len() as u16).to_le_bytes())?;
            writer.write_all(field)?;
            end += (size_of::<u16>() + field.len()) as u64;
        }
        writer.flush()?;
        pile.runs.push(start..end);
        (self.file_bytes, pile.pairs) = (end, Vec::new());
        self.memory_bytes -= mem::take(&mut pile.bytes);
        Ok(())
    }

    /// Each partition's pairs, in order. It is left empty.
    pub(super) fn take(&mut self) -> Vec<impl Iterator<Item = io::Result<Pair>> + use<>> {
        let file = self.file.take();
        (self.memory_bytes, self.file_bytes) = (0, 0);
        let merged = |pile: &mut Pile| {
            let Pile { runs, mut pairs, .. } = mem::take(pile);
            pairs.par_sort_by(order);
            let read = |range| Run { file: file.clone().expect("runs are in the file"), range };
            let runs = runs.into_iter().map(|range| Either::Left(read(range).pairs()));
            let runs = runs.chain([Either::Right(pairs.into_iter().map(Ok))]).enumerate();
            let runs = runs.map(|(age, run)| run.map(move |pair| (pair, age)));
            runs.kmerge_by(comes_first).map(|(pair, _)| pair)
        };
        self.piles.iter_mut().map(merged).collect()
    }
}

fn comes_first(one: &(io::Result<Pair>, usize), other: &(io::Result<Pair>, usize)) -> bool {
    match (one, other) {
        ((Ok(one), age), (Ok(other), other_age)) => {
            order(one, other).then(age.cmp(other_age)).is_lt()
        }
        _ => one.0.is_err(),
    }
}

/// What is left to read of one.
struct Run {
    file: Arc<File>,
    range: Range<u64>,
}

impl Read for Run {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = (self.range.end - self.range.start).min(buffer.len() as u64);
        self.file.read_exact_at(&mut buffer[..bytes as usize], self.range.start)?;
        self.range.start += bytes;
        Ok(bytes as usize)
    }
}

impl Run {
    fn pairs(self) -> impl Iterator<Item = io::Result<Pair>> {
        let mut reader = BufReader::new(self);
        let mut next = move || {
            if reader.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let name = String::from_utf8(field(&mut reader)?).map_err(io::Error::other)?;
            Ok(Some((name, field(&mut reader)?.into())))
        };
        std::iter::from_fn(move || next().transpose())
    }
}

fn field(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; size_of::<u16>()];
    reader.read_exact(&mut length)?;
    let mut field = vec![0; u16::from_le_bytes(length).into()];
    reader.read_exact(&mut field).map(|()| field)
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::collection::SortKey;

    use super::*;

    #[test]
    fn entries_come_in_order_through_the_file_and_equal_ones_as_they_were_given() {
        let mut sorter = Sorter { memory_bytes_max: 10_000, ..Sorter::new(2) };
        for _pass in 0..2 {
            let mut expected = [Vec::new(), Vec::new()];
            for line in 0..5000_usize {
                let (collection, number) = (line % 3, line * 7919 % 400);
                let key = SortKey::parse(format!("[{number}]").as_bytes()).unwrap();
                let entry = Entry::new(key, line.to_string().into_bytes().into()).unwrap();
                let pair = (format!("ledger:{collection}"), entry.to_import());
                expected[collection % 2].push(((collection, number, line), pair.clone()));
                assert!(sorter.push(collection % 2, pair));
            }
            assert!(sorter.piles.iter().all(|pile| pile.runs.len() > 10));
            for (sorted, mut expected) in sorter.take().into_iter().zip(expected) {
                expected.sort_by_key(|(place, _)| *place);
                assert!(sorted.map(Result::unwrap).eq(expected.into_iter().map(|(_, pair)| pair)));
            }
        }
    }
}
