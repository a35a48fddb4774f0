//! The two signals that an isolate needs: faults, and ticks of the thread's CPU clock.
//!
//! A fault that is not a guest's goes to whichever handler was there before.
//! Every other signal is kept from a thread while it runs a guest: the kernel would
//! put that handler's frame on the guest's stack, and kill the process if it is full.

use std::cell::{Cell, OnceCell};
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::{io, mem, ptr};

use corosensei::trap::TrapHandlerRegs;

use super::mapping::Mapping;
use super::running::{Fault, Running, TICK_MS};

const TICK_SIGNAL: c_int = libc::SIGVTALRM;
const SIGNAL_STACK_BYTES: usize = 128 << 10;

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

static EARLIER_FAULT_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

thread_local! {
    static THREAD: OnceCell<ThreadSignals> = const { OnceCell::new() };
    static IS_SHIELDED: Cell<bool> = const { Cell::new(false) };
}

/// Makes this thread able to run guests. Only the first call does any work.
pub(super) fn prepare_thread() -> io::Result<()> {
    THREAD.with(|thread| {
        if thread.get().is_none() {
            EARLIER_FAULT_ACTION.get_or_init(|| {
                install(TICK_SIGNAL, on_tick);
                install(libc::SIGSEGV, on_fault)
            });
            let signals = ThreadSignals::start()?;
            thread.get_or_init(|| signals);
        }
        Ok(())
    })
}

/// Leaves other signals to other threads from now on, so that a call needs no system call.
pub(super) fn shield_for_good() {
    if !IS_SHIELDED.replace(true) {
        shield();
    }
}

/// Holds other signals back during `work` only, for a thread that may be the process's only one.
pub(super) fn shield_during<T>(work: impl FnOnce() -> T) -> T {
    let earlier = shield();
    let result = work();
    // SAFETY: the mask is one that this thread had.
    assert_eq!(unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &earlier, ptr::null_mut()) }, 0);
    result
}

/// Lets just the isolate's two signals reach this thread, and gives the mask that it had.
fn shield() -> libc::sigset_t {
    // SAFETY: zeroes are a valid set of signals.
    unsafe {
        let (mut blocked, mut earlier): (libc::sigset_t, libc::sigset_t) = mem::zeroed();
        libc::sigfillset(&mut blocked);
        libc::sigdelset(&mut blocked, TICK_SIGNAL);
        libc::sigdelset(&mut blocked, libc::SIGSEGV);
        assert_eq!(libc::pthread_sigmask(libc::SIG_SETMASK, &blocked, &mut earlier), 0);
        earlier
    }
}

fn install(signal: c_int, handler: Handler) -> libc::sigaction {
    // SAFETY: zeroes are a valid `sigaction`, and both handlers make only system calls.
    unsafe {
        let (mut action, mut earlier): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handler as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        // A tick must not revoke the heap while a fault is opening one of its pages.
        libc::sigaddset(&mut action.sa_mask, TICK_SIGNAL);
        assert_eq!(libc::sigaction(signal, &action, &mut earlier), 0);
        earlier
    }
}

/// A timer that never stops, so that a call needs no system call to start it.
/// It costs an idle thread nothing, since that thread's CPU clock stands still.
struct ThreadSignals {
    timer: libc::timer_t,
    _signal_stack: Mapping,
}

impl ThreadSignals {
    fn start() -> io::Result<Self> {
        let check = |status| if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
        let stack = Mapping::new(SIGNAL_STACK_BYTES)?;
        let (ss_sp, ss_size) = (stack.addresses.start as _, stack.addresses.len());
        let tick = libc::timespec { tv_sec: 0, tv_nsec: i64::from(TICK_MS) * 1_000_000 };
        let schedule = libc::itimerspec { it_interval: tick, it_value: tick };
        // SAFETY: zeroes are valid for these C structures, and `drop` retires the stack.
        unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = TICK_SIGNAL;
            event.sigev_notify_thread_id = libc::gettid();
            let mut timer = ptr::null_mut();
            check(libc::timer_create(libc::CLOCK_THREAD_CPUTIME_ID, &mut event, &mut timer))?;
            let signals = Self { timer, _signal_stack: stack };

            let stack = libc::stack_t { ss_sp, ss_size, ss_flags: 0 };
            check(libc::sigaltstack(&stack, ptr::null_mut()))?;
            check(libc::timer_settime(timer, 0, &schedule, ptr::null_mut()))?;
            Ok(signals)
        }
    }
}

impl Drop for ThreadSignals {
    fn drop(&mut self) {
        let none = libc::stack_t { ss_sp: ptr::null_mut(), ss_size: 0, ss_flags: libc::SS_DISABLE };
        // SAFETY: the timer is this thread's own, and no handler is running on the stack.
        unsafe {
            libc::timer_delete(self.timer);
            libc::sigaltstack(&none, ptr::null_mut());
        }
    }
}

extern "C" fn on_tick(_: c_int, _: *mut libc::siginfo_t, _: *mut c_void) {
    Running::with(Running::tick);
}

extern "C" fn on_fault(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid description of the fault.
    let address = unsafe { (*info).si_addr() } as usize;
    match Running::with(|running| running.fault(address)).flatten() {
        Some(Fault::Retry) => {}
        // SAFETY: the kernel passes the interrupted registers, and loads them on return.
        Some(Fault::Abandon(registers)) => redirect(unsafe { &mut *context.cast() }, registers),
        None => pass_on(signal, info, context),
    }
}

fn pass_on(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    match EARLIER_FAULT_ACTION.get() {
        Some(earlier) if earlier.sa_flags & libc::SA_SIGINFO != 0 => {
            // SAFETY: the flag says that the handler has this signature.
            let handler = unsafe { mem::transmute::<usize, Handler>(earlier.sa_sigaction) };
            handler(signal, info, context);
        }
        // SAFETY: the instruction then faults again, and ends the process in the usual way.
        _ => _ = unsafe { libc::signal(signal, libc::SIG_DFL) },
    }
}

#[cfg(target_arch = "x86_64")]
fn redirect(context: &mut libc::ucontext_t, to: TrapHandlerRegs) {
    use libc::{REG_RBP, REG_RDI, REG_RIP, REG_RSI, REG_RSP};
    let TrapHandlerRegs { rip, rsp, rbp, rdi, rsi } = to;
    let values = [(REG_RIP, rip), (REG_RSP, rsp), (REG_RBP, rbp), (REG_RDI, rdi), (REG_RSI, rsi)];
    for (register, value) in values {
        context.uc_mcontext.gregs[register as usize] = value as i64;
    }
    // A `memmove` may be copying backwards, and all other code expects this flag clear.
    const DIRECTION_FLAG: i64 = 1 << 10;
    context.uc_mcontext.gregs[libc::REG_EFL as usize] &= !DIRECTION_FLAG;
}

#[cfg(target_arch = "aarch64")]
fn redirect(context: &mut libc::ucontext_t, to: TrapHandlerRegs) {
    let TrapHandlerRegs { pc, sp, x0, x1, x29, lr } = to;
    (context.uc_mcontext.pc, context.uc_mcontext.sp) = (pc, sp);
    for (register, value) in [(0, x0), (1, x1), (29, x29), (30, lr)] {
        context.uc_mcontext.regs[register] = value;
    }
}
