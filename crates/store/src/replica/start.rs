//! Taking a replica through its gate: from closed, through catching up, to open.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::Replica;
use crate::consensus::{self, Raft};
use crate::gate::{self, Floor, Gate, Obstacle};
use crate::net::{Purpose, Service};

const POLL_INTERVAL: Duration = Duration::from_millis(40);

impl Replica {
    /// Starts Raft, once it is safe to follow a leader.
    pub(super) async fn start(&self) -> io::Result<&Raft> {
        let standing = self.log.header().standing();
        if self.mark.is_some_and(|mark| standing.covers(&mark)) {
            self.open_gate().await?;
        } else {
            if self.mark.is_some() {
                tracing::warn!(
                    group = %self.group,
                    "this disk has lost writes that it acknowledged; they will be fetched from peers"
                );
            }
            let floor = self.await_floor().await?;
            self.log.raise_vote(floor.leadership).await?;
            self.set_gate(Gate::CatchingUp(floor, None));
        }
        let (index, config) = (self.context.identity.index, Arc::new(consensus::config()));
        let raft =
            Raft::new(index, config, self.peers.clone(), self.log.clone(), self.machine.clone())
                .await;
        let raft = raft.map_err(io::Error::other)?;
        Ok(self.raft.get_or_init(|| raft))
    }

    /// Lets the replica campaign, once its log has reached its floor.
    pub(super) async fn catch_up(&self, raft: &Raft) -> io::Result<()> {
        while let Gate::CatchingUp(floor, _) = self.gate() {
            tokio::select! {
                biased;
                reached = self.reach(floor) => {
                    reached?;
                    self.open_gate().await?;
                }
                // The leader may fail, or drop entries that were never committed. Any
                // floor found since this start is safe, so the lower position will do.
                found = async { sleep(POLL_INTERVAL).await; self.find_floor().await } => {
                    self.set_gate(match found? {
                        Ok(found) => {
                            let position = found.position.min(floor.position);
                            Gate::CatchingUp(Floor { position, ..found }, None)
                        }
                        Err(obstacle) => Gate::CatchingUp(floor, Some(obstacle)),
                    });
                }
            }
        }
        raft.runtime_config().elect(true);
        if self.members[0] == self.context.identity.index {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    async fn reach(&self, floor: Floor) -> io::Result<()> {
        while self.log.standing().await?.position < floor.position {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn open_gate(&self) -> io::Result<()> {
        self.log.trust().await?;
        self.set_gate(Gate::Open);
        Ok(())
    }

    async fn await_floor(&self) -> io::Result<Floor> {
        loop {
            match self.find_floor().await? {
                Ok(floor) => return Ok(floor),
                Err(obstacle) => self.set_gate(Gate::Closed(obstacle)),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn find_floor(&self) -> io::Result<Result<Floor, Obstacle>> {
        let me = self.context.identity.index;
        let purpose = Purpose::Replica(self.group, Service::Report);
        let asking = self.others().map(|node| async move {
            let report = self.context.directory.ask(node, purpose).await;
            let report = report.inspect_err(|error| tracing::debug!(%error, "no report"));
            Some((node, report.ok()?))
        });
        let mut reports: BTreeMap<_, _> = join_all(asking).await.into_iter().flatten().collect();
        reports.insert(me, self.report().await?);
        let excused = self.excused.lock().expect("nothing panics while it is held");
        Ok(gate::floor(&self.members, &reports, &excused))
    }

    fn set_gate(&self, gate: Gate) {
        let mut current = self.gate.lock().expect("nothing panics while it holds the gate");
        if *current != gate {
            tracing::debug!(group = %self.group, ?gate, "the gate moved");
            *current = gate;
        }
    }
}
