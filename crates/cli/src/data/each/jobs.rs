//! Which job a command means, on a cluster that may be a copy of one where it has run.
//!
//! A cluster that a job has not met may have been restored or cloned from one that it has, so it
//! gets the same id. That is harmless on any other. A job is dropped once it has ended wherever it
//! began. One that ends while it is open elsewhere leaves a *receipt*: a cancelled id, which backups
//! and clones carry along. Data with a receipt has had that job, so there the command is a new one.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use leaseflow_client::{Client, Code, Error, Id, Problem};
use leaseflow_protocol::admin::Deployments;
use serde::{Deserialize, Serialize};

use super::bookmark::Bookmarks;

/// A cluster, as one command finds it.
#[derive(Default)]
pub(super) struct Cluster {
    /// When it took each deployment, newest first. Its address and its id may have been another's,
    /// but even a restore deploys anew.
    stamps: Vec<u64>,
    /// All that tells it from a clone of its disks, though it may have others too.
    urls: Vec<String>,
    /// Whether it has each receipt, unless an id window may have forgotten that.
    receipts: HashMap<String, bool>,
    pub incarnation: Option<String>,
}

impl Cluster {
    pub(super) async fn of(client: &Client, urls: &[String], jobs: &[Job]) -> Result<Self> {
        let Deployments { deployments, store_incarnation } = client.deployments().await?;
        let stamps = deployments.iter().map(|deployment| deployment.deployed_unix_ms).collect();
        let mut receipts = HashMap::new();
        for id in jobs.iter().flat_map(|job| &job.ends).flat_map(|end| &end.receipt) {
            match client.outcome(id.clone()).await {
                Err(Error::Refused(Problem { code: Code::IdExpired, .. })) => {}
                found => _ = receipts.insert(id.name.clone(), found?.is_some()),
            }
        }
        Ok(Self { stamps, urls: urls.to_vec(), receipts, incarnation: store_incarnation })
    }

    /// Zero for all that have no code, where nothing can have run.
    fn stamp(&self) -> u64 {
        self.stamps.first().copied().unwrap_or(0)
    }

    pub(super) fn has(&self, stamp: u64) -> bool {
        stamp == self.stamp() || self.stamps.contains(&stamp)
    }

    fn is_at(&self, place: &Whereabouts) -> bool {
        self.has(place.stamp) && place.urls.iter().any(|url| self.urls.contains(url))
    }

    fn nearness<'a>(&self, places: impl IntoIterator<Item = &'a Whereabouts>) -> Nearness {
        let alike = places.into_iter().filter(|place| self.has(place.stamp));
        let of = |place| if self.is_at(place) { Nearness::Address } else { Nearness::Stamp };
        alike.map(of).max().unwrap_or(Nearness::None)
    }
}

/// What a cluster shares with the nearest of some places.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Nearness {
    None,
    /// It is that cluster at another address, or a clone.
    Stamp,
    /// The stamp too.
    Address,
}

