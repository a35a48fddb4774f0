//! Calls through a proxy that passes no `Upgrade`: each is one HTTP request.

use std::time::Duration;

use leaseflow_protocol::batch::{self, Call};
use reqwest::header::{CONTENT_TYPE, HeaderValue};
use reqwest::{Method, RequestBuilder, Response, StatusCode};

use crate::client::is_passing;
use crate::endpoint::{Endpoint, Failure};
use crate::home::Sighting;
use crate::{Answer, Code, Problem};

/// How long past its timeout a request is kept open, so that the worker can say what held it up.
const GRACE: Duration = Duration::from_secs(1);

impl Endpoint {
    /// Checks that a worker takes such calls, and gives what it says of its cluster.
    pub(crate) async fn greet(&self, timeout: Duration) -> Result<Option<Sighting>, Problem> {
        let response = self.accepted(self.posting(Vec::new()).timeout(timeout)).await;
        let (response, _) = response.map_err(|(Failure::Refused(it) | Failure::Unknown(it))| it)?;
        Ok(Sighting::of(response.headers()))
    }

    pub(crate) async fn post(&self, Call { timeout_ms, operation, .. }: Call) -> Answer {
        let body = postcard::to_stdvec(&operation).expect("an operation can be encoded");
        let request = self.posting(body).header("leaseflow-timeout-ms", timeout_ms);
        let request = request.timeout(Duration::from_millis(timeout_ms.into()) + GRACE);
        match self.accepted(request).await {
            Ok((response, token)) => {
                let body = response.bytes().await.unwrap_or_default();
                let why = match postcard::from_bytes(&body) {
                    Ok(answer) if self.is_mended(&answer, token.as_ref()).await => {
                        "refused a token that is replaced"
                    }
                    Ok(answer) => return answer,
                    Err(_) => "broke off its answer",
                };
                Answer::Unknown(unavailable(format!("{} {why}", self.url())))
            }
            Err(Failure::Refused(problem)) if is_passing(problem.code) => {
                Answer::turned_away(operation.id().is_some(), problem)
            }
            Err(Failure::Refused(problem)) => Answer::Refused(problem),
            Err(Failure::Unknown(problem)) => Answer::Unknown(problem),
        }
    }

    fn posting(&self, body: Vec<u8>) -> RequestBuilder {
        self.request(Method::POST, batch::PATH).header(CONTENT_TYPE, batch::MEDIA_TYPE).body(body)
    }

    /// Gives any token of a token file that it was sent with too.
    async fn accepted(
        &self,
        request: RequestBuilder,
    ) -> Result<(Response, Option<HeaderValue>), Failure> {
        let lost = |error| Failure::Unknown(unavailable(self.explain(&error)));
        self.prepare_token().await.map_err(Failure::Refused)?;
        let (response, token) = self.send(request).await.map_err(lost)?;
        self.check_way(&response).map_err(Failure::Unknown)?;
        let (status, kind) = (response.status(), response.headers().get(CONTENT_TYPE));
        if status == StatusCode::OK && kind.is_some_and(|kind| kind == batch::MEDIA_TYPE) {
            return Ok((response, token));
        }
        Err(self.failure(status, &response.bytes().await.map_err(lost)?))
    }
}

fn unavailable(message: String) -> Problem {
    Problem::new(Code::Unavailable, message)
}
