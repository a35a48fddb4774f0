//! The membership service and the deployments, by replaying the log in `sql/meta.sql`.
//!
//! The rules are [`Meta`]'s, and the database only puts requests in order. A worker
//! that ran them under a lock could be paused with it, and workers that raced to
//! swap the whole state would starve one another's renewals.

use std::sync::Arc;

use leaseflow_machines::Meta;
use leaseflow_protocol::Value;
use leaseflow_protocol::compat::{Unreadable, decode_stamped, stamped, v19};
use leaseflow_protocol::store::{MetaRequest, Reply};

use crate::Error;
use crate::calls::code::{self, Reference};
use crate::error::unsigned;
use crate::schema::version::Versioning;
use crate::session::Session;

/// Whoever logs a request whose number is a multiple of this saves a checkpoint.
const CHECKPOINT_INTERVAL: i64 = 1024;

/// One connection's copy of the state, with a [`Reference`] in place of each deployment's code.
/// After an error it must be dropped.
pub(crate) struct Replay {
    meta: Meta,
    /// The number of the last request in `meta`.
    applied: i64,
    versioning: Arc<Versioning>,
}

impl Replay {
    pub(crate) fn new(versioning: Arc<Versioning>) -> Self {
        Self { meta: Meta::before_any_entry(), applied: 0, versioning }
    }

    /// Gives a reply to each request.
    pub(crate) async fn call(
        &mut self,
        session: &mut Session,
        mut requests: Vec<MetaRequest>,
    ) -> Result<Vec<Reply>, Error> {
        let mut codes = Vec::new();
        for request in &mut requests {
            if let Some(code) = request.code_mut() {
                let reference = Reference::to(code);
                codes.push((reference.key, std::mem::replace(code, reference.encode())));
            }
        }
        let changes = requests.iter().filter(|request| self.meta.query(request).is_none());
        let version = self.meta.version().max(self.versioning.in_force());
        let encode = |request: &MetaRequest| {
            let request = request.clone().shortened(version);
            postcard::to_stdvec(&stamped(version, &request)).expect("a request can be encoded")
        };
        let changes: Vec<_> = changes.map(encode).collect();
        let mut replies = self.log(session, &changes, &codes).await?.into_iter();

        if self.applied % CHECKPOINT_INTERVAL < changes.len() as i64 {
            let state = postcard::to_stdvec(&stamped(self.meta.version(), &self.meta))
                .expect("the state can be encoded");
            session.call("call leaseflow.save_meta($1, $2)", &[&self.applied, &state]).await?;
        }
        if !codes.is_empty() {
            code::delete_unused(session, &self.meta, self.applied).await?;
        }
        let mut all = Vec::new();
        for request in &requests {
            all.push(match self.meta.query(request).or_else(|| replies.next()) {
                Some(Reply::Code(Some(reference))) => {
                    Reply::Code(code::read(session, &reference).await?)
                }
                reply => reply.ok_or_else(malformed)?,
            });
        }
        Ok(all)
    }

    /// Catches up with the log, which then ends with `changes`, and gives their replies.
    async fn log(
        &mut self,
        session: &mut Session,
        changes: &[Vec<u8>],
        codes: &[(i64, Value)],
    ) -> Result<Vec<Reply>, Error> {
        let sql = "call leaseflow.log_meta($1, $2, $3, $4, null, null, null, null)";
        let (keys, codes): (Vec<i64>, Vec<&[u8]>) =
            codes.iter().map(|(key, code)| (*key, &**code)).unzip();
        let row = session.call_for_row(sql, &[&changes, &keys, &codes, &self.applied]).await?;
        let (newest, halt) = (self.versioning.newest, |why| self.versioning.halt(why));
        if let Some(state) = row.try_get("checkpoint")? {
            (_, self.meta) = decode_stamped::<v19::Meta, _>(state, newest).map_err(halt)?;
        }
        let times_ms: Vec<i64> = row.try_get("times_ms")?;
        let logged: Vec<&[u8]> = row.try_get("logged")?;
        let others = logged.len().checked_sub(changes.len()).ok_or_else(malformed)?;
        let mut replies = Vec::new();
        for (index, (request, wall_ms)) in logged.into_iter().zip(times_ms).enumerate() {
            let (version, request): (_, MetaRequest) =
                decode_stamped::<v19::MetaRequest, _>(request, newest).map_err(halt)?;
            if request.version() > version {
                return Err(halt(Unreadable::Malformed(version)));
            }
            self.meta.enter(version);
            let reply = self.meta.apply_with(request, unsigned(wall_ms)?, code::digest);
            replies.extend((index >= others).then_some(reply));
        }
        self.applied = row.try_get("ends_at")?;
        Ok(replies)
    }
}

fn malformed() -> Error {
    Error::malformed("the membership service's log")
}
