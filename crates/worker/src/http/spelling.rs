//! Answers, spelled as HTTP.

use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
pub(super) use leaseflow_net::access::{Failure, json};
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::request::{Answer, Outcome, Problem, explained};
use leaseflow_protocol::{Value, on_one_line};
use serde::Serialize;

/// `subject` is the key or the id that was asked about.
pub(super) fn answer(answer: Answer, subject: &str) -> Response {
    match answer {
        Answer::Decided { outcome, replayed } => {
            let status = match outcome {
                Outcome::Committed { .. } => StatusCode::OK,
                Outcome::Aborted { .. } => StatusCode::CONFLICT,
            };
            let mut response = json(status, outcome.to_json());
            if replayed {
                let headers = response.headers_mut();
                headers.insert("idempotent-replayed", HeaderValue::from_static("true"));
            }
            response
        }
        Answer::Held(_) => unreachable!("only a batch is held, and it is sent in a frame"),
        Answer::Undecided => absent(&format!("the id {subject:?} has no outcome yet")),
        Answer::Found(None) => absent(&format!("the key {subject:?} has no value")),
        Answer::Found(Some(value)) => {
            let mut body = Vec::new();
            push_pair(&mut body, subject, &value);
            json(StatusCode::OK, body)
        }
        Answer::IdReused { original } => {
            let Problem { code, message } = Problem::id_reused();
            let refusal = explained("refused", code, &message);
            let body = with_member(refusal, "original", &original.to_json());
            json(StatusCode::UNPROCESSABLE_ENTITY, body)
        }
        Answer::Refused(problem) => Failure::Refused(problem).into_response(),
        Answer::Unknown(problem) => Failure::Unknown(problem).into_response(),
    }
}

/// A refusal that only HTTP has, such as a wrong path.
pub(super) fn refusal(status: StatusCode, code: &str, message: &str) -> Response {
    json(status, explained("refused", code, message))
}

/// Adds `{"key", "value"}` to `text`, around a value that is already JSON.
pub(super) fn push_pair(text: &mut Vec<u8>, key: &str, value: &[u8]) {
    text.extend_from_slice(br#"{"key":"#);
    serde_json::to_writer(&mut *text, key).expect("a string can be encoded");
    text.extend_from_slice(br#","value":"#);
    text.extend_from_slice(value);
    text.push(b'}');
}

/// Adds a line of `{"key", "sortKey", "value"}`, whose last two are already JSON.
pub(super) fn push_entry_line(text: &mut Vec<u8>, key: &str, (sort_key, value): (Vec<u8>, &[u8])) {
    let line = with_member(encode(&serde_json::json!({ "key": key })), "sortKey", &sort_key);
    text.extend(with_member(line, "value", &on_one_line(value)));
    text.push(b'\n');
}

/// A collection has no value, so it gets `null`, and is named under `collections`.
pub(super) fn page_with_values(page: &KeyPage, values: &[Value]) -> Response {
    let collections = page.keys.iter().zip(values).filter(|(_, value)| is_collection(value));
    let collections: Vec<_> = collections.map(|(name, _)| name).collect();
    let mut page = encode(page);
    if !collections.is_empty() {
        page = with_member(page, "collections", &encode(&collections));
    }
    let values: Vec<&[u8]> =
        values.iter().map(|it| if is_collection(it) { b"null" } else { &**it }).collect();
    let array = [b"[", &*values.join(&b','), b"]"].concat();
    json(StatusCode::OK, with_member(page, "values", &array))
}

/// Has no `status`, because each of those says something about effects.
fn absent(message: &str) -> Response {
    let body = serde_json::json!({ "code": "not_found", "message": message });
    json(StatusCode::NOT_FOUND, encode(&body))
}

/// Adds to a JSON object, without parsing `value` or changing a byte of it.
fn with_member(mut object: Vec<u8>, name: &str, value: &[u8]) -> Vec<u8> {
    object.pop();
    [&object, &b",\""[..], name.as_bytes(), b"\":", value, b"}"].concat()
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("strings and objects of them can be encoded")
}

pub(super) async fn no_such_call(uri: Uri) -> Response {
    let message = format!("nothing is at {}; workflows are at /v1/workflows/NAME", uri.path());
    refusal(StatusCode::NOT_FOUND, "not_found", &message)
}
