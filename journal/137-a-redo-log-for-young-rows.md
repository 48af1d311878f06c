# 137. A redo log, so that young rows never reach Pebble

> **Superseded** in part by [entry 191](191-a-redo-log-of-net-changes.md): the redo log now has only net changes.

**The problem.** A commit sent 44 rows to Pebble on its three replicas, and writing and compacting them took about 190 µs. Most live for 10 or 20 s, and a generation lasted 5 ([entry 53](53-writing-back.md)).

| option | |
| --- | --- |
| A flush each minute | On paper only. A start would apply a minute of the Raft log again, which is 20 s of CPU at the goal, and that log would need gigabytes. |
| At each flush, walk the trees for what has changed | On paper only. It writes the header once and not for each batch, but reads a whole leaf for each changed row. |
| A log of changes in files of our own | On paper only. It needs its own checksums, scrubbing and rules for a full disk, and could not change together with Pebble. |
| **The same log as values in Pebble's files, beyond all rows** | Chosen. Such a file overlaps no other, so no compaction reads it. One ingestion adds rows, adds to the log and cuts its oldest part. |

A row is written back once it has not changed for 30 to 60 s, or sooner if the log passes half of the tables' memory, 256 MiB a core, or 1 GiB. Pebble's rows are therefore of no one moment; with the log replayed over them, they are.

**The write-back takes no view**, since commits would then copy every leaf that they touch for a second. It walks the live trees, and may miss a row that is overwritten before its turn.
So the generation ends *after* the walk, and whatever took that row's place is in the same ingestion. An import voids the group's part of the log by a note in the same step.

## What it gained

| rows written to Pebble, a commit | before | after |
| --- | --- | --- |
| `BenchmarkLife`, hot | 6.1 | 1.1 |
| publish | 20.1 | 6.0 |
| cold | 17.6 | 7.4 |

Those runs have 512 MiB, so the log's bound comes before a row's 30 s are over. On the cluster, runs of up to 40 s wrote no row at all. **They end before the first write-back, so they flatter it**: what outlives a minute is still written and compacted.

The log costs 2 KB a commit on each replica. Pack rows are 22% of it, files and dead files 23%, blocks 10%, and the header and the applied index 10%. Filling it took 8 µs a commit and writing it 17,
nearly all for the first touch of new pages. Go's collector took 9. So the budget of 15 µs for all of these is missed by half or more.

Flushes come every 16 MiB and rest 2 ms after each 128 KiB, since the three replicas of a home otherwise write 64 MiB each at the same moment. That was not measured by itself.

**Replay is slower than we guessed**: 99 MB/s on one core (`BenchmarkReplay`), and not 300. The groups are therefore shared among the cores, which gave 167 MB/s on four crowded ones. One hot group still has one core, so its full log takes about 10 s.

## Checks

Random changes, scans, old views, imports, erasures and power cuts are compared with a plain map, with as little as 32 KiB of memory. Two simulated runs in three have 256 KiB or 2 MiB.
A test of damage failed about one time in fifty: a commit during a flush leaves a tiny file of the log, and damage to that cost the node all its replicas. A file with one group's changes now costs only that group.
One with several groups' still costs all, though memory has every change in it; writing those back instead is not built.
The mutants are `miss-evicted-rows` and `redo-forgets-deletions`.
