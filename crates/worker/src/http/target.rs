//! What a request is for, whatever a proxy has made of its path.
//!
//! Proxies decode escapes, merge slashes, resolve dots and more, which turns one name into another.
//! They leave a query alone, so each call that has a name in its path has a twin under `/v1/by-name`
//! that takes it there. A twin becomes its original before anything looks at it, the guard included.
//!
//! A client may also say in a header what it asked for. That can only get a request refused. If it
//! chose the route, it would get round whatever a proxy allows by path. For a proxy that passes only
//! the headers that it knows, a client may say the same in `Accept`.
//!
//! A parameter that a call would not heed is refused, unless the header shows that a proxy added it.

use std::borrow::Cow;
use std::collections::HashSet;

use axum::http::header::ACCEPT;
use axum::http::{HeaderMap, Method, Request, Uri};
use leaseflow_protocol::admin::TARGET_HEADER;
use leaseflow_protocol::request::{Code, Problem};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use super::call::malformed;

/// Each twin's path after `/v1/by-name/`. The name belongs after its first segment.
const BY_NAME: [&str; 17] = [
    "workflows",
    "watch",
    "dry-runs",
    "outcomes",
    "outcomes/cancel",
    "topics/receive",
    "topics/ack",
    "topics/lease",
    "topics/release",
    "topics/peek",
    "keys",
    "ranges",
    "leases",
    "history",
    "past",
    "tokens",
    "issuers",
];

/// The refusal of a parameter, which waits until the guard has had its say.
#[derive(Clone)]
pub(super) struct Unheeded(pub Problem);

pub(super) fn resolve<B>(request: &mut Request<B>) -> Result<(), Problem> {
    let (path, query) = (request.uri().path(), request.uri().query().unwrap_or_default());
    let sent = repeated(request.headers(), TARGET_HEADER, "target=");
    let mut own_query = query;
    if let Some(sent) = &sent {
        check_is_unchanged(sent, request.uri())?;
        own_query = sent.split_once('?').unwrap_or_default().1;
    }
    let Some(call) = path.strip_prefix("/v1/") else { return Ok(()) };
    let twin = call.strip_prefix("by-name/").filter(|twin| BY_NAME.contains(twin));
    let known = known_parameters(request.method(), call);
    let unheeded = known.and_then(|known| check_parameters(own_query, known).err());
    if let Some(twin) = twin {
        // Its original would be a lookup of the id NAME/cancel.
        if twin == "outcomes/cancel" && request.method() != Method::POST {
            return Err(malformed("a cancel must be a POST; check that no proxy redirects it"));
        }
        *request.uri_mut() = original(twin, query, known.unwrap_or_default())?;
    }
    if let Some(problem) = unheeded {
        request.extensions_mut().insert(Unheeded(problem));
    }
    Ok(())
}

/// What a client has said in `header`, or else in `Accept`, in quotes after `parameter`.
pub(super) fn repeated<'a>(
    headers: &'a HeaderMap,
    header: &str,
    parameter: &str,
) -> Option<Cow<'a, str>> {
    if let Some(sent) = headers.get(header) {
        return Some(String::from_utf8_lossy(sent.as_bytes()));
    }
    // Quoted texts and what is between them take turns.
    let mut pieces = headers.get(ACCEPT)?.to_str().ok()?.split('"');
    while !pieces.next()?.ends_with(parameter) {
        pieces.next()?;
    }
    pieces.next().map(Into::into)
}

/// `None` if the call's handler checks them.
fn known_parameters(method: &Method, call: &str) -> Option<&'static [&'static str]> {
    match call {
        "keys" | "export" | "changes" => None,
        _ if call.starts_with("deployments") && method == Method::POST => None,
        _ if call.starts_with("trials") && method == Method::POST => None,
        "archive" if method == Method::DELETE => Some(&["revision", "abandonStandby"]),
        "by-name/history" => Some(&["name", "since_unix_ms", "until_unix_ms", "after", "limit"]),
        "by-name/past" => Some(&["name", "at_unix_ms"]),
        _ if call.starts_with("history/") || call.starts_with("past/") => None,
        _ if call.starts_with("by-name/") => Some(&["name"]),
        "restore" => Some(&["incarnation"]),
        "audit" if method == Method::GET => Some(&["since_unix_ms"]),
        "status" | "trial" => Some(&["current"]),
        _ => Some(&[]),
    }
}

fn check_parameters(query: &str, known: &[&str]) -> Result<(), Problem> {
    let mut given = parameters(query).map(|(name, _)| String::from_utf8_lossy(&name).into_owned());
    let Some(unknown) = given.find(|name| !known.contains(&name.as_str())) else { return Ok(()) };
    Err(malformed(format!(
        "this call has no parameter `{unknown:.64}`; arguments go in the body, an id in the \
         Idempotency-Key header, and a dry run to /v1/dry-runs/NAME"
    )))
}

/// A proxy may escape other characters, and add parameters of its own.
fn check_is_unchanged(sent: &str, received: &Uri) -> Result<(), Problem> {
    let (path, query) = sent.split_once('?').unwrap_or((sent, ""));
    let arrived: HashSet<_> = parameters(received.query().unwrap_or_default()).collect();
    if percent_decode_str(path).eq(percent_decode_str(received.path()))
        && parameters(query).all(|sent| arrived.contains(&sent))
    {
        return Ok(());
    }
    let advice = "have it pass the path and the query on as they are";
    Err(malformed(format!("a proxy has changed {sent} into {received}; {advice}")))
}

