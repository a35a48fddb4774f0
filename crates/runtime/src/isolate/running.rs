//! The guest that is running on this thread: the CPU time that it has left, and stopping it.

use std::cell::Cell;
use std::ptr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, compiler_fence};

use corosensei::Yielder;
use corosensei::trap::{CoroutineTrapHandler, TrapHandlerRegs};

use super::heap::Heap;
use super::mapping::Access;
use super::stack::Stack;
use crate::limits::Limit;

/// CPU time between ticks. No kernel checks CPU timers less often than this.
pub(super) const TICK_MS: u32 = 10;
const NOT_HOLDING: u32 = u32::MAX;

thread_local! {
    static RUNNING: AtomicPtr<Running<'static>> = const { AtomicPtr::new(ptr::null_mut()) };
}

/// The first tick may come at once, so it does not count.
fn ticks_for(cpu_ms: u32) -> u32 {
    cpu_ms.div_ceil(TICK_MS) + 1
}

/// Abandons the guest that calls this, with the limit that it passed if that is why.
pub(crate) fn halt(passed: Option<Limit>) -> ! {
    // SAFETY: the yielder lives on the guest's stack, which is the one in use.
    Running::with(|running| unsafe { &*running.yielder.get() }.suspend(passed));
    unreachable!("only a guest halts, and it is never resumed");
}

/// Whether the guest that calls this will be abandoned when it next touches its heap.
pub(crate) fn must_stop() -> bool {
    Running::with(|running| running.revoked_for()).flatten().is_some()
}

/// Gives the guest that calls this one more tick of CPU time, unless it has already run out.
pub(crate) fn allow_tick() {
    let add = |ticks: u32| (ticks > 0).then(|| ticks.saturating_add(1));
    Running::with(|running| running.ticks_left.fetch_update(Relaxed, Relaxed, add));
}

/// Does the host's `work`, and counts its time only afterwards, unless it says that it is exempt.
pub(crate) fn meter_unless<T>(work: impl FnOnce() -> (T, bool)) -> T {
    let held = |running: &Running<'_>| {
        running.ticks_held.store(0, Relaxed);
        compiler_fence(SeqCst);
        let (result, is_exempt) = work();
        compiler_fence(SeqCst);
        // Still holding, so that no signal spends the last tick in the middle of this.
        let ticks = if is_exempt { 0 } else { running.ticks_held.load(Relaxed) };
        (0..ticks).for_each(|_| running.spend_tick());
        compiler_fence(SeqCst);
        running.ticks_held.store(NOT_HOLDING, Relaxed);
        result
    };
    Running::with(held).expect("only a guest is metered")
}

/// Does a call's first `work` within `cpu_ms` of its own, and without counting the memory
/// that it takes. The rest of the call may use `memory_bytes`.
pub(crate) fn take_input<T>(cpu_ms: u32, memory_bytes: usize, work: impl FnOnce() -> T) -> T {
    let unmetered = |running: &Running<'_>| {
        let ticks = running.set_ticks(ticks_for(cpu_ms));
        running.heap.allow_input();
        let input = work();
        running.heap.allow_call(memory_bytes);
        running.set_ticks(ticks);
        input
    };
    Running::with(unmetered).expect("only a guest takes input")
}

/// The call in progress on this thread, as the signal handlers see it.
pub(super) struct Running<'a> {
    heap: &'a Heap,
    stack: &'a Stack,
    yielder: &'a Cell<*const Yielder<(), Option<Limit>>>,
    trap: CoroutineTrapHandler<()>,
    ticks_left: AtomicU32,
    /// Those that have come during [`meter_unless`].
    ticks_held: AtomicU32,
    overflowed: AtomicBool,
}

/// How to go on from a guest's fault.
pub(super) enum Fault {
    Retry,
    Abandon(TrapHandlerRegs),
}

impl<'a> Running<'a> {
    pub(super) fn new(
        heap: &'a Heap,
        stack: &'a Stack,
        yielder: &'a Cell<*const Yielder<(), Option<Limit>>>,
        trap: CoroutineTrapHandler<()>,
        cpu_ms: u32,
    ) -> Self {
        let (ticks_left, ticks_held) = (ticks_for(cpu_ms).into(), NOT_HOLDING.into());
        Self { heap, stack, yielder, trap, ticks_left, ticks_held, overflowed: false.into() }
    }

    pub(super) fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        /// Withdraws the pointer even if `work` panics.
        struct Published;

        impl Drop for Published {
            fn drop(&mut self) {
                RUNNING.with(|slot| slot.store(ptr::null_mut(), Relaxed));
                compiler_fence(SeqCst);
            }
        }

        compiler_fence(SeqCst);
        RUNNING.with(|slot| {
            assert!(slot.load(Relaxed).is_null(), "a guest does not run another");
            slot.store(ptr::from_ref(self).cast_mut().cast(), Relaxed);
        });
        let _published = Published;
        work()
    }

    pub(super) fn with<T>(work: impl FnOnce(&Self) -> T) -> Option<T> {
        // SAFETY: the pointer is set only `during` a borrow of its target, on this thread.
        unsafe { RUNNING.with(|slot| slot.load(Relaxed)).cast::<Self>().as_ref() }.map(work)
    }

    pub(super) fn revoked_for(&self) -> Option<Limit> {
        if self.overflowed.load(Relaxed) {
            return Some(Limit::Stack);
        }
        (self.ticks_left.load(Relaxed) == 0).then_some(Limit::Cpu)
    }

    /// Gives how many were left. A guest that has run out stays so.
    fn set_ticks(&self, ticks: u32) -> u32 {
        let set = |left: u32| (left > 0).then_some(ticks);
        self.ticks_left.fetch_update(Relaxed, Relaxed, set).unwrap_or(0)
    }

    /// Ticks are counted, and the clock never read, so that a clock that leaps
    /// when a virtual machine resumes costs a workflow one tick at most.
    pub(super) fn tick(&self) {
        match self.ticks_held.load(Relaxed) {
            NOT_HOLDING => self.spend_tick(),
            held => self.ticks_held.store(held + 1, Relaxed),
        }
    }

    fn spend_tick(&self) {
        if self.revoked_for().is_none() && self.ticks_left.fetch_sub(1, Relaxed) == 1 {
            self.heap.revoke();
        }
    }

    /// Gives nothing if the fault is none of the isolate's doing.
    pub(super) fn fault(&self, address: usize) -> Option<Fault> {
        let Self { heap, stack, .. } = self;
        if stack.reserve().contains(&address) {
            self.overflowed.store(true, Relaxed);
            stack.protect_reserve(Access::Write);
            heap.revoke();
            return Some(Fault::Retry);
        }
        if stack.guard().contains(&address) {
            self.overflowed.store(true, Relaxed);
        } else if !heap.addresses().contains(&address) {
            return None;
        } else if self.revoked_for().is_none() {
            heap.warm(address);
            return Some(Fault::Retry);
        }
        // SAFETY: only the guest touches these addresses, and its frames may be discarded.
        Some(Fault::Abandon(unsafe { self.trap.setup_trap_handler(|| ()) }))
    }
}
