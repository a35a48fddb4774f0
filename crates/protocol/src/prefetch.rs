//! Asking for memory before it is needed.
//!
//! The engine and the store spend most of their time waiting for lines that are cold, or that another
//! core wrote. They work in batches, so they can ask for a whole batch's lines and wait for them together.
//! This is group prefetching (Chen, Ailamaki, Gibbons and Mowry), and changes nothing but speed.

const LINE_BYTES: usize = 64;
/// The processor finds the rest of a long value by itself.
const BYTES_MAX: usize = 16 << 10;

/// Starts loading `value` into this core's cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    let end = start.wrapping_add(bytes.min(BYTES_MAX));
    let mut line = start.map_addr(|address| address & !(LINE_BYTES - 1));
    while line < end {
        prefetch_line(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}

/// Lines to load later, as once a lock has been let go. They need not still exist by then.
pub struct Lines(Vec<usize>);

impl Default for Lines {
    fn default() -> Self {
        Self(Vec::with_capacity(128))
    }
}

impl Lines {
    /// Notes the lines of so many `bytes` from `start`.
    #[inline]
    pub fn add<T>(&mut self, start: *const T, bytes: usize) {
        let (mut line, end) = (start.addr() - start.addr() % LINE_BYTES, start.addr() + bytes);
        while line < end {
            self.0.push(line);
            line += LINE_BYTES;
        }
    }

    /// Notes the lines of `value`, without reading it.
    #[inline]
    pub fn add_whole<T>(&mut self, value: &T) {
        self.add(value, size_of::<T>());
    }

    /// Starts loading them all, and forgets them.
    #[inline]
    pub fn prefetch(&mut self) {
        self.0.drain(..).for_each(|line| prefetch_line(std::ptr::without_provenance(line)));
    }
}

/// It asks for ownership too, since most of what is read is then changed or freed.
#[inline(always)]
fn prefetch_line(_address: *const u8) {
    // SAFETY: a prefetch never faults, and has no effect that a program can see.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _address, options(nostack, preserves_flags, readonly));
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pstl1keep, [{}]", in(reg) _address, options(nostack, preserves_flags, readonly));
    }
}
