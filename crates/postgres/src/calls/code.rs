//! Deployed code, in a table of its own.
//!
//! The meta log has only a reference to it, so a connection catches up without fetching any.
//! Code is stored in the same commit as its request, and deleted only by a worker that has
//! replayed that request and found that no deployment has it.

use leaseflow_machines::Meta;
use leaseflow_protocol::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::session::Session;

/// Each slice has a call's whole timeout, so hundreds of workers can share a slow link.
const SLICE_BYTES: i32 = 64 << 10;

/// What stands for code in the meta log.
#[derive(Clone, Copy)]
pub(crate) struct Reference {
    /// Drawn at random, so that a repeated request shares no row with the first.
    pub key: i64,
    digest: u64,
}

impl Reference {
    pub(crate) fn to(code: &[u8]) -> Self {
        Self { key: rand::random(), digest: xxh3_64(code) }
    }

    pub(crate) fn encode(self) -> Value {
        [self.key.to_be_bytes(), self.digest.to_be_bytes()].concat().into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ([key, digest], []) = bytes.as_chunks() else { return None };
        Some(Self { key: i64::from_be_bytes(*key), digest: u64::from_be_bytes(*digest) })
    }
}

/// The digest of the code that `reference` stands for.
pub(crate) fn digest(reference: &[u8]) -> u64 {
    Reference::decode(reference).map_or(0, |reference| reference.digest)
}

/// `None` if later deployments have had it deleted.
pub(crate) async fn read(session: &mut Session, reference: &[u8]) -> Result<Option<Value>, Error> {
    let sql = "select substr(bytes, $2 + 1, $3), length(bytes) from leaseflow.code where key = $1";
    let Reference { key, digest } = Reference::decode(reference).ok_or_else(malformed)?;
    let mut code = Vec::new();
    loop {
        let start = i32::try_from(code.len()).map_err(|_| malformed())?;
        let Some(row) = session.call(sql, &[&key, &start, &SLICE_BYTES]).await?.pop() else {
            return Ok(None);
        };
        code.extend_from_slice(row.try_get(0)?);
        if row.try_get::<_, i32>(1)? <= start.saturating_add(SLICE_BYTES) {
            return (xxh3_64(&code) == digest).then(|| Some(code.into())).ok_or_else(malformed);
        }
    }
}

/// Deletes what `meta`, which is the state after request `applied`, has no more use for.
pub(crate) async fn delete_unused(
    session: &mut Session,
    meta: &Meta,
    applied: i64,
) -> Result<(), Error> {
    let kept = meta.codes().map(|reference| Some(Reference::decode(reference)?.key));
    let kept: Vec<i64> = kept.collect::<Option<_>>().ok_or_else(malformed)?;
    let sql = "delete from leaseflow.code where key in (select key from leaseflow.code \
        where logged_at <= $1 and key <> all($2) for update skip locked) \
        and leaseflow.check_copy() is not null";
    session.call(sql, &[&applied, &kept]).await.map(drop)
}

fn malformed() -> Error {
    Error::malformed("a deployment's code")
}
