//! Keys and their rows, packed one after another. None has an allocation of its own.
//!
//! It grows by chunks, so adding a row never moves another, and its size is all that it has asked
//! of the allocator.

/// Before each key come its length and its row's.
const HEADER_BYTES: usize = 8;
const CHUNK_BYTES_MIN: usize = 128;
/// A larger row has a chunk to itself.
const CHUNK_BYTES_MAX: usize = 1 << u16::BITS;
/// However large its rows are, it has chunks enough for this.
pub(crate) const ARENA_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Default)]
pub(crate) struct Arena {
    chunks: Vec<Vec<u8>>,
    size_bytes: usize,
}

/// Where a row is.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    chunk: u16,
    offset: u16,
}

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
        if self.chunks.last().is_none_or(|last| last.capacity() - last.len() < bytes) {
            let usual_bytes = (self.size_bytes / 8).next_power_of_two();
            let capacity = usual_bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX).max(bytes);
            self.chunks.push(Vec::with_capacity(capacity));
            self.size_bytes += capacity;
        }
        let chunk = u16::try_from(self.chunks.len() - 1).expect("an arena is bounded");
        let last = &mut self.chunks[usize::from(chunk)];
        let offset = u16::try_from(last.len()).expect("a larger chunk is full");
        last.extend_from_slice(&header(head.len() + tail.len(), row));
        last.extend_from_slice(head);
        last.extend_from_slice(tail);
        last.extend_from_slice(row);
        Address { chunk, offset }
    }

    pub(crate) fn get(&self, Address { chunk, offset }: Address) -> (&[u8], &[u8]) {
        let bytes = &self.chunks[usize::from(chunk)][offset.into()..];
        let (header, rest) = bytes.split_first_chunk().expect("every row has a header");
        let header = u64::from_le_bytes(*header);
        let (key, rest) = rest.split_at(header as u32 as usize);
        (key, &rest[..(header >> 32) as usize])
    }

    /// Writes `row` over the one at `address`, unless it is longer. Says whether it did.
    pub(crate) fn overwrite(&mut self, address: Address, row: &[u8]) -> bool {
        let (key, old) = self.get(address);
        let (key_bytes, fits) = (key.len(), row.len() <= old.len());
        if fits {
            let place = &mut self.chunks[usize::from(address.chunk)][address.offset.into()..];
            place[..HEADER_BYTES].copy_from_slice(&header(key_bytes, row));
            place[HEADER_BYTES + key_bytes..][..row.len()].copy_from_slice(row);
        }
        fits
    }

    pub(crate) fn prefetch(&self, Address { chunk, offset }: Address) {
        let row = self.chunks[usize::from(chunk)].as_ptr().wrapping_add(offset.into());
        prefetch(row);
        prefetch(row.wrapping_add(63));
    }
}

/// Asks the processor to fetch `place` from memory, and does not wait for it.
pub(crate) fn prefetch<T>(place: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch of any address is harmless, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(place.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) place, options(nostack, readonly));
    }
}
