//! Both ends of the connections on which a [second round](super) is held.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use leaseflow_net::fan_out::all_or_first_error;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::consensus::LogId;
use crate::membership::{Membership, Nodes};
use crate::net::{Connection, Purpose, Service, within};
use crate::raft::Raft;
use crate::raft::log::rising::Rising;
use crate::raft::peer::{DISK_TIMEOUT, Peers};
use crate::shape::NodeIndex;

const PING_INTERVAL: Duration = Duration::from_millis(250);
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// How often a deposed leader looks whether any answer still waits.
const LINGER_INTERVAL: Duration = Duration::from_millis(100);

/// What a leader sends to a voter.
#[derive(Serialize, Deserialize)]
enum Notice {
    /// Echoed, so that a slow disk does not pass for a dead link.
    Ping,
    Committed(LogId),
    /// The leader's disk has accepted this entry of its own, and with this voter's that makes a quorum.
    Accepted(LogId),
}

impl Peers {
    /// Keeps in touch with the voters, for as long as this replica leads or has an answer waiting.
    pub(crate) async fn hold_second_rounds(&self, raft: &Raft) -> io::Result<Infallible> {
        let (round, mut server) = (&self.second_round, raft.server_metrics());
        let now = || {
            let server = raft.server_metrics();
            let server = server.borrow_watched();
            let is_due = server.state == ServerState::Leader || round.is_awaited();
            is_due.then(|| Membership::of(&server.membership_config))
        };
        loop {
            let mut wanted = round.wanted.get();
            let membership = now();
            let outdated = async {
                while now() == membership {
                    tokio::select! {
                        biased;
                        changed = server.changed() => changed.map_err(io::Error::other)?,
                        _ = round.wanted.next(&mut wanted), if membership.is_none() => {}
                        () = sleep(LINGER_INTERVAL), if membership.is_some() => {}
                    }
                }
                io::Result::Ok(())
            };
            match &membership {
                None => outdated.await?,
                Some(membership) => tokio::select! {
                    biased;
                    outdated = outdated => outdated?,
                    failure = self.ask_voters(membership) => return failure,
                },
            }
        }
    }

    async fn ask_voters(&self, membership: &Membership) -> io::Result<Infallible> {
        let saved = Mutex::new(BTreeMap::new());
        let record = |node: NodeIndex, entry: LogId| {
            let mut saved = saved.lock();
            saved.insert(node, entry);
            let mut saved = saved.clone();
            self.machine
                .with_backlogs(|all| saved.retain(|node, last| all.covers(*node, last.index)));
            let has_quorum = |entry: &LogId| {
                let savers = saved.iter().filter(|(_, last)| *last >= entry);
                membership.is_quorum(&savers.map(|(node, _)| *node).collect::<Nodes>())
            };
            if let Some(entry) = saved.values().copied().filter(has_quorum).max() {
                self.second_round.saved.raise(entry);
            }
        };
        let voters = &membership.voters | &membership.outgoing;
        let asking = voters.into_iter().map(async |node| -> io::Result<Infallible> {
            loop {
                let record = |entry| record(node, entry);
                if node == self.me {
                    return self.save_each(&self.second_round.wanted, record).await;
                }
                let Err(error) = self.ask_voter(node, membership, record).await;
                tracing::trace!(group = %self.group, node, %error, "a voter saves no commits");
                sleep(REDIAL_INTERVAL).await;
            }
        });
        all_or_first_error(asking).await?;
        std::future::pending().await
    }

    async fn ask_voter(
        &self,
        node: NodeIndex,
        membership: &Membership,
        record: impl Fn(LogId),
    ) -> io::Result<Infallible> {
        let (round, accepted) = (&self.second_round, self.log.accepted());
        self.fork.check()?;
        let purpose = Purpose::Replica(self.group, Service::SaveCommits);
        let Connection { mut reader, mut writer, .. } = self.directory.dial(node, purpose).await?;
        let sending = async {
            let (mut pings, mut sent) = (interval(PING_INTERVAL), round.saved.get());
            let (is_quorum, mut told) = (membership.is_quorum(&[self.me, node].into()), sent);
            pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                writer.push(&tokio::select! {
                    biased;
                    _ = pings.tick() => Notice::Ping,
                    entry = round.wanted.next(&mut sent) => Notice::Committed(entry),
                    entry = accepted.next(&mut told), if is_quorum && round.is_expected() => {
                        if entry.leader_id.node_id != self.me || !self.log.is_latest(membership) {
                            continue;
                        }
                        Notice::Accepted(entry)
                    }
                });
                writer.flush().await?;
            }
        };
        let listening = async {
            loop {
                let silence_max = self.directory.patience(node, DISK_TIMEOUT);
                match within(silence_max, reader.next::<Option<LogId>>()).await? {
                    Some(entry) if Some(entry) > round.wanted.get().max(accepted.get()) => {
                        return Err(io::Error::other("a peer answered what was never asked"));
                    }
                    Some(entry) => record(entry),
                    None => {}
                }
            }
        };
        tokio::select! {
            biased;
            failure = sending => failure,
            failure = listening => failure,
        }
    }

    /// The voter's end.
    pub(crate) async fn serve_second_rounds(&self, caller: Connection) -> io::Result<()> {
        let Connection { mut reader, mut writer, .. } = caller;
        let (wanted, saved) = (Rising::default(), Rising::default());
        let (mut told, pings) = (None, Notify::new());
        let saving = self.save_each(&wanted, |entry| saved.raise(entry));
        let leaders = Rising::default();
        let listening = async {
            loop {
                match reader.next::<Notice>().await? {
                    Notice::Ping => pings.notify_one(),
                    Notice::Committed(entry) => wanted.raise(entry),
                    Notice::Accepted(entry) => leaders.raise(entry),
                }
            }
        };
        let answering = async {
            loop {
                writer.push(&tokio::select! {
                    biased;
                    entry = saved.next(&mut told) => Some(entry),
                    () = pings.notified() => None,
                });
                writer.flush().await?;
            }
        };
        tokio::select! {
            biased;
            failure = listening => failure,
            failure = saving => failure.map(drop),
            failure = answering => failure,
            never = infer_commits(&leaders, self.log.accepted(), &wanted) => match never {},
        }
    }

    async fn save_each(&self, wanted: &Rising, tell: impl Fn(LogId)) -> io::Result<Infallible> {
        let mut seen = None;
        loop {
            let entry = wanted.next(&mut seen).await;
            self.log.save_commit(entry).await?;
            // A log that is not its group's counts for nothing.
            if self.fork.check().is_ok() {
                tell(entry);
            }
        }
    }
}

/// Raises `committed` to what both disks of a quorum have accepted from one leader.
async fn infer_commits(leaders: &Rising, own: &Rising, committed: &Rising) -> Infallible {
    let (mut leaders_last, mut own_last) = (None, None);
    loop {
        tokio::select! {
            biased;
            _ = leaders.next(&mut leaders_last) => {}
            _ = own.next(&mut own_last), if leaders_last > committed.get() => {}
        }
        if let Some((leaders, own)) = leaders.get().zip(own.get())
            && leaders.leader_id == own.leader_id
        {
            committed.raise(leaders.min(own));
        }
    }
}
