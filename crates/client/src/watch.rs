//! Following a query's result.

use std::time::Duration;

use futures::{Stream, stream};
use leaseflow_protocol::request::Mode;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::client::{decided, failure, is_passing};
use crate::{Answer, Client, Error, Operation, Outcome, Value};

/// How long each request waits for a change, and so how long a frozen worker goes unnoticed.
const WAIT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
struct Told<'a> {
    #[serde(borrow)]
    result: &'a RawValue,
    digest: String,
}

impl Client {
    /// A query's result now, and again whenever it has changed, through any outage. It may skip
    /// results, and never goes back. It ends after an abort, or a refusal that will not pass.
    pub fn watch(
        &self,
        query: &str,
        arguments: impl Into<Value>,
    ) -> impl Stream<Item = Result<Outcome, Error>> + Send + 'static {
        let call = (self.with_timeout(WAIT), query.to_owned(), arguments.into());
        stream::unfold(Some((call, String::new())), async |state| {
            let (call, mut seen) = state?;
            let (client, query, arguments) = &call;
            let next = client.next_result(query, arguments, &mut seen).await;
            let goes_on = matches!(next, Ok(Outcome::Committed { .. }));
            Some((next, goes_on.then_some((call, seen))))
        })
    }

    async fn next_result(
        &self,
        query: &str,
        arguments: &Value,
        seen: &mut String,
    ) -> Result<Outcome, Error> {
        let (workflow, arguments) = (query.to_owned(), arguments.clone());
        let mode = Mode::Watch(seen.clone());
        let watch = Operation::RunWith { workflow, arguments, id: None, mode };
        loop {
            let answer = self.submit(watch.clone()).await;
            match &answer {
                Answer::Found(Some(json)) => match serde_json::from_slice(json) {
                    Ok(Told { digest, .. }) if digest == *seen => {}
                    Ok(Told { result, digest }) => {
                        *seen = digest;
                        return Ok(Outcome::Committed { result: result.get().into() });
                    }
                    Err(_) => return Err(failure(answer)),
                },
                Answer::Unknown(_) => tokio::time::sleep(PAUSE).await,
                Answer::Refused(why) if is_passing(why.code) => tokio::time::sleep(PAUSE).await,
                _ => return decided(answer),
            }
        }
    }
}
