# A proxy could change a name unnoticed

## How it showed

An independent review of the known issues pointed out that a proxy which drops `Leaseflow-Target`, and rewrites a plain name, makes a client read or cancel another name.

## Cause

That header was the only second copy of the name.

## Fix

The SDKs, the commands and the dashboard repeat the target in a parameter of `Accept`, which proxies pass. A worker that gets no `Leaseflow-Target` checks that instead, before any effect. It costs the target's length again, in plain HTTP only. The dashboard shows the refusal, where it took any refused read for an empty collection.

| Way | Verdict |
|---|---|
| Echo the name in the answer | Too late for a cancel. |
| Always use the twins | It breaks every proxy that allows calls by path: see [proxies](../proxies.md). |
| Repeat the name in the query | Built, and dropped. It broke what matches a whole URL, and a proxy that drops the query defeats it. |
| **Repeat the target in a standard header** | Chosen. It covers a listing's dropped prefix too. |

A proxy that replaces `Accept` as well leaves a request that no worker can tell from an honest one.

## Test

`a_changed_name_is_refused_even_if_the_header_was_dropped`, the tests of names in each SDK, and the dashboard's of gateways. `a_changed_name_is_refused_even_if_accept_was_replaced_too` is expected to fail.
