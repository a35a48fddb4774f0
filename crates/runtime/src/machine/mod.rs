//! Running a *guest* in a private heap and stack, and stopping it at any point.
//!
//! A guest keeps all its state in the heap, so it can be abandoned without
//! unwinding: rolling the heap back is all the cleaning up there is. To stop
//! one that will not stop, the heap is *revoked*, and the guest's next access
//! to it faults. That holds in the middle of any built-in, however long.
//!
//! So a guest is abandoned only where it touches its heap, calls [`halt`], or
//! leaps the stack's reserve, and never inside `malloc`, a lock or a
//! transaction. In return, Rust code that runs as part of a guest must not own
//! anything outside the heap at those points, since it would never be dropped.
//!
//! Nothing here knows about JavaScript.

#[cfg(not(target_os = "linux"))]
compile_error!("workflows need Linux, for its per-thread CPU timers; build in a container");

mod allocator;
mod heap;
mod mapping;
mod signals;
mod stack;

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, compiler_fence};
use std::{cell::Cell, io, ptr};

use corosensei::trap::{CoroutineTrapHandler, TrapHandlerRegs};
use corosensei::{Coroutine, CoroutineResult, Yielder};

pub(crate) use self::allocator::Allocator;
use self::heap::Heap;
use self::mapping::Access;
pub(crate) use self::stack::Stack;
use crate::limits::{Limit, Limits, MEMORY_BYTES_CEILING};

const NOT_HOLDING: u32 = u32::MAX;

thread_local! {
    static RUNNING: AtomicPtr<Running<'static>> = const { AtomicPtr::new(ptr::null_mut()) };
}

/// A heap and a stack for one guest.
pub(crate) struct Machine {
    heap: Heap,
    stack: Stack,
}

impl Machine {
    pub(crate) fn new(limits: &Limits) -> io::Result<Self> {
        signals::prepare_thread()?;
        Ok(Self {
            heap: Heap::new(
                limits.load_memory_bytes,
                limits.memory_bytes.max(MEMORY_BYTES_CEILING),
            )?,
            stack: Stack::new(limits.stack_bytes)?,
        })
    }

    /// For the guest's use only.
    pub(crate) fn allocator(&self) -> *mut Allocator {
        self.heap.allocator()
    }

    /// Runs the guest for the first time, and keeps what it builds. The machine
    /// is of no further use unless the guest returns.
    pub(crate) fn boot(&mut self, cpu_ms: u32, guest: impl FnOnce()) -> Option<Limit> {
        let passed = signals::shield_during(|| self.enter(cpu_ms, guest));
        if passed.is_none() {
            self.heap.take_snapshot();
        }
        passed
    }

    /// Runs the guest until it returns, halts or passes a limit, then undoes all that it did.
    pub(crate) fn call(&mut self, cpu_ms: u32, guest: impl FnOnce()) -> Option<Limit> {
        signals::shield_for_good();
        let passed = self.enter(cpu_ms, guest);
        self.heap.roll_back();
        passed
    }

    fn enter(&mut self, cpu_ms: u32, guest: impl FnOnce()) -> Option<Limit> {
        signals::prepare_thread().expect("a thread that runs workflows needs a CPU timer");
        let yielder = Cell::new(ptr::null());
        let body = |own_yielder: &Yielder<(), Option<Limit>>, ()| {
            yielder.set(ptr::from_ref(own_yielder));
            guest();
        };
        // SAFETY: the coroutine ends below, before anything that it borrows.
        let mut coroutine = unsafe { Coroutine::with_stack_unchecked(&self.stack, body) };
        let running = Running {
            machine: self,
            yielder: &yielder,
            trap: coroutine.trap_handler(),
            ticks_left: AtomicU32::new(ticks_for(cpu_ms)),
            ticks_held: AtomicU32::new(NOT_HOLDING),
            overflowed: AtomicBool::new(false),
        };
        let result = running.during(|| coroutine.resume(()));
        // SAFETY: a guest's frames own nothing that must be dropped.
        unsafe { coroutine.force_reset() };
        drop(coroutine);

        if let Some(limit) = running.revoked_for() {
            self.heap.reinstate();
            self.stack.protect_reserve(Access::None);
            return Some(limit);
        }
        match result {
            CoroutineResult::Yield(passed) => passed,
            CoroutineResult::Return(()) => None,
        }
    }
}

/// The first tick may come at once, so it does not count.
fn ticks_for(cpu_ms: u32) -> u32 {
    cpu_ms.div_ceil(signals::TICK_MS) + 1
}

/// Abandons the guest that calls this, with the limit that it passed if that is why.
pub(crate) fn halt(passed: Option<Limit>) -> ! {
    // SAFETY: the yielder lives on the guest's stack, which is the one in use.
    Running::with(|running| unsafe { &*running.yielder.get() }.suspend(passed));
    unreachable!("only a guest halts, and it is never resumed");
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
        running.machine.heap.allow_input();
        let input = work();
        running.machine.heap.allow_call(memory_bytes);
        running.set_ticks(ticks);
        input
    };
    Running::with(unmetered).expect("only a guest takes input")
}

/// The call in progress on this thread, as the signal handlers see it.
struct Running<'a> {
    machine: &'a Machine,
    yielder: &'a Cell<*const Yielder<(), Option<Limit>>>,
    trap: CoroutineTrapHandler<()>,
    ticks_left: AtomicU32,
    /// Those that have come during [`meter_unless`].
    ticks_held: AtomicU32,
    overflowed: AtomicBool,
}

/// How to go on from a guest's fault.
enum Fault {
    Retry,
    Abandon(TrapHandlerRegs),
}

impl Running<'_> {
    fn during<T>(&self, work: impl FnOnce() -> T) -> T {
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

    fn with<T>(work: impl FnOnce(&Self) -> T) -> Option<T> {
        // SAFETY: the pointer is set only `during` a borrow of its target, on this thread.
        unsafe { RUNNING.with(|slot| slot.load(Relaxed)).cast::<Self>().as_ref() }.map(work)
    }

    fn revoked_for(&self) -> Option<Limit> {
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
    fn tick(&self) {
        match self.ticks_held.load(Relaxed) {
            NOT_HOLDING => self.spend_tick(),
            held => self.ticks_held.store(held + 1, Relaxed),
        }
    }

    fn spend_tick(&self) {
        if self.revoked_for().is_none() && self.ticks_left.fetch_sub(1, Relaxed) == 1 {
            self.machine.heap.revoke();
        }
    }

    /// Gives nothing if the fault is none of the machine's doing.
    fn fault(&self, address: usize) -> Option<Fault> {
        let Machine { heap, stack } = self.machine;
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
