//! A leader's note of each voter that falls silent or comes back. See `state_machine::attendance`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use crate::command::Command;
use crate::consensus::LogId;
use crate::raft::Raft;
use crate::raft::replica::Replica;
use crate::shape::NodeIndex;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Soon enough that the log still has the digest of each entry since. One that answers has had its
/// log compared with this one, however far behind it is.
const SILENCE_MAX: Duration = Duration::from_millis(500);

impl Replica {
    /// For a voter that is about to be left out, and has only `matched` so much. The roll may not
    /// have been called since it first lacked an entry.
    pub(crate) async fn note_departure(
        &self,
        raft: &Raft,
        node: NodeIndex,
        matched: Option<LogId>,
    ) -> io::Result<()> {
        let note = || Some(Command::Attendance(node, Some(self.log.digests_after(matched))));
        if self.machine.absent_since(node).is_none() && !self.log_own(raft, None, note()).await {
            return Err(io::Error::other("its leader has just changed"));
        }
        Ok(())
    }

    pub(crate) async fn call_the_roll(&self, raft: &Raft) -> io::Result<Infallible> {
        // Each follower's last answer, and when that was first seen here.
        let mut heard = BTreeMap::new();
        loop {
            sleep(CHECK_INTERVAL).await;
            let (mut followers, answers, committed) = {
                let metrics = raft.metrics();
                let metrics = metrics.borrow_watched();
                let answers = metrics.heartbeat.clone().unwrap_or_default();
                (metrics.replication.clone().unwrap_or_default(), answers, metrics.local_committed)
            };
            let membership = self.context.directory.membership(self.group);
            followers.retain(|node, _| node != raft.node_id() && membership.gives_a_vote(*node));
            heard.retain(|node, (answer, _)| answers.get(node) == Some(answer));
            for (node, matched) in followers {
                let answer = answers.get(&node).copied().flatten();
                let (_, heard_at) = heard.entry(node).or_insert((answer, Instant::now()));
                let is_silent = heard_at.elapsed() >= SILENCE_MAX;
                let missed = match self.machine.absent_since(node) {
                    Some(since) if matched >= Some(since) => None,
                    None if is_silent && matched < committed => {
                        Some(self.log.digests_after(matched))
                    }
                    _ => continue,
                };
                self.log_own(raft, None, Some(Command::Attendance(node, missed))).await;
            }
        }
    }
}
