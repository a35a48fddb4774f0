//! Sending a deployment's code to a few workers at a time.
//!
//! All of them ask at the same moment. If they shared a slow link, none would have it until the
//! very end, and they would lose so many packets that some would stall, and begin again. In turn,
//! each serves as soon as its own copy has crossed.

use std::io;
use std::pin::pin;
use std::time::Duration;

use leaseflow_protocol::store::{MetaRequest, Request};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::requests::{REASSURE_INTERVAL, WRITE_STALL_MAX};
use crate::codec::decode;
use crate::command::Command;
use crate::net::{Call, Response, Writer};

/// So that one slow worker holds up no other.
const AT_ONCE_MAX: usize = 2;
/// A copy that takes longer goes on, but no longer counts.
const TURN_MAX: Duration = Duration::from_secs(10);
/// Spares decoding any longer call twice.
const FETCH_BYTES_MAX: usize = 16;

pub(super) struct CodeTurns(Semaphore);

impl Default for CodeTurns {
    fn default() -> Self {
        Self(Semaphore::new(AT_ONCE_MAX))
    }
}

pub(super) fn is_fetch(Call { command, .. }: &Call) -> bool {
    command.len() <= FETCH_BYTES_MAX
        && matches!(decode(command), Ok(Command::Serve(Request::Meta(MetaRequest::Code(_)))))
}

impl CodeTurns {
    /// Sends `answer` when its turn comes. Until then its client hears that others are crossing.
    pub(super) async fn send(&self, writer: &mut Writer, answer: &Response) -> io::Result<()> {
        let mut waiting = pin!(self.0.acquire());
        let turn = loop {
            if let Ok(turn) = timeout(REASSURE_INTERVAL, &mut waiting).await {
                break turn;
            }
            writer.push(&Response::Progress);
            writer.flush_steadily(WRITE_STALL_MAX).await?;
        };
        writer.push(answer);
        let mut sending = pin!(writer.flush_steadily(WRITE_STALL_MAX));
        if let Ok(sent) = timeout(TURN_MAX, &mut sending).await {
            return sent;
        }
        drop(turn);
        sending.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use leaseflow_protocol::membership::DeploymentId;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::codec::encode;
    use crate::net::{Connection, Priority};

    /// Each worker takes its copy so long after the first part. Gives when each had that part.
    async fn first_parts(seconds: &[u64]) -> Vec<u64> {
        let (turns, began) = (CodeTurns::default(), Instant::now());
        let fetch = async |&seconds| {
            let (near, far) = tokio::io::duplex(1 << 10);
            let (mut leader, mut worker) = (Connection::over(near), Connection::over(far));
            let receiving = async {
                while worker.reader.next_or_part::<Response>().await.unwrap().is_some() {}
                let first_part = began.elapsed().as_secs();
                sleep(Duration::from_secs(seconds)).await;
                assert!(matches!(worker.reader.next().await, Ok(Response::Answer(_))));
                first_part
            };
            let code = Response::Answer(vec![0; 1 << 20].into());
            tokio::join!(turns.send(&mut leader.writer, &code), receiving).1
        };
        join_all(seconds.iter().map(fetch)).await
    }

    #[tokio::test(start_paused = true)]
    async fn two_copies_cross_at_a_time_and_a_slow_one_holds_up_no_other() {
        assert_eq!(first_parts(&[3; 5]).await, [0, 0, 3, 3, 6]);
        assert_eq!(first_parts(&[8, 1, 1, 1]).await, [0, 0, 1, 2]);
    }

    #[test]
    fn only_a_call_for_code_waits_its_turn() {
        let call = |request| Call {
            priority: Priority::Usual,
            command: encode(&Command::Serve(Request::Meta(request))).into(),
        };
        assert!(is_fetch(&call(MetaRequest::Code(DeploymentId(u64::MAX)))));
        assert!(!is_fetch(&call(MetaRequest::Deployments)));
    }
}
