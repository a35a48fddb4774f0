//! Preparing large requests away from the threads that serve connections.
//!
//! Parsing a megabyte takes as long as thousands of payments do. So such requests take turns on one
//! other thread, whose time is shared fairly, and those that cannot have theirs soon are
//! turned away.

use std::hash::BuildHasher;
use std::ptr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::fast::FixedState;
use leaseflow_engine::Command;
use leaseflow_protocol::request::{Answer, Code, Problem};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::admin::deployments::off_the_runtime;
use crate::clients::connection::Connection;
use crate::clients::fair_queue::FairQueue;
use crate::clients::limits::SMALL_BYTES_MAX;
use crate::clients::responder::Responder;
use crate::driver::intake::Intake;
use crate::shell::Shell;

/// Nor does one wait for more than half of its timeout.
const WAIT_MAX: Duration = Duration::from_secs(4);
const BEHIND: &str = "too many large requests are waiting to be parsed; slow down";

/// Time is shared among clients, then each one's workflows, classes of size, and connections.
type Path = [u64; 4];

/// Each has its reservation, which bounds them.
#[derive(Default)]
pub(crate) struct LargeRequests {
    waiting: Mutex<FairQueue<(Path, Command, Responder)>>,
    filled: Notify,
}

impl LargeRequests {
    /// Gives a small request back, to be prepared at once.
    pub(crate) fn offer(
        &self,
        connection: &Connection,
        command: Command,
        responder: Responder,
    ) -> Option<(Command, Responder)> {
        let bytes = command.size_bytes();
        if bytes <= SMALL_BYTES_MAX {
            return Some((command, responder));
        }
        let workflow = FixedState::default().hash_one(command.call().map(|(name, _)| name));
        let address = ptr::from_ref(connection).addr() as u64;
        let path = [connection.client().0, workflow, bytes.ilog2().into(), address];
        self.waiting.lock().push(&path, (path, command, responder));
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
    let is_hopeless = |(.., responder): &(_, _, Responder)| {
        let wait_max = WAIT_MAX.min(Duration::from_millis(responder.timeout_ms.into()) / 2);
        responder.received.elapsed() > wait_max || responder.is_abandoned()
    };
    let mut waiting = shell.large_requests.waiting.lock();
    let (next, mut hopeless) = (waiting.pop(), Vec::new());
    waiting.remove_if(&is_hopeless, &mut hopeless);
    drop(waiting);
    for (_, command, responder) in hopeless {
        let problem = Problem::new(Code::Overloaded, BEHIND);
        responder.send(Answer::turned_away(command.id().is_some(), problem), None, shell);
    }
    let Some((path, command, mut responder)) = next else { return false };
    let waited_ms = responder.received.elapsed().as_millis() as u32;
    responder.timeout_ms = responder.timeout_ms.saturating_sub(waited_ms);
    let began = Instant::now();
    Intake::new(shell).submit(command, responder);
    shell.large_requests.waiting.lock().charge(&path, began.elapsed());
    true
}
