//! The threads that turn requests into submissions for the engine.
//!
//! This means parsing the arguments and calling the workflow's `keys`, which is
//! user code and may take as long as its limits allow.

use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use leaseflow_engine::Submission;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Transaction};

use crate::driver::Input;
use crate::request::Request;
use crate::sandboxes::Slot;
use crate::shell::Shell;

/// Requests that one thread takes at once. They reach the engine together.
const GROUP_REQUESTS_MAX: usize = 64;
/// A request that has queued this long shows that these threads cannot keep up.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(500);
/// A `keys` that takes this long and gives nothing has run into a limit.
const RUNAWAY_TIME: Duration = Duration::from_millis(50);
/// How long such a workflow then goes without its hint.
const RUNAWAY_BAN: Duration = Duration::from_secs(2);

pub(crate) fn run(shell: &Shell, slot: Slot) {
    let mut hints = Hints { slot, banned_until: HashMap::default() };
    let mut group = Vec::new();
    while shell.intake.take(GROUP_REQUESTS_MAX, &mut group) {
        let mut submissions = Vec::with_capacity(group.len());
        let now = Instant::now();
        for Request { operation, timeout_ms, asker } in group.drain(..) {
            let queued = now.saturating_duration_since(asker.admitted);
            match prepare(operation, timeout_ms, queued, &mut hints) {
                Ok(submission) => submissions.push((submission, asker)),
                Err(answer) => asker.answer(answer, now, &shell.metrics),
            }
        }
        shell.tell_engine(Input::Submissions(submissions));
    }
}

fn prepare(
    operation: Operation,
    timeout_ms: u32,
    queued: Duration,
    hints: &mut Hints,
) -> Result<Submission, Answer> {
    if queued > QUEUE_TIME_MAX {
        let problem = Problem::new(Code::Overloaded, "this worker cannot keep up; slow down");
        return Err(Answer::turned_away(operation.id().is_some(), problem));
    }
    let timeout_ms = timeout_ms.saturating_sub(queued.as_millis() as u32);
    let now_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Submission::new(operation, timeout_ms, now_unix_ms, rand::random(), hints)
        .map_err(Answer::Refused)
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
