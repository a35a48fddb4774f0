# 47. Tokens went out in the clear, `--insecure` let web pages in, and connections outlived their certificates

## How it showed

By reading. The three SDKs sent `LEASEFLOW_TOKEN` to `http://` URLs. A page could point its own name at loopback, and use the cluster of `compose.yaml`. A connection stayed open after its certificate had expired.

## Cause

The SDKs added the header whatever the scheme. `--insecure` turned the `Host` check off, since programs may know such a node by any name. An open connection was judged again only when the node's folder changed.

## Fix

- The SDKs send a token only over TLS, as the Rust client does.
- With `--insecure`, the `Host` check still applies to any request that may be a browser's. A list of allowed names would be stricter, but every program that uses a name would stop until it was set.
- A connection is judged again once its certificate's time is up.

## Test

Each SDK's test of a relay now asserts that it sees no token: "a lost answer is asked for at another worker" in TypeScript and Python, and "a token is never sent in the clear" in Go.
`an_insecure_node_answers_a_program_by_any_name_but_not_a_browser` is in `crates/net/src/access/browsers.rs`, and `a_connection_ends_when_its_certificate_expires` in `crates/net/src/tls/tests.rs`. Each failed without its fix.

## Cost

A client can no longer send a token through a plain proxy that adds TLS. Nodes whose certificates expire now lose each other at once, and not at their next reconnection. Each read and write between nodes reads the clock.
