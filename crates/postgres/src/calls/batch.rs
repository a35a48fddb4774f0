//! Requests that are made as one call, and so share a round trip and a commit.

use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence,
};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Tenure, Value};

use crate::Error;
use crate::calls::claims::Claims;
use crate::calls::meta::Replay;
use crate::calls::{journals, records};
use crate::schema::version;
use crate::session::Session;

const META_REQUESTS_MAX: usize = 16;
const ENTRIES_MAX: usize = 16;

pub(crate) enum Batch {
    Meta(Vec<MetaRequest>),
    /// Consecutive entries of one journal.
    Appends {
        tenure: Tenure,
        first: Sequence,
        entries: Vec<Value>,
    },
    Claims(Claims),
    Journal(Tenure, JournalRequest),
    Records(RecordRequest),
    Heartbeat,
    RaiseVersion(ClusterVersion),
}

impl Batch {
    pub(crate) fn new(request: Request) -> Self {
        match request {
            Request::Meta(request) => Self::Meta(vec![request]),
            Request::Journal(tenure, JournalRequest::Append { sequence, entry }) => {
                Self::Appends { tenure, first: sequence, entries: vec![entry] }
            }
            Request::Journal(tenure, request) => Self::Journal(tenure, request),
            Request::Records(_, RecordRequest::Claim { tenure, keys, known, .. }) => {
                Self::Claims(Claims::new(tenure, keys, known))
            }
            Request::Records(_, request) => Self::Records(request),
        }
    }

    /// Takes the requests of `next`, or gives it back if they do not belong here.
    pub(crate) fn absorb(&mut self, next: Self) -> Option<Self> {
        match (self, next) {
            (Self::Meta(requests), Self::Meta(more)) if requests.len() < META_REQUESTS_MAX => {
                requests.extend(more);
            }
            (
                Self::Appends { tenure, first, entries },
                Self::Appends { tenure: owner, first: sequence, entries: more },
            ) if *tenure == owner
                && sequence.0.checked_sub(first.0) == Some(entries.len() as u64)
                && entries.len() < ENTRIES_MAX =>
            {
                entries.extend(more);
            }
            (Self::Claims(claims), Self::Claims(more)) if claims.has_room_for(&more) => {
                claims.extend(more);
            }
            (_, next) => return Some(next),
        }
        None
    }

    /// Gives a reply to each request, in order.
    pub(crate) async fn run(
        self,
        session: &mut Session,
        replay: &mut Replay,
    ) -> Result<Vec<Reply>, Error> {
        Ok(match self {
            Self::Meta(requests) => replay.call(session, requests).await?,
            Self::Appends { tenure, first, entries } => {
                vec![journals::append(session, tenure, first, &entries).await?; entries.len()]
            }
            Self::Claims(claims) => claims.run(session).await?,
            Self::Journal(tenure, request) => vec![journals::call(session, tenure, request).await?],
            Self::Records(request) => vec![records::call(session, request).await?],
            Self::RaiseVersion(to) => {
                version::raise(session, to).await?;
                vec![Reply::Done]
            }
            Self::Heartbeat => {
                session.call("call leaseflow.beat()", &[]).await?;
                vec![Reply::Done]
            }
        })
    }
}
