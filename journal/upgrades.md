# Upgrading in place, and one node at a time

## The problem

A new format meant a backup, a new cluster and a restore: hours of downtime, and every token lost. `cab0d3a5` refused a folder of `7d5cfc5`,
four formats earlier. Most of the work ahead changes formats. Reading the code for what mixed programs would do found four more faults:

- A replica answered a command that it could not decode with an error, and went on. An entry that it could not unpack became an empty one. Replicas would have differed in silence.
- On PostgreSQL every worker replays the meta log, so the same held between workers.
- The checksum of markers, placement maps and log extents was seeded with the format's number. Raising that would have voided them all.
- Postcard has no names, so a field added to `Renewal` or `Meta` made every stored one unreadable.

## One version, as in CockroachDB

TigerBeetle packs its old programs into the new one. That suits one process, and not a fleet of workers. So a cluster has one version, and each entry names it.
Version 19 is whatever names none, 20 is in force as soon as a later program has opened the data, and 21 waits for `finalize`.

### Gaining fields

| Option | Verdict |
|---|---|
| A new variant, or a frozen copy, for each change | Right for the hot types. For the control types it is a conversion for every field, for ever. |
| CBOR, by `ciborium` | Not tried. `Value` asks for borrowed bytes of any length, which suits a decoder over a slice. |
| MessagePack with names, as a string inside postcard | **Chosen.** The type wraps itself, so no caller changes, and its JSON stays as it was. |

Old layouts are only declared, in `compat/`, and are copied to today's types by their fields' names. So adding a field touches nothing there.
That old rules still hold was checked with the digest that guarded schema 13: 20,000 requests under version 19, with the state after each put back into the frozen layout, give the very same `fb0606692b717ff5`.

What is stored with a version begins with ten bytes of `0xff`. The first idea was `0x80 0x00`, a number that no encoder writes. But a decoder may take that for zero, and an old worker would then read a `Begin`.

### Stopping, without letting a caller stop a node

Leaders logged whatever they were sent, so "stop at what cannot be decoded" would have let one bad frame stop a group for good.

| Option | Verdict |
|---|---|
| Every replica refuses what is not in the entry's version, and none stops | Costs nothing. But a command that is given too early a version by mistake diverges in silence. |
| The leader decodes each call first | 119 ns for each after-image, and 232 ns for an append of 20 kB |
| The same, with appends and write-backs checked where they lie | **Chosen.** 23 ns for each after-image, and 9 ns for an append |

Those are the best of 300 runs on one core of a busy machine. Applying that after-image, which every replica does, took 142 ns, and no commit waits for a write-back.
A leader logs an empty command in place of a bad one, so answers keep their order. A peer that forges a whole entry, under a leader's vote, can still stop a follower, as it could already change its data.

### The floor

With one number, a follower could be sent an entry of the new version before its folder refused the previous program. So a *floor* rises first, everywhere, and the version only then.
A node with an old or empty disk has missed that, so a node refuses entries, excerpts and snapshots above its own floor until gossip has raised it.

A new store should need no `finalize`. Writing the newest version at `--create` was wrong: a founder that is created again during an upgrade would have finalized it by gossip.
Having the first worker finalize fails if a node is down just then. So the version travels with the founders' nonces, and counts once the creation is settled.

### PostgreSQL

`cab0d3a5` must refuse migrated tables, so `schema_version` had to change. But the `xmin` of that row names a copy of the tables. An update would have looked like a restore, begun an incarnation, and
weakened the check that tells a drill from a live shard. The column is dropped and added again with a default, which touches no row. That takes an exclusive lock, so later versions
are a plain column of `meta_checkpoint`. A table of their own would have kept `pg_restore --clean` of an older dump from dropping the schema.

### Two versions that differ

Names made a renewal 62 bytes. From version 21 one with no complaints is a `Heartbeat` of 6. Every worker sends those several times a second and every replica logs them, so a test of
mixed programs meets the difference at once. With `--newest-version 20` the program neither decodes nor admits one.

## Opening `cab0d3a5`

Three store nodes and two workers on one machine, killed under load two seconds after an import, until all five were ready. The machine's load average was 70 to 90 on 32 cores.

| Keys | Started as the new program, in s | Started as `cab0d3a5` again, in s |
|---|---|---|
| 200,000 | 1.35, 1.51, 1.35, 1.33, 1.14, 1.38 | 1.50, 1.51, 1.28 |
| 2,000,000 | 3.72, 3.95, 2.35, 3.78, 2.16, 1.36 | 3.05, 2.44, 3.31 |

The upgrade costs what a restart does, within that noise. Both take about twice as long with ten times the keys, and some runs nearly three times.

The cause is the log. Just after an import the tables were empty, and every key was still to be replayed. So it was measured again with equal logs: an import, a clean restart, 3,000 runs, and a kill.
These are three alternate runs, opened by `028ea015`, at a load average of 24 to 57.

| Killed | 200,000 keys, in s | 2,000,000 keys, in s | Ratio of medians |
|---|---|---|---|
| With all keys in the log | 0.89, 0.89, 0.94 | 2.04, 1.68, 1.94 | 2.2 |
| With equal logs, and tables of 6 and 64 MB | 0.83, 1.17, 0.92 | 0.99, 1.12, 1.00 | 1.1 |

With equal logs the five nodes had still used more CPU by then: 4.6 s against 1.9.

## What checking it found

- A worker was killed after `finalize` had raised the floor and before the version rose, on each store. The cluster served, and a second `finalize` ended the job.
- A worker of `cab0d3a5` was left running while another migrated PostgreSQL's tables. It stopped at the first new entry of the meta log, was fenced within a lease, and no commit was lost.
- The digests of versions 20 and 21 met none of the rules that came with them. They now have floors, refused workers and revoked tokens.
