# The path of a failover

**The problem.** On many machines, with a zone of 100 workers and 10 store nodes lost, the last new record leader [served after 5.6 s](where-the-time-goes.md), or 8.1 s if the zone was silent. The timers on that path add up to under a second.

## Where the time goes

[A script](../crates/store/src/simulation/recoveries.rs) runs real engines and a real store in simulated time. Its links scatter, so that one round trip in a hundred takes about five times the mean, and each lost worker leaves a journal of 1.5 MB.
Nothing there takes CPU or bandwidth. Even so, a mean of 40 ms, as on machines that are loaded by the loss, gave 3.6 and 4.4 s. **A failover was about 80 mean round trips in series**, since each step waits for the slowest of many.

| Step | Waits for | Change |
|---|---|---|
| Election | A refused dial or 400 to 500 ms. Then three dials, of three trips each: for the pre-vote, the vote and the first entry. | The vote uses the pre-vote's connection |
| Expiry | 300 ms of quiet if a port is closed. If silent: 500 ms, a record leader's election, 100 ms more, and its dial of the meta group. | The leader reports a silent zone at once |
| The view | Each recoverer's next renewal, up to 200 ms away | None |
| Seal | A stream to a journal group that has just had an election, and a commit | |
| Read | A commit for each page. **A stream's window was 256 KiB, so a page took four trips more.** | The first page is read beside the seal. A node may send 1.5 MiB ahead. |
| Write back | A commit, and up to 50 ms, since a small write-back waits for company | Not in a grace period |
| Retire | A commit | None |
| Claims | The leader's announcement | |

Two kinds of work made each of those trips slower.

- **Every delayed claim had a timer**, of 64 ms in a crowd, and any group's news woke them all. By our count that is up to 600,000 keys a second at each new leader, against its usual 25,000. They are answered on the threads
  that also carry the streams of resends and recoveries. Now [they wait for their own group's news](../crates/store/src/client/router/retries.rs), and one is tried after each pause, of up to 250 ms.
- **A second worker stepped in for every recovery** after 300 ms, and a third after 900. The interval now grows by 5 ms for each other tenure that is left. We first tried 15 ms. But on borrowed machines one in
  thirty is nearly always starved, so some recoverers are, and every new leader would wait for those.

**One follower was first in line for both of a dead node's record groups.** The line turned with a group's place among all groups, and those two are as far apart as there are nodes. So with an even number it never turned.
In one killed zone on many machines, without any change here, the six groups whose node had won only one granted after 1.8 to 2.0 s. The eight whose node had won two took 2.2 to 5.9 s, and three of those four nodes, which we looked at, were short of CPU.
The line now turns among the groups that have the same voters. The longer log still wins, and a silent leader's groups still go at random. That was not timed.

## Figures

Simulated ms until the last new leader granted. Each is the mean of four runs, half of which lose the meta leader too. They are from the script's first form, with 9 nodes, 36 workers and the 15 ms.

| Mean round trip | Zone | Before | The window alone | All |
|---|---|---|---|---|
| 10 ms | Killed | 1,130 | 910 | 790 |
| 10 ms | Silent | 1,700 | 1,450 | 1,330 |
| 40 ms | Killed | 3,610 | 3,190 | 2,490 |
| 40 ms | Silent | 4,410 | 3,480 | 3,170 |

At 40 ms, the other changes show in their own steps, as the median group or tenure had them. An election took 80 to 140 ms less. A silent zone expired 270 ms sooner after it. From a seal's call to the last page took 70 to 400 ms less than with the window alone.
The script cannot show the two kinds of work, and the wait for company was not timed alone.

**Real processes showed nothing either way.** We ran `bench lost-zone-killed killed-leader --crowd --archive --answers-only --seconds 15` twice with these changes and twice without, and the host withheld much of the CPU.
With them it withheld 9.5 and 3.4 cores, and both runs collapsed. Without them it withheld 5.3, and that run collapsed, and 1.5, when waits were normal 4.3 s after the zone's loss. No answer was wrong, and no live worker was fenced.

## What is left

- **A starved worker holds a grace period for seconds.** With no fault, and a worker machine that had 63% of its CPU stolen, five grace periods took 0.8 to 5.4 s. The longest ended about when that machine's workers were fenced.
  The allowance that a late worker has earned counts here too, up to 8 s. To drop it would save part of that, and fence more live workers. We had no way to weigh the two.
- **An election that takes over a second takes much longer.** Both voters then [survey their peers](../crates/store/src/rollback/log_check/survey.rs), and wait for the silent one. That guards against old disks, so we left it. At 40 ms the slowest of a zone's elections took up to 2 s.
- **A retirement could ride with its last write-back**, which would save a commit. To send the two in order is not enough: a split may turn the first away. So it needs a new entry in the log.
- **Reading and writing back could begin on suspicion**, since only the seal needs an expiry. That would hide them behind the view, for 100 to 400 ms at 40 ms. The engine would have to hear of silent zones.

## Fencing the journals

In this design a new leader awaits no worker. It raises a fence at every journal group, takes its slots' after-images from their tails, and commits those. A journal refuses an entry that rests on a grant from below its fence.

**We now think it worth building, and did not build it.** It was priced at 0.3 to 0.5 s, on one machine. But it takes expiry, the view, the seal and the retirement off the path, and leaves an election and two commits: about half of the time above.
Above all, it is the only way that a starved worker cannot hold up a group.

It needs epochs in every journal entry and fences in the journals' state, which are new stored formats. It also needs a way to confirm grants, and rules for splits and for restored disks. To keep P70, resends must stay for the tenures of a journal
group that has no majority, and that mixture has no model. A mistake in any of these loses a commit, so it needs a release of its own.
