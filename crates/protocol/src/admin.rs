//! The JSON bodies of the HTTP calls that are not transactions.

use serde::{Deserialize, Serialize};

use crate::membership::{Deployment, DeploymentId, View};
use crate::{FencingToken, Tenure};

/// Asks that a stream be silent for no more than this many milliseconds. It is filled with blank
/// lines, or in a backup with empty sections.
pub const HEARTBEAT_HEADER: &str = "leaseflow-heartbeat-ms";
/// The path and query that a client asked for. A request that arrives with others is refused.
pub const TARGET_HEADER: &str = "leaseflow-target";
/// Names the snapshot of a share of an export, so that the other shares can be of the same one.
pub const SNAPSHOT_HEADER: &str = "leaseflow-snapshot";
/// The number of the deployment that a deploy or a rollback is to replace. If another is current
/// by then, it is refused. So a request that is delivered late undoes no newer one.
pub const REPLACES_HEADER: &str = "leaseflow-replaces";
/// The revision of a view that the caller has seen. If the id window was set since, it stays.
pub const SEEN_REVISION_HEADER: &str = "leaseflow-seen-revision";

/// The query of `POST /v1/deployments`, and of a rollback.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeployOptions {
    /// Whether it may lack workflows that are served now.
    pub allow_removing: bool,
    /// Whether a cluster has served it before, as with a backup's. It may then be slow to load.
    pub was_accepted: bool,
    /// Who is deploying.
    pub author: String,
    /// Why.
    pub message: String,
}

/// The answer to `POST /v1/deployments`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployed {
    /// The new deployment, which every live worker now serves.
    pub deployment: DeploymentId,
    /// The workflows that it exports.
    pub workflows: Vec<String>,
}

/// The answer to `GET /v1/deployments`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployments {
    /// Newest first, so the first is current.
    pub deployments: Vec<Deployment>,
    /// Changes whenever the store may have gone back, after which a number may be given again.
    #[serde(default)]
    pub store_incarnation: Option<String>,
}

/// The answer to `GET /v1/keys`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPage {
    /// In order. There may be fewer than were asked for, or none, even when more follow.
    pub keys: Vec<String>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<String>,
}

/// The query of `GET /v1/keys`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyQuery {
    /// What the names begin with.
    pub prefix: String,
    /// The first name that may be given: the `next` of the page before, if there was one.
    pub start: Option<String>,
    /// The most keys to give.
    pub limit: Option<u16>,
    /// From the last name to the first.
    pub reverse: bool,
    /// Adds `values` to the page, one for each key.
    pub values: bool,
    /// Lists a standby or an unfinished restore, though what that has loaded is no one cut.
    #[serde(skip_serializing_if = "crate::self_describing::is_default")]
    pub as_loaded: bool,
}

impl KeyPage {
    /// Joins pages that start at one place. It goes only as far as all of them have looked, or
    /// a key of the slowest would be skipped. A key that was moving may be in two.
    pub fn merge(pages: Vec<Self>, limit: usize, reverse: bool) -> Self {
        let order =
            |one: &String, other: &String| if reverse { other.cmp(one) } else { one.cmp(other) };
        let frontier = pages.iter().filter_map(|page| page.next.clone()).min_by(order);
        let mut keys: Vec<_> = pages.into_iter().flat_map(|page| page.keys).collect();
        keys.retain(|key| frontier.as_ref().is_none_or(|frontier| order(key, frontier).is_lt()));
        // This sort finds the pages' own order, and only merges them.
        keys.sort_by(order);
        keys.dedup();
        let next = keys.get(limit).cloned().or(frontier);
        keys.truncate(limit);
        Self { keys, next }
    }
}

/// The answer to `GET /v1/leases/{key}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The name of the worker that holds the key, if any does.
    pub holder: Option<String>,
    /// Rises each time the holder changes.
    pub token: FencingToken,
    /// The deadline of its value, if that has one.
    #[serde(default, rename = "expiresAtMs", skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
}

/// The answer to `GET /v1/status`: one worker, and the cluster as it last saw it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The worker's name.
    pub name: String,
    /// Its tenure, unless it is between two.
    pub tenure: Option<Tenure>,
    /// Whether it can serve.
    pub ready: bool,
    /// The deployment that it has loaded.
    pub serving: DeploymentId,
    /// The workflows of that deployment.
    pub workflows: Vec<String>,
    /// Those of them that are queries.
    #[serde(default)]
    pub queries: Vec<String>,
    /// Every worker, and the deployment that they should serve.
    pub view: View,
    /// The names of the last few workers that it saw go within the hour, and not come back.
    pub departed: Vec<String>,
    /// The hottest keys that it holds, hottest first.
    pub hot_keys: Vec<HotKey>,
    /// Changes while long messages are crossing between it and the store.
    #[serde(default)]
    pub store_progress: u64,
}

/// A key that many workflows use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotKey {
    /// Its name.
    pub key: String,
    /// How many workflows use it each second.
    pub uses_per_second: f32,
    /// How many workers those enter at, weighted by their shares.
    pub workers: f32,
    /// How long it has been hot at this worker.
    pub held_ms: u64,
    /// Why it is at this worker.
    pub reason: String,
}

impl HotKey {
    /// The reason of one that is only this worker's share of a counter.
    pub const ESCROW_REASON: &str = "it is a counter that is split among workers";
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(keys: &[&str], next: Option<&str>) -> KeyPage {
        KeyPage {
            keys: keys.iter().map(|key| key.to_string()).collect(),
            next: next.map(From::from),
        }
    }

    #[test]
    fn a_page_ends_at_its_limit_or_where_a_shard_stopped_looking() {
        let shards = || vec![page(&["a", "c"], Some("d")), page(&["b", "e"], None)];
        assert_eq!(KeyPage::merge(shards(), 2, false), page(&["a", "b"], Some("c")));
        assert_eq!(KeyPage::merge(shards(), 4, false), page(&["a", "b", "c"], Some("d")));
        let reversed = vec![page(&["e", "c"], Some("b")), page(&["d", "a"], None)];
        assert_eq!(KeyPage::merge(reversed, 4, true), page(&["e", "d", "c"], Some("b")));
    }
}
