//! A standby: a [load](crate::load) that follows another cluster's archive until it is promoted.
//!
//! Its *parts* are the pages of a base, and then each cut. They are dealt among *lanes*, and those
//! among the workers, so the records are seldom at any one cut. But no part is loaded before the
//! store has *released* it, a promotion ends the releases for good, and the cluster opens only when
//! all that were released are loaded (rule 22).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::FencingToken;
use crate::access::TokenHash;
use crate::load::{Load, STANDBY_SOURCE};
use crate::time::{Tick, Timeline};

/// So many workers at most load parts.
pub const LANES: u64 = 32;
/// So many cuts share a fencing token. What they delete is dropped once they are all loaded.
const CUTS_PER_TOKEN: u64 = 8;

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
}

impl Followed {
    /// `None` unless the load is a standby's, promoted or not.
    pub fn of(load: &Load) -> Option<Self> {
        serde_json::from_str(load.source.strip_prefix(STANDBY_SOURCE)?).ok()
    }

    /// The name of the source.
    pub fn source(&self) -> String {
        STANDBY_SOURCE.to_owned() + &serde_json::to_string(self).expect("it is plain data")
    }

    /// How many parts it takes to reach a cut.
    pub fn parts_through(&self, cut: Tick) -> u64 {
        self.pages + cut.0.saturating_sub(self.after.0)
    }

    /// The cut that so many parts reach.
    pub fn cut_of(&self, parts: u64) -> Tick {
        Tick(self.after.0 + parts.saturating_sub(self.pages))
    }

    /// That of a part's records, given the load's first.
    pub fn token_of(&self, part: u64, first: FencingToken) -> FencingToken {
        FencingToken(first.0 + part.saturating_sub(self.pages) / CUTS_PER_TOKEN)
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
}

/// It never goes back.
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
}

impl Following {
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
