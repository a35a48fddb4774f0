//! Keys and their rows, packed one after another. None has an allocation of its own.
//!
//! It grows by chunks, so adding a row never moves another, and its size is all that it has asked
//! of the allocator.

use leaseflow_protocol::Lines;

/// Before each key come its length and its row's.
const HEADER_BYTES: usize = 8;
const CHUNK_BYTES_MIN: usize = 128;
/// A larger row has a chunk to itself.
const CHUNK_BYTES_MAX: usize = 1 << u16::BITS;
/// How much of a row is prefetched.
const USUAL_ROW_BYTES: usize = 64;
/// However large its rows are, it has chunks enough for this.
pub(crate) const ARENA_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Default)]
pub(crate) struct Arena {
    full: Vec<Box<[u8]>>,
    last: Vec<u8>,
    size_bytes: usize,
}

/// Where a row is: the number of its chunk, and in the low half its offset there.
pub(crate) type Address = u32;

fn header(key_bytes: usize, row: &[u8]) -> [u8; HEADER_BYTES] {
    (key_bytes as u64 | (row.len() as u64) << 32).to_le_bytes()
}

impl Arena {
    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The key is given in two parts.
    pub(crate) fn push(&mut self, [head, tail]: [&[u8]; 2], row: &[u8]) -> Address {
        let bytes = HEADER_BYTES + head.len() + tail.len() + row.len();
        if self.last.capacity() - self.last.len() < bytes {
            let usual_bytes = (self.size_bytes / 8).next_power_of_two();
            let capacity = usual_bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX).max(bytes);
            self.last.resize(self.last.capacity(), 0);
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(capacity)).into());
            self.size_bytes += capacity;
        }
        let chunk = u16::try_from(self.full.len()).expect("an arena is bounded");
        let offset = u16::try_from(self.last.len()).expect("a larger chunk is full");
        self.last.extend_from_slice(&header(head.len() + tail.len(), row));
        self.last.extend_from_slice(head);
        self.last.extend_from_slice(tail);
        self.last.extend_from_slice(row);
        u32::from(chunk) << 16 | u32::from(offset)
    }

    #[inline]
    fn bytes_from(&self, address: Address) -> &[u8] {
        let chunk = self.full.get(address as usize >> 16).map_or(&*self.last, |chunk| chunk);
        &chunk[address as u16 as usize..]
    }

    #[inline]
    pub(crate) fn get(&self, address: Address) -> (&[u8], &[u8]) {
        let (header, rest) =
            self.bytes_from(address).split_first_chunk().expect("every row has a header");
        let header = u64::from_le_bytes(*header);
        let (key, rest) = rest.split_at(header as u32 as usize);
        (key, &rest[..(header >> 32) as usize])
    }

    /// Writes `row` over the one at `address`, unless it is longer. Says whether it did.
    pub(crate) fn overwrite(&mut self, address: Address, row: &[u8]) -> bool {
        let (key, old) = self.get(address);
        let (key_bytes, fits) = (key.len(), row.len() <= old.len());
        if fits {
            let chunk = self.full.get_mut(address as usize >> 16);
            let place = &mut chunk.map_or(&mut *self.last, |it| it)[address as u16 as usize..];
            place[..HEADER_BYTES].copy_from_slice(&header(key_bytes, row));
            place[HEADER_BYTES + key_bytes..][..row.len()].copy_from_slice(row);
        }
        fits
    }

    /// Notes what [`Self::locate`] will read.
    #[inline]
    pub(crate) fn locate_chunk(&self, address: Address, lines: &mut Lines) {
        self.full.get(address as usize >> 16).inspect(|chunk| lines.add_whole(*chunk));
    }

    #[inline]
    pub(crate) fn locate(&self, address: Address, lines: &mut Lines) {
        lines.add(self.bytes_from(address).as_ptr(), USUAL_ROW_BYTES);
    }

    /// Notes where the next rows will go.
    #[inline]
    pub(crate) fn locate_end(&self, lines: &mut Lines) {
        lines.add(self.last.as_ptr_range().end, 2 * USUAL_ROW_BYTES);
    }
}
