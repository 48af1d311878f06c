# 411. Disks even out by themselves

**Problem.** A zone that came back after repair stayed at 2% while the others were at 94%, and writes stopped with 29% free ([the bug](bug-zone-away-strands-capacity.md)).

## Options

| option | why, or why not |
| --- | --- |
| A returning store is owed a share, like a new one | The share is a lot drawn in the log, which knows no sizes. It would mend one cause of three, and a short outage would be paid for twice. |
| Fullness in each namespace's log | Every report would wake every namespace. |
| **Leaders steer by the map, and the log knows nothing** | Chosen. A move is a drain's replacement, so the gate, collection and their models are unchanged. |

`cluster.Map.Rebalance` decides for a set of stores. A shard goes from a store above the cell's mean to one below it, if they differ by over five points. Crossing the mean keeps a shard from moving twice.
Among such pairs, one that brings the layout nearer to a copyset comes first, and then a hash decides. Between cells all the shards of a pack move, to one copyset.

## Counts

These are of `balance_test.go`, with 6+3 on a map alone, and are the ranges of five to seven runs.

| case | moves | layouts before | after |
| --- | --- | --- | --- |
| 20 stores, after a zone's repair | 1,293 to 1,319, for 1,300 too many | 211 to 232, and 30 before the outage | 136 to 161 |
| one more store beside 16 | 156 to 185 | 20 | 41 to 56 |
| eight of twice the size | about 1,200 | 20 | 90 to 113 |
| a second cell | about 1,350 | 20 | 95 to 106 |

So growth makes about five times the layouts, which is half of what a zone's repair makes. One layout of 20 is six points of a store there, so some must be split to get within five.

With 16 real stores that were 70% full, a zone was away until the others had reached 92%. A minute or so after its return the zones were at 68 to 70%, and writes went on until 9% was free, where it had been 29%.

## What failed

The first version oscillated on whole nodes with disks of 24 MiB: 465 pages in 30 s without an end, where about 37 moves were due. Two delays were to blame, and they were mended together.

- A moved shard stays on its old store until its lease has ended and the backup has the move, so that store went on looking full. The mover now tells it, and it stops counting the shard. That is a hint in memory, and erases nothing.
- Eight layouts moved at once by one stale report. A leader now waits for a store's next report once it has moved a sixty-fourth of that store. The store that receives does the same for all leaders together.

Repair and balancing together then moved 88 to 95 shards, where about 75 had to. A disk of 7.5 TB never waits for a report.

The first query also gave each layout as a pack without an ID. The check of answers' shapes refused it, and nothing moved at all. Only the test on whole nodes showed that.

## What it meets

| with | what happens |
| --- | --- |
| expiry, re-coding, compaction, uploads of equal bytes | The replacement is refused if the pack has gone, and its shard is garbage. |
| transactions, copies, quotas, access keys, mirrors, names | No block's row changes, and no namespace's bytes. |
| backup and recovery | As for a drain. The old shard stays until the backup has the move. |
| repair, commits | Its rank is the last, with a quarter of the budget. A leader begins no page while it has a repair under way. Slow stores take nothing. |
| a full disk | It leaves the room that is kept for repair. |
| a mixed cluster | It begins at level 3. |

**Not measured:** the delay of commits on hard disks while it runs.
