# 136. A tree in memory for each table

> **Superseded** by [entry 190](190-rows-in-hashed-pages.md), which replaced the trees by hashed pages.

**The problem.** At the rate that each of twelve nodes would see at the goal, three nodes fell from 9,000 to 3,400 commits a second within 20 s. The tables kept five generations of 64 MiB,
which is some seconds of that load, and then forgot rows however much memory the machine had. Every scan and every view also opened an iterator of Pebble's.
In a profile of `publish.json --load 0.6 --data 0.2` (twelve nodes on 16 cores, data in memory), lookups in Pebble were 4% of the CPU, scans 6%, writing back 3% and compactions 5%.

**The roofline.** A replica touches about 13 rows at random places in a commit's life, and 10 at the ends of tables. A miss of the processor's cache costs 200 ns here, and about twelve overlap.
With three lines for each row, as in a hash table, that is 1.2 µs; with the 25 lines of a tree of three levels, 8 µs.

## Options

| | |
| --- | --- |
| More generations | On paper only. A lookup tries each, a scan still needs Pebble, and dead rows keep their memory. |
| One hash table for each group, with an order beside it | On paper only. The cheapest lookup, but scans, views, deletions and eviction each need a second structure. |
| Typed rows in Go's heap | On paper only. The collector would follow tens of millions of pointers. |
| **A B+tree of plain bytes for each table** | Chosen. One structure serves lookups, absent keys, scans, views and the write-back's order. |

A table is *whole* or not. We first meant to mark each leaf, but the tables that are scanned are small and the large ones are only looked up in, so one flag for a table does as well.
A view pins the roots, and a commit copies a node only while some view may have it. A copy shares the node's records and appends to them, so it moves 640 bytes and not 5,000.

## What each change gained

`BenchmarkLife`, µs of CPU a commit on one replica. The two sides of a cell ran side by side on a crowded machine, where one binary varies by a fifth from minute to minute, so compare only within a cell.
The state machine changed between the rows.

| change | hot | publish | cold |
| --- | --- | --- | --- |
| trees and the [redo log](137-a-redo-log-for-young-rows.md) | 29.9 to 23.5 | 108 to 84 | 114 to 103 |
| reads that reach Pebble, in those runs | 0.65 to 0 | 5.3 to 0 | 5.5 to 1.0 |
| prefetch a node's first line and its child too | | 54.2 to 52.7; 58.0 to 58.9: nothing | |
| a batch's writes flat, and one descent to commit them | 19.7 to 15.5 | 49.9 to 39.6 | |
| a summary line in each node (**removed**) | 23.0 to 19.9 | 60.4 to 70.0; 42.8 to 40.5 | |
| evict by seeks spared, and not by age | | | 100 to 90; reads 0.98 to 0.74 |

In the rows for flat writes and for the summary, the side on one of the two cores always won, so a part of those differences is the core's. By the profiles, flat writes took a quarter off putting and committing.

On the cluster the first change took seeks from 4.07 a commit to 0.01, and the last 8 s of the run from 108 s of CPU to 83. **The whole run of 28 s hardly changed** (1,988 and 1,940 µs a commit):
the old tables had not yet run out of memory for most of it.

Collecting 1,000 blocks at a million files now takes 1.12 times as long as at 10,000 (5.9 and 5.3 ms). That test had failed since entry 53, at 2.1 to 2.5 against its limit of 2.

## Wrong guesses

- **"A get or a put will cost tens of nanoseconds."** It allocates nothing, but on the cluster it cost about 1.2 µs before the flat writes: 44 µs a commit on each replica. A group gets a batch of two commits every 20 ms,
  and finds all of its fifteen trees out of the cache. Committing to trees costs more than it did to the memtables (75 µs a commit against 39); the gain is in all that no longer follows. Larger batches share the roots and the ends of tables.
- **"Fewer lines will be faster."** "Try a summary of each node's lines" reads three lines of a node, and not ten, but waits twice. "Remove the summary of each node's lines" took it out.
- **"A batch can use the same trees for its own writes."** They were as cold as the group's.

## Cold rows

700,000 files with `--table-memory 96MiB`, at 7,900 commits a second: 5.4 seeks and 1,356 µs a commit, p50 18 ms and p99 61. Warm runs of that hour, at about that rate and with less data, took 990 to 1,100.
So cold rows cost about 300 µs a commit: lookups 190, compactions 60, writing back 40.
With eviction by worth, on 32 quiet cores at 20,400 a second, one run of 25 s each: warm 878 µs and a p99 of 34 ms; cold 1,018 µs, 3.8 seeks and 45 ms. Both held, and by CPU cold is 86% of warm.
The highest cold rate was not sought, and **30 million files have not been run**.
A lookup in Pebble takes 30 µs when the processor's cache is cold, mostly to open each level. That does not shrink as the warm path does, so at this share of misses, 70% of the warm rate holds only while a warm commit takes over 330 µs.
The scaled run is harsher than the real one in one way: the young rows do not shrink with the data, and fill most of so little memory.

**Reading ahead.** Looking an entry's keys up when it is appended would hide the disk, but does each lookup twice, and knows nothing of what expiry will read (on paper only).
Instead other goroutines look up what a batch *expects*, and only while reads of files are slow. On a simulated disk 320 cold rows take the time of 43 seeks.
The first rule went by the time of the whole lookup, fired on data in memory, and wasted 5% of the CPU in the run above.

A cache of 256 KiB, which a simulated node had, could not hold one file's index, and each lookup read that again. The cache now has 8 MiB at least.
