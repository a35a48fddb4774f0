//! Preparing large requests away from the threads that serve connections.
//!
//! Parsing a megabyte takes as long as thousands of payments do. So such requests take turns on one
//! other thread, the smallest first, and those that cannot have theirs soon are turned away.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_engine::Command;
use leaseflow_protocol::request::{Answer, Code, Problem};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::admin::deployments::off_the_runtime;
use crate::clients::limits::SMALL_BYTES_MAX;
use crate::clients::responder::Responder;
use crate::driver::intake::Intake;
use crate::shell::Shell;

/// Nor does one wait for more than half of its timeout.
const WAIT_MAX: Duration = Duration::from_secs(4);
const BEHIND: &str = "too many large requests are waiting to be parsed; slow down";

/// Each has its reservation, which bounds them.
#[derive(Default)]
pub(crate) struct LargeRequests {
    /// With their sizes.
    waiting: Mutex<Vec<(usize, Command, Responder)>>,
    filled: Notify,
}

impl LargeRequests {
    /// Gives a small request back, to be prepared at once.
    pub(crate) fn offer(
        &self,
        command: Command,
        responder: Responder,
    ) -> Option<(Command, Responder)> {
        let bytes = command.size_bytes();
        if bytes <= SMALL_BYTES_MAX {
            return Some((command, responder));
        }
        self.waiting.lock().push((bytes, command, responder));
        self.filled.notify_one();
        None
    }
}

pub(crate) async fn keep_preparing(shell: Arc<Shell>) {
    loop {
        while shell.large_requests.waiting.lock().is_empty() {
            shell.large_requests.filled.notified().await;
        }
        let shell = shell.clone();
        off_the_runtime(move || while prepare_one(&shell) && !shell.inputs.is_closed() {}).await;
    }
}

/// Says whether there was one.
fn prepare_one(shell: &Shell) -> bool {
    let is_hopeless = |(.., responder): &mut (_, _, Responder)| {
        let wait_max = WAIT_MAX.min(Duration::from_millis(responder.timeout_ms.into()) / 2);
        responder.received.elapsed() > wait_max || responder.is_abandoned()
    };
    let mut waiting = shell.large_requests.waiting.lock();
    let smallest = (0..waiting.len()).min_by_key(|place| waiting[*place].0);
    let next = smallest.map(|place| waiting.remove(place));
    let hopeless = Vec::from_iter(waiting.extract_if(.., is_hopeless));
    drop(waiting);
    for (_, command, responder) in hopeless {
        let problem = Problem::new(Code::Overloaded, BEHIND);
        responder.send(Answer::turned_away(command.id().is_some(), problem), None, shell);
    }
    let Some((_, command, mut responder)) = next else { return false };
    let waited_ms = responder.received.elapsed().as_millis() as u32;
    responder.timeout_ms = responder.timeout_ms.saturating_sub(waited_ms);
    Intake::new(shell).submit(command, responder);
    true
}
