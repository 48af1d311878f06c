# 387. Where the bytes and syncs go

## The problem

With shorter waits, `publish.json` on one disk wrote 38 to 40 KB a commit, where 120cca21 wrote 33 ([380](380-a-beat-only-while-something-is-short.md)). The target is 0.8 of that build's bytes and 0.85 of its syncs.
**Both are still missed**: the bytes are now level with it, and the syncs are 1.3 times as many.

## The count

`lab/bench/writes.py` counts by the kernel's trace points, so it sees the notaries of both builds. Twelve nodes on 32 cores ran load 1.2 with a fifth of the data, on ext4 without a journal.
Each cell has KB and syncs a commit, in the run with the median bytes of three. The first and last columns lasted 30 s and were made in turn. The middle one lasted 35 s, on another machine.

| kind of file | 120cca21 | before this entry | after |
| --- | --- | --- | --- |
| shards: copies, stripes and re-coding | 19.0; 0.20 | 21.4; 0.29 | 20.2; 0.27 |
| Raft's log, with its zeros | 3.4; 0.12 | 4.0; 0.21 | 3.8; 0.19 |
| inodes and bitmaps | 3.2 | 4.1 | 3.7 |
| notes, and the rest of a node's own folder | 3.0; 0.37 | 2.1; 0.51 | 2.0; 0.47 |
| the tables, with the redo log | 2.5 | 2.7 | **1.5** |
| the stores' zeros and ballast | 0.6 | 2.1 | **0.3** |
| the backup | 0.8; 0.04 | 0.9; 0.04 | 0.9; 0.04 |
| the stores' indexes | 0.2 | 0.2 | 0.2 |
| all | 32.6; 0.73 | 37.5; 1.06 | 32.5; 0.97 |

Only the two bold figures are this entry's gains. The other rows follow the beat, which follows the machine: a slower disk makes larger batches.
A sync costs about 8 KB besides its payload, since it writes a partly filled page and, on this file system, the inode.

## What was tried

Each has three runs in turn with the commit before. The changes were run in pairs, and the count by kind parts their gains.

| change | gain | kept |
| --- | --- | --- |
| The redo log is compressed with Snappy, which 120cca21 reads too. | The tables wrote 1.72, 1.74 and 1.72 KB for 2.43, 2.67 and 2.67. | Yes. Its CPU did not show here. [191](191-a-redo-log-of-net-changes.md) put it at 7 µs a commit, which is 1% of the highest rate in memory. |
| A store writes no zeros ahead from the first tick of a surge. It had taken some seconds to count as busy, and wrote ever larger blanks meanwhile. | 0.23, 0.16 and 0.43 KB for 3.15, 2.91 and 2.22, in runs of 25 s. | Yes. **That is about 60 MB for each store once in a surge**, so a long run gains little for each commit. |
| The beat is at least four syncs of the node's own disk, if publishes come faster than those. | None. The guess that the beat was 2 to 4 ms was wrong: it was 8 already. | No. |
| The same with twelve syncs, which makes it 16 ms. | See below. | No. |

| runs of 25 s | beat of 8 ms | 16 ms |
| --- | --- | --- |
| KB a commit, without the stores' zeros | 33.4, 34.1, 32.8 | 30.3, 30.2, 30.4 |
| syncs | 1.08, 1.14, 0.94 | 0.89, 0.87, 0.91 |
| µs of CPU | 1,406, 1,289, 1,282 | 1,149, 1,193, 1,136 |
| a publish: p50; p99, ms | 22; 41, 19; 36, 24; 41 | 23; 37, 25; 42, 23; 37 |
| a fresh read's p50; a snapshot's | 8; 3, 7; 2, 9; 3 | **11; 11, 12; 12, 11; 11** |

It meets neither target, and reads pay, since they leave with the batch once the beat has doubled. By arithmetic it would also halve the rate of twenty jobs that loop at one gateway.
"Let no disk lengthen the beat, which costs reads more than it saves" removed it. A disk that is really behind still lengthens the beat, by its queue.

