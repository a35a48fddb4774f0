# Clients behind a proxy

## Names in paths

With a path in `proxy_pass`, nginx decodes `%2F`, merges slashes and resolves dots. So `get("a//b")` gave the value of `a/b`, cancelling a
committed base64 id said that it never ran, and revoking `x/../app` revoked `app`. A name can even change the route: the key `../export`.

| Way | Verdict |
|---|---|
| Compare the name in the answer | Too late for a cancel or a revocation. |
| Route by a header that has the real path | It would get round every proxy that allows calls by path. |
| Keep the route, with a dummy in the path and the name in the query | An older worker would answer about the dummy. |
| Only refuse what was changed | Safe, but an id that has run could then never be cancelled. |
| Always use new routes | It breaks every proxy's rules at once, and every client of an older cluster. |
| **New routes for names that could be tidied, and refuse what was changed** | Chosen. |

The twins under `/v1/by-name` are rewritten to their originals before the guard sees them, so there is one set of handlers and scopes.
Capitals count as something to tidy. `Leaseflow-Target` catches the rest: an added slash, or a listing whose query was dropped, as
`proxy_pass http://workers/$1` does. For a proxy that drops that header, [`Accept` has a copy](bugs/r2-37-proxy-changes-a-name.md).

Three places also decoded a malformed name to U+FFFD, which is another name: a listing's query, an export's, and `URLSearchParams` in the TypeScript SDK.

## No upgrade

The SDKs fall back to the JSON calls. The commands cannot, since imports and restores have none. So the Rust client posts each `Operation`,
as it would be in a frame, 64 at a time. Several to a request would make each wait for the slowest, since proxies buffer answers.
It goes on trying the upgrade, so that a passing fault does not leave a client slow for good.

## Idle connections

Whichever side closes an idle connection may meet a request, so that must be the side that sends them. Balancers keep theirs for up to a quarter
of an hour by default, so a worker now waits 20 minutes and not 5. No limit at all would let a client that leaks connections fill the port.

## Checked

Through a proxy that tidies and lowers paths, passes no `Upgrade` and drops `Leaseflow-Target`, the three SDKs and the commands gave the right answer for twelve odd keys and six ids.
Against `cab0d3a5`, a twin is refused as `not_found`, and no SDK takes that for an absent key or outcome. The dashboard's test fails if every name goes in the path.
A `GET` of the twin of a cancel, as a redirect can make it, answered about the id `NAME/cancel`. It is now refused.
