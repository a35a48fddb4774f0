//! A client's side of soft grants, for one group: keeping them, and resending them.
//!
//! These always hold:
//!
//! - A grant is kept before its taker sees it, whatever then becomes of the key. It is dropped
//!   only once its own epoch says that it has left the table, or its resend is applied (S6).
//! - Once a later epoch is heard of, no grant of an earlier one is accepted. So when all that
//!   was kept has been resent, the client can *conclude* that there will be no more (S7).
//!
//! Each tenure must claim through one resend queue only, since that concludes for it.

use std::collections::{BTreeSet, VecDeque};

use leaseflow_protocol::{AfterImage, Key, PackedImages, Packer, Tenure};

use super::grants::{SoftAnswer, SoftReply};
use super::{LeaderEpoch, Resend};

/// What a grant is taken to add to a resend, beyond its key and value.
const GRANT_OVERHEAD_BYTES: usize = 32;
const USUAL_GRANT_BYTES: usize = 64;

/// The grants that one client may have to resend to one group.
#[derive(Clone, Debug, Default)]
pub struct ResendQueue {
    /// The latest that it has heard of.
    epoch: LeaderEpoch,
    /// All that it has claimed for, since one that has ended is awaited until it is retired.
    tenures: BTreeSet<Tenure>,
    /// The grants of `epoch`, reply by reply, each with a number above all of theirs. Nearly all are
    /// dropped unread, long after they have left the processor's cache, so they are packed.
    kept: VecDeque<(u64, PackedImages)>,
    /// Those of earlier epochs.
    to_resend: VecDeque<AfterImage>,
    owes_conclusion: bool,
}

impl ResendQueue {
    /// The latest that it has heard of.
    pub fn epoch(&self) -> LeaderEpoch {
        self.epoch
    }

    /// Call it before a claim is sent.
    pub fn handle_claim(&mut self, tenure: Tenure) {
        self.tenures.insert(tenure);
    }

    /// Takes word of an epoch that has begun. Says whether that is news.
    pub fn handle_epoch(&mut self, epoch: LeaderEpoch) -> bool {
        let is_news = epoch > self.epoch;
        if is_news {
            self.epoch = epoch;
            self.kept.drain(..).for_each(|(_, grants)| self.to_resend.extend(grants.iter()));
            self.owes_conclusion = !self.tenures.is_empty();
        }
        is_news
    }

    /// Keeps the grants in the reply to a claim of `keys`. `None` if it is of an earlier epoch.
    pub fn handle_reply(&mut self, keys: &[Key], reply: SoftReply) -> Option<Vec<SoftAnswer>> {
        self.handle_epoch(reply.epoch);
        if reply.epoch < self.epoch || reply.answers.len() != keys.len() {
            return None;
        }
        while self.kept.pop_front_if(|(end, _)| *end <= reply.oldest).is_some() {}
        let mut grants = Packer::with_capacity(keys.len() * USUAL_GRANT_BYTES);
        for (key, answer) in keys.iter().zip(&reply.answers) {
            if let SoftAnswer::Granted(record) = answer {
                grants.push_record(key, record);
            }
        }
        if grants.count() > 0 {
            self.kept.push_back((reply.next, grants.packed()));
        }
        Some(reply.answers)
    }

    /// The next call to make, of about `bytes_max` at most. Make one at a time, until it succeeds.
    pub fn poll_resend(&self, bytes_max: usize) -> Option<Resend> {
        if !self.owes_conclusion {
            return None;
        }
        let mut bytes = 0;
        let grants = self.to_resend.iter().take_while(|AfterImage { key, record }| {
            let has_room = bytes <= bytes_max;
            bytes += GRANT_OVERHEAD_BYTES + key.encoded().len() + record.value_bytes();
            has_room
        });
        let grants: Vec<_> = grants.cloned().collect();
        let is_last = grants.len() == self.to_resend.len();
        let concluded = if is_last { self.tenures.iter().copied().collect() } else { Vec::new() };
        Some(Resend { epoch: self.epoch, grants, concluded })
    }

    /// The last call that [`Self::poll_resend`] gave has been applied.
    pub fn handle_resent(&mut self, resend: &Resend) {
        self.to_resend.drain(..resend.grants.len());
        if resend.epoch == self.epoch && !resend.concluded.is_empty() {
            assert!(self.to_resend.is_empty(), "it concluded with grants still to replay");
            (self.owes_conclusion, self.to_resend) = (false, VecDeque::new());
        }
    }
}
