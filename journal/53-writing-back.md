# 53. Writing back, against writing through

> **Superseded** by [entry 190](190-rows-in-hashed-pages.md) and [entry 191](191-a-redo-log-of-net-changes.md), which have the tables' present design.

**The problem.** Each applied batch was an indexed batch of Pebble's. Every write went into two skip lists, and every read, even of a key that could not exist, through each level.
A replica of the hot namespace spent more CPU in its tables than a whole commit may cost on a slow core.

All runs were on a 32-core machine with a load average of 70 to 270, where the same binary varies by 15% from one minute to the next. The columns of a table ran side by side, unless it says otherwise.
Times are the CPU of the whole process, with compactions and garbage collection, on two Go processors.

## Three designs

- **As it was** (the parent of 08a6f43).
- **Writing through**, with a cache of rows, a filter, no compression and half the compactions. This was a sketch of its best case, and was not kept: its cache had no lock, no versions for views,
  no check of the key and no range deletions, and its filter was never rebuilt. It gave right answers only to these benchmarks.
- **Writing back** ([the design](../docs/design/metadata.md#the-tables)), complete.

`go test ./internal/metadata/namespace -run - -bench Life`, with 50 seconds of the hot traffic and 80 of the publishing one. For each commit, with its re-coding and expiry:

| | as it was | through | back |
| --- | --- | --- | --- |
| hot: CPU of the replica, µs | 74.0 | 44.3 | **39.7** |
| reads and writes that reach Pebble | 6.9 and 8.0 | 1.0 and 8.0 | 1.5 and 7.2 |
| publish: CPU of the replica, µs | 178 | 109 | **101** |
| reads and writes that reach Pebble | 18.5 and 22.8 | 5.1 and 22.8 | 7.7 and 18.8 |

`BenchmarkOneCore` in the tables' package, the CPU that goes by while a goroutine is due and background work has the only processor:

| ms | through | back |
| --- | --- | --- |
| 99th percentile; 99.9th; worst | 3.6; 17; 38 | 1.6; 2.5; 7.1 |

**We kept writing back, but it won by less than we expected**: a tenth, against a sketch that had yet to pay for being correct. The rests that cut the tail could be given to either. It also leaves
no write waiting inside Pebble, so the code that woke such writes went, with the trail of writes that kept gaps true and the compactions that listings asked for.

## Wrong guesses

- **"What dies young never reaches the tables."** Little dies young enough. A generation of 40 MiB holds about 5 seconds of either traffic, and rows live for 10 or 20. Only a tenth to a fifth of the writes are saved.
  A generation that outlived them would need 200 MiB, and a restart would apply five times as much again. The gain is in cheaper writes, and in reads.
- **"A row in memory costs next to nothing."** It costs misses of the processor's cache. The first version, with Go's map and a sorted list of bare references, was no better than the sketch in the tables' own benchmark
  (57 µs against 59, and 92 as it was; not side by side). An index of our own, and four bytes of each key in the list, took the hot traffic from 43.3 to 39.6 µs and publishing from 107 to 103.
  Later, on fewer rows, fetching a leaf's rows together, a compact list of the leaves' first bytes and writes of 128 KiB took them from 36.1 to 34.0 and from 89.2 to 83.8.
  Keeping the list sorted is still a sixth of the hot traffic's CPU, since paths have long runs in common. Sorting a table only when it is scanned would move tens of milliseconds into some listing or commit (on paper only).

## Settings

| tried | hot, and publish, µs | |
| --- | --- | --- |
| three generations of 64 MiB, against four of 40 | 37.2 and 101, against 39.6 and 103 | not taken: a longer restart |
| four of 60, both with columnar files | 31.8 and 84.5, against 37.2 and 88.7 | not taken: 80 MiB more, and it fits these workloads' 20 seconds |
| columnar files | 37.2 and 88.7, against 34.8 and 87.3 | not taken |

Compression was 8% of the tables' own benchmark and is off. Pebble's compactions of files with many tombstones doubled the bytes that compactions wrote (1.4 GB against 0.75), since under churn that is every file;
now only a file that is mostly tombstones gets one.

A generation is about 55,000 commits of the hot traffic or 17,000 of the other, so applying one again takes about 2 seconds of CPU here.

## What got worse

**Collecting 1,000 blocks now misses its ratio of 2** (journal 18). At 10,000 files and at a million it took 14.5 and 25.0 ms (1.72), and takes 5.8 and 15.7 (**2.68**; 2.75, 2.82 and 3.02 in other runs). Both sides gained the same 9 ms.
What separates them is two cold lookups in Pebble for each block, at about 5 µs each. Columnar files, a cache of 512 MiB and blocks of 16 KiB together gave 2.53. The test is unchanged, and fails.

Listing beside 100,000 deleted files first cost up to 2.28 times a clean folder's, since a scan looked at two keys in each of 3,000 leaves of deletions. It now goes by a mark in each leaf, and the ratios are 1.06 to 1.36.

## Checks

Random changes, scans, old views, imports, erasures and power cuts are compared with a plain map, with generations as small as 16 KiB. The mutant `miss-rows-being-written-back`, whose views overlook the frozen memtable, is caught by 9 seeds of 40.
