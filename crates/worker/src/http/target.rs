//! What a request is for, whatever a proxy has made of its path.
//!
//! Proxies decode escapes, merge slashes, resolve dots and more, which turns one name into another.
//! They leave a query alone, so each call that has a name in its path has a twin under `/v1/by-name`
//! that takes it there. A twin becomes its original before anything looks at it, the guard included.
//!
//! A client may also say in a header what it asked for. That can only get a request refused. If it
//! chose the route, it would get round whatever a proxy allows by path.

use std::collections::HashSet;

use axum::http::{Method, Request, Uri};
use leaseflow_protocol::admin::TARGET_HEADER;
use leaseflow_protocol::request::{Code, Problem};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use super::call::malformed;

/// Each twin's path after `/v1/by-name/`. The name belongs after its first segment.
const BY_NAME: [&str; 11] = [
    "workflows",
    "watch",
    "dry-runs",
    "outcomes",
    "outcomes/cancel",
    "topics/receive",
    "topics/ack",
    "keys",
    "ranges",
    "leases",
    "tokens",
];

pub(super) fn resolve<B>(request: &mut Request<B>) -> Result<(), Problem> {
    if let Some(sent) = request.headers().get(TARGET_HEADER) {
        check_is_unchanged(&String::from_utf8_lossy(sent.as_bytes()), request.uri())?;
    }
    let twin = request.uri().path().strip_prefix("/v1/by-name/");
    if let Some(twin) = twin.filter(|twin| BY_NAME.contains(twin)) {
        // Its original would be a lookup of the id NAME/cancel.
        if twin == "outcomes/cancel" && request.method() != Method::POST {
            return Err(malformed("a cancel must be a POST; check that no proxy redirects it"));
        }
        *request.uri_mut() = original(twin, request.uri().query().unwrap_or_default())?;
    }
    Ok(())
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

fn original(twin: &str, query: &str) -> Result<Uri, Problem> {
    let mut names = parameters(query).filter(|(parameter, _)| parameter == b"name");
    let (Some((_, name)), None) = (names.next(), names.next()) else {
        return Err(malformed("this call takes one name, as ?name=NAME"));
    };
    let (collection, verb) = twin.split_at(twin.find('/').unwrap_or(twin.len()));
    let path = format!("/v1/{collection}/{}{verb}", percent_encode(&name, NON_ALPHANUMERIC));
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
        resolve(&mut request).map(|()| request.uri().to_string()).map_err(|problem| problem.code)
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
