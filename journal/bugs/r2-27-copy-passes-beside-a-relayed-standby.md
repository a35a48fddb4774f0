# A copy confirmed commits for a standby that got its log from another server

## How it showed

It was left over from [an earlier bug](new-copy-counts-as-a-standby.md), and an independent review of the known issues found that it had no test. A listed standby follows some server other than the primary, which the URL lacks or spells otherwise.
A copy follows the primary under that standby's name. Once the standby was down, commits were still confirmed, and a failover by the book would have lost them.

## Cause

A roll call takes a standby that receives what the primary has just logged to own one of the primary's connections. That holds only if it follows the primary directly, which was assumed unless its source was another server of the URL.

## Fix

The burden is reversed. A standby is direct only if its source is the primary as the worker dials it: the same port, and the same name or address.
Any other is [asked itself](../../crates/postgres/src/standbys/roll_call.rs) whether it has flushed each commit, on the connection that the roll call opened. The search among the other servers' names is gone.

| Option | Why not |
|---|---|
| Count no standby whose source has another name | Standbys often follow a service, a proxy or an address on another network. Those clusters would stop. |
| Log in to the standby's source, to see what it is | The name may mean another machine to the worker, or none, and the password would go to a host that is not in the URL. |
| Ask the other standbys who follows them | It misses a relay that the URL lacks. |

## Test

`a_copy_does_not_pass_for_a_standby_that_follows_a_server_outside_the_url` and `..._that_follows_the_other_by_another_name`. `a_standby_counts_though_it_follows_the_primary_through_a_proxy` shows that a sound one still counts.

## Cost

None where standbys name the primary as the URL does. Elsewhere, each call takes one more round trip, to a standby, and a worker keeps one connection to each standby.
