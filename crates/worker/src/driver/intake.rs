//! Preparing clients' requests for the engine.
//!
//! This means checking the arguments and calling the workflow's `keys`, which is user code.
//! A request that the engine has no room for is refused before either.

use std::mem;
use std::sync::Arc;

use leaseflow_engine::{Command, Submission};
use leaseflow_protocol::expiry::ClockLag;
use leaseflow_protocol::request::{Answer, Operation, Problem};
use leaseflow_protocol::workflow::{Runner, Secret};
use parking_lot::MutexGuard;

use crate::clients::responder::Responder;
use crate::clock::{steady_ms, unix_ms};
use crate::inbox::Input;
use crate::shell::Shell;
use crate::threads::sandboxes::Loaded;

/// Requests that were read together. They reach the engine together, when this is dropped.
pub(crate) struct Intake<'a> {
    shell: &'a Shell,
    sandbox: MutexGuard<'a, Loaded>,
    now_unix_ms: u64,
    steady_ms: u64,
    lag: ClockLag,
    submissions: Vec<(Arc<Submission>, Responder)>,
}

impl<'a> Intake<'a> {
    pub(crate) fn new(shell: &'a Shell) -> Self {
        // In this order, a pause between the two is not taken for a lag.
        let steady_ms = steady_ms();
        Self::dated(shell, unix_ms(), steady_ms)
    }

    /// For requests whose `tx.now` is not this worker's clock, and may be well behind it.
    pub(crate) fn at(shell: &'a Shell, now_unix_ms: u64) -> Self {
        Self::dated(shell, now_unix_ms, steady_ms())
    }

    fn dated(shell: &'a Shell, now_unix_ms: u64, steady_ms: u64) -> Self {
        let lag = shell.queues.clock_lag(now_unix_ms, steady_ms);
        let sandbox = shell.sandboxes.any_shared();
        Self { shell, sandbox, now_unix_ms, steady_ms, lag, submissions: Vec::new() }
    }

    /// The command for the first sending of an id that its client has just made up.
    pub(crate) fn with_new_id(&self, operation: Operation) -> Command {
        Command::from(operation).sparing_lookup(|workflow| self.sandbox.is_query(workflow))
    }

    pub(crate) fn submit(&mut self, command: Command, responder: Responder) {
        let admitted = self.shell.quotas.lock().take(&command);
        let is_timed = responder.timing.is_some() || self.shell.config.slow_ms.is_some() || rand::random::<u8>() < 8;
        let submission = admitted.and_then(|()| {
            prepare(command, responder.timeout_ms, self.now_unix_ms, &mut *self.sandbox)
                .map(|submission| {
                    submission
                        .on_behalf_of(responder.caller.bearer())
                        .timed(is_timed)
                        .lagging(self.lag)
                })
                .map_err(Answer::Refused)
        });
        match submission {
            Ok(submission) => self.submissions.push((submission.into(), responder)),
            Err(answer) => responder.send(answer, None, self.shell),
        }
    }
}

impl Drop for Intake<'_> {
    fn drop(&mut self) {
        if !self.submissions.is_empty() {
            // A tenure may have ended meanwhile, and with it a reading that missed a pause.
            let lag = self.shell.queues.clock_lag(self.now_unix_ms, self.steady_ms);
            if lag != self.lag {
                for (submission, _) in &mut self.submissions {
                    *submission = Submission::clone(submission).lagging(lag).into();
                }
            }
            self.shell.tell_engine(Input::Submissions(mem::take(&mut self.submissions)));
        }
    }
}

/// Draws the request's own seed and secret.
fn prepare(
    command: Command,
    timeout_ms: u32,
    now_unix_ms: u64,
    runner: &mut dyn Runner,
) -> Result<Submission, Problem> {
    let (seed, secret) = (rand::random(), Secret(rand::random()));
    Submission::new(command, timeout_ms, now_unix_ms, seed, secret, runner)
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::Key;
    use leaseflow_protocol::workflow::{Ending, Invocation, Transaction};

    use super::*;

    struct Secrets(Vec<[u8; 16]>);

    impl Runner for Secrets {
        fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
            self.0.push(invocation.secret.0);
            Vec::new()
        }

        fn run(&mut self, _: Invocation<'_>, _: &mut dyn Transaction) -> Ending {
            unreachable!("nothing runs at the intake")
        }
    }

    /// What `crypto` gives cannot show this, since the seed alone makes it differ.
    #[test]
    fn the_same_request_gets_another_secret_each_time() {
        let mut secrets = Secrets(Vec::new());
        for _ in 0..2 {
            let run = Operation::Run { workflow: "draw".into(), arguments: "1".into(), id: None };
            prepare(run.into(), 1000, 0, &mut secrets).unwrap();
        }
        assert_ne!(secrets.0[0], secrets.0[1]);
    }
}
