//! What only the leader of a record group does: answering claims from memory, and making
//! its soft grants show in the log wherever an entry depends on them.
//!
//! The rules are those of [`Grants`]. This finds it the rows, with no lock held while the table
//! is read, and keeps it to the group's key range.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use leaseflow_machines::{Claim, Directive, Epoch, GrantLimits, Grants, Records};
use leaseflow_protocol::Value;

use super::Machine;
use super::applier::{Applier, Leader};
use super::cache::Row;
use crate::codec::decode;
use crate::command::{ClaimOutcome, Command, Step};
use crate::rebalance::key_range::spot_of;
use crate::storage::rows::{RowKey, record_of, row_key};
use crate::threads::background;

const CACHE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Machine {
    /// Starts a table of soft grants, if the last entry applied is of `epoch`. Says whether it is.
    /// Call it only as that epoch's leader, and never again once it has succeeded (S1).
    pub(crate) fn begin_leading(&self, epoch: Epoch, limits: GrantLimits) -> bool {
        let applier = self.applier.read();
        let Some(records) = applier.records().filter(|records| records.epoch() == epoch) else {
            return false;
        };
        let leader = Leader { grants: Grants::new(records, limits), granting: None };
        assert!(applier.leader.lock().replace(leader).is_none(), "an epoch has one table");
        true
    }

    pub(crate) fn end_leading(&self) {
        self.applier.read().leader.lock().take();
    }

    /// Keeps the cache ready for claims, for as long as it is polled.
    pub(crate) async fn keep_cache_warm(
        &self,
        keeps_rows: impl Fn() -> bool,
    ) -> io::Result<Infallible> {
        loop {
            let cache = self.applier.read().cache.clone();
            cache.set_keeps_rows(keeps_rows());
            if !cache.needs_warming() {
                drop(cache);
                tokio::time::sleep(CACHE_CHECK_INTERVAL).await;
                continue;
            }
            let is_urgent = cache.keeps_rows() && !cache.is_warm();
            let _turn = if is_urgent { None } else { Some(self.budget.scan_turn.lock().await) };
            background(move || cache.warm()).await?;
        }
    }

    pub(crate) fn is_cache_warm(&self) -> bool {
        let applier = self.applier.read();
        applier.records().is_none() || applier.cache.is_warm()
    }

    /// `None` unless this replica leads a record group.
    pub(crate) fn with_grants<T>(
        &self,
        work: impl FnOnce(&mut Grants, &Records) -> T,
    ) -> Option<T> {
        let applier = self.applier.read();
        Some(work(&mut applier.leader.lock().as_mut()?.grants, applier.records()?))
    }

    /// What must be applied just before `commands`, which the leader is about to propose.
    pub(crate) fn prepare<'a>(
        &self,
        commands: impl Iterator<Item = &'a Value>,
    ) -> Option<Directive> {
        let applier = self.applier.read();
        let mut leader = applier.leader.lock();
        let Leader { grants, granting } = leader.as_mut()?;
        let mut directive = Directive { epoch: grants.epoch(), ..Directive::default() };
        for command in commands.filter_map(|bytes| decode::<Command>(bytes).ok()) {
            if let Some(request) = command.about_records() {
                grants.prepare(request, &mut directive);
            } else if let Command::Step(Step::Release(places)) = &command {
                // A page leaves with all its grants in its rows, and gets no more (S10).
                let mut key_range = applier.state.key_range.clone();
                key_range.release(self.shape, places);
                let leaving =
                    grants.iter().filter(|image| !key_range.contains(spot_of(&image.key)));
                directive.persist.extend(leaving.cloned());
                if granting.as_ref().is_none_or(|old| old.places.start < key_range.places.start) {
                    *granting = Some(key_range);
                }
            }
        }
        Some(directive)
    }

    pub(crate) async fn claim(&self, claim: &Claim, now_ms: u64) -> io::Result<ClaimOutcome> {
        let keys: Vec<_> = claim.keys.iter().map(row_key).collect();
        loop {
            let (cache, generation) = {
                let applier = self.applier.read();
                applier.buffer.warm(&keys);
                (applier.cache.clone(), applier.buffer.generation())
            };
            let stored = cache.read(&keys).await?;
            let applier = self.applier.read();
            if Arc::ptr_eq(&cache, &applier.cache) && generation == applier.buffer.generation() {
                return applier.claim(claim, &keys, &stored, now_ms);
            }
        }
    }
}

impl Applier {
    fn claim(
        &self,
        claim: &Claim,
        keys: &[RowKey],
        stored: &[Row],
        now_ms: u64,
    ) -> io::Result<ClaimOutcome> {
        let (key_range, root) = (&self.state.key_range, self.shape.root_of(self.group));
        if !claim.keys.iter().all(|key| self.shape.group_of_key(key) == root) {
            return Ok(ClaimOutcome::Misrouted);
        }
        let rows = keys.iter().zip(stored).map(|(key, stored)| self.buffer.row_over(key, stored));
        let rows = rows.map(|row| (!row.is_empty()).then(|| record_of(row)).transpose());
        let rows = rows.try_collect()?;

        let mut leader = self.leader.lock();
        let (Some(Leader { grants, granting }), Some(records)) = (&mut *leader, self.records())
        else {
            return Ok(ClaimOutcome::NotNow);
        };
        let spots = || claim.keys.iter().map(spot_of);
        Ok(if !spots().all(|spot| key_range.contains(spot)) {
            ClaimOutcome::KeyRange(Box::new(key_range.clone()))
        } else if granting
            .as_ref()
            .is_some_and(|t| spots().any(|spot| spot < t.places.start.spot()))
        {
            ClaimOutcome::NotNow
        } else {
            ClaimOutcome::Answered(grants.claim(records, claim, rows, now_ms))
        })
    }
}
