//! All that the loops ask of the worker that they run in.

use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Answer, Code, Problem};
use leaseflow_protocol::store::{Reply, Request};
use serde::de::DeserializeOwned;

use crate::command::Command;
use crate::layers::queues::format::{decode, encode};
use crate::layers::queues::steps::QueueStep;

pub(super) const RETRY_PAUSE_MS: u64 = 50;
/// A step on an index is forwarded, and may be lost on the way. Any other only waits for its keys.
pub(super) const INDEX_TIMEOUT_MS: u32 = 1000;

/// A worker, as its queues see it.
pub trait Host {
    /// The wall clock, in Unix milliseconds. It may be wrong, and may jump.
    fn unix_ms(&self) -> u64;

    /// A monotonic clock, in milliseconds from any start.
    fn steady_ms(&self) -> u64;

    /// Gives the engine these requests, as if they came at `unix_ms`, each with a new random
    /// seed. The answers are in the same order. `timeout_ms` is for them all, and for their `keys`.
    fn perform(
        &self,
        commands: Vec<Command>,
        unix_ms: u64,
        timeout_ms: u32,
    ) -> impl Future<Output = Vec<Answer>>;

    /// Calls the store once. `None` if there is no reply.
    fn call_store(&self, request: Request) -> impl Future<Output = Option<Reply>>;

    /// Waits until `is_over`, which it asks again after each [`Self::wake`], or for `timeout_ms`.
    fn wait(&self, timeout_ms: Option<u64>, is_over: impl Fn() -> bool)
    -> impl Future<Output = ()>;

    /// Says that something has changed.
    fn wake(&self);
}

pub(super) async fn sleep(host: &impl Host, duration_ms: u64) {
    host.wait(Some(duration_ms), || false).await;
}

pub(super) async fn step<T: DeserializeOwned>(
    host: &impl Host,
    step: QueueStep,
    unix_ms: u64,
) -> Result<T, Problem> {
    steps(host, vec![step], unix_ms).await.pop().expect("each request is answered")
}

/// A step that fails may have taken effect, or may yet.
pub(super) async fn steps<T: DeserializeOwned>(
    host: &impl Host,
    steps: Vec<QueueStep>,
    unix_ms: u64,
) -> Vec<Result<T, Problem>> {
    let is_on_index =
        |step: &QueueStep| matches!(step, QueueStep::Relink { .. } | QueueStep::Take { .. });
    let timeout_ms =
        if steps.iter().all(is_on_index) { INDEX_TIMEOUT_MS } else { TIMEOUT_MS_DEFAULT };
    steps_within(host, steps, unix_ms, timeout_ms).await
}

pub(super) async fn steps_within<T: DeserializeOwned>(
    host: &impl Host,
    steps: Vec<QueueStep>,
    unix_ms: u64,
    timeout_ms: u32,
) -> Vec<Result<T, Problem>> {
    if steps.is_empty() {
        return Vec::new();
    }
    let commands = steps.iter().map(|step| Command::Queue(encode(step))).collect();
    let reply = |answer| match answer {
        Answer::Found(Some(reply)) => Ok(decode(&reply)),
        Answer::Refused(problem) | Answer::Unknown(problem) => Err(problem),
        _ => Err(Problem::new(Code::Unavailable, "a queue's step got an answer that does not fit")),
    };
    host.perform(commands, unix_ms, timeout_ms).await.into_iter().map(reply).collect()
}
