# 221. Backing the metadata up to the stores

**Problem.** Files survive three lost disks, and their metadata only two, with an operator's help (journal 170). With all three gone, a namespace could only be removed, though every shard was still there.
The aim: back within minutes, with every acknowledged snapshot and at most 2 s of commits lost, for about 10 µs a commit.

## Options

Only the first column was built. The rest were set aside by reading and arithmetic.

| question | taken | not taken |
| --- | --- | --- |
| Where the bytes lie | Plain files beside the shards: a base and a run of entries for each namespace. To free room is to unlink. | Packs, as first designed. They need rows to be found and repaired, and the rows are what is lost. Collection, tallies and the audit would each need an exception. |
| Sharing | One message for a home, but one file and sync for each namespace that has changed. | One log for a home. It saves 400 syncs a second in the main job, and needs a compactor, since an idle namespace pins old segments. |
| Who sends | The leader. It is unique, and holds the snapshot's answer already. | A follower, which needs a rule to choose it and another hop before each snapshot. |
| How it gets entries | It reads the Raft log once a second, as it must anyway for a keeper that is behind. | A copy as they are applied. It would save the 1.8 µs of reading, and be a second path. |
| Copies | Two, and one is enough to go on. That is a fourth disk, so a keeper that dies stalls nothing. | Waiting for both: one dead store would hold snapshots up for a whole base. Three: half as many bytes again. |
| Which stores | The first two of six, ranked by a hash of the home. A recovery needs only those six to answer. | A list in the map: no store could stand in while the root is down. Any store: at 400 machines some are always silent. |
| Survivor or backup | The survivor if its log has the backup's last entry. Otherwise another node reads the backup, and the survivor stays whole. | Replaying the backup onto the survivor: a crash would leave its rows ahead of its log. |
| Where proofs wait | At the replica, for orders and for the verdicts on which a store purges. To trash needs no wait, since a recovery empties the trash. | At the store, whose lots mix namespaces: one stalled backup would hold up all. |
| A seal | It does not wait. A deletion is acknowledged by the root's tombstone. | |

## What it costs

An entry must be read, compressed, sent twice and written twice. At about 600 bytes a commit and 1 to 2 ns a byte for each step, that is 4 to 7 µs.
The figures are the share of the servers' profiles under `internal/backup`, on 12 nodes and 16 cores of a crowded machine, with data in memory but for the last. They leave out what the receiving links spend, and the garbage collector.

| run | commits a second | share | µs a commit | bytes sent a commit, both copies |
| --- | --- | --- | --- | --- |
| `publish.json`, as first written | 13,324 | 2.36% | 21 | |
| the same, after the changes below | 13,853 | 1.03% | 9.1 | |
| the same for 55 s, on a twentieth of the data | 5,789 | 1.76% | 22 | 790 |
| `hot.json` for 45 s, with several bases | 20,724 | 0.73% | 2.0 | 490 |
| the same again | 20,663 | 1.18% | 3.6 | 640 |
| `publish.json` for 30 s, all on one disk | 9,441 | 2.03% | 17 | 720 |

The main job's 200 namespaces took 0.12 of a core at either rate, and 0.15 on the disk, so they pay mostly by the second. The aim is met from about 13,000 commits a second, and missed below that.
After the runs the backups were 3 to 4% of the nodes' folders. On the one shared disk the lag reached 1.8 s, so more than 2 s of commits were then at stake.

Three changes were measured in one run, so each one's gain is from its functions' share:

| change | before, µs | after |
| --- | --- | --- |
| Bases are read in no order, and only once the entries take four times their bytes and a MiB, not twice and 256 KiB. Sorting alone was 1.7. | 8.1 | 0.7; a longer run has more bases |
| A keeper decodes a message in place. | 1.9 | 0 |
| Records are compressed in a recycled buffer. | too small to see beside the first | |

On the entries of the busiest namespace, S2 leaves 58% of the bytes at 1.5 ns each, its better mode 55% at 3.2, and zstd's fastest 54% at 7.7. The rest is hashes and IDs.

## Recovery

| namespace | reading it back | from the kill to the command's end |
| --- | --- | --- |
| 9,125 files, 16,939 versions | 1.3 s | 7.8 s |
| 208,648 files, 903,552 versions | 6.1 s | 20 s |

`model/backup.pml` holds in 165,984 states, and breaks without each of its 11 clauses. Thirteen mutants are caught.

## What failed

- **"If all its stores are marked down, nothing waits for the backup."** That was to keep small clusters going. Seed 3000000049 cut three replicas off together with the root's majority, which marked everyone else down.
  They acknowledged snapshots, and the recovery on the other side lost them. The model had no such excuse, and so missed it. Now it holds only where one zone or machine has all the candidates, or they are full.
- **The root could be stuck for good.** In seed 3000000030, and once in the drill on nine nodes, the three lost nodes were a voter of the root and its notaries. The root had its majority, decided nothing, and refused to be recovered. `root recover --force` now gives it up.
- An heir from a backup was made and never reported: the node looked for unconfirmed groups only among the replicas that it had when the map changed.
- A keeper that had failed, and that the log had outrun meanwhile, got no base until it answered, and was asked nothing until it had a base.
- The index of the last snapshot was put in `Progress`, which must follow from the rows alone. And the backup's end in every replica's record made the largest map too large. Existing tests found both.

## Left

- A snapshot can be *seen* before it is backed up, which the design ruled out. To hide it, every replica would have to hear of the backup before it serves the snapshot, also in an outage, when nobody tells it.
- A keeper that is away for longer than the Raft log reaches back gets a new base of each busy namespace.
- Nothing over 210,000 files has been recovered, and the cost has not been measured on 32 cores.
