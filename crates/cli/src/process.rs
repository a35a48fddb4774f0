//! What holds for the whole process, whichever command it runs.

use std::time::Duration;
use std::{panic, process, thread};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::logging;

/// Twice what a node takes to hand over and stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// A panic is a broken invariant. Going on without the thread that met it could
/// give a wrong answer, whereas the cluster is built to survive a crash.
pub(crate) fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if leaseflow_runtime::handles_panic() {
            return;
        }
        if leaseflow_store_node::handles_panic() {
            // This thread goes on, so it must not wait for standard error.
            return tracing::error!("{panic}");
        }
        logging::finish(|| process::abort());
        report(panic);
        process::abort();
    }));
}

/// The usual soft limit of 1,024 files is too few for a node's connections.
pub(crate) fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

/// Catches Ctrl-C and SIGTERM from now on. The future ends at the first of them.
pub(crate) fn stop_requested() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Ends the process if it outlives Ctrl-C or SIGTERM for long, as when its threads wait for a disk
/// that never answers. To the data that is only a crash.
pub(crate) fn bound_stopping() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let stop = {
        let _within = runtime.enter();
        stop_requested()?
    };
    thread::Builder::new().name("stop-watch".into()).spawn(move || {
        runtime.block_on(stop);
        thread::sleep(STOP_TIMEOUT);
        tracing::error!("not stopped after {STOP_TIMEOUT:?}, so exiting; check the disk");
        logging::finish(|| exit_at_once(true));
        exit_at_once(true);
    })?;
    Ok(())
}

/// `exit` would run RocksDB's destructors, which join its threads.
pub(crate) fn exit_at_once(has_failed: bool) {
    // SAFETY: it takes no pointer.
    unsafe { libc::_exit(has_failed.into()) }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::os::fd::AsRawFd;
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, Output};

    use super::*;

    const CHILD_VARIABLE: &str = "LEASEFLOW_TEST_CHILD";

    /// A hook is for the whole process, so the calling test runs again in one of its own.
    fn with_the_hook(work: impl FnOnce()) -> Output {
        if env::var_os(CHILD_VARIABLE).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            abort_on_panic();
            work();
            process::exit(0);
        }
        let test = thread::current().name().unwrap().to_owned();
        let mut child = Command::new(env::current_exe().unwrap());
        child.args([&test, "--exact", "--nocapture"]).env(CHILD_VARIABLE, "").output().unwrap()
    }

    #[test]
    fn a_panic_on_any_thread_is_reported_and_stops_the_process() {
        let child = with_the_hook(|| drop(thread::spawn(|| panic!("a broken invariant")).join()));
        assert_eq!(child.status.signal(), Some(libc::SIGABRT));
        assert!(String::from_utf8_lossy(&child.stderr).contains("a broken invariant"));
    }

    #[test]
    fn a_panic_stops_a_node_whose_log_is_blocked() {
        let child = with_the_hook(|| {
            let (_unread, pipe) = std::io::pipe().unwrap();
            // SAFETY: it takes no pointer, and both are open.
            unsafe { libc::dup2(pipe.as_raw_fd(), libc::STDERR_FILENO) };
            logging::start("info", None, true).unwrap();
            (0..20_000)
                .for_each(|line| tracing::error!(line, "more than a pipe and the queue hold"));
            panic!("a broken invariant");
        });
        assert_eq!(child.status.signal(), Some(libc::SIGABRT));
    }

    #[test]
    fn a_panic_of_the_compiler_is_let_go_and_a_later_one_is_not() {
        let child = with_the_hook(|| {
            leaseflow_runtime::catching(|| panic!("a bug in oxc")).unwrap_err();
            panic!("a broken invariant");
        });
        let said = String::from_utf8_lossy(&child.stderr);
        assert!(said.contains("a broken invariant") && !said.contains("a bug in oxc"), "{said}");
        assert_eq!(child.status.signal(), Some(libc::SIGABRT));
    }
}
