//! What is said on a connection between workers, and how long each side waits for it.

use std::time::Duration;

use leaseflow_engine::{Cutoff, Envelope};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Sequence;
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

pub(super) const FRAME_BYTES_MAX: usize = 256 << 20;
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A sender hangs up after one or two of these with nothing to say.
pub(super) const IDLE_MIN: Duration = Duration::from_secs(45);
/// How long the other side has to take a connection, or to echo a probe.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// Once its machine has taken a connection, a worker that is slow would be no faster for another.
pub(super) const GREETING_PATIENCE: Duration = Duration::from_secs(10);

/// The first frame. Its shape is the same in every version. The second is the sender's newest version.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub oldest: ClusterVersion,
    pub cluster_id: String,
    pub sender: String,
}

/// The reply to a [`Hello`]: nothing, or why the sender is not welcome.
pub(super) type Welcome = Result<(), String>;

/// Every later frame from the sender.
#[derive(Serialize, Deserialize)]
pub(super) enum Frame {
    Envelope(Envelope),
    /// Asks for an [`Echo`]. TCP alone takes minutes to give up on a dead path,
    /// and as long to notice that it has healed.
    Probe,
    /// Asks for the worker's last sample of itself. Sent on a connection of its own.
    Survey,
    /// Says that a reader waits for this entry to be written back, and asks how far that has got.
    /// Also on a connection of its own.
    HurryWriteBack(Tenure, Sequence),
    /// Asks for a cutoff, or whether all before this one is durable. Also on a connection of its
    /// own, from [`ClusterVersion::CUTOFFS`] on.
    CutOff(Tenure, Option<Cutoff>),
}

/// Also sent unasked, while a long message or a backlog is arriving.
#[derive(Serialize, Deserialize)]
pub(super) struct Echo;
