//! The rows of many generations, in the order of their keys.
//!
//! A listing seeks in every generation for each slot, and then wants rows from few of them. So a seek
//! decompresses only keys, and keeps only one.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::sync::Arc;

use super::block::Block;
use super::generation::Generation;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Direction {
    /// From a key on.
    Forward,
    /// From the last row before a key, down.
    Backward,
}

impl Direction {
    /// `Less` if `one` comes first.
    pub(super) fn order(self, one: &[u8], other: &[u8]) -> Ordering {
        if self == Self::Forward { one.cmp(other) } else { other.cmp(one) }
    }
}

pub(super) struct Merged(BinaryHeap<Box<Reader>>);

impl Merged {
    pub(super) fn of(
        generations: &[Arc<Generation>],
        key: &[u8],
        direction: Direction,
    ) -> io::Result<Self> {
        let readers = generations.iter().map(|it| Reader::seek(it, key, direction));
        readers.filter_map(Result::transpose).collect::<io::Result<_>>().map(Self)
    }

    pub(super) fn next_key(&self) -> Option<&[u8]> {
        self.0.peek().map(|reader| reader.key())
    }

    /// Gives the next key and its row to `take`, if there is one.
    pub(super) fn next<T>(
        &mut self,
        take: impl FnOnce(&[u8], &[u8]) -> T,
    ) -> io::Result<Option<T>> {
        let Some(mut reader) = self.0.peek_mut() else { return Ok(None) };
        if reader.unread_key.is_some() {
            let (number, at) = (reader.number, reader.at);
            reader.read(number, at)?;
        }
        let taken = take(reader.key(), reader.block.row(reader.at));
        if !reader.step()? {
            PeekMut::pop(reader);
        }
        Ok(Some(taken))
    }
}

struct Reader {
    generation: Arc<Generation>,
    direction: Direction,
    /// Of the block that it is in.
    number: usize,
    /// Its row there. Until that is read, `usize::MAX` stands for the last.
    at: usize,
    /// Its key, until the block is read.
    unread_key: Option<Vec<u8>>,
    block: Block,
}

impl Reader {
    fn seek(
        generation: &Arc<Generation>,
        key: &[u8],
        direction: Direction,
    ) -> io::Result<Option<Box<Self>>> {
        let reader = |number, at, key: &[u8]| {
            let (generation, unread_key) = (generation.clone(), Some(key.to_vec()));
            let block = Block::default();
            Ok(Some(Box::new(Self { generation, direction, number, at, unread_key, block })))
        };
        let (first, last) = (generation.first_key(), generation.last_key());
        match direction {
            Direction::Forward if key > last => return Ok(None),
            Direction::Forward if key <= first => return reader(0, 0, first),
            Direction::Backward if key <= first => return Ok(None),
            Direction::Backward if key > last => {
                return reader(generation.block_count() - 1, usize::MAX, last);
            }
            _ => {}
        }
        let mut number = generation.block_for(key);
        // If it is not in that block, it is in the next.
        while number < generation.block_count() {
            let block = generation.block(number, |_| false)?;
            let before = block.place_of(key);
            let (at, next) = match direction {
                Direction::Forward => (before, number + 1),
                Direction::Backward => (before.wrapping_sub(1), number.wrapping_sub(1)),
            };
            if at < block.len() {
                return reader(number, at, block.key(at));
            }
            number = next;
        }
        Err(generation.file.damaged())
    }

    fn key(&self) -> &[u8] {
        self.unread_key.as_deref().unwrap_or_else(|| self.block.key(self.at))
    }

    fn read(&mut self, number: usize, at: usize) -> io::Result<()> {
        self.block = self.generation.block(number, |_| true)?;
        (self.number, self.at, self.unread_key) = (number, at.min(self.block.len() - 1), None);
        Ok(())
    }

    /// Says whether there was another row.
    fn step(&mut self) -> io::Result<bool> {
        match self.direction {
            Direction::Forward if self.at + 1 < self.block.len() => self.at += 1,
            Direction::Forward if self.number + 1 < self.generation.block_count() => {
                self.read(self.number + 1, 0)?;
            }
            Direction::Backward if self.at > 0 => self.at -= 1,
            Direction::Backward if self.number > 0 => self.read(self.number - 1, usize::MAX)?,
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The heap gives its greatest first.
impl Ord for Reader {
    fn cmp(&self, other: &Self) -> Ordering {
        self.direction.order(other.key(), self.key())
    }
}

impl PartialOrd for Reader {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Reader {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Reader {}
