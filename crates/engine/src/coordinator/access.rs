//! Which credentials a tenure honours, and how far it has *enforced* the list of tokens.
//!
//! A revocation returns once every tenure has enforced it or is sealed (rule 17). A tenure has
//! enforced a list when it will never go by an older one, and all that it took on for a token which
//! is not on the list is durable or given up. So no request waits for the store to check its token.
//! A tenure that has not heard, as after a suspension, answers only after an append (rule 2), and
//! that fails once the revocation has returned.

use std::sync::Arc;

use leaseflow_protocol::access::{Bearer, GoodTokens, RevokedKeys};
use leaseflow_protocol::request::Problem;

use crate::ids::{JobId, Map};

#[derive(Default)]
pub(crate) struct Access {
    /// With none, as on an open worker or one that is out of touch, every token is turned away.
    tokens: Option<Arc<GoodTokens>>,
    revoked_keys: Arc<RevokedKeys>,
    /// The revision of the list, as the latest view gives it.
    announced: u64,
    /// No list older than this is taken. Nobody waits for a tenure that begins after a revocation,
    /// so this starts at the revision in its first view.
    oldest_allowed: u64,
    enforced: u64,
    /// Jobs whose time ran out after they had run, and which may still commit.
    overdue: Map<JobId, Bearer>,
}

impl Access {
    pub(crate) fn handle_lists(&mut self, tokens: Option<Arc<GoodTokens>>, keys: Arc<RevokedKeys>) {
        self.tokens = tokens.filter(|tokens| tokens.revision >= self.oldest_allowed);
        self.revoked_keys = keys;
        self.move_on();
    }

    pub(crate) fn handle_view(&mut self, tokens_revision: u64) {
        self.announced = tokens_revision;
        self.move_on();
    }

    /// A list that is in use is kept until a newer one comes, so a change turns no good token away.
    fn move_on(&mut self) {
        let revision = self.tokens.as_ref().map_or(self.announced, |tokens| tokens.revision);
        self.oldest_allowed = self.oldest_allowed.max(revision);
    }

    /// Fails if the credential has been revoked, or may have been.
    pub(crate) fn check(&self, bearer: Option<&Bearer>) -> Result<(), Problem> {
        bearer.map_or(Ok(()), |bearer| bearer.check(self.tokens.as_deref(), &self.revoked_keys))
    }

    pub(crate) fn handle_overdue(&mut self, job: JobId, bearer: Option<Bearer>) {
        self.overdue.extend(bearer.map(|bearer| (job, bearer)));
    }

    pub(crate) fn handle_overdue_commit(&mut self, job: JobId) {
        self.overdue.remove(&job);
    }

    /// `bearers` are those of all the tenure's jobs.
    pub(crate) fn review<'a>(&mut self, mut bearers: impl Iterator<Item = &'a Bearer>) {
        let is_new_enough = self.tokens.iter().all(|tokens| tokens.revision >= self.enforced);
        assert!(is_new_enough, "rule 17: a tenure goes by no list older than it has enforced");
        let is_good = |bearer: &Bearer| self.check(Some(bearer)).is_ok();
        if self.enforced < self.oldest_allowed
            && self.overdue.values().all(is_good)
            && bearers.all(is_good)
        {
            self.enforced = self.oldest_allowed;
        }
    }

    /// The revision of the latest list that it has enforced.
    pub(crate) fn enforced(&self) -> u64 {
        self.enforced
    }
}
