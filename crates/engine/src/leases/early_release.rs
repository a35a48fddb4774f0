//! Moving an idle key with no wait for its holder's journal: an *early release*.
//!
//! A holds `k` under token 4, wrote it some time ago, and B asks for it. A journals that `k` has no
//! holder, and sends B that record at once. B claims `k`, and brings the store the record. So B waits
//! for one more claim, and for no commit but its own.
//!
//! A's entry may be lost, and the record may reach the store at any time after. That is harmless,
//! since it says only what A's retirement would, and loses to whatever follows that (rule 23):
//!
//! - All that A had journaled about the key was durable, so the value is the last.
//! - Token 4 was in a journal, so it is never given again.
//! - The record [keeps that token](Record::release_early), and every later holder's is higher.
//!
//! Anybody may claim the key before B does. So one that others want goes by a [`hand_off`](super::hand_off).

use std::{iter, mem};

use leaseflow_protocol::{Extras, Record};

use super::line::AttemptState;
use super::table::Leases;
use crate::context::Context;
use crate::ids::LineId;
use crate::peers::{LeaseReply, LeaseRequest};
use crate::placement::Heat;
use crate::stats::Counter;

impl Leases {
    /// For a held key that is to be given away, and that only one worker has asked for.
    pub(super) fn may_release_early(&self, cx: &Context, line: LineId) -> bool {
        let cached = &self.cache[line];
        let is_safe = self.is_durable(cx, line) && cached.is_token_journaled;
        is_safe
            && cx.config.releases_early && leaseflow_protocol::lab!("NOEARLY").is_none()
            && cached.is_idle()
            && cached.record.extras == Extras::default()
            && cx.placement.hottest(iter::once(&cached.key)).is_none()
            // A handoff needs no record group.
            && !cx.commit.write_back.is_stuck(cx.groups.group_of(&cached.key))
    }

    pub(super) fn release_early(&mut self, cx: &mut Context, line: LineId, request: LeaseRequest) {
        cx.stats.count(Counter::EarlyReleases);
        self.journal(cx, line, Record::release_early);
        cx.commit.journal.boundary_after_release();
        let cached = &mut self.cache[line];
        (cached.credit, cached.awaits_packing) = (0, true);
        cx.placement.handle_departure(&cached.key, None, &cx.health, cx.now_ms);
        let heat = mem::replace(&mut cached.heat, Heat::new(0.0, cx.now_ms)).uses(cx.now_ms);
        let reply = LeaseReply::Free { record: cached.record.clone(), heat };
        cx.send(request.from, self.reply_to(line, request, reply));
    }

    /// Takes an early release that answers the attempt in progress.
    pub(super) fn handle_free(
        &mut self,
        cx: &mut Context,
        line: LineId,
        record: Record,
        heat: f32,
    ) {
        let cached = &mut self.cache[line];
        cached.heat.add(heat, cx.now_ms);
        cx.placement.handle_arrival(&cached.key, None, cx.now_ms);
        cached.users().for_each(|user| self.jobs[user.job].has_asked = true);
        self.acquisition(line).hint = None;
        self.follow(line, record);
        self.resume(line, AttemptState::ToClaim { at_ms: 0 });
    }
}
