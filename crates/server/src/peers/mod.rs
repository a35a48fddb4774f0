//! Connections between workers.
//!
//! Each direction has its own connection, opened by the sender when it first
//! has something to say. A message may be dropped at any time, and is never
//! delivered twice: the engine retries whatever matters. Nothing here blocks
//! the engine, and nothing here is needed for safety.

mod inbound;
mod line;
mod outbound;

use std::time::Duration;

use leaseflow_engine::Envelope;
use serde::{Deserialize, Serialize};

pub(crate) use self::inbound::serve;
pub(crate) use self::line::Line;
pub(crate) use self::outbound::Peers;

/// Rises with any change to the frames here, or to the engine's messages.
const FORMAT_VERSION: u32 = 6;
const FRAME_BYTES_MAX: usize = 256 << 20;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A sender hangs up after one or two of these with nothing to say.
const IDLE_MIN: Duration = Duration::from_secs(45);
/// How long the other side has to take a connection, or to echo a probe.
const PATIENCE: Duration = Duration::from_secs(2);
/// Once its machine has taken a connection, a worker that is slow would be no faster for another.
const GREETING_PATIENCE: Duration = Duration::from_secs(10);

/// The first frame. Its shape is the same in every version.
#[derive(Serialize, Deserialize)]
struct Hello {
    format_version: u32,
    cluster_id: String,
    sender: String,
}

/// The reply to a [`Hello`]: nothing, or why the sender is not welcome.
type Welcome = Result<(), String>;

/// Every later frame from the sender.
#[derive(Serialize, Deserialize)]
enum Frame {
    Envelope(Envelope),
    /// Asks for an [`Echo`]. TCP alone takes minutes to give up on a dead path,
    /// and as long to notice that it has healed.
    Probe,
    /// Asks for the worker's last sample of itself. Sent only on a [`Line`].
    Survey,
}

#[derive(Serialize, Deserialize)]
struct Echo;
