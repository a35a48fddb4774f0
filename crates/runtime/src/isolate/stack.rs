//! A stack whose overflow can be survived.
//!
//! From high addresses to low: the stack proper, a reserve, and a guard. The
//! first touch of the reserve faults, which is how an overflow is noticed. The
//! reserve is then opened, so that host code in progress can finish.

use std::io;
use std::ops::Range;

use corosensei::stack::StackPointer;

use super::mapping::{Access, Mapping, page_bytes};

/// Far more than a transaction, a logger or the C library needs.
const RESERVE_BYTES: usize = 1 << 20;
/// QuickJS makes frames of up to 3 MiB without probing them, and none may leap the guard.
const GUARD_BYTES: usize = 16 << 20;

pub(crate) struct Stack {
    mapping: Mapping,
}

impl Stack {
    pub(crate) fn new(bytes: usize) -> io::Result<Self> {
        let bytes = bytes.max(page_bytes());
        let stack = Self { mapping: Mapping::new(GUARD_BYTES + RESERVE_BYTES + bytes)? };
        stack.mapping.protect(stack.guard().start..stack.reserve().end, Access::None);
        Ok(stack)
    }

    pub(super) fn guard(&self) -> Range<usize> {
        self.mapping.addresses.start..self.mapping.addresses.start + GUARD_BYTES
    }

    pub(super) fn reserve(&self) -> Range<usize> {
        self.guard().end..self.guard().end + RESERVE_BYTES
    }

    pub(super) fn protect_reserve(&self, access: Access) {
        self.mapping.protect(self.reserve(), access);
    }
}

// SAFETY: both ends are aligned to pages, and the lowest pages are a guard.
unsafe impl corosensei::stack::Stack for &Stack {
    fn base(&self) -> StackPointer {
        StackPointer::new(self.mapping.addresses.end).expect("no mapping is at address zero")
    }

    fn limit(&self) -> StackPointer {
        StackPointer::new(self.mapping.addresses.start).expect("no mapping is at address zero")
    }
}
