//! A standby: a [load](crate::load) that follows another cluster's archive until it is promoted.
//!
//! Its *parts* are the pages of a base, and then each cut. They are dealt among *lanes*, and those
//! among the workers, so the records are seldom at any one cut. But no part is loaded before the
//! store has *released* it, a promotion ends the releases for good, and the cluster opens only when
//! all that were released are loaded (rule 22).
//!
//! It *crosses* a gap by loading a later base over what it has. That base's parts are numbered from
//! far above all earlier ones, so nothing that is said of those can be taken for one of these.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::FencingToken;
use crate::access::TokenHash;
use crate::load::{Load, STANDBY_SOURCE};
use crate::time::{Tick, Timeline};

/// So many workers at most load parts.
pub const LANES: u64 = 32;
/// The trouble of a promotion that later cuts may end.
pub const AWAITED: &str = "the promotion waits for the primary, which has commits to upload; see its \
                       `archive status`, or to go on without those, stop its workers and run \
                       `leaseflow standby promote --accept-data-loss`";
/// The trouble of a promotion that time alone ends.
pub const LEASE_AWAITED: &str =
    "the primary is silent, so the promotion waits until its lease has ended, 35 s after the claim";
/// The trouble that ends a promotion for good.
pub const OUTRUN: &str = "another standby of this archive has been promoted; give that one an archive, \
                          and have a new cluster follow it";
/// So many cuts share a fencing token. What they delete is dropped once they are all loaded.
const CUTS_PER_TOKEN: u64 = 8;
/// More than any base and its cuts have.
const PARTS_PER_BASE: u64 = LANES << 32;

/// What a standby follows. It is spelled out in the name of its load's source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followed {
    /// The archive,
    pub url: String,
    /// whose it is,
    pub owner: String,
    /// and which of its timelines.
    pub timeline: Timeline,
    /// The cut that the base is after,
    pub after: Tick,
    /// how many pages it has,
    pub pages: u64,
    /// and the first cut that it serves.
    pub good_from: Tick,
    /// The number of its first page, which is zero until the standby has crossed a gap.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub first_part: u64,
    /// Set once it has all its records and the primary's settings, from cluster version 25.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub opening: Option<Opening>,
}

/// What a shard that goes back to before the promotion is to be loaded with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Opening {
    /// What the others were.
    At {
        /// Their timeline,
        timeline: Timeline,
        /// their last cut,
        cut: Tick,
        /// and whether that has all that the primary ever committed, and no shard has lost a later commit.
        is_whole: bool,
    },
    /// Nothing. One had gone back before any cut was noted here, so it may have served since, and a
    /// load would overwrite what clients wrote.
    Torn,
}

/// What one part is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartOf {
    /// The base's page in this place.
    Page(u64),
    /// After a crossing: deleting every key that those pages lack.
    Sweep,
    /// A cut.
    Cut(Tick),
}

impl Followed {
    /// `None` unless the load is a standby's, promoted or not.
    pub fn of(load: &Load) -> Option<Self> {
        Self::named(&load.source)
    }

    /// The reverse of [`Self::source`].
    pub fn named(source: &str) -> Option<Self> {
        serde_json::from_str(source.strip_prefix(STANDBY_SOURCE)?).ok()
    }

    /// The name of the source.
    pub fn source(&self) -> String {
        STANDBY_SOURCE.to_owned() + &serde_json::to_string(self).expect("it is plain data")
    }

    /// The same archive from a later base, which was scanned between two cuts.
    pub fn next(&self, timeline: Timeline, scanned: Range<Tick>, pages: u64) -> Self {
        let (after, good_from) = (scanned.start, scanned.end);
        let first_part = self.first_part + PARTS_PER_BASE;
        Self { timeline, after, pages, good_from, first_part, ..self.clone() }
    }

    /// Whether the standby has crossed to a later base.
    pub fn is_left_by(&self, following: &Following) -> bool {
        following.is_past_base_of(self.first_part)
    }

    fn first_cut_part(&self) -> u64 {
        self.first_part + self.pages + u64::from(self.first_part > 0)
    }

    /// What the part with this number is.
    pub fn part(&self, number: u64) -> PartOf {
        match number - self.first_part {
            place if place < self.pages => PartOf::Page(place),
            _ if number < self.first_cut_part() => PartOf::Sweep,
            _ => PartOf::Cut(self.cut_of(number + 1)),
        }
    }

    /// How many parts must be loaded before this one is begun.
    pub fn parts_before(&self, number: u64) -> u64 {
        if self.part(number) == PartOf::Sweep { number } else { 0 }
    }

    /// How many parts it takes to reach a cut.
    pub fn parts_through(&self, cut: Tick) -> u64 {
        self.first_cut_part() + cut.0.saturating_sub(self.after.0)
    }

    /// The cut that so many parts reach.
    pub fn cut_of(&self, parts: u64) -> Tick {
        Tick(self.after.0 + parts.saturating_sub(self.first_cut_part()))
    }

    /// That of a part's records, given that of the base's.
    pub fn token_of(&self, part: u64, first: FencingToken) -> FencingToken {
        FencingToken(first.0 + part.saturating_sub(self.first_cut_part()) / CUTS_PER_TOKEN)
    }
}

/// What a primary keeps rewriting in its archive, to show that it lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// The cut that will have all which it had committed by then.
    pub tick: Tick,
    /// Makes each differ from the last.
    pub nonce: u64,
}

/// A primary's answer to a promotion. Cluster version 22 reads it as an `Option<Tick>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is stopping.
    Stopping,
    /// It has stopped, and this cut has every commit.
    Last(Tick),
    /// It is still uploading. Version 22 cannot read this, so it waits where it would give up.
    Uploading,
}

