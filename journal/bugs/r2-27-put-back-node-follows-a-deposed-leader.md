# A node that had just been put back followed a deposed leader before workers could warn it

## How it showed

It was left over from [witnesses](../witnesses.md#a-leader-that-needs-no-election), and an independent review of the known issues found that it had no test.
Node 0 is cut off, and believes that it leads. Nodes 1 and 2 elect another, and take a worker's write. Node 2 stops, and node 1 is put back with its marker, to before the election.
In the simulation, node 0 reached it first, and the two committed over that write, though the worker was running and could reach node 1.

## Cause

A node that had just started gave workers a second before it voted, but followed at once. And it gave up a deposed leader only while out of touch, which it then never was.

## Fix

A replica that trusts its disk while some member is silent [follows nobody](../../crates/store/src/rollback/witnesses.rs) for that second. If every member answers, it has the latest vote from them, and does not wait.
The second now counts from when the node first hears a peer, for votes too. A node whose network comes up late would otherwise have spent it alone.

Whenever a leader connects, the replica first gives up any leader that a witness has shown to be deposed. That also covers a node that is resumed with its memory, if a worker reaches it before the old leader does.
If the leader comes first, that node cannot tell it from a broken connection, and no peer or worker that knows better [has been heard](../witnesses.md#what-is-left).

## Test

`a_node_that_has_just_been_put_back_hears_workers_before_it_follows_a_deposed_leader`, in `simulation/witnesses.rs`.

## Cost

A node that restarts while another is down takes entries up to a second later. With three replicas, its groups are without a majority for that much longer.
