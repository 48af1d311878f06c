# 250. Chores give way to the syncs of commits

**The problem.** With twelve nodes on one disk, `publish.json` had a p99 of 146 ms at 14,700 commits a second, and of 221 at 20,500 ([226](226-the-figures-a-second-time.md)). It must hold 20,000.
A lower rate bought so little that the cause had to be bursts, and not the mean load.

## The roofline

A plain program, on a virtual disk with one queue, under ext4 without a journal and with `discard`. Runs of 1.2 s, which differ by a third.

| a write, and then | alone, 4 KiB: median, µs | 12 writers, 96 KiB: syncs a second | writes to the disk for each |
| --- | --- | --- | --- |
| `fdatasync`, over old bytes | 250 | 11,700 | 2.1 |
| `fsync` | 220 | 11,600 | 2.1 |
| nothing, with `O_DSYNC` | 220 | 17,400 | 2.1 |
| `fdatasync`, with `O_DIRECT` | 180 | 14,400 | 2.1 |
| nothing, with both | 180 | 15,900 | 2.1 |
| `fdatasync`, of a growing file | 420 | 8,100 | 3.1 |
| nothing, with `O_DIRECT`, which is not durable | 90 | 22,600 | 1 |

**No kind of sync is cheaper than another.** Without a journal, each writes the bytes, then the inode, whose time has changed, and then asks for a flush. So it passes through the queue three times.
Large synced writes reach 1.1 to 1.5 GB/s. The load needs 490 MB/s and 5,900 syncs a second, nearly all of growing files: about two thirds of what the disk can do.

Twelve writers that sync 96 KiB every 8 ms saw this beside other work:

| beside | p99, ms | the worst |
| --- | --- | --- |
| nothing | 3.8; 4.7 | 7 |
| 12 files of 16 MiB, each written and then synced | 6.1 | **99** |
| the same, 512 KiB at a time | 8.6 | 17 |
| the removal of those files, and so their discards | 3.7 | 18 |
| 384 small new files, synced 192 at a time | 5.7 | 18 |

The nodes do all of these, and **at the same moment**, since the replicas of a home fill their logs and tables at one rate, and all keepers of the backup are sent their parcels on the same tick.

## What was changed

Syncs a second at 20,300 commits, by the file that they were for. They are the mean of three runs.

| change | before | after |
| --- | --- | --- |
| The 8 MiB of zeros for the log's next segment go 256 KiB at a time, each step followed by a rest of twice what it took. | three at once, 9 to 25 ms | no burst |
| The tables' files rest likewise, unless flushes are behind. | | |
| A keeper syncs one file at a time, for up to 150 ms. | 436, of 3.0 ms | 436, of 1.4 ms |
| A store's writer that has lately had company waits for it, as long as a sync takes. Copies: | 1,036 | 603 |
| and clients' stripes: | 2,688 | 2,118 |
| Upkeep's shards gather for 16 more syncs' time. | 561 | 335 |

| 32 cores, load 2.1, half the data, 28 s, in turn | p99 of publishes, ms | of copies | of deletes | of snapshots | writes to the disk a second |
| --- | --- | --- | --- | --- | --- |
| before | 50; 47; 49 | 59; 55; 58 | 40; 38; 41 | 76; 59; 56 | 20,800 |
| after | 44; 42; 38 | 51; 47; 43 | 34; 32; 30 | 143; 160; 152 | 16,700 |

Their effects on the tail were not timed apart. **A snapshot pays**: it waits for its backup, which may be behind a parcel that goes a file at a time. Its median is unchanged.

**"Before" is far better here than in entry 226, with nearly the same servers.** Those runs had all the data, and another machine, whose disk was not measured. Here a store's sync took 2.3 ms, and the host took a tenth of a core.
So the tail follows the disk that one happens to get, and these changes are a margin of a sixth, and not the cure for a p99 of 221.

Then the count showed that 1,900 of the stripes' syncs came from one commit in a hundred. A publish of four full blocks is no member of a batch, and so went to nine stores at a time of its own.
A small one now sends its stripes with the next batch. That was not timed by itself.

## Five minutes do not hold

One run of 300 s, with all the data and all these changes, had a third machine. It made 20,027 commits a second, **with a median of 2.3 s and a p99 of 15 s**. Its first ten seconds had a median p99 of 44 ms.
From then on, most fifths of a second had a sync of 37 ms or more, though the median sync took 4. The disk wrote 518 MB/s, and had taken 1.2 GB/s for ten seconds just before.

| MB/s | |
| --- | --- |
| clients' stripes | 138 |
| copies, and the stripes that replace them | 106; 30 |
| shards that were moved to give room back, with 17 GB free at the end | 70 |
| Raft's log; the backup | 27; 10 |
| the tables, the stores' indexes and the file system's own, by difference | 137 |

The likely reading is that the machine's host takes a burst into its memory, and then no more than its own disk does. Entry [213](213-one-disk.md) met 381 to 533 MB/s too. That was not proved; 28,600 discards, of 2.3 ms each, may have a part.
So the roofline above is that of a second, and **a long run is bound by its 26 KB a commit**. Syncs were by then under 3,200 a second. No pacing helps there. What would: fewer copies that are written again as stripes,
and smaller rows or compressed tables, which cost CPU that the runs in memory lack.

## Wrong guesses

- We took the runs of 28 s for the answer, and tried five minutes last.
- The file system's journal was the first suspect. There is none.
- Direct writes were expected to spare the inode. They do not.
- Priorities for the disk were not tried. The kernel's scheduler holds nothing back while the device takes 256 requests.
