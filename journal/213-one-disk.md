# 213. Twelve stores on one disk

**The problem.** `publish.json` must hold 20,000 commits a second with all twelve nodes on one disk. It held 10,000 to 14,000, at about 35 KB a commit, and the disk saturated at 650 MB/s.

## What a sync costs

A plain program: 16 writers, each syncing every 98 KB, on ext4 without a journal.

| into | syncs a second | CPU for each, µs | flushes for each |
| --- | --- | --- | --- |
| a growing file | 6,310 | 158 | 0.49 |
| a sparse file | 6,492 | 150 | 0.54 |
| after `fallocate` | 5,615 | 137 | 0.62 |
| old bytes | 11,127; 11,229 | 77; 88 | 0.25 |
| old bytes, in whole pages | 11,262 | 86 | 0.26 |
| the same, past the cache | 9,696; 10,094 | 107; 52 | 0.27 |

Only old bytes help. We had expected something of `fallocate` and of direct writes. But a store grows, so someone must write into new files.

## What was built

- **Four ends, each with its own writer**: copies, clients' stripes, upkeep's stripes and survivors. One goroutine had synced two ends in turn, so a commit's copies waited behind a MiB of upkeep's.
  A segment enters the checkpoint when it is named, since another end could otherwise pass it by.
- **The ends that commits wait for get the used files.** Growth falls to upkeep's, which on a busy store rest four times as long as their last sync took, and so make few, large ones.
- **No zeros once a store takes 4 MiB a second.** They had depended on the size of its writes alone.
- A new segment costs no sync of the empty file, and its name is synced beside its first records.

These were not measured apart. Set aside on paper: clients' stripes among the copies. It saves up to 0.09 syncs a commit, but an eighth of each young segment would outlive the rest, and be written twice.

## Bytes a commit

Counted at the file system's interface, over the last 8 s of 30, on 32 cores.

| source | at 18,800 a second | syncs |
| --- | --- | --- |
| copies and stripes, into used files | 12,060 | 0.047 |
| the same, into new files | 9,520 | 0.050 |
| the stores' ballast and zeros | 205 | |
| the stores' indexes | 370 | |
| Raft's log | 1,330 | 0.050 |
| zeros for it, while it grows | 1,470 | |
| the tables | 2,560 | |
| partial pages and metadata, by difference | 900 | |
| **the disk** | **28,400** | |

Three quarters is the payload, 4.5 times over. That run was offered load 2.1 and **did not hold**: the p99 was 52 to 89 ms for 12 s, about 150 once re-coding had begun, and 500 at the end. The disk wrote 533 MB/s, a sync took 7 to 8 ms, and the host took a fifth of the cores' time.

## With all the data

Later, large batches were written as stripes at once, and the backup was on. Two runs at load 2.1 for 30 s, with the whole preload and no rest:

| commits a second | p99, ms | upkeep overdue, s | a store's sync, ms | the disk, MB/s | flushes a second |
| --- | --- | --- | --- | --- | --- |
| 19,235 | 1,701 | 1.7 | 15 | 381 | 505 |
| 20,435 | 70 | 1.0 | 3.5 | 482 | 1,658 |

**So 20,000 a second can keep pace on one disk, and does not hold.** In the second run a commit wrote 23.6 KB: shards 15.2, the tables 2.8, Raft's log 1.2 and as much in zeros, the backup 0.8 and the indexes 0.4.
It made 0.24 syncs, two thirds of them the stores'. The time of a sync binds it now, more than the bytes.

In that run a writer also waited a quarter of a sync's time for more shards. That was not kept: it did not show in the count of syncs, and the disk was plainly faster. It is worth a try on a disk that no other tenant shares.
