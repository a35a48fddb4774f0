//! Noticing that a shard is lost, and that it is back.
//!
//! When a claim is late, one of its keys is read, again and again, whether or not anybody still wants
//! it. The shard is lost if that goes on for long, and back as soon as it answers. It may have been
//! split among several groups, of which only one is out, so each time the key is drawn anew. Reading
//! them all would make things worse if the claim is late only because its values are large.
//!
//! It is lost too while it takes no write-back, since a leader with no majority may go on granting keys
//! to the workers that it knows.

use leaseflow_protocol::store::{RecordRequest, Request, Shard};
use leaseflow_protocol::{Key, Space};
use xxhash_rust::xxh3::xxh3_64;

use super::state::Coordinator;
use crate::action::{Action, Call, OwnPurpose, Purpose};
use crate::ids::JobId;
use crate::outage::Outage;
use crate::stats::Counter;

/// Sooner than a step on an index gives up, or nothing would be learned from those.
const LATE_CLAIM_MS: u64 = 500;
/// By then a failover would have ended.
const LOST_AFTER_MS: u64 = 1500;
const RECHECK_PAUSE_MS: u64 = 200;
/// If every shard is only very slow, each is lost in turn, and a job must in the end wait for one.
const DIVERSIONS_MAX: u8 = 2;

pub(super) struct Suspect {
    key: Key,
    /// `None` while it is being read.
    recheck_ms: Option<u64>,
    /// `None` once it is lost.
    lost_ms: Option<u64>,
}

impl Coordinator {
    pub(super) fn review_shards(&mut self) {
        let (tenure, now_ms) = (self.cx.tenure, self.cx.now_ms);
        for shard in self.cx.layout.shards() {
            if self.leases.oldest_claim_ms(shard).is_some_and(|it| now_ms >= it + LATE_CLAIM_MS)
                && !self.suspects.contains_key(&shard)
                && let keys = self.leases.unanswered_keys(shard)
                && !keys.is_empty()
            {
                let key = keys[xxh3_64(&now_ms.to_le_bytes()) as usize % keys.len()].clone();
                let (recheck_ms, lost_ms) =
                    (Some(now_ms + RECHECK_PAUSE_MS), Some(now_ms + LOST_AFTER_MS));
                self.suspects.insert(shard, Suspect { key, recheck_ms, lost_ms });
            }
        }
        for (shard, Suspect { key, recheck_ms, lost_ms }) in &mut self.suspects {
            lost_ms.take_if(|due_ms| now_ms >= *due_ms);
            if recheck_ms.take_if(|due_ms| now_ms >= *due_ms).is_some() {
                let call = Call(Purpose::Own(tenure, OwnPurpose::Recheck(*shard)));
                let read = Request::Records(*shard, RecordRequest::Read(vec![key.clone()]));
                self.answers.push(Action::Store(call, read));
            }
        }
        self.restate_outage();
    }

    pub(super) fn handle_rechecked(&mut self, shard: Shard, was_answered: bool) {
        if was_answered {
            self.suspects.remove(&shard);
        } else if let Some(suspect) = self.suspects.get_mut(&shard) {
            suspect.recheck_ms = Some(self.cx.now_ms + RECHECK_PAUSE_MS);
        }
    }

    fn restate_outage(&mut self) {
        let cx = &mut self.cx;
        let is_lost = |shard: &Shard| {
            cx.commit.write_back.is_stuck(*shard)
                || self.suspects.get(shard).is_some_and(|suspect| suspect.lost_ms.is_none())
        };
        let mut shards: Vec<_> = cx.layout.shards().filter(is_lost).collect();
        // With every shard lost there is nowhere better to go.
        if shards.len() == cx.layout.shards().len() {
            shards.clear();
        }
        if shards == cx.outage.lost() {
            return;
        } else if shards.is_empty() {
            tracing::info!("events and timers use every record shard again");
        } else {
            tracing::warn!(?shards, "events and timers avoid record shards that do not answer");
        }
        cx.outage = Outage::of(&cx.layout, shards);
    }

    /// Whether the job waits for a key in a lost shard that another run might do without: one of
    /// a queue's, or the id that was made up for a timer.
    pub(super) fn should_divert(&self, id: JobId) -> bool {
        let (job, outage) = (&self.jobs[id], &self.cx.outage);
        let is_optional = |key: &Key| match key.space() {
            Space::Queue => true,
            Space::Id => !job.task.submission.keys.contains(key),
            Space::User | Space::Escrow => false,
        };
        !outage.lost().is_empty()
            && job.diversions < DIVERSIONS_MAX
            && self.leases.missing_keys(id).any(|key| outage.covers(key) && is_optional(key))
    }

    /// Runs the job again without those keys. It misses any that it still needs.
    pub(super) fn divert(&mut self, id: JobId) {
        self.cx.stats.count(Counter::Diversions);
        let job = &mut self.jobs[id];
        job.diversions += 1;
        job.task.discovered.retain(|want| !self.cx.outage.covers(&want.key));
        self.route(id);
    }
}
