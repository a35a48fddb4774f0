//! Each request that a store takes, and the reply that it gives.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{Incarnation, Shard, Succession, Traces, bounded};
use crate::access::{TokenHash, TokenList};
use crate::admin::KeyPage;
use crate::archive::{ArchiveRequest, Progress, Uploaded};
use crate::limits::KEY_BYTES_MAX;
use crate::load::Load;
use crate::membership::{
    Changes, Deployment, DeploymentId, Heartbeat, Note, Profile, Renewal, SnapshotStatus, View,
};
use crate::request::Problem;
use crate::standby::StandbyRequest;
use crate::trial::{TrialRequest, TrialStatus};
use crate::version::ClusterVersion;
use crate::{AfterImage, FencingToken, IdWindow, Key, PackedImages, Record, Space, Tenure, Value};

/// A request, and the shard that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To the meta shard.
    Meta(MetaRequest),
    /// To whichever shard has this tenure's journal.
    Journal(Tenure, JournalRequest),
    /// To one record shard, which must own every key named.
    Records(Shard, RecordRequest),
}

/// A request about tenures, deployments or access tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetaRequest {
    /// Begins a tenure, and gives up on any other at its address. → [`Reply::Begun`], or
    /// [`Reply::Refused`] if the worker does not speak the cluster's version
    Begin {
        /// The worker.
        profile: Profile,
        /// Drawn at random. A repeat gets the same tenure while that is a member, and renews it.
        nonce: u64,
    },
    /// Keeps a tenure live, unless it has been expired. → [`Reply::Changes`]
    /// if the view has changed, otherwise [`Reply::Done`]
    Renew(Renewal),
    /// Gives up on a tenure at its own wish. → [`Reply::Done`]
    Resign(Tenure),
    /// Drops a tenure that every record shard has retired. → [`Reply::Done`]
    Retire(Tenure),
    /// → [`Reply::View`]
    View,
    /// Stores code, and makes it current. → [`Reply::Deployed`]
    Deploy {
        /// Opaque to the store.
        code: Value,
        /// Drawn at random. A repeat gets the same id, and changes nothing.
        nonce: u64,
        /// Who deployed it, and why.
        note: Note,
        /// For a compare-and-set: if another is current, nothing changes. → [`Reply::Done`]
        replaces: Option<DeploymentId>,
        /// The token that asked. If it is off the list, nothing changes. → [`Reply::Revoked`]
        #[serde(default)]
        by: Option<TokenHash>,
    },
    /// → [`Reply::Code`]
    Code(DeploymentId),
    /// → [`Reply::Deployments`]
    Deployments,
    /// Opens a snapshot unless one is open, and keeps it so for a few seconds. →
    /// [`Reply::Snapshot`]
    HoldSnapshot {
        /// Drawn at random, to name the reader.
        nonce: u64,
        /// It is not reading just now, so the next to ask may end its snapshot.
        is_stalled: bool,
    },
    /// Ends the reader's snapshot, if that is open. → [`Reply::Done`]
    EndSnapshot {
        /// The one that it was held with.
        nonce: u64,
    },
    /// Sets the window's length, and raises its horizon to the one given. → [`Reply::View`]
    SetIdWindow {
        /// The new setting.
        window: IdWindow,
        /// Of a view that the caller has seen. If the window was set since, nothing changes.
        revision: u64,
        /// The token that asked. If it is off the list, nothing changes. → [`Reply::Revoked`]
        #[serde(default)]
        by: Option<TokenHash>,
    },
    /// → [`Reply::Tokens`], or [`Reply::Done`] if they have not changed
    Tokens {
        /// The revision that the caller already has.
        known: Option<u64>,
    },
    /// Makes this list the next revision, in a new view, unless its own is no longer the latest.
    /// → [`Reply::Tokens`], replaced or not
    ReplaceTokens(TokenList),
    /// Asks who has yet to hear of the view with this revision. → [`Reply::Behind`]
    Heard(u64),
    /// From a record group that can grant nothing until these tenures have replayed their
    /// grants, or are retired. Gives up on those that are too slow. → [`Reply::Retired`]
    Await {
        /// Which.
        tenures: Vec<Tenure>,
        /// Since the last of the others replayed. Zero if most of the group's tenures are awaited,
        /// since the fault is then probably the group's.
        waited_ms: u64,
    },
    /// → [`Reply::Clock`]
    Clock,
    /// → [`Reply::Succession`]
    Succession,
    /// Unless this is the incarnation already, gives up on every tenure, and begins no more until
    /// the succession is complete. → [`Reply::Done`]
    BeginSuccession {
        /// The caller's.
        incarnation: Incarnation,
        /// Those in all the other shards.
        traces: Traces,
    },
    /// Says that every shard has retired the earlier tenures. → [`Reply::Done`]
    CompleteSuccession(Succession),
    /// Shuts out, for good, workers that speak only earlier versions. → [`Reply::Done`], or
    /// [`Reply::Refused`] while any is a member
    RaiseVersionFloor {
        /// The first version that is still let in.
        floor: ClusterVersion,
        /// The token that asked. If it is off the list, nothing changes. → [`Reply::Revoked`]
        by: Option<TokenHash>,
    },
    /// As [`Self::Renew`]. Only [`Self::shortened`] makes one.
    Heartbeat(Heartbeat),
    /// Moves [the expiry horizon](crate::membership::View::expired_before_ms) on. → [`Reply::View`]
    AdvanceExpiry {
        /// By the caller's clock.
        now_ms: u64,
    },
    /// Has workers refuse writes for the next few seconds. → [`Reply::Done`]
    ReportFull {
        /// The store node whose disk is nearly full.
        node: String,
    },
    /// About the archive.
    Archive(ArchiveRequest),
    /// Makes this the load, if its revision is the next. It closes no cluster whose archive is on.
    /// → [`Reply::Done`]
    ReplaceLoad {
        /// As it is to be.
        load: Box<Load>,
        /// No tenure that begins from now on has a number up to this.
        tenures: u32,
        /// The token that asked. If it is off the list, nothing changes. → [`Reply::Revoked`]
        by: Option<TokenHash>,
    },
    /// As [`Self::Begin`], for a worker that is nearer to some journal shards than to others.
    BeginAmong(Profile, u64, super::Numbers),
    /// Clears [the view's flag](crate::membership::View::has_unchecked_queues). → [`Reply::Done`]
    NoteQueuesChecked,
    /// Clears [another](crate::membership::View::has_quoted_ids). → [`Reply::Done`]
    NoteNoQuotedIds,
    /// Gives a tenure's own time, in Unix milliseconds, and asks for the others. → [`Reply::Clocks`]
    ///
    /// After its time, a tenure gives the most that its worker has read of the clock of leases.
    Clocks(Option<(Tenure, u64, u64)>),
    /// Sets [a flag](crate::membership::View::is_reserve_spent) for a few seconds. → [`Reply::Done`]
    ReportReserveSpent,
    /// As [`Self::Clocks`], from a worker that can also take [`Reply::LoneClock`].
    Testify(Option<(Tenure, u64, u64)>, super::Basis),
    /// As [`Self::NoteQueuesChecked`], if the cluster is still as it was checked. → [`Reply::Done`]
    NoteQueuesCheckedAt(crate::membership::Checked),
    /// The same for [`Self::NoteNoQuotedIds`].
    NoteNoQuotedIdsAt(crate::membership::Checked),
    /// From a record group that awaits tenures, and hears no store node of this zone. Gives up on
    /// the zone's tenures if they are silent too, and the other zones' are not. → [`Reply::Done`]
    ReportSilentZone(String),
    /// About the trial.
    Trial(Box<TrialRequest>),
    /// As [`Self::Testify`], from a worker on this machine.
    TestifyOn(super::MachineId, Option<(Tenure, u64, u64)>, super::Basis),
}