impl Answer {
    /// Whether it is to be written over what the archive has.
    pub fn replaces(self, stored: Option<Self>) -> bool {
        match stored {
            None => true,
            Some(Self::Stopping) => self != Self::Stopping,
            Some(Self::Uploading) => matches!(self, Self::Last(_)),
            Some(Self::Last(_)) => false,
        }
    }
}

/// What a standby's workers tell its store. Each may come late, or twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyRequest {
    /// The archive has so many parts.
    Release(u64),
    /// This part is loaded.
    Loaded(u64),
    /// Every part is loaded up to a cut with this time.
    Reached(u64),
    /// Why it is not getting on, for people.
    Trouble(String),
    /// An operator asks for the promotion. If that token is off the list, nothing changes.
    Promote(Option<TokenHash>),
    /// The last release.
    Conclude {
        /// As in [`Self::Release`].
        parts: u64,
        /// The primary has stopped, and those have all that it ever committed.
        is_whole: bool,
    },
    /// Goes on from a later base, and releases its parts through the first cut that it serves.
    Cross {
        /// [`Following::released`], as the caller saw it. If it has changed, nothing does.
        released: u64,
        /// The [source](Followed::source) that names that base.
        to: String,
        /// The least that its token may be.
        token: FencingToken,
    },
    /// An operator says whether it is to ask its primary for a [guard](crate::guard).
    WantGuard(bool),
    /// Whether the archive shows that guard, for people.
    Guarded(bool),
}

/// What an operator allows a promotion whose primary is silent. Each allows more than the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Consent {
    /// It opens only at a last cut that the primary has named.
    #[default]
    None,
    /// It may lose the commits that the archive lacks, once the primary's lease has ended.
    DataLoss,
    /// The same with no need of a lease, since the operator has made sure that the primary is stopped.
    PrimaryIsStopped,
}

/// It goes back only if the store has, so that all must be loaded again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promotion {
    /// It follows.
    #[default]
    Unasked,
    /// The primary is being stopped.
    Asked,
    /// No more parts will be released.
    Concluded {
        /// As in [`StandbyRequest::Conclude`].
        is_whole: bool,
    },
}

/// All that a standby's store knows of how far it has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Following {
    /// How many parts may be loaded.
    pub released: u64,
    /// How many of its own each lane has loaded.
    pub lanes: BTreeMap<u64, u64>,
    /// Where that is.
    pub promotion: Promotion,
    /// The last that was [reached](StandbyRequest::Reached).
    pub latest_ms: Option<u64>,
    /// The latest, and when it was told, by the store's wall clock.
    pub trouble: Option<(String, u64)>,
    /// Whether it was told to [want no guard](StandbyRequest::WantGuard).
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub wants_no_guard: bool,
    /// As it was last [told](StandbyRequest::Guarded). A promotion goes by the archive itself.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_guarded: bool,
}

impl Following {
    /// Whether this part is of a base that the standby has left.
    pub fn is_past_base_of(&self, part: u64) -> bool {
        self.released / PARTS_PER_BASE > part / PARTS_PER_BASE
    }

    /// The first part that a lane has yet to load.
    pub fn next_in(&self, lane: u64) -> u64 {
        lane + LANES * self.lanes.get(&lane).unwrap_or(&0)
    }

    /// How many parts are loaded, with none missing.
    pub fn loaded(&self) -> u64 {
        (0..LANES).map(|lane| self.next_in(lane)).min().expect("there are lanes")
    }
}

/// What `PUT /v1/standby` takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Follow {
    /// The primary's archive.
    pub url: String,
    /// Ask for no [guard](crate::guard), so that the primary outlives an outage of its archive.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub unguarded: bool,
}

/// What `POST /v1/standby/promote` takes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields, default)]
pub struct Promote {
    /// [`Consent::DataLoss`].
    #[serde(skip_serializing_if = "crate::is_default")]
    pub accept_data_loss: bool,
    /// With the other, [`Consent::PrimaryIsStopped`].
    #[serde(skip_serializing_if = "crate::is_default")]
    pub primary_is_stopped: bool,
}

impl Promote {
    /// To say that the primary is stopped accepts no loss by itself.
    pub fn consent(self) -> Consent {
        match (self.accept_data_loss, self.primary_is_stopped) {
            (false, _) => Consent::None,
            (true, false) => Consent::DataLoss,
            (true, true) => Consent::PrimaryIsStopped,
        }
    }
}

impl From<Consent> for Promote {
    fn from(consent: Consent) -> Self {
        Self {
            accept_data_loss: consent >= Consent::DataLoss,
            primary_is_stopped: consent == Consent::PrimaryIsStopped,
        }
    }
}

/// What `GET /v1/standby` gives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StandbyStatus {
    /// What the cluster is.
    pub stage: Stage,
    /// The archive that it follows, or did.
    pub url: Option<String>,
    /// The last cut that it has all of, in Unix milliseconds by the primary's clock.
    pub latest_ms: Option<u64>,
    /// How long ago that was, until it is promoted.
    pub lag_ms: Option<u64>,
    /// The pages and cuts that it has found, and has yet to load.
    pub parts_left: u64,
    /// Why it is not getting on.
    pub trouble: Option<String>,
    /// Until it is promoted: whether the primary serves only under a [lease](crate::guard).
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_guarded: bool,
    /// Once it is promoted: whether the primary stopped first, so that no commit was lost.
    pub has_every_commit: Option<bool>,
}

/// A cluster's part in a switch between regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has never been a standby.
    #[default]
    None,
    /// It has no whole cut yet.
    Loading,
    /// It can be promoted.
    Following,
    /// That has been asked for.
    Promoting,
    /// It serves.
    Promoted,
    /// Its own standby was promoted, so it has stopped.
    Replaced,
}
