//! Turning requests into submissions for the engine, on the threads that read them.
//!
//! This means parsing the arguments and calling the workflow's `keys`, which is
//! user code and may take as long as its limits allow. It is never the engine's
//! thread that waits for that, nor the connections to peers and the store.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use leaseflow_engine::{Room, Submission};
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Transaction};
use parking_lot::{Mutex, MutexGuard};

use crate::driver::Input;
use crate::request::Request;
use crate::sandboxes::Slot;
use crate::shell::{Shell, unix_ms};

/// A `keys` that takes this long and gives nothing has run into a limit.
const RUNAWAY_TIME: Duration = Duration::from_millis(50);
/// How long such a workflow then goes without its hint.
const RUNAWAY_BAN: Duration = Duration::from_secs(2);

pub(crate) struct Intake {
    /// One for each thread that reads requests.
    hints: Vec<Mutex<Hints>>,
    pub(crate) room: Mutex<Room>,
}

impl Intake {
    pub(crate) fn new(slots: &[Slot]) -> Self {
        let hints = |slot: &Slot| Hints { slot: slot.clone(), banned_until: HashMap::default() };
        Self { hints: slots.iter().map(hints).map(Mutex::new).collect(), room: Mutex::default() }
    }

    fn hints(&self) -> MutexGuard<'_, Hints> {
        self.hints.iter().find_map(Mutex::try_lock).unwrap_or_else(|| self.hints[0].lock())
    }
}

/// The requests reach the engine together.
pub(crate) fn submit(shell: &Shell, requests: impl ExactSizeIterator<Item = Request>) {
    let mut hints = shell.intake.hints();
    let mut submissions = Vec::with_capacity(requests.len());
    let now_unix_ms = unix_ms();
    for Request { operation, asker } in requests {
        let admitted = shell.intake.room.lock().take(&operation);
        let submission = admitted.and_then(|()| {
            Submission::new(operation, asker.timeout_ms, now_unix_ms, rand::random(), &mut *hints)
                .map_err(Answer::Refused)
        });
        match submission {
            Ok(submission) => submissions.push((submission, asker)),
            Err(answer) => asker.answer(answer, Instant::now(), shell),
        }
    }
    if !submissions.is_empty() {
        shell.breather.handle_read();
        shell.tell_engine(Input::Submissions(submissions));
    }
}

/// Calls `keys`, except that of a workflow where it has just run away. It is
/// only a hint, and every other workflow is waiting behind it.
struct Hints {
    slot: Slot,
    banned_until: HashMap<String, Instant>,
}

impl Runner for Hints {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<String> {
        let start = Instant::now();
        if self.banned_until.get(invocation.workflow).is_some_and(|until| start < *until) {
            return Vec::new();
        }
        let keys = self.slot.lock().keys(invocation);
        if keys.is_empty() && start.elapsed() >= RUNAWAY_TIME {
            tracing::warn!("the `keys` of {} runs away, so it is skipped", invocation.workflow);
            self.banned_until.retain(|_, until| start < *until);
            self.banned_until.insert(invocation.workflow.to_owned(), start + RUNAWAY_BAN);
        }
        keys
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        self.slot.lock().run(invocation, transaction)
    }
}
