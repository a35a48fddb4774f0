//! The sandboxes of the threads that run user code.
//!
//! A new deployment is loaded elsewhere and then swapped in, so switching holds
//! no thread up, and a failure to load leaves the old code in place.

use std::sync::Arc;

use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Transaction};
use leaseflow_runtime::{Bundle, Console, KeyPatterns, Limits, LoadError, Sandbox};
use parking_lot::Mutex;

/// One thread's sandbox. Its lock is contended only during a switch.
pub(crate) type Slot = Arc<Mutex<Loaded>>;

/// The code that is being served. Before the first deployment there is none.
#[derive(Default)]
pub(crate) struct Loaded(Option<(Sandbox, KeyPatterns)>);

impl Runner for Loaded {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<String> {
        let Some((sandbox, patterns)) = &mut self.0 else { return Vec::new() };
        patterns.keys(invocation, || sandbox.keys(invocation))
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        let Some((sandbox, _)) = &mut self.0 else { return Ending::UnknownWorkflow };
        let ending = sandbox.run(invocation, transaction);
        if let Ending::Finished(Outcome::Aborted { code, message }) = &ending {
            tracing::debug!(target: "workflow", "{} aborted: {code}: {message}", invocation.workflow);
        }
        ending
    }
}

/// Switches every slot to `bundle`, or none, and names its workflows. Blocks.
pub(crate) fn switch(
    slots: &[Slot],
    bundle: &Bundle,
    log_console: bool,
) -> Result<Vec<String>, LoadError> {
    let load = |_| {
        let console: Console = Box::new(|line| tracing::info!(target: "workflow", "{line}"));
        Sandbox::load_with_console(bundle, Limits::default(), log_console.then_some(console))
    };
    let sandboxes = slots.iter().map(load).collect::<Result<Vec<_>, _>>()?;
    let workflows = sandboxes.first().map(Sandbox::workflows).unwrap_or_default();
    for (slot, sandbox) in slots.iter().zip(sandboxes) {
        let _old = slot.lock().0.replace((sandbox, KeyPatterns::new(bundle)));
    }
    Ok(workflows)
}
