# While the name server was down, a store whose nodes have names could not serve

## How it showed

It was found in looking for siblings of [bug 40](40-slow-name-stops-the-store.md). There the name server failed for one name. Here it answered for none,
as when it dies with a store node's machine. Three nodes were up, but new keys could not be written for as long as that lasted.

## Cause

Every new connection waited for a lookup, and an answer was forgotten after a second. Elections, new leaders and a worker's first call to a group all need one.

## Fix

A name's last answer is kept. If a lookup fails, or has taken 100 ms, a store node or a worker is dialled there. A store node's greeting names its index, and each message to a worker its tenure.
PostgreSQL is never dialled by an old answer, since a failover may move its name. A process that has just started has no answers, and still waits.
Nor does a worker first look for its store by an old answer, since it believes whoever is there. One with no `--cluster-id` did, when its store's names were gone,
and joined the cluster that had been given their addresses.

## Test

`a_node_is_dialled_where_it_last_was_while_the_name_server_is_down`, in `crates/net/src/names.rs`, failed with "it waited for the name server".
So did `a_store_is_not_looked_for_where_its_names_used_to_lead`, in `crates/store/src/client/introduction.rs`, with "it dialled an old address".
On real processes with no name server, commits went on 0.2 s after a store node was killed. Before, they had not after 40 s.

## Cost

If lookups take over 100 ms, a node that has moved is dialled at its old address until one has ended. So is one whose name is gone.
A worker that has just come back elsewhere under its old name may then be taken for gone.