## Against 120cca21

Three runs of each build in turn, in their order. No answer of the generator's was wrong. Times are in ms.

| work | 120cca21 | now | ratio of the medians | target |
| --- | --- | --- | --- | --- |
| on the disk, load 1.2: KB | 32.3, 32.6, 33.1 | 32.5, 35.2, 31.4 | 1.00 | 0.8: **missed** |
| syncs | 0.72, 0.73, 0.74 | 0.97, 1.16, 0.80 | 1.34 | 0.85: **missed** |
| µs of CPU | 1,211, 1,060, 1,028 | 1,296, 1,288, 1,237 | 1.22 | |
| a publish: p50; p99 | 32; 79, 28; 54, 27; 44 | 23; 47, 19; 34, **34; 797** | 0.82; 0.87 | |
| 19 nodes 3.1 ms apart, load 1: a publish's p50 | 59.0, 55.2, 57.4 | 31.4, 33.5, 30.9 | 0.55 | 0.7 |
| its p99 | 113, 99, 105 | 58, 64, 53 | 0.55 | 0.7 |
| a copy's p50 | 450, 136, 173 | 36.7, 37.9, 36.5 | 0.21 | 0.7 |
| its p99 | 2,613, 1,032, 1,430 | 67, 81, 64 | 0.05 | 0.7 |
| a fresh read's p50 | 45.4, 44.4, 45.2 | 22.9, 24.5, 22.6 | 0.51 | 0.6 |
| a snapshot's p50 | 44.5, 43.6, 44.1 | 12.0, 12.5, 12.1 | 0.27 | 0.4 |
| µs of CPU | 863, 821, 825 | 1,087, 1,071, 1,096 | 1.32 | 1.3: **missed** |
| the same, load 0.05: a publish's p50 | 27.5, 28.2, 27.8 | 17.9, 18.0, 18.0 | 0.65 | 0.85 |
| a snapshot's p50 | 20.1, 20.3, 20.0 | 10.6, 10.6, 10.6 | 0.53 | 0.6 |
| µs of CPU | 3,635, 3,739, 3,593 | 5,069, 5,175, 5,153 | 1.42 | |
| S3, puts of 4 KiB by 4 clients, a second | 687, 696, 686 | 1,425, 1,507, 1,464 | 2.13 | 2.5: **missed** |
| by 512 | 27,650, 27,060, 27,430 | 31,520, 32,030, 31,830 | 1.16 | |
| ranges of 64 KiB by 4 | 746, 756, 753 | 1,889, 1,926, 1,898 | 2.52 | 2.5 |
| by 32 | 2,696, 2,671, 2,718 | 10,985, 11,272, 10,640 | 4.07 | |

On the disk, two runs of this build held and one of 120cca21's. In this build's third a sync took 5.2 ms, where the others had 2.0 and 2.5, and the cause was not traced.
On the 19 nodes no run held at load 1, and 120cca21 was again slower than its first figures of 40 to 46 ms. At load 0.05 this build's first run did not hold, nor did any of 120cca21's.
The delays there are those of [370](370-the-notaries-path.md), so these changes did not raise them. The rates in memory and the Zarr store were not measured again.

## What stands in the way

The payload alone takes 18 KB as three copies and their re-coding, and the log, the tables and the backup about 4. That leaves 4 KB for syncs within the target's 26, which is half a sync a commit.
So it needs fewer copies, or the notaries' two syncs made one ([373](373-the-quickest-notaries.md)). To skip the re-coding of blocks that will soon expire would change the state machine's survey, and was not built.

## The compression was taken out again

With it `TestALongFlushStopsRestingForThoseWhoWait` failed, and without it the package passed. That was not traced, and 0.9 KB did not seem worth a change to the test. The commit is "Compress the redo log".
The runs above were made with it, so today's build writes about 0.9 KB more for a commit.
