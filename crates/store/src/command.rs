//! What a group is sent and what it answers: the contract's requests, and the steps of a handover.

use std::collections::BTreeMap;
use std::ops::Range;

use leaseflow_machines::{Records, Resend, SoftReply};
use leaseflow_protocol::AfterImage;
use leaseflow_protocol::compat::decode_as;
use leaseflow_protocol::store::{Listing, RecordRequest, Reply, Request};
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::codec::decode;
use crate::compat::v19;
use crate::consensus::LogId;
use crate::control::desired::DesiredPlacement;
use crate::control::splits::key_range::{KeyPlace, KeyRange};
use crate::fingerprint::Digests;
use crate::membership::{Membership, Nodes};
use crate::shape::{Group, NodeIndex};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Serve(Request),
    Step(SplitStep),
    /// → [`Reply::Done`]
    #[serde(rename = "Replay")]
    Resend(Resend),
    /// From a leader: this voter is back, or has fallen silent and may have no more than these
    /// entries. See `state_machine::attendance`. → [`Reply::Done`]
    Attendance(NodeIndex, Option<Digests>),
    /// From a leader: these members have so much of its log. See `state_machine::backlogs`.
    /// → [`Reply::Done`]
    Confirm(BTreeMap<NodeIndex, LogId>),
}

impl Command {
    /// As the release whose newest version is `version` would, which is `None` for a later command.
    pub(crate) fn decode(bytes: &[u8], version: ClusterVersion) -> Option<Self> {
        match version {
            ClusterVersion::UNVERSIONED => decode_as::<v19::Command, _>(bytes),
            _ => decode(bytes).ok().filter(|command: &Self| command.version() <= version),
        }
    }

    /// The first cluster version that has it.
    pub(crate) fn version(&self) -> ClusterVersion {
        match self {
            Self::Serve(request) => request.version(),
            Self::Step(SplitStep::CreateChildAsOf(..)) => ClusterVersion::HEALING,
            Self::Step(_) | Self::Resend(_) => ClusterVersion::UNVERSIONED,
            Self::Attendance(..) => ClusterVersion::BASE,
            Self::Confirm(_) => ClusterVersion::BACKLOGS,
        }
    }

    pub(crate) fn about_records(&self) -> Option<&RecordRequest> {
        if let Self::Serve(Request::Records(_, request)) = self { Some(request) } else { None }
    }
}

/// Which page `request` is for, if any, and whether it is in reverse.
pub(crate) fn listing_of(request: &RecordRequest) -> Option<(&Listing, bool)> {
    match request {
        RecordRequest::List(listing) => Some((listing, false)),
        RecordRequest::ListReverse(listing) => Some((listing, true)),
        RecordRequest::ListUnexpired { listing, reverse, .. } => Some((listing, *reverse)),
        _ => None,
    }
}

/// One that is out of turn changes nothing, and gets [`Outcome::KeyRange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SplitStep {
    /// Changes nothing. → [`Outcome::KeyRange`]
    Show,
    /// Decides, once and for all, where a child is to be created. → [`Outcome::KeyRange`]
    CreateChild(Group, Nodes),
    /// Finds the end of a page that starts here, and changes nothing. → [`Outcome::Measured`]
    Measure(KeyPlace),
    /// Stops serving these places, and reads the first of them or all. → [`Outcome::Chunk`]
    Release(Range<KeyPlace>),
    /// To the child, which starts serving them. → [`Outcome::KeyRange`]
    Adopt(Box<Chunk>),
    /// Ends the handover to this child. → [`Outcome::KeyRange`]
    Settle(Group),
    /// To a parent that has gone back: its child serves these places already. → [`Outcome::KeyRange`]
    Cede(Range<KeyPlace>),
    /// From now on, creates children only on these nodes. → [`Outcome::KeyRange`]
    #[serde(rename = "Aim")]
    DesiredPlacement(DesiredPlacement),
    /// To a parent that has gone back: it created this child, whatever its desired placement is now. → [`Outcome::KeyRange`]
    RestoreChild(Group, Nodes),
    /// This child has gone back, and is to be handed the copies that were kept. → [`Outcome::KeyRange`]
    Refill(Group),
    /// Every replica of this child has its records, as of this entry of its log. → [`Outcome::KeyRange`]
    DropCopies(Group, LogId),
    /// As `CreateChild`, on any nodes, unless there is a later desired placement than this. → [`Outcome::KeyRange`]
    CreateChildAsOf(Group, Nodes, DesiredPlacement),
}

/// All that a parent knows about some places that it has released.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub places: Range<KeyPlace>,
    pub images: Vec<AfterImage>,
    /// Who is retired, and what has been removed or forgotten.
    pub records: Records,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Reply(Reply),
    /// To a request [for the whole shard](is_for_whole_shard). It holds for this key range only.
    Partial(Reply, Box<KeyRange>),
    /// To a request, this says that not all of it is this group's, and that it must be sent again.
    KeyRange(Box<KeyRange>),
    Measured(KeyPlace),
    Chunk(Box<Chunk>),
}

/// What a node says to a claim, from memory.
#[derive(Debug, Serialize, Deserialize)]
pub enum ClaimOutcome {
    Answered(SoftReply),
    /// Not all of its keys are this group's.
    KeyRange(Box<KeyRange>),
    /// Not all of its keys are this shard's.
    Misrouted,
    /// The node does not lead the group, or some of the keys are about to leave.
    NotNow,
}

/// What a client is sent for each command: an outcome, or why the command made no sense.
pub type Answer = Result<Outcome, String>;

/// Whether every group that serves the shard must be sent `request`.
pub(crate) fn is_for_whole_shard(request: &RecordRequest) -> bool {
    match request {
        RecordRequest::Retire(_)
        | RecordRequest::RetireThrough(_)
        | RecordRequest::BeginLoad
        | RecordRequest::AdvanceLoad(_)
        | RecordRequest::EndLoad { .. }
        | RecordRequest::RetireSlots { .. }
        | RecordRequest::List(_)
        | RecordRequest::ListReverse(_)
        | RecordRequest::ListUnexpired { .. }
        | RecordRequest::ForgetIds { .. }
        | RecordRequest::ForgetExpired { .. } => true,
        RecordRequest::Claim { .. }
        | RecordRequest::WriteBack(_)
        | RecordRequest::Load(_)
        | RecordRequest::Read(_)
        | RecordRequest::Scan { .. } => false,
    }
}

/// The group's committed membership after a step of a move, or why none was taken.
pub(crate) type Stepped = Result<Membership, NoStep>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum NoStep {
    NotYet(String),
    /// The leader knows of a later desired placement than the caller's, or a controller's choice is out of date.
    TakenOver,
}

impl From<std::io::Error> for NoStep {
    fn from(error: std::io::Error) -> Self {
        Self::NotYet(error.to_string())
    }
}