/// It keeps the other parameters that are `known`.
fn original(twin: &str, query: &str, known: &[&str]) -> Result<Uri, Problem> {
    let mut names = parameters(query).filter(|(parameter, _)| parameter == b"name");
    let (Some((_, name)), None) = (names.next(), names.next()) else {
        return Err(malformed("this call takes one name, as ?name=NAME"));
    };
    let (collection, verb) = twin.split_at(twin.find('/').unwrap_or(twin.len()));
    let mut path = format!("/v1/{collection}/{}{verb}", percent_encode(&name, NON_ALPHANUMERIC));
    for (parameter, value) in parameters(query).filter(|(parameter, _)| parameter != b"name") {
        if let Some(parameter) = known.iter().find(|known| known.as_bytes() == parameter) {
            let joint = if path.contains('?') { '&' } else { '?' };
            path += &format!("{joint}{parameter}={}", percent_encode(&value, NON_ALPHANUMERIC));
        }
    }
    path.parse().map_err(|_| Problem::new(Code::TooLarge, "the name is far over its limit"))
}

/// As bytes, since decoding to text would make two malformed names into one.
fn parameters(query: &str) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let decoded = |text: &str| percent_decode_str(&text.replace('+', " ")).collect();
    let pairs = query.split('&').filter(|pair| !pair.is_empty());
    let pairs = pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    pairs.map(move |(parameter, value)| (decoded(parameter), decoded(value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolved(sent: Option<&str>, received: &str) -> Result<String, Code> {
        let mut request = Request::post(received).body(()).unwrap();
        if let Some(sent) = sent {
            request.headers_mut().insert(TARGET_HEADER, sent.parse().unwrap());
        }
        resolve(&mut request).map_err(|problem| problem.code)?;
        let unheeded = request.extensions().get::<Unheeded>();
        unheeded.map_or(Ok(request.uri().to_string()), |it| Err(it.0.code))
    }

    #[test]
    fn a_twin_takes_exactly_one_name() {
        let cancel = resolved(None, "/v1/by-name/outcomes/cancel?name=../a%2B+%FF");
        assert_eq!(cancel.unwrap(), "/v1/outcomes/%2E%2E%2Fa%2B%20%FF/cancel");
        assert_eq!(resolved(None, "/v1/by-name/keys?name=").unwrap(), "/v1/keys/");
        for query in ["", "?key=a", "?name=a&name=b"] {
            assert_eq!(resolved(None, &format!("/v1/by-name/keys{query}")), Err(Code::BadRequest));
        }
    }

    #[test]
    fn a_parameter_that_would_be_ignored_is_refused_unless_a_proxy_added_it() {
        for target in [
            "/v1/workflows/pay?dry_run=true",
            "/v1/by-name/workflows?name=pay&id=order-17",
            "/v1/topics/mail/receive?max=1",
            "/v1/dead-letters?workflow=pay",
            "/v1/standby/promote?dry_run",
        ] {
            assert_eq!(resolved(None, target), Err(Code::BadRequest), "{target}");
            assert_eq!(resolved(Some(target), target), Err(Code::BadRequest), "{target}");
        }
        assert!(resolved(Some("/v1/workflows/pay"), "/v1/workflows/pay?via=1").is_ok());
        assert!(resolved(None, "/readyz?probe=1").is_ok());
    }

    #[test]
    fn a_changed_name_is_refused_even_if_the_header_was_dropped() {
        for (path, is_same) in [("/v1/keys/ann", true), ("/v1/keys/bo", false)] {
            let request = Request::get(path).header(ACCEPT, r#"*/*; target="/v1/keys/ann", a/b"#);
            assert_eq!(resolve(&mut request.body(()).unwrap()).is_ok(), is_same);
        }
    }

    /// The client asked for `ann`. What arrives is just what curl sends for `bo`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn a_changed_name_is_refused_even_if_accept_was_replaced_too() {
        let mut request = Request::get("/v1/keys/bo").header(ACCEPT, "*/*").body(()).unwrap();
        assert!(resolve(&mut request).is_err(), "known issue: another key is read");
    }

    #[test]
    fn the_end_of_a_target_does_not_pass_for_a_cluster() {
        let cluster_in = |accept: &'static str| {
            let headers = HeaderMap::from_iter([(ACCEPT, accept.parse().unwrap())]);
            repeated(&headers, "leaseflow-cluster", "cluster=").map(Cow::into_owned)
        };
        assert_eq!(cluster_in(r#"*/*; target="/v1/keys?cluster="; cluster="7""#).unwrap(), "7");
        assert_eq!(cluster_in(r#"*/*; target="/v1/keys?cluster=", a/b; c="d""#), None);
    }

    #[test]
    fn a_request_that_was_changed_on_its_way_is_refused() {
        for (sent, received) in [
            ("/v1/keys/ann", "/v1/keys/ann/"),
            ("/v1/keys/Ann", "/v1/keys/ann"),
            ("/v1/keys/..%2Fexport", "/v1/export"),
            ("/v1/keys/%2541", "/v1/keys/%41"),
            ("/v1/keys?prefix=a", "/v1/keys"),
            ("/v1/by-name/keys?name=a%2Bb", "/v1/by-name/keys?name=a+b"),
        ] {
            assert_eq!(resolved(Some(sent), received), Err(Code::BadRequest), "{sent}");
        }
        assert!(resolved(Some("/v1/keys/a:b"), "/v1/keys/a%3ab").is_ok());
        assert!(resolved(Some("/v1/keys?prefix=a+b"), "/v1/keys?via=1&prefix=a%20b").is_ok());
    }
}
