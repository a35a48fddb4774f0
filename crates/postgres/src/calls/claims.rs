//! Claims, as calls to `sql/claims.sql`.
//!
//! A claim is durable before it is answered, as every call is. So each record in the reply
//! may be passed on, and none is only a [hint](Claimed::Hint).

use leaseflow_protocol::store::{Claimed, Reply};
use leaseflow_protocol::{AfterImage, Key, Tenure};

use crate::Error;
use crate::calls::rows::{in_order_of, newest_by_key, sorted};
use crate::session::Session;

/// A call takes no more claims once it has this many keys.
const CALL_KEYS_MAX: usize = 512;

/// One tenure's claims, which are made as one.
pub(crate) struct Claims {
    tenure: Tenure,
    keys: Vec<Key>,
    known: Vec<AfterImage>,
    /// How many of `keys` each claim has, in order.
    key_counts: Vec<usize>,
}

impl Claims {
    pub(crate) fn new(tenure: Tenure, keys: Vec<Key>, known: Vec<AfterImage>) -> Self {
        Self { tenure, key_counts: vec![keys.len()], keys, known }
    }

    pub(crate) fn has_room_for(&self, more: &Self) -> bool {
        self.tenure == more.tenure && self.keys.len() < CALL_KEYS_MAX
    }

    pub(crate) fn extend(&mut self, more: Self) {
        self.keys.extend(more.keys);
        self.known.extend(more.known);
        self.key_counts.extend(more.key_counts);
    }

    /// Gives a reply to each claim, in order.
    pub(crate) async fn run(self, session: &mut Session) -> Result<Vec<Reply>, Error> {
        let (taker, known) = (i64::from(self.tenure.0), newest_by_key(self.known)?);
        let sql = "call leaseflow.claim($1, $2, $3, null)";
        let row = session.call_for_row(sql, &[&taker, &sorted(&self.keys), &known]).await?;
        let mut told = in_order_of(&self.keys, row.try_get(0)?)?.into_iter().map(Claimed::Record);
        let reply = |key_count| Reply::Claimed(told.by_ref().take(key_count).collect());
        Ok(self.key_counts.into_iter().map(reply).collect())
    }
}
