//! Journal requests, as calls to `sql/journals.sql`.

use leaseflow_machines::PAGE_BYTES;
use leaseflow_protocol::store::{JournalRequest, Reply, Sequence, Traces};
use leaseflow_protocol::{Tenure, Value};

use crate::Error;
use crate::error::{bigint, unsigned};
use crate::session::Session;

pub(crate) async fn call(
    session: &mut Session,
    tenure: Tenure,
    request: JournalRequest,
) -> Result<Reply, Error> {
    let owner = i64::from(tenure.0);
    // No journal reaches this far, so as a bound it means the same as any larger one.
    let bound = |position: Sequence| bigint(position.0).unwrap_or(i64::MAX);
    match request {
        JournalRequest::Append { sequence, entry } => {
            append(session, tenure, sequence, &[entry]).await
        }
        JournalRequest::Seal => {
            let row = session.call_for_row("call leaseflow.seal($1, null)", &[&owner]).await?;
            Ok(Reply::Journal { end: Sequence(unsigned(row.try_get(0)?)?), sealed: true })
        }
        JournalRequest::Read { after } => read(session, owner, bound(after)).await,
        JournalRequest::Trim { through } => {
            session.call("call leaseflow.trim($1, $2)", &[&owner, &bound(through)]).await?;
            Ok(Reply::Done)
        }
        JournalRequest::SealThrough => {
            let sql = "call leaseflow.seal_through($1, null, null)";
            let row = session.call_for_row(sql, &[&owner]).await?;
            let tenure = |number| unsigned(number).map(Tenure);
            let untrimmed = row.try_get::<_, Vec<i64>>(1)?.into_iter().map(tenure);
            let untrimmed = untrimmed.collect::<Result<_, _>>()?;
            // So that even a worker's first succession has something to seal, which is what
            // leaves the name of each shard's life there.
            let least = i64::from(session.binding.is_some());
            let last_tenure = Some(tenure(least.max(row.try_get(0)?))?);
            Ok(Reply::Traces(Traces { last_tenure, untrimmed, ..Traces::default() }))
        }
    }
}

/// Appends consecutive entries in one commit.
pub(crate) async fn append(
    session: &mut Session,
    tenure: Tenure,
    first: Sequence,
    entries: &[Value],
) -> Result<Reply, Error> {
    let entries: Vec<&[u8]> = entries.iter().map(|entry| &**entry).collect();
    let (owner, first) = (i64::from(tenure.0), bigint(first.0)?);
    let sql = "call leaseflow.append($1, $2, $3, null, null)";
    let row = session.call_for_row(sql, &[&owner, &first, &entries]).await?;
    Ok(Reply::Journal { end: Sequence(unsigned(row.try_get(0)?)?), sealed: row.try_get(1)? })
}

async fn read(session: &mut Session, owner: i64, after: i64) -> Result<Reply, Error> {
    let sql = "select * from leaseflow.read_journal($1, $2, $3)";
    let (mut entries, mut end) = (Vec::new(), Sequence::default());
    for row in session.call(sql, &[&owner, &after, &(PAGE_BYTES as i64)]).await? {
        end = Sequence(unsigned(row.try_get("ends_at")?)?);
        if let Some(entry) = row.try_get::<_, Option<&[u8]>>("entry")? {
            entries.push((Sequence(unsigned(row.try_get("sequence")?)?), entry.into()));
        }
    }
    Ok(Reply::Entries { entries, end })
}
