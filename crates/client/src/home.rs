//! Which cluster a client talks to.
//!
//! Two clusters know nothing of each other's ids, so one id would run in both. All the connections
//! of a pool share one [`Home`], which the first answer fills in, and none is made to another
//! cluster. To follow its URLs to another, a client makes a new pool. A call in doubt keeps the old.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use leaseflow_protocol::admin::TARGET_HEADER;
use leaseflow_protocol::batch::CLUSTER;
use reqwest::header::HeaderMap;

use crate::{Code, Problem};

#[derive(Default)]
pub(crate) struct Home {
    cluster: OnceLock<String>,
    has_met_another: AtomicBool,
}

/// What an answer says of the cluster that gave it.
#[derive(Clone)]
pub(crate) struct Sighting {
    pub(crate) cluster: String,
    /// It takes no runs, as it has been replaced, or is a standby or is being restored.
    pub(crate) is_closed: bool,
}

impl Sighting {
    pub(crate) fn of(headers: &HeaderMap) -> Option<Self> {
        let cluster = headers.get(CLUSTER)?.to_str().ok()?.to_owned();
        Some(Self { cluster, is_closed: headers.contains_key("leaseflow-closed") })
    }
}

impl Home {
    pub(crate) fn at(cluster: String) -> Self {
        Self { cluster: cluster.into(), has_met_another: false.into() }
    }

    pub(crate) fn cluster(&self) -> Option<&str> {
        self.cluster.get().map(String::as_str)
    }

    /// Whether an answer has come from another cluster since this was last asked.
    pub(crate) fn take_news(&self) -> bool {
        self.has_met_another.swap(false, Relaxed)
    }

    pub(crate) fn note_another(&self) {
        self.has_met_another.store(true, Relaxed);
    }

    /// Fails if an answer is another cluster's.
    pub(crate) fn check(&self, url: &str, headers: &HeaderMap) -> Result<(), Problem> {
        let Some(Sighting { cluster, .. }) = Sighting::of(headers) else { return Ok(()) };
        let own = self.cluster.get_or_init(|| cluster.clone());
        if *own == cluster {
            return Ok(());
        }
        self.note_another();
        let advice = "have the URLs lead to only one cluster";
        let message =
            format!("{url} is of cluster {cluster}, and this call is for {own}; {advice}");
        Err(Problem::new(Code::Unavailable, message))
    }
}

/// Fails if an answer says that its request came without its target.
pub(crate) fn check_target_arrived(url: &str, headers: &HeaderMap) -> Result<(), Problem> {
    if headers.get(TARGET_HEADER).is_none_or(|it| it != "missing") {
        return Ok(());
    }
    let message = format!(
        "a proxy at {url} removes both Leaseflow-Target and Accept, so a changed name would go \
         unnoticed; have it pass one"
    );
    Err(Problem::new(Code::Unavailable, message))
}
