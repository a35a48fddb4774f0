//! What is said on a connection between workers, and how long each side waits for it.

use std::time::Duration;

use leaseflow_engine::{Cutoff, Envelope};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::Sequence;
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

pub(super) const FRAME_BYTES_MAX: usize = 256 << 20;
/// A connection that is silent for this long is closed, unless it is shared with a tenure that lasts.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(120);
/// How long the other side has to take a connection, or to say something before it is probed.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// For a greeting or an echo. A worker that is slow would be no faster on another connection.
pub(super) const LATENESS_MAX: Duration = Duration::from_secs(10);

/// The first frame. Its shape is the same in every version. The second is the sender's newest version.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub oldest: ClusterVersion,
    pub cluster_id: String,
    pub sender: String,
}

/// The reply to a [`Hello`]: nothing, or why the sender is not welcome.
pub(super) type Welcome = Result<(), String>;

/// Every later frame from the sender, and from both ends of a shared connection.
#[derive(Serialize, Deserialize)]
pub(super) enum Frame {
    Envelope(Envelope),
    /// Asks for an echo.
    Probe,
    /// Asks for the worker's last sample of itself. Sent on a connection of its own.
    Survey,
    /// Says that a reader waits for this entry to be written back, and asks how far that has got.
    /// Also on a connection of its own.
    HurryWriteBack(Tenure, Sequence),
    /// Asks for a cutoff, or whether all before this one is durable. Also on a connection of its
    /// own.
    CutOff(Tenure, Option<Cutoff>),
    /// Sent with the greeting. Both ends then send frames.
    Share,
    Echo,
    /// A long message or a backlog is arriving.
    Progress,
    /// Asks the worker to send the store its findings of a trial. On a connection of its own, and only
    /// to a worker that speaks [`ClusterVersion::CHECKED_TRIALS`].
    ReportTrial,
}

/// The echo of a connection that is not shared. Also sent unasked, while a long message or a backlog is arriving.
#[derive(Serialize, Deserialize)]
pub(super) struct Echo;