/// Where a job has begun, or ended.
#[derive(Clone, Serialize, Deserialize)]
struct Whereabouts {
    stamp: u64,
    urls: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct End {
    place: Whereabouts,
    /// Not every token may write one.
    receipt: Option<Id>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Job {
    pub id: String,
    /// In this folder. A job with a name may have begun earlier in another.
    pub began_ms: u64,
    /// The `--first-sent` that a job with a name was given.
    #[serde(default)]
    pub first_sent_ms: Option<u64>,
    /// A file from before there were any has none.
    #[serde(default)]
    places: Vec<Whereabouts>,
    #[serde(default)]
    ends: Vec<End>,
    #[serde(default)]
    pub bookmarks: Bookmarks,
}

impl Job {
    pub(super) fn new(id: String, began_ms: u64) -> Self {
        let (places, ends, bookmarks) = Default::default();
        Self { id, began_ms, first_sent_ms: None, places, ends, bookmarks }
    }

    /// Keeps the first time that it is given, since under a later one its keys could be done again.
    pub(super) fn date(&mut self, first_sent_ms: u64) -> Result<()> {
        let kept_ms = *self.first_sent_ms.get_or_insert(first_sent_ms);
        ensure!(
            kept_ms == first_sent_ms,
            "job {} was first sent at {kept_ms}, so nothing was run; pass that as --first-sent, \
             or give a new job another --id",
            self.id
        );
        Ok(())
    }

    /// Notes that it is open on this cluster, and gives the stamp that it knows that by.
    pub(super) fn begin_on(&mut self, cluster: &Cluster) -> u64 {
        let mut stamps = self.places.iter().map(|place| place.stamp);
        let stamp = stamps.find(|stamp| cluster.has(*stamp)).unwrap_or(cluster.stamp());
        if cluster.nearness(&self.places) < Nearness::Address {
            self.places.push(Whereabouts { stamp, urls: cluster.urls.clone() });
        }
        stamp
    }

    pub(super) fn is_open_beyond(&self, cluster: &Cluster) -> bool {
        self.places.iter().any(|place| place.stamp != 0 && !cluster.is_at(place))
    }

    /// Says whether it is still open anywhere, as the next does.
    pub(super) fn end_on(&mut self, cluster: &Cluster, receipt: Option<Id>) -> bool {
        self.ends.push(End {
            place: Whereabouts { stamp: cluster.stamp(), urls: cluster.urls.clone() },
            receipt,
        });
        self.close_on(cluster)
    }

    fn close_on(&mut self, cluster: &Cluster) -> bool {
        self.places.retain(|place| place.stamp != 0 && !cluster.is_at(place));
        !self.places.is_empty()
    }

    /// `None` if there is no telling.
    fn has_ended_on(&self, cluster: &Cluster) -> Option<bool> {
        let finds = |end: &End| cluster.receipts.get(&end.receipt.as_ref()?.name).copied();
        if self.ends.iter().any(|end| finds(end) == Some(true)) {
            return Some(true);
        } else if self.ends.iter().all(|end| finds(end) == Some(false)) {
            return Some(false);
        }
        let open = cluster.nearness(&self.places);
        let ended = cluster.nearness(self.ends.iter().map(|end| &end.place));
        // It may be open at this very address, and have ended through another worker.
        let is_open = open > Nearness::None && ended == Nearness::None;
        (is_open || ended > open).then_some(!is_open)
    }
}

/// The index of the job to go on with, if there is one. Any that has ended here is closed here.
pub(super) fn choose(jobs: &mut Vec<Job>, cluster: &Cluster) -> Result<Option<usize>> {
    jobs.retain_mut(|job| job.has_ended_on(cluster) != Some(true) || job.close_on(cluster));
    let mut open: Vec<_> = jobs.iter().enumerate().collect();
    open.retain(|(_, job)| job.has_ended_on(cluster) != Some(true));
    let nearest = open.iter().map(|(_, job)| cluster.nearness(&job.places)).max();
    open.retain(|(_, job)| Some(cluster.nearness(&job.places)) == nearest);
    match open[..] {
        [] => Ok(None),
        [(index, job)] if job.has_ended_on(cluster).is_some() => Ok(Some(index)),
        _ => {
            let flags = |job: &Job| format!("--id {} --first-sent {}", job.id, job.began_ms);
            let flags: Vec<_> = open.iter().map(|(_, job)| flags(job)).collect();
            bail!(
                "this command has left jobs open, and cannot tell which are unfinished on this \
                 cluster; to go on with one, pass {}, and to do every key again, pass another --dir",
                flags.join(" or ")
            )
        }
    }
}

#[cfg(test)]
impl Cluster {
    pub(super) fn with_stamps(stamps: &[u64]) -> Self {
        Self { stamps: stamps.to_vec(), urls: vec!["url".to_owned()], ..Self::default() }
    }

    /// As it is found if it has just the receipts that were written on it.
    pub(super) fn with_own_receipts(self, jobs: &[Job]) -> Self {
        let ends = jobs.iter().flat_map(|job| &job.ends);
        let found = |end: &End| Some((end.receipt.clone()?.name, self.has(end.place.stamp)));
        Self { receipts: ends.filter_map(found).collect(), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As it is with a token that may not cancel, or once an id window has passed.
    #[test]
    fn with_no_receipt_to_go_by_nothing_is_guessed() {
        let at =
            |stamp, url: &str| Cluster { urls: vec![url.into()], ..Cluster::with_stamps(&[stamp]) };
        let (live, staging, twin, restored) = (at(1, "a"), at(2, "b"), at(1, "c"), at(3, "a"));
        let chosen = |end: &Cluster, cluster| {
            let mut job = Job::new("job".into(), 0);
            job.begin_on(&live);
            job.begin_on(end);
            assert!(job.end_on(end, None));
            choose(&mut vec![job], cluster).ok()
        };
        let (goes_on, is_new, is_refused) = (Some(Some(0)), Some(None), None);
        let all = [&live, &staging, &twin, &restored];
        assert_eq!(all.map(|it| chosen(&staging, it)), [goes_on, is_new, goes_on, is_refused]);
        assert_eq!(all.map(|it| chosen(&twin, it)), [is_refused, is_refused, is_new, is_refused]);
    }
}
