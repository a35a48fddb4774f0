//! Keeping web pages from other origins away from a node.
//!
//! An open node trusts whoever can reach it, and any page in a browser on the same
//! machine can. Browsers say where a request comes from in headers that a page
//! cannot forge. Other programs send none of those, and so are not affected.

use std::net::IpAddr;

use axum::http::header::{HOST, ORIGIN, USER_AGENT};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, Request};
use axum::response::{IntoResponse, Response};
use leaseflow_protocol::request::{Code, Problem};

use crate::access::Failure;
use crate::tls::Exposure;

/// The refusal for `request`, if a page from another origin made it.
///
/// A stranger could point their own name at this machine, and their pages would then be of the
/// node's origin. That is DNS rebinding, which only a certificate rules out.
pub(crate) fn turn_away_other_origins<B>(
    request: &Request<B>,
    exposure: Exposure,
) -> Option<Response> {
    let header = |name: &str| request.headers().get(name).map(|value| value.as_bytes());
    let host = header(HOST.as_str());
    let is_own = |origin: &[u8]| {
        let rest = origin.strip_prefix(b"http://").or(origin.strip_prefix(b"https://"));
        rest.zip(host).is_some_and(|(rest, host)| rest.eq_ignore_ascii_case(host))
    };
    let is_link_to_dashboard = || {
        (request.method(), request.uri().path()) == (&Method::GET, "/")
            && header("sec-fetch-dest") == Some(b"document")
    };
    let is_foreign = match header("sec-fetch-site") {
        Some(b"same-origin" | b"none") => false,
        Some(_) => !is_link_to_dashboard(),
        None => header(ORIGIN.as_str()).is_some_and(|origin| !is_own(origin)),
    };
    let trusts_any_name = match exposure {
        Exposure::Loopback => false,
        Exposure::Insecure => !may_be_from_a_browser(request.headers()),
        Exposure::Secured => true,
    };
    let message = if is_foreign {
        "a web page from another origin may not call this node; call it from your own server"
    } else if !trusts_any_name && host.is_some_and(|host| !is_local(host)) {
        "this node answers only to localhost or its IP address; for other names, give it --tls-dir"
    } else {
        return None;
    };
    Some(Failure::Refused(Problem::new(Code::Forbidden, message)).into_response())
}

/// Over plain HTTP, a page's own GET has neither `Origin` nor `Sec-Fetch-Site`. It can change
/// some of the rest, but cannot keep its browser from sending `Accept-Language`.
fn may_be_from_a_browser(headers: &HeaderMap) -> bool {
    let has = |name: &str| headers.contains_key(name);
    let agent = headers.get(USER_AGENT).map_or(&b""[..], |agent| agent.as_bytes());
    // Node's `fetch` sends a language too. No browser sends the one header without the other.
    let is_nodes_fetch = has("sec-fetch-mode") && !has("sec-fetch-site");
    ["origin", "referer", "sec-fetch-site"].into_iter().any(has)
        || agent.starts_with(b"Mozilla/")
        || (has("accept-language") && !is_nodes_fetch)
}

fn is_local(host: &[u8]) -> bool {
    let Ok(authority) = Authority::try_from(host) else { return false };
    let name = authority.host();
    !name.contains('.') || name.parse::<IpAddr>().is_ok() || name.ends_with(".localhost")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::Transport;

    fn passes(path: &str, headers: &[(&str, &str)]) -> bool {
        passes_at(&Transport::default(), path, headers)
    }

    fn passes_at(transport: &Transport, path: &str, headers: &[(&str, &str)]) -> bool {
        let add = |request: axum::http::request::Builder, (name, value): &(&str, &str)| {
            request.header(*name, *value)
        };
        let request = headers.iter().fold(Request::get(path), add).body(()).unwrap();
        turn_away_other_origins(&request, transport.exposure).is_none()
    }

    #[test]
    fn a_name_that_a_stranger_could_own_is_refused() {
        for host in ["127.0.0.1:7400", "[::1]:7400", "localhost", "app.localhost:1", "laptop"] {
            assert!(passes("/v1/status", &[("host", host)]), "{host}");
        }
        for host in ["evil.example", "localhost.evil.example:7400", "127.0.0.1.evil.example", ""] {
            let rebound = [("host", host), ("sec-fetch-site", "same-origin")];
            assert!(!passes("/v1/status", &rebound), "{host}");
        }
    }

    #[test]
    fn an_insecure_node_answers_a_program_by_any_name_but_not_a_browser() {
        let passes = |host, headers: &[(&str, &str)]| {
            passes_at(&Transport::insecure(), "/v1/export", &[&[("host", host)], headers].concat())
        };
        let signs = [
            ("origin", "http://evil.example"),
            ("referer", "http://evil.example/"),
            ("sec-fetch-site", "same-origin"),
            ("user-agent", "Mozilla/5.0"),
            ("accept-language", "*"),
        ];
        for sign in signs {
            assert!(!passes("evil.example", &[sign]), "{sign:?}");
        }
        assert!(passes("127.0.0.1:7400", &signs[1..]));
        assert!(passes("worker.example", &[("user-agent", "curl/8")]));
        let nodes_fetch = [("accept-language", "*"), ("sec-fetch-mode", "cors")];
        assert!(passes("worker.example", &nodes_fetch));
    }

    #[test]
    fn only_the_nodes_own_pages_may_call_it() {
        let from = |header| passes("/v1/status", &[("host", "localhost:7400"), header]);
        assert!(from(("origin", "http://localhost:7400")));
        assert!(from(("sec-fetch-site", "same-origin")));
        for origin in ["http://localhost:3000", "https://evil.example", "null"] {
            assert!(!from(("origin", origin)), "{origin}");
        }
        assert!(!from(("sec-fetch-site", "cross-site")) && !from(("sec-fetch-site", "same-site")));
    }

    #[test]
    fn another_site_may_link_to_the_dashboard_but_not_frame_it() {
        let to = |path, kind| {
            passes(path, &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", kind)])
        };
        assert!(to("/", "document"));
        assert!(!to("/", "iframe") && !to("/v1/export", "document"));
    }
}
