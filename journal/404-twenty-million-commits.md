# Twenty million commits on the default timers

`lab/years/years.py` now makes the whole check. All figures are from single runs on six nodes and eight cores of a machine whose load was 150 to 370,
with 1,792 MiB for each node's tables. So they give counts and causes, and no delay that could be published. The build had no profile and no cgo.

## The stalls of 15 s

They did not come back. The cluster and its namespaces were at level 3, and 105,000 transactions were open with none refused. No second of 880 passed
without commits. The old runs may have been made before level 3 had its places. That fits `hot.json`'s 240 s, but not `years.json`'s 180, and was not shown.

## Zstandard cost ten times what all else did

The figures of [402](402-cold-tables.md) came from a build with cgo. A release has none, and Pebble then uses another library. To write 313 MiB of history
as a piece took it 43 s of CPU, against 5 s for the other 528 MiB. That work also lies on the path of each write-back.

| 10 MiB of history | ratio | written, MB/s | read, MB/s |
| --- | --- | --- | --- |
| Snappy, blocks of 4 KiB | 0.615 | 178 | 371 |
| Zstandard 3, 4 KiB (before) | 0.537 | 21 | 124 |
| Zstandard 3, 32 KiB | 0.500 | 27 | 266 |
| **Zstandard 1, 32 KiB** | 0.507 | 53 | 298 |

A wrong guess: that Snappy would do. A commit's row has 116 bytes, so it would cost 13 more.

## The rows miss 200 bytes by 4

A pack's list of blocks is now packed, which saves 7 bytes a block. After 20.4 million commits and a rest, one replica's files took these bytes a commit:

| history | blocks | packs' lists | living files | dead files | all else | sum |
| --- | --- | --- | --- | --- | --- | --- |
| 77 | 58 | 35 | 19 | 8 | 7 | **204** |

The nodes' whole tables took 209, 217 and 220, with their redo logs and what compactions had yet to drop. Of the 204, 90 are hashes and about 20 the load's own metadata.
Blocks of 16 KiB in the table of blocks would save 5 more (0.81 against 0.89). They were not taken, since every cold lookup would then read four times as much.
An inline file repeats its birth and its size, which may be 4 more.

## Why a wiped replica was not replaced

Its 4.4 GB arrived in 88 s, and 34 s later it was given up, and the copy thrown away. It had no filter yet, so it applied more slowly than the group committed,
and never came nearer than just after its copy. Now a large learner need not gain for twice as long as its copy took. In the next run, at 0.6 of the rate,
it was a voter after 103 s. That run does not prove the fix, since the learner needed only 5 s; a test on simulated time does hold the rule.
Both copies went at 50 MB/s, which is the fifth of four processors that they may take while cores are short.

**300 MB/s is missed.** In an idle cluster with 16 processors a node, on the same crowded machine, 1.3 GB arrived at 143 and at 128 MB/s. That was six pieces at once, and a copy
of over 2.3 GB has twelve. The receiver compresses every row again, at 25 to 75 MB/s a core. The way on is to send the files' blocks as they are.

## A reboot

A follower was stopped for five minutes under `hot.json`, whose files were made as small as those of `years.json` so that they would fit the disk. The log has no
file's bytes. The others kept 504 MiB of log. It stayed in its group, was sent no snapshot, and had caught up after 110 s. The load kept its 10,500 commits a second with
no failure, but with a median second's p99 of 9 s in the minute of the return, and of 1 to 14 s afterwards, on cores that others shared.

## A restart still costs by the number of blocks

| | after 0.4 million | after 20 million |
| --- | --- | --- |
| until a follower serves, after a kill as the load ends | 3.4 s, with 1.8 s of CPU | 15.8 s, with 8.4 s; a start just after that took 5.6 s |
| the same, after a clean stop at rest | | under 2 s |
| filling the filter, once commits come | not needed | 17 s of CPU |

After 2.6 million, with priority on its cores, such a start took 1.5 s. The first row was not profiled. A start replays the redo log, of up to a minute's changes, at about 100 MB/s on one core for each group.

**The filter is the larger cost.** Until a busy group has it, each new block and path costs a lookup of 40 to 200 µs. After all nodes had restarted with 22 million commits,
the group made 1,000 to 2,000 commits a second for 55 s. Three things have changed:

- The filter leaves history unread, which was two thirds of its time. That was in the run above.
- A group that has none gets one after a 32nd of the lookups that a renewal waits for. In that run it was an 8th.
- Half of the cores fill it. In a program that only looks up absent blocks, the filter was in use after 21 s in place of 36, of which the first ten or so were the wait.

That shortens it, and it still grows with the rows, until at 150 million no filter fits. **The cure is to save the filter**, which needs a hash whose seed can be saved too,
and a proof that the saved one has every key of the files beside it. A filter that lacked one would give wrong answers, so it was not begun in haste.

## The rest

- **Memory** stayed between 2.2 and 3.2 GiB from 7 million commits on, and rose and fell with garbage collection. The open transactions add 1 KB each for their first hour.
- **The backup** was sent 240 bytes a commit, for two keepers, and 254 to 283 once re-coding had begun. No base was due. A keeper that is wiped needs a whole one.
- **A consistency check** could not be told from re-coding: a follower's CPU in 30 s with two checks was 2.6 s after 0.4 million commits, and 10.8 s after 20, while 13 million blocks were being re-coded.
- **The rate did not hold** in the last five minutes, when re-coding ran beside 22,000 commits a second on those eight cores. Stacks showed appliers mostly idle, and twice an eviction.
  Whether it holds with cores to spare has not been measured.
- **Thinning** was run after 2.6 million commits only. Expiry took under 30 s, old files went from 224 to 7 MiB, and the tables from about 760 to between 304 and 352 MiB. The snapshot and the newest
  version read whole; no hour had ended. The stores' segments had not shrunk three minutes later, and the trash keeps shards for an hour. The abandoned transactions had to be aborted first.
- **A large backup is now sent anew once its rows have halved**, and take under half of what it does. A fixed ratio alone would send rows that compress well again and again.
  In that run none was due: each keeper had 312 MiB, which is no more than the rows, with their outcomes and what compactions had yet to drop. So only a test of the rule shows it.
