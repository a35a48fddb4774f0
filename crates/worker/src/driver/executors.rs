//! Running the parts that the engine gives out, inline or on executor threads.
//!
//! Parts for one executor run one at a time, in the order given. So a part runs inline only
//! when that executor's thread has none, and never waits for the thread to finish. A large
//! part never runs inline, since the CPU limit does not bound it.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use leaseflow_engine::{Executed, Part};

use crate::inbox::Input;
use crate::shell::Shell;
use crate::threads::offload::{Stage, TIME_SLICE};
use crate::threads::tasks::spawn_thread;

pub(crate) struct Executors {
    shell: Arc<Shell>,
    threads: Vec<Executor>,
    /// Given out, and not started. The engine gives out only a few at a time.
    waiting: Vec<Part>,
    /// The executor whose part is running inline. Only a stand-in for the driver sees one.
    inline: Option<usize>,
}

struct Executor {
    /// The thread ends when this is dropped.
    queue: mpsc::Sender<Part>,
    unfinished_parts: usize,
}

impl Executors {
    pub(crate) fn start(shell: &Arc<Shell>) -> io::Result<Self> {
        let start = |index| {
            let (sandboxes, inputs) = (shell.sandboxes.clone(), shell.inputs.clone());
            let offload = shell.offload.clone();
            let (queue, parts) = mpsc::channel::<Part>();
            spawn_thread("executor", move || {
                for part in parts {
                    let executed = offload
                        .measure(Stage::Runs, || part.execute(&mut *sandboxes.of_executor(index)));
                    drop(inputs.send(Input::Executed(index, executed)));
                }
            })?;
            Ok(Executor { queue, unfinished_parts: 0 })
        };
        let threads = (0..shell.config.executors).map(start).collect::<io::Result<_>>()?;
        Ok(Self { shell: shell.clone(), threads, waiting: Vec::new(), inline: None })
    }

    pub(crate) fn push(&mut self, part: Part) {
        self.waiting.push(part);
    }

    fn are_offloaded(&self) -> bool {
        self.inline.is_some() || self.shell.offload.is_on(Stage::Runs)
    }

    /// Whether a further part could run beside those that are out.
    pub(crate) fn are_parallel(&self) -> bool {
        self.are_offloaded() || self.threads.iter().any(|thread| thread.unfinished_parts > 0)
    }

    /// Sends to their threads all the parts that cannot run inline.
    pub(crate) fn dispatch(&mut self) {
        let is_offloaded = self.are_offloaded();
        let threads = self.threads.iter_mut().enumerate();
        for (index, thread) in threads.filter(|(index, _)| self.inline != Some(*index)) {
            let is_slow = |part: &Part| part.executor() == index && part.is_large();
            if is_offloaded || thread.unfinished_parts > 0 || self.waiting.iter().any(is_slow) {
                for part in self.waiting.extract_if(.., |part| part.executor() == index) {
                    thread.unfinished_parts += 1;
                    thread.queue.send(part).expect("a thread that panics stops the process");
                }
            }
        }
    }

    pub(crate) fn handle_finished(&mut self, index: usize) {
        self.threads[index].unfinished_parts -= 1;
    }

    pub(crate) fn has_inline_work(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The next part that [`Self::dispatch`] left, for [`run_inline`].
    pub(crate) fn begin_inline(&mut self) -> Option<Part> {
        self.dispatch();
        let part = self.has_inline_work().then(|| self.waiting.remove(0))?;
        assert_eq!(self.threads[part.executor()].unfinished_parts, 0, "parts run in order");
        self.inline = Some(part.executor());
        Some(part)
    }

    pub(crate) fn end_inline(&mut self) {
        self.inline = None;
    }
}

/// Runs `part` on this thread, for a time slice at most.
pub(crate) fn run_inline(Shell { offload, sandboxes, .. }: &Shell, part: Part) -> Executed {
    let (executor, until) = (part.executor(), Instant::now() + TIME_SLICE);
    let has_time = || Instant::now() < until;
    offload.inline(|| part.execute_while(&mut *sandboxes.of_executor(executor), has_time))
}
