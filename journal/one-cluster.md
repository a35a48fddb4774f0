# A client talks to one cluster

**The problem.** An id runs once in a cluster, and a retry went to any address. A name that listed a cluster and its restored copy paid one run at both, three times of three. Yet a client must follow its name after a promotion, with no restart.

## Who checks

| Option | Verdict |
|---|---|
| The client compares ids when a connection opens | Kept for batched connections, where it costs a call one comparison. It is not enough alone: in plain HTTP the libraries open connections unseen, and a balancer chooses for each request. |
| **The call names its cluster, and the worker refuses** | Chosen for plain HTTP. It is in a header and in `Accept`, as the target is. |
| An id in each frame | A change of format, and bytes on every commit, for what the upgrade already says. |

A run's answer has no id, so the fast path is as it was. A client learns the id from its greeting.

## When a client follows

| Rule | Verdict |
|---|---|
| Never | Every client would need a restart after a promotion, and after `leaseflow dev` in a new folder. |
| As soon as its own workers fail | A restart of one second would move payments to the other cluster. |
| After some time with no outcome | An outage of the store, or an overload, would pass for a death. |
| **Once no address can be its own cluster's** | Chosen. Three of the four ways are facts: the name has dropped the address, it answers as another, or it says that it is closed. |

The fourth is silence for 30 s. Without it, a list with one dead address would hold a client for ever. An address that changes its cluster counts for the old one for another second, and in an SDK until it has been greeted eight times, since it may be a balancer.
Nothing is asked until another cluster has been met, so a client of one cluster does no more work than before.

A call in doubt keeps the cluster of its first copy. The SDKs keep that id beside the call. The Rust client makes a new pool for a new cluster and the call keeps the old, so its table of requests is unchanged.
Commands that do work of many calls never follow, since `each` and `import` retry above the client.

## What gives way

- A command asks every address of its URLs before it starts, so one that hangs costs it a second.
- A closed cluster answers a run as `unknown`. So the calls that find that their primary has been replaced wait out their time, and the next follows.
- Behind a balancer of connections, a kept connection may answer all the questions of that second. The client then follows, though no call in doubt does.
- A cluster that was started with another's id cannot be told from it.
