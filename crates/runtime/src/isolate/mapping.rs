//! Address space whose pages can be protected one by one.
//!
//! Pages cost memory only once they are touched. Everything here but
//! creating and dropping is safe to call from a signal handler.

use std::ops::Range;
use std::{io, ptr};

/// What may be done to a page without a fault.
#[derive(Clone, Copy)]
pub(super) enum Access {
    None = libc::PROT_NONE as isize,
    Read = libc::PROT_READ as isize,
    Write = (libc::PROT_READ | libc::PROT_WRITE) as isize,
}

pub(super) fn page_bytes() -> usize {
    // SAFETY: this only reads a constant of the system.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Whole pages, zeroed and writable at first.
pub(super) struct Mapping {
    pub addresses: Range<usize>,
}

impl Mapping {
    pub(super) fn new(bytes: usize) -> io::Result<Self> {
        let bytes = bytes.next_multiple_of(page_bytes());
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the kernel picks addresses that nothing else uses.
        let start = unsafe { libc::mmap(ptr::null_mut(), bytes, Access::Write as _, flags, -1, 0) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: advice changes no contents. A huge page would make every small heap cost 2 MiB.
        unsafe { libc::madvise(start, bytes, libc::MADV_NOHUGEPAGE) };
        Ok(Self { addresses: start as usize..start as usize + bytes })
    }

    pub(super) fn protect(&self, pages: Range<usize>, access: Access) {
        self.check(&pages);
        // SAFETY: the pages are this mapping's own, and no reference points into them.
        let status = unsafe { libc::mprotect(pages.start as _, pages.len(), access as _) };
        assert_eq!(status, 0, "the process is out of memory mappings; raise vm.max_map_count");
    }

    /// Gives the pages' memory back to the system, and loses what they held.
    pub(super) fn release(&self, pages: Range<usize>) {
        self.check(&pages);
        // SAFETY: as in `protect`.
        unsafe { libc::madvise(pages.start as _, pages.len(), libc::MADV_DONTNEED) };
    }

    fn check(&self, pages: &Range<usize>) {
        assert!(self.addresses.start <= pages.start && pages.end <= self.addresses.end);
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the pages are this mapping's own, and their owner has finished with them.
        unsafe { libc::munmap(self.addresses.start as _, self.addresses.len()) };
    }
}
