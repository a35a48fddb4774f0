//! Requests that are made as one call, and so share a round trip and a commit.

use leaseflow_protocol::forecast::Forecast;
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence,
};
use leaseflow_protocol::{Tenure, Value};
use tokio::sync::oneshot;

use crate::meta::Replay;
use crate::session::Session;
use crate::{Error, journals, records};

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
    Journal(Tenure, JournalRequest),
    /// With whoever wants its forecast.
    Records(RecordRequest, Option<oneshot::Sender<Forecast>>),
}

impl Batch {
    pub(crate) fn new(request: Request) -> Self {
        match request {
            Request::Meta(request) => Self::Meta(vec![request]),
            Request::Journal(tenure, JournalRequest::Append { sequence, entry }) => {
                Self::Appends { tenure, first: sequence, entries: vec![entry] }
            }
            Request::Journal(tenure, request) => Self::Journal(tenure, request),
            Request::Records(_, request) => Self::Records(request, None),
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
            Self::Meta(requests) => replay.call(session, &requests).await?,
            Self::Appends { tenure, first, entries } => {
                vec![journals::append(session, tenure, first, &entries).await?; entries.len()]
            }
            Self::Journal(tenure, request) => vec![journals::call(session, tenure, request).await?],
            Self::Records(request, listener) => {
                // It may have lost interest.
                let foretell = |forecast| _ = listener.map(|listener| listener.send(forecast));
                vec![records::call(session, request, foretell).await?]
            }
        })
    }
}
