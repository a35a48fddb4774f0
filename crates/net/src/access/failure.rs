//! How any node says over HTTP that a request has no outcome.

use axum::Extension;
use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use leaseflow_protocol::request::{Code, Problem, explained};

/// A request that has no outcome, as a handler's error.
pub enum Failure {
    /// It had no effects, and never will.
    Refused(Problem),
    /// It may have had some.
    Unknown(Problem),
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self::Refused(problem)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (status, word, retry, problem) = match self {
            Self::Refused(problem) => (refused_status(problem.code), "refused", None, problem),
            Self::Unknown(problem) => {
                let retry = Extension(RetryStatus(retry_status(problem.code)));
                (StatusCode::INTERNAL_SERVER_ERROR, "unknown", Some(retry), problem)
            }
        };
        let challenge = Some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let challenge = challenge.filter(|_| status == StatusCode::UNAUTHORIZED);
        let body = explained(word, problem.code, &problem.message);
        (challenge, retry, json(status, body)).into_response()
    }
}

/// The status that an `unknown` has if its request is safe to send again.
#[derive(Clone, Copy)]
struct RetryStatus(StatusCode);

/// Gives an `unknown` a status that asks for a retry, if its request is safe to repeat.
///
/// Proxies and HTTP libraries take 429, 503 and 504 for "not done", and send the request again.
/// So an `unknown` is a 500 unless it passes through here.
pub fn invite_retry(mut response: Response, is_repeatable: bool) -> Response {
    if is_repeatable && let Some(RetryStatus(status)) = response.extensions_mut().remove() {
        *response.status_mut() = status;
    }
    response
}

fn refused_status(code: Code) -> StatusCode {
    match code {
        Code::BadRequest | Code::InvalidArguments => StatusCode::BAD_REQUEST,
        Code::Unauthenticated => StatusCode::UNAUTHORIZED,
        Code::Forbidden => StatusCode::FORBIDDEN,
        Code::IdReused => StatusCode::UNPROCESSABLE_ENTITY,
        Code::CursorExpired => StatusCode::GONE,
        Code::UpgradePending | Code::TrialOpen => StatusCode::CONFLICT,
        Code::IdExpired => StatusCode::GONE,
        Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        Code::UnknownWorkflow => StatusCode::NOT_FOUND,
        Code::Overloaded | Code::Unavailable | Code::Timeout => StatusCode::SERVICE_UNAVAILABLE,
    }
}

fn retry_status(code: Code) -> StatusCode {
    match code {
        Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Code::Timeout => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

/// A response whose body is JSON already.
pub fn json(status: StatusCode, body: Vec<u8>) -> Response {
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
