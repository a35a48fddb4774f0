//! Each kind of object, and its name. Beside them is `archive.json`, with the format and the owner,
//! an empty `probe`, perhaps an empty `index-wanted`, and the objects of [standbys](crate::promotion).
//!
//! | In `timelines/TIMELINE/` | Has |
//! |---|---|
//! | `start` | A [`Start`] |
//! | `first-head` | A copy of its first [head](leaseflow_protocol::archive::claim::Head), which says who wrote it |
//! | `log/PERIOD/TICK-TENURE` | A segment: [transactions](leaseflow_protocol::feed::Transaction) |
//! | `log/PERIOD/TICK-TENURE-portions` | Its last write of each escrow and portion, if it has any |
//! | `cuts/PERIOD/TICK` | A [`StoredCut`], after a note of the time until which it is [whole](crate::Dating) |
//! | `setbacks/TICK` | The dates of the cut before and of this one, if the clock went back between them |
//! | `index/PERIOD/TICK-TICK` | A span of the [index](crate::index), for those cuts |
//! | `end` | The tick of the last cut that there was when the archive was stopped |
//! | `replaced` | The [answer](leaseflow_protocol::standby::Answer) to a promotion |
//! | `opened` | The cut at which a standby opened, and whether that has every commit |
//! | `pulse` | The latest [sign of life](leaseflow_protocol::standby::Pulse) |
//! | `bases/TICK` | A [`Base`] |
//! | `pages/TICK/NUMBER` | Some [`Pair`]s of that base |
//! | `pages/TICK/scan-SHARD` | A [`Scan`] that has some way to go |
//! | `pages/TICK/scanned-SHARD` | One that has ended |
//! | `pages/TICK/outlines-SHARD` | The number and the [outline](crate::index::Outline) of each of its pages |
//! | `code/DEPLOYMENT` | The bundle, or `None` if the store had dropped it first |
//! | `tokens/REVISION` | The access tokens' hashes |
//!
//! Only `start`, `end`, `replaced`, `pulse`, scans and outlines ever change.

use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::totals::Totals;
use leaseflow_protocol::{Key, Space, Tenure, Value};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::place::Copies;

/// Ticks are grouped, so that no folder or listing is long.
pub const PERIOD_TICKS: u64 = 1000;

pub(crate) const TIMELINES: &str = "timelines";
/// Has an object for each timeline that a copy of the owner wrote, by its name.
pub(crate) const DISOWNED: &str = "disowned";

/// A key of any space, and its value as it is stored.
pub type Pair = (Key, Value);

/// Names an object within its timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the module has a table of them")]
pub enum Name {
    Start,
    FirstHead,
    Segment(Tick, Tenure),
    Portions(Tick, Tenure),
    Cut(Tick),
    Setback(Tick),
    Span(Tick, Tick),
    End,
    Replaced,
    Opened,
    Pulse,
    Base(Tick),
    Page(Tick, u64),
    Scan(Tick, Shard),
    Scanned(Tick, Shard),
    Outlines(Tick, Shard),
    Code(DeploymentId),
    Tokens(u64),
}

impl Name {
    /// Whoever writes one of the first kinds, however often, writes the same.
    pub(crate) fn copies(self) -> Copies {
        match self {
            Self::Segment(..) | Self::Portions(..) | Self::Cut(_) => Copies::Same,
            // They are written again with each base, so that no rule of a bucket's expires them.
            Self::Tokens(_) => Copies::Any,
            _ => Copies::One,
        }
    }

    pub(crate) fn path(self, timeline: Timeline) -> Path {
        let name = match self {
            Self::Start => "start".to_owned(),
            Self::FirstHead => "first-head".to_owned(),
            Self::Segment(tick, tenure) => {
                format!("log/{}/{tick}-{}", tick.0 / PERIOD_TICKS, tenure.0)
            }
            Self::Portions(tick, tenure) => {
                format!("log/{}/{tick}-{}-portions", tick.0 / PERIOD_TICKS, tenure.0)
            }
            Self::Cut(tick) => format!("cuts/{}/{tick}", tick.0 / PERIOD_TICKS),
            Self::Setback(tick) => format!("setbacks/{tick}"),
            Self::Span(first, last) => format!("index/{}/{first}-{last}", first.0 / PERIOD_TICKS),
            Self::Replaced => "replaced".to_owned(),
            Self::Opened => "opened".to_owned(),
            Self::Pulse => "pulse".to_owned(),
            Self::End => "end".to_owned(),
            Self::Base(tick) => format!("bases/{tick}"),
            Self::Page(tick, number) => format!("pages/{tick}/{number}"),
            Self::Scan(tick, shard) => format!("pages/{tick}/scan-{}", shard.0),
            Self::Scanned(tick, shard) => format!("pages/{tick}/scanned-{}", shard.0),
            Self::Outlines(tick, shard) => format!("pages/{tick}/outlines-{}", shard.0),
            Self::Code(deployment) => format!("code/{}", deployment.0),
            Self::Tokens(revision) => format!("tokens/{revision}"),
        };
        within(timeline, &name)
    }
}

pub(crate) fn within(timeline: Timeline, name: &str) -> Path {
    format!("{TIMELINES}/{timeline}/{name}").into()
}

/// Where what is kept of a timeline begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The first cut. The log has every transaction after it.
    pub first: Tick,
    /// Why the timeline before it ended.
    pub reason: String,
}

/// A cut, as it is written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCut {
    /// What the store said of it.
    pub cut: Cut,
    /// That of the access tokens, when it was written.
    pub tokens_revision: u64,
    /// Of the values that were split then.
    pub totals: Totals,
}

/// Every key, each as it was at some moment between two cuts (rule 21).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// It has all up to this cut, so a restore replays the log from there.
    pub after: Tick,
    /// It has nothing later than this cut, which is the first that it can restore.
    pub good_from: Tick,
    /// That cut's time.
    pub good_from_ms: u64,
    /// Their numbers.
    pub pages: Vec<u64>,
    /// How many pairs they have.
    pub keys: u64,
}

/// How far one shard's part of a base has got, for whichever worker goes on with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// As in [`Base`].
    pub after: Tick,
    /// Those so far.
    pub pages: Vec<u64>,
    /// How many pairs they have.
    pub keys: u64,
    /// What is left to read, each from its cursor.
    pub left: Vec<(Shard, Space, Option<Value>)>,
}
