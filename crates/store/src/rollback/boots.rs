//! Exposing a marker that is as old as its disk.
//!
//! A node may return to a machine that still has both, or be restored with its memory. So each boot
//! of a node has a higher number than the last, which is on its disk before its peers hear of it. If
//! a peer knows of a later boot than the disk does, the node goes on as if it had no marker.
//!
//! Each boot also names the one that it follows, so a peer that is heard from later can still expose it.
//! That restarts the node, which remembers only whom an operator has given up on. A disk that its own marker
//! shows to be old in one group is believed in none, from the start.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::control::placement::{Boot, PlacementMap};
use crate::net::DIAL_TIMEOUT;
use crate::raft::context::{Context, FoundStale};
use crate::raft::log::commit::Marking;
use crate::rollback::notes::Notes;
use crate::shape::Group;
use crate::storage::{Holders, Marker, Marks};

const RETRY_PAUSE: Duration = Duration::from_millis(40);

pub(crate) struct BootCheck {
    pub context: Arc<Context>,
    /// What the marker said at the start.
    pub marks: Marks,
    pub marking: Option<Marking>,
}

impl BootCheck {
    pub(crate) async fn begin_boot(self) -> io::Result<Infallible> {
        let context = &self.context;
        let boot_in = |map: &PlacementMap| Some(map.boots.get(&context.identity.index)?.number);
        let own = boot_in(&context.directory.placement());
        let (verified, is_old) = self.compare_marks()?;
        let answers = self.ask_for_placements().await;
        // A copy of a node that is still running stops, and must not make it look stale first.
        context.boot.is_alone.wait().await;
        let heard = answers.iter().filter_map(boot_in).max();
        let is_stale = is_old || heard > own;
        if is_stale {
            // First, since the disk is about to look current.
            self.drop_marks(&verified)?;
            context.note(|notes| *notes = Notes::default())?;
        }
        context.boot.is_marker_stale.set(is_stale).expect("a host runs once");
        if is_stale {
            self.check_for_duplicate(answers).await?;
        }
        // The time is most likely above any boot that only silent peers know of.
        let follows = heard.max(own);
        let number = follows.map_or(0, |latest| latest.saturating_add(1)).max((context.wall_ms)());
        context.record_boot(Boot { number, follows, is_found_stale: false }).await?;
        context.note(|notes| notes.boot = Some(number))?;
        context.exchange_placements(&context.other_nodes()).await?;
        if is_stale || verified.is_empty() {
            return std::future::pending().await;
        }
        context.boot.is_found_stale.wait().await;
        self.end_stale_boot().await
    }

    /// The later boot may still be going on, at an address that only its peers know.
    async fn check_for_duplicate(&self, answers: Vec<PlacementMap>) -> io::Result<()> {
        for answer in answers {
            self.context.learn(answer).await?;
        }
        self.context.check_former_address().await
    }

    /// It may have helped to elect a leader that lacks acknowledged writes, and must not do so again.
    async fn end_stale_boot(&self) -> io::Result<Infallible> {
        if let Some(marking) = &self.marking {
            let marker = std::mem::replace(&mut marking.lock().0, Arc::new(NoMarker));
            marker.write(&Marks::new())?;
        }
        self.context.begin_incarnation().await?;
        self.context.exchange_placements(&self.context.other_nodes()).await?;
        let given_up = self.context.boot.given_up.lock().clone();
        Err(io::Error::new(io::ErrorKind::Interrupted, FoundStale { given_up }))
    }

    /// Waits for some peer to answer, if nothing could be served without one anyway.
    async fn ask_for_placements(&self) -> Vec<PlacementMap> {
        let (directory, identity) = (&self.context.directory, self.context.identity);
        loop {
            let (known, mut peers) = (directory.placement(), self.context.other_nodes());
            peers.retain(|node| !known.has_left(identity.shape, *node));
            let (began, is_answered) = (Instant::now(), AtomicBool::new(false));
            // One that is only starting is asked again, while one that is silent runs out its time.
            let asking = peers.iter().map(async |&node| {
                loop {
                    let answer = self.context.swap_placements(node).await.ok();
                    if answer.is_some() {
                        self.context.boot.connected_at.get_or_init(Instant::now);
                    }
                    let was_answered = is_answered.fetch_or(answer.is_some(), Ordering::Relaxed);
                    let is_wanted = !was_answered && identity.shape.replicas > 1;
                    if answer.is_some() || !is_wanted || began.elapsed() >= DIAL_TIMEOUT {
                        return answer;
                    }
                    sleep(RETRY_PAUSE).await;
                }
            });
            let answers: Vec<_> = join_all(asking).await.into_iter().flatten().collect();
            if !answers.is_empty() || identity.shape.replicas == 1 {
                return answers;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The groups in which the disk has all that the marker says it had, and whether it is old in another.
    fn compare_marks(&self) -> io::Result<(Vec<Group>, bool)> {
        let (mut covered, mut is_old) = (Vec::new(), false);
        for (group, mark) in &self.marks {
            let found = self.context.disk.header(*group)?.hard_state();
            covered.extend(found.covers(mark).then_some(group));
            // A replica that has moved away is erased, keeps its mark, and may be moving back.
            is_old |= found.position.is_some() && !found.covers(mark);
        }
        Ok((covered, is_old))
    }

    /// The others stay, since they show what the disk has lost.
    fn drop_marks(&self, groups: &[Group]) -> io::Result<()> {
        let Some(marking) = &self.marking else { return Ok(()) };
        let (marker, marks) = &mut *marking.lock();
        for group in groups {
            tracing::warn!(%group, "this disk is old, so its marker is not believed");
            marks.remove(group);
        }
        marker.write(marks)
    }
}

/// Takes the marker's place, so that no later write verifies the disk again.
struct NoMarker;

impl Marker for NoMarker {
    fn holders(&self) -> Holders {
        Holders::new()
    }

    fn write_holders(&self, _: &Holders) -> io::Result<()> {
        Ok(())
    }

    fn notes(&self) -> Notes {
        Notes::default()
    }

    fn write_notes(&self, _: &Notes) -> io::Result<()> {
        Ok(())
    }

    fn read(&self) -> Marks {
        Marks::new()
    }

    fn write(&self, _: &Marks) -> io::Result<()> {
        Ok(())
    }
}
