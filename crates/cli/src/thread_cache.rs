//! A few freed blocks of each size, kept by each thread in front of the allocator.
//!
//! mimalloc goes through a whole page before it uses a block again, so even memory that is needed
//! for a moment has left the core's cache. Here the last block that was freed is the next one used.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// Sizes are rounded up to a multiple of this, and blocks are aligned to it.
const STEP_BYTES: usize = 16;
const CLASSES: usize = 32;
const BLOCKS_MAX: u8 = 16;

pub(crate) struct ThreadCached;

/// A stack for each class, linked through its blocks' first words.
struct Stacks {
    tops: [Cell<*mut u8>; CLASSES],
    depths: [Cell<u8>; CLASSES],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            tops: [const { Cell::new(ptr::null_mut()) }; CLASSES],
            depths: [const { Cell::new(0) }; CLASSES],
        }
    };
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / STEP_BYTES;
    (class < CLASSES && layout.align() <= STEP_BYTES).then_some(class)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * STEP_BYTES, STEP_BYTES).expect("it is small")
}

impl Stacks {
    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        self.depths[class].set(self.depths[class].get().checked_sub(1)?);
        // SAFETY: the stack owns its top block, and `push` has written that word.
        let next = unsafe { self.tops[class].get().cast::<*mut u8>().read() };
        Some(self.tops[class].replace(next))
    }

    /// Says whether there was room.
    ///
    /// # Safety
    /// `block` must be of `class`, and have no other owner.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let depth = self.depths[class].get();
        if depth < BLOCKS_MAX {
            self.depths[class].set(depth + 1);
            // SAFETY: a block of any class has room for a word, and is aligned for one.
            unsafe { block.cast::<*mut u8>().write(self.tops[class].replace(block)) };
        }
        depth < BLOCKS_MAX
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in 0..CLASSES {
            while let Some(block) = self.pop(class) {
                // SAFETY: mimalloc gave it for that layout.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

// SAFETY: every block comes from mimalloc. One whose layout has a class was asked for with that
// class's layout, so it fits any other of the class.
unsafe impl GlobalAlloc for ThreadCached {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let cached = class.and_then(|class| STACKS.try_with(|stacks| stacks.pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the block up, with the layout that it asked for.
        unsafe {
            let keep = |class| STACKS.try_with(|stacks| stacks.push(class, block)) == Ok(true);
            if !class_of(layout).is_some_and(keep) {
                MiMalloc.dealloc(block, rounded(layout));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size makes a layout.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            let old = rounded(layout).align_to(STEP_BYTES).unwrap_or(layout);
            MiMalloc.realloc(block, old, rounded(new).size())
        }
    }
}

fn rounded(layout: Layout) -> Layout {
    class_of(layout).map_or(layout, layout_of)
}
