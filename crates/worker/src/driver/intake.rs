//! Preparing clients' requests for the engine.
//!
//! This means checking the arguments and calling the workflow's `keys`, which is user code.
//! A request that the engine has no room for is refused before either.

use std::mem;

use leaseflow_engine::{Command, Submission};
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::workflow::Secret;
use parking_lot::MutexGuard;

use crate::clients::responder::Responder;
use crate::clock::unix_ms;
use crate::inbox::Input;
use crate::shell::Shell;
use crate::threads::sandboxes::Loaded;

/// Requests that were read together. They reach the engine together, when this is dropped.
pub(crate) struct Intake<'a> {
    shell: &'a Shell,
    sandbox: MutexGuard<'a, Loaded>,
    now_unix_ms: u64,
    submissions: Vec<(Submission, Responder)>,
}

impl<'a> Intake<'a> {
    pub(crate) fn new(shell: &'a Shell) -> Self {
        Self::at(shell, unix_ms())
    }

    pub(crate) fn at(shell: &'a Shell, now_unix_ms: u64) -> Self {
        let sandbox = shell.sandboxes.any_shared();
        Self { shell, sandbox, now_unix_ms, submissions: Vec::new() }
    }

    pub(crate) fn submit(&mut self, command: Command, responder: Responder) {
        let admitted = self.shell.quotas.lock().take(&command);
        let submission = admitted.and_then(|()| {
            let (seed, secret, runner) =
                (rand::random(), Secret(rand::random()), &mut *self.sandbox);
            Submission::new(command, responder.timeout_ms, self.now_unix_ms, seed, secret, runner)
                .map(|submission| submission.on_behalf_of(responder.caller.bearer()))
                .map_err(Answer::Refused)
        });
        match submission {
            Ok(submission) => self.submissions.push((submission, responder)),
            Err(answer) => responder.send(answer, None, self.shell),
        }
    }
}

impl Drop for Intake<'_> {
    fn drop(&mut self) {
        if !self.submissions.is_empty() {
            self.shell.tell_engine(Input::Submissions(mem::take(&mut self.submissions)));
        }
    }
}