impl Request {
    /// The first cluster version that has this request.
    pub fn version(&self) -> ClusterVersion {
        match self {
            Self::Meta(request) => request.version(),
            Self::Records(
                _,
                RecordRequest::ForgetExpired { .. } | RecordRequest::ListUnexpired { .. },
            ) => ClusterVersion::EXPIRY,
            Self::Records(
                _,
                RecordRequest::BeginLoad
                | RecordRequest::AdvanceLoad(_)
                | RecordRequest::EndLoad { .. },
            ) => ClusterVersion::ARCHIVE,
            Self::Records(_, RecordRequest::Load(_)) => ClusterVersion::FENCED_LOADS,
            Self::Journal(..) | Self::Records(..) => ClusterVersion::UNVERSIONED,
        }
    }
}

impl MetaRequest {
    /// The first cluster version that has this request.
    pub fn version(&self) -> ClusterVersion {
        match self {
            Self::ReportFull { .. } => ClusterVersion::FULL_DISKS,
            Self::AdvanceExpiry { .. } => ClusterVersion::EXPIRY,
            Self::Archive(ArchiveRequest::Standby(StandbyRequest::Cross { .. })) => {
                ClusterVersion::HANDSHAKE
            }
            Self::Archive(request) => request.version(),
            Self::ReplaceLoad { .. } => ClusterVersion::ARCHIVE,
            Self::Heartbeat(_) => ClusterVersion::HEARTBEATS,
            Self::ReportReserveSpent => ClusterVersion::SPENT_RESERVES,
            Self::Clocks(_) => ClusterVersion::TIME_BOUNDS,
            Self::Testify(..) => ClusterVersion::SECOND_CLOCKS,
            Self::TestifyOn(..) => ClusterVersion::MACHINE_VOTES,
            Self::BeginAmong(..) => ClusterVersion::ZONES,
            Self::NoteQueuesCheckedAt(_) | Self::NoteNoQuotedIdsAt(_) => {
                ClusterVersion::NAMED_CHECKS
            }
            Self::ReportSilentZone(_) => ClusterVersion::SILENT_ZONES,
            Self::Trial(request) => request.version(),
            Self::NoteQueuesChecked => ClusterVersion::SALTS,
            Self::NoteNoQuotedIds => ClusterVersion::QUOTED_IDS,
            Self::RaiseVersionFloor { .. } => ClusterVersion::BASE,
            _ => ClusterVersion::UNVERSIONED,
        }
    }

