# The whole target, on many machines

**The questions**, which one machine cannot answer, since it has neither the cores nor the disk.

1. Do 2 billion keys of real size, 300 workers and three zones hold 400,000 settles a second, secured, with the archive on, through merges, id expiry and the loss of a zone?
2. Is the rate for each machine at 300 workers 80% of that at 30? The run at a tenth of the size comes first, and is also the rehearsal.
3. What gives way first on the way to a million?

## Auditing it

The books were read through one export, and every generator sent its ledger to the first. For 30 minutes at the peak that is 1.7 billion receipts through one connection,
and 8 GB of notes: over an hour, by arithmetic, with the whole cluster waiting.

| Considered | Why not |
|---|---|
| Each generator exports a prefix | Snapshots take turns, so they would still run one after another |
| Listings, which need no snapshot | A page merges 1,024 slots, and is far slower for each key |
| Auditing a sample | It cannot show that money is conserved |

So an export can be read in shares of one snapshot, which a warehouse needs too. Readers with one nonce already held one snapshot, so the store did not change.
Each generator adds what it reads to checksums, and takes its own answers away, and the sums must cancel. Every test of the exact audit now also runs this one, and they must agree.
