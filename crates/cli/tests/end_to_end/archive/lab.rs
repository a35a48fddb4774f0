//! A small cluster with an archive in a folder, and ways to harm that.

use std::fs;
use std::path::{Path, PathBuf};

use leaseflow_client::unix_ms;
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::time::TICK_MS;
use serde_json::{Value, json};

use super::restoring::rfc_3339;
use super::{Replica, status, url_in};
use crate::backup::beside;
use crate::harness::{Api, BINARY, Finished, Place, WORKFLOWS, eventually};

pub(super) struct Lab {
    pub api: Api,
    pub url: String,
    pub cluster: Guard,
    pub place: Place,
    _ports: Ports,
}

async fn cluster_in(place: &Place, name: &str) -> (Api, Guard, Ports) {
    let ports = Ports::reserve(Spec::port_count(1, 1)).unwrap();
    let spec = Spec::new(BINARY, place.path(name), 1, 1, ports.base());
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    (Api::new(cluster.worker_urls().remove(0)), cluster, ports)
}

pub(super) fn damage(object: &Path) {
    let mut bytes = fs::read(object).unwrap();
    bytes[9] ^= 1;
    let draft = object.with_extension("damaged");
    fs::write(&draft, bytes).and_then(|()| fs::rename(draft, object)).unwrap();
}

/// Those whose names begin with numbers, in the order of those.
fn numbered_below(path: PathBuf) -> Vec<PathBuf> {
    let number = |path: &Path| path.file_name()?.to_str()?.split('-').next()?.parse::<u64>().ok();
    let entries = path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(entries.filter(|path| number(path).is_some()));
    paths.retain(|path| !path.to_string_lossy().contains('#'));
    paths.sort_by_key(|path| number(path));
    paths
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_file() {
        vec![path]
    } else {
        numbered_below(path).into_iter().flat_map(files).collect()
    }
}

impl Lab {
    pub(super) async fn new() -> Self {
        let place = Place::new().await;
        let (api, cluster, _ports) = cluster_in(&place, "live").await;
        beside(&api, &["deploy", WORKFLOWS]).await.succeeds();
        Self { api, url: url_in(&place), cluster, place, _ports }
    }

    pub(super) async fn archived() -> Self {
        let lab = Self::new().await;
        lab.archive(&["start", &lab.url]).await.succeeds();
        lab
    }

    pub(super) async fn archive(&self, arguments: &[&str]) -> Finished {
        beside(&self.api, &[&["archive"], arguments, &["--timeout-ms=300000"]].concat()).await
    }

    pub(super) async fn restart(&self) {
        self.archive(&["stop"]).await.succeeds();
        self.archive(&["start", &self.url]).await.succeeds();
    }

    /// Commits something, and gives the time of a cut that has it.
    pub(super) async fn pay(&self) -> u64 {
        self.api.put(&format!("paid:{}", unix_ms()), json!(1)).await;
        let due_ms = unix_ms() + TICK_MS;
        let cut = async || status(&self.api).await["latestMs"].as_u64().filter(|it| *it > due_ms);
        eventually("a cut", cut).await
    }

    /// By the store's clock, which the lag shows while no cut is written.
    pub(super) async fn await_two_ticks(&self) {
        let lag_ms = async || status(&self.api).await["lagMs"].as_u64().unwrap();
        let due_ms = lag_ms().await + 2 * TICK_MS;
        eventually("two ticks", async || (lag_ms().await > due_ms).then_some(())).await;
    }

    pub(super) async fn await_base_after(&self, lost_ms: u64) {
        let end = async || status(&self.api).await["gaps"].as_array()?.last()?["toMs"].as_u64();
        eventually("a new base", async || end().await.filter(|it| *it > lost_ms)).await;
    }

    /// Whether `archive status` says that this time can be restored.
    pub(super) async fn offers(&self, unix_ms: u64) -> bool {
        let (status, time) = (status(&self.api).await, Some(unix_ms));
        let is_in = |gap: &Value| {
            gap["fromMs"].as_u64() < time && gap["toMs"].as_u64().is_none_or(|it| unix_ms < it)
        };
        (status["earliestMs"].as_u64()..=status["latestMs"].as_u64()).contains(&time)
            && !status["gaps"].as_array().unwrap().iter().any(is_in)
    }

    pub(super) async fn check(&self, to_ms: Option<u64>) -> Finished {
        let to = to_ms.map(|to_ms| format!("--to={}", rfc_3339(to_ms)));
        let arguments = ["restore", "--check", &self.url].into_iter().chain(to.as_deref());
        beside(&self.api, &Vec::from_iter(arguments)).await
    }

    /// Those of one kind in every timeline, oldest first.
    pub(super) fn objects(&self, kind: &str) -> Vec<PathBuf> {
        let timelines = numbered_below(self.place.path("archive/timelines"));
        timelines.into_iter().flat_map(|timeline| files(timeline.join(kind))).collect()
    }

    pub(super) async fn assert_restores_all(&self) {
        self.pay().await;
        let (new, _cluster, _ports) = cluster_in(&self.place, "restored").await;
        beside(&new, &["restore", &self.url]).await.succeeds();
        assert_eq!(Replica::exported(&new, &[]).await, Replica::exported(&self.api, &[]).await);
    }
}