    /// The code that it carries, if any.
    pub fn code_mut(&mut self) -> Option<&mut Value> {
        match self {
            Self::Deploy { code, .. } => Some(code),
            Self::Trial(request) => match &mut **request {
                TrialRequest::Begin { code, .. } | TrialRequest::DeployUnlessOpen { code, .. } => {
                    Some(code)
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// Whether it or its reply may be large, so that renewals must not wait behind it.
    pub fn is_bulky(&self) -> bool {
        matches!(self, Self::Deploy { .. } | Self::Code(_) | Self::Trial(_))
    }

    /// The same, in the fewest bytes that `version` allows.
    pub fn shortened(self, version: ClusterVersion) -> Self {
        match &self {
            Self::Renew(renewal) if version >= ClusterVersion::HEARTBEATS => {
                Heartbeat::of(renewal).map_or(self, Self::Heartbeat)
            }
            _ => self,
        }
    }
}

/// A position in a journal. The first entry is number 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Sequence(pub u64);

impl Sequence {
    /// The position after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A request about one tenure's journal. A journal never heard of is empty and open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JournalRequest {
    /// Adds the entry if it is the next one and the journal is open. The entry
    /// is durable if the reply's `end` has reached it. → [`Reply::Journal`]
    Append {
        /// Its position.
        sequence: Sequence,
        /// Opaque to the store.
        entry: Value,
    },
    /// Closes the journal for ever. → [`Reply::Journal`]
    Seal,
    /// Reads a page of the untrimmed entries after this position. → [`Reply::Entries`]
    Read {
        /// The last position that the reader has.
        after: Sequence,
    },
    /// Drops entries, which the caller has written back. → [`Reply::Done`]
    Trim {
        /// The last position to drop.
        through: Sequence,
    },
    /// Seals the journals of this tenure and of all before it, in every shard, even those that were
    /// never heard of. → [`Reply::Traces`]
    SealThrough,
}

/// A request about records. A claim or a read names at most [so many](crate::limits::CALL_KEYS_MAX) keys.
///
/// A record that becomes [vacant](Record::is_vacant) is removed, sooner or later. A late
/// after-image never brings it back, and a new record's token is above any that its key has had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordRequest {
    /// Passes each key that has no holder, or one retired at this shard, to `tenure`, unless
    /// that is retired itself. → [`Reply::Claimed`], taken or not
    ///
    /// A tenure must make all its claims through one [`Store`](super::Store), which may have to
    /// repeat them to a new leader.
    Claim {
        /// The taker.
        tenure: Tenure,
        /// What it wants.
        #[serde(deserialize_with = "bounded")]
        keys: Vec<Key>,
        /// Durable after-images that their journal's owner may not have written back yet.
        #[serde(deserialize_with = "bounded")]
        known: Vec<AfterImage>,
    },
    /// Applies each after-image that has a newer stamp than its record. → [`Reply::Done`]
    WriteBack(PackedImages),
    /// Frees the keys of a tenure whose journal is sealed and written back. → [`Reply::Done`]
    Retire(Tenure),
    /// Changes nothing. A holder that is retired shows as none. → [`Reply::Records`]
    Read(#[serde(deserialize_with = "bounded")] Vec<Key>),
    /// Reads a page of the records that [have any value](Record::has_any_value), in the
    /// shard's own order. → [`Reply::Page`]
    Scan {
        /// Which keys.
        space: Space,
        /// What their names begin with. The others are not read.
        prefix: String,
        /// From the page before, if any.
        cursor: Option<Value>,
    },
    /// Names the users' keys that have values, in the order of their bytes. The cost
    /// does not grow with the number of keys that are passed over. → [`Reply::Keys`]
    List(Listing),
    /// Removes [idle ids](crate::id::forgettable_date_ms) as if they had become vacant. Retired
    /// tenures hold and share nothing. A store may go a page at a time.
    /// → [`Reply::Page`], with no after-images
    ForgetIds {
        /// Only those dated before this.
        before_ms: u64,
        /// From the page before, if any.
        cursor: Option<Value>,
    },
    /// As [`Self::List`], from the listing's `start` down. → [`Reply::Keys`]
    ListReverse(Listing),
    /// As [`Self::Retire`], for this tenure and all before it. → [`Reply::Traces`]
    RetireThrough(Tenure),
    /// Says that a tenure's journal is sealed, and written back as far as some slots go. Any group
    /// of the shard that has no others may then retire it, whichever of the rest are out. Nothing
    /// may depend on that: [`Self::Retire`] must still follow. → [`Reply::Done`]
    RetireSlots {
        /// Whose keys.
        tenure: Tenure,
        /// In rising order.
        slots: Vec<u16>,
    },
    /// As [`Self::ForgetIds`], for users' keys that have [expired](crate::expiry).
    ForgetExpired {
        /// Only those whose deadlines are before this.
        before_ms: u64,
        /// From the page before, if any.
        cursor: Option<Value>,
    },
    /// As [`Self::List`] or [`Self::ListReverse`], less the keys that have expired.
    ListUnexpired {
        /// Which page.
        listing: Listing,
        /// Which way.
        reverse: bool,
        /// The last deadline that has passed.
        now_ms: u64,
    },
    /// Begins the shard's one [load](crate::load). Until that ends, no record is removed, and an
    /// after-image with the reply's token, or a higher one, makes its record. → [`Reply::Token`], or
    /// [`Reply::Done`] if its load has ended
    BeginLoad,
    /// Ends it for good. A store may go a page at a time. → [`Reply::Page`], with no after-images
    EndLoad {
        /// The load's. It makes no more records.
        token: FencingToken,
        /// From the page before, if any.
        cursor: Option<Value>,
    },
    /// Says that a load has written all its after-images with lower tokens than this. A store may
    /// then remove their records if they are vacant, or leave that to the end. → [`Reply::Done`]
    AdvanceLoad(FencingToken),
    /// As [`Self::WriteBack`], for a load that has begun. It changes nothing once [`Self::EndLoad`]
    /// has been answered. → [`Reply::Done`]
    Load(PackedImages),
}

impl RecordRequest {
    /// A [`Self::Claim`].
    pub fn claim(tenure: Tenure, keys: Vec<Key>, known: Vec<AfterImage>) -> Self {
        Self::Claim { tenure, keys, known }
    }

    /// Every key that it names, all of which its shard must own.
    pub fn keys(&self) -> impl Iterator<Item = Cow<'_, Key>> {
        let packed = match self {
            Self::WriteBack(images) | Self::Load(images) => Some(images),
            _ => None,
        };
        let (keys, images): (&[Key], &[AfterImage]) = match self {
            Self::Claim { keys, known, .. } => (keys, known),

            Self::Read(keys) => (keys, &[]),
            Self::WriteBack(_)
            | Self::Load(_)
            | Self::Retire(_)
            | Self::RetireThrough(_)
            | Self::BeginLoad
            | Self::AdvanceLoad(_)
            | Self::EndLoad { .. }
            | Self::RetireSlots { .. }
            | Self::Scan { .. }
            | Self::List(_)
            | Self::ListReverse(_)
            | Self::ListUnexpired { .. }
            | Self::ForgetIds { .. }
            | Self::ForgetExpired { .. } => (&[], &[]),
        };
        let keys = keys.iter().chain(images.iter().map(|image| &image.key)).map(Cow::Borrowed);
        keys.chain(packed.into_iter().flat_map(PackedImages::keys).map(Cow::Owned))
    }
}

/// One page's worth of users' keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Every name begins with this.
    pub prefix: String,
    /// No name is before this, or in reverse after it.
    pub start: String,
    /// The most names to give.
    pub limit: u16,
}

impl Listing {
    /// The lowest key that can be listed.
    pub fn first(&self) -> Key {
        Key::user(self.prefix.as_str().max(&self.start))
    }

    /// The highest key that can be listed in reverse.
    pub fn last(&self) -> Key {
        Key::user(Self::end_of(&self.prefix).as_str().min(&self.start))
    }

    /// Has `prefix`, and comes after every key's name that does.
    pub fn end_of(prefix: &str) -> String {
        prefix.chars().chain([char::MAX; KEY_BYTES_MAX / char::MAX.len_utf8() + 1]).collect()
    }
}

/// What a claim says of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claimed {
    /// If it names the taker, that has the lease. If it names another tenure, it is durable, and
    /// may be passed on to others. With no holder it says nothing, and the taker should try again.
    Record(Record),
    /// Another tenure was given the key, by a grant that is not durable yet. The taker may ask
    /// that tenure for it. It must never pass this on, since the token may yet be given again.
    Hint {
        /// Whom to ask.
        holder: Tenure,
        /// What it was given.
        token: FencingToken,
    },
}

/// What the store says. Each request names the reply that it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The request has taken effect.
    Done,
    /// The new tenure, and a view that has it.
    Begun(Tenure, View),
    /// The latest view.
    View(View),
    /// The same, for one who has the view that it named.
    Changes(Changes),
    /// The new deployment's id.
    Deployed(DeploymentId),
    /// A deployment's code, if the store has it.
    Code(Option<Value>),
    /// How a snapshot stands.
    Snapshot(SnapshotStatus),
    /// How a journal stands.
    Journal {
        /// The last entry that it has taken.
        end: Sequence,
        /// Whether it will never take another.
        sealed: bool,
    },
    /// A page of a journal.
    Entries {
        /// In order. Empty only if no untrimmed entry is left to read.
        entries: Vec<(Sequence, Value)>,
        /// The last entry that the journal has taken.
        end: Sequence,
    },
    /// One for each key claimed, in the same order.
    Claimed(Vec<Claimed>),
    /// One record for each key named, in the same order.
    Records(Vec<Record>),
    /// A page of a scan.
    Page {
        /// May be empty even when there is more.
        images: Vec<AfterImage>,
        /// Where to go on from, unless this is the end.
        cursor: Option<Value>,
    },
    /// A page of a listing.
    Keys(KeyPage),
    /// The latest deployments, newest first.
    Deployments(Vec<Deployment>),
    /// The access tokens.
    Tokens(TokenList),
    /// The members that may still run something on an older view, or on its tokens.
    Behind(Vec<Tenure>),
    /// Those of the tenures named that are retired.
    Retired(Vec<Tenure>),
    /// The store's wall clock, in Unix milliseconds.
    Clock {
        /// Its wall clock, which may be wrong, and may jump.
        unix_ms: u64,
        /// Its logical clock, which never jumps, and stands still while the store is down.
        uptime_ms: u64,
    },
    /// `None` until the membership service is told of an incarnation.
    Succession(Option<Succession>),
    /// What some shards have of earlier incarnations.
    Traces(Traces),
    /// The entry is over [`ENTRY_BYTES_MAX`](crate::limits::ENTRY_BYTES_MAX), and will never be taken.
    TooLarge,
    /// The request has changed nothing.
    Refused(Problem),
    /// The token that the request was made by is no longer good.
    Revoked,
    /// How the archive stands.
    Archive(Box<Progress>),
    /// How one tenure's uploads stand.
    Archived {
        /// The archive's clock.
        clock_ms: u64,
        /// What the store has been told.
        uploaded: Uploaded,
    },
    /// One above that of any record with no value.
    Token(FencingToken),
    /// The store's clocks, and the workers'.
    Clocks(super::Clocks),
    /// The time is unknown, since only one host's clock has been heard since the store restarted.
    LoneClock {
        /// The logical clock that events' leases go by.
        uptime_ms: u64,
    },
    /// The latest trial, if there has been one.
    Trial(Option<Box<TrialStatus>>),
}

impl Reply {
    /// Makes one of the [`Reply::Traces`] of several shards. `None` if any is of another kind.
    pub fn merge_traces(replies: impl IntoIterator<Item = Self>) -> Option<Self> {
        let merged = replies.into_iter().try_fold(Traces::default(), |all, reply| match reply {
            Self::Traces(traces) => Some(all.merge(traces)),
            _ => None,
        });
        merged.map(Self::Traces)
    }
}
