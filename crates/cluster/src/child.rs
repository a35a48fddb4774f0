//! How a node's process is tied to the one that starts it.
//!
//! Neither kind is in its parent's process group. When a shell exits, the kernel sends `SIGHUP` to
//! each of its jobs' groups that has a paused member, and a test would take that for a crash.

use std::sync::mpsc;
use std::{io, thread};

use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, set_parent_process_death_signal, setsid,
    waitid,
};
use tokio::process::{Child, Command};
use tokio::runtime::Handle;

/// It outlives this process, and its terminal.
pub(crate) fn detached(mut process: Command) -> io::Result<Child> {
    // SAFETY: `setsid` is one system call, which is safe between fork and exec.
    unsafe { process.pre_exec(|| Ok(setsid().map(drop)?)) };
    process.spawn()
}

/// It gets `signal` when this process ends, however that does.
pub(crate) fn dependent(mut process: Command, signal: Signal) -> io::Result<Child> {
    let parent = getpid();
    let end_with_parent = move || {
        set_parent_process_death_signal(Some(signal))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: these are two system calls, which are safe between fork and exec.
    unsafe { process.process_group(0).pre_exec(end_with_parent) };
    let (runtime, (sender, spawned)) = (Handle::current(), mpsc::channel());
    // The signal comes when the thread that forked ends, so that one stays as long as its child.
    thread::Builder::new().name("parent".into()).spawn(move || {
        let child = {
            let _within = runtime.enter();
            process.spawn()
        };
        drop((process, runtime));
        let pid = child.as_ref().ok().and_then(|child| Pid::from_raw(child.id()?.cast_signed()));
        sender.send(child).ok();
        let has_ended = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        if let Some(pid) = pid {
            // It fails if the child has been reaped already.
            retry_on_intr(|| waitid(WaitId::Pid(pid), has_ended)).ok();
        }
    })?;
    spawned.recv().expect("its thread always answers")
}
