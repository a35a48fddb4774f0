# A proxy that removed both copies of a name could change it

**Found by** an independent review of the known issues. It was left open by [an earlier fix](r2-37-proxy-changes-a-name.md).

**How it showed.** A client asked for `ann`, and read or cancelled `bo`.

**Cause.** What arrives is just what `curl` sends, so no worker can refuse it. But the client knows what it sent.

**Fix.** An answer says if its request had no copy of the target. A client sees that in its greeting, before any call, and refuses that address with what to do. It checks later answers too.

| Way | Verdict |
|---|---|
| A worker's setting that demands a target | It protects only an operator who already suspects the proxy, and breaks `curl`. |
| Go on through the twins, with a checksum in the query | A listing whose query is dropped would still pass. |

**Cost.** Such a proxy must now pass one header.

**Still open.** If a proxy begins to do so under a running client, calls can be changed until one that is not a run shows it. `a_changed_name_is_refused_even_if_accept_was_replaced_too` is still expected to fail.

**Tests.** `a_call_that_a_proxy_has_changed_is_refused`, and each SDK's and the dashboard's test of a proxy that removes both copies of a name.
