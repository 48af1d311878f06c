# Flat under churn, and blind to size

**The problem.** The design says that garbage goes as fast as it comes, and that an operation costs what it changes. Short tests on small
trees show neither. `make soak` and `make scale-bench` do, and they found two costs that followed the wrong thing. Every run is below. All
used 12 nodes with `varve dev`'s timers, on a 32-core machine that other tests kept busy (load averages from 13 to 200). So trust the
ratios, whose two sides took turns, more than the times.

## The soak

Two workloads run side by side for ten minutes, and the load generator judges every answer. One makes 1,518 commits a second on 24,000 small
files in 12 namespaces, with one to three files to a pack, and abandons 28 uploads a second. The other overwrites, deletes and abandons
files of 1 to 3 MiB on 96 paths. Retention is 20 versions and 5 s, and a snapshot holds the preload.

The limits were set before the first run. Four minutes are warm-up, since outcomes pile up for 3.5. Then the means of two windows of three
minutes are compared. Steady growth from nothing would make the second 55% higher; we allow the cluster 10%, and one node a further step
(a segment, a memtable, a quarter of the log). A leak of under about 1.3 MiB a second on the disks, or 3 in memory, over the whole cluster,
would pass, which is why the series is printed and the disks are counted again at rest. The log is limited to 32 MiB, so that a window holds several
of its cycles; the default of 256 MiB was not soaked.

| MiB, all nodes, early to late | stores | meta | log | resident |
| --- | --- | --- | --- | --- |
| first run: the collector before its first commit, built with cgo | 2,370 to 2,339 | 282.3 to 282.5 | 138.8 to 138.8 | 5,302 to 5,435 |
| second run: 03c07fc, built as `make build` does | 2,366 to 2,346 | 283.8 to 283.6 | 137.9 to 139.4 | 5,923 to 5,902 |

Neither had a wrong answer. The first was flat, and then failed, because its build had no audit yet. Its memory crept up by 2.5% while the Go
heap in use stayed the same (1,887 MiB in two profiles 137 s apart). We guess at memory outside that heap, since the build without cgo did
not creep, but did not find out. Over half of the heap was the gateways' block buffers.

The second passed. It purged 17,864 MiB and rewrote 159, and collection ended 20 s after the load. What is required was worked out from
listings of the retained versions, as each distinct block times its protection:

| at rest | required, MiB | shards on the stores | ratio |
| --- | --- | --- | --- |
| small files | 353.6 | 358.6 | 1.014 |
| striped files | 614.0 | 614.0 | 1.000 |

No garbage was left, all 13 audits were clean, and the stores' folders took 984 MiB of allocated blocks, 1.017 times what is required.
Packs of many small files that die one by one would waste more; here those of the preload stay whole, under its snapshot.

The soak does not judge latency, and neither run *held*: 66.9% and 96.1% of small publishes were within 50 ms, and the first saw nine elections.

## 10,000 files against 1,000,000

Each size has a cluster of its own, and each file a block of its own. Medians of 501, in ms:

| | first run | ratio | second run, 03c07fc | ratio |
| --- | --- | --- | --- | --- |
| a small commit | 11.2 and 12.4 | 1.12 | 6.2 and 6.4 | 1.03 |
| a snapshot | 5.5 and 5.8 | 1.04 | 2.4 and 2.4 | 0.98 |
| a diff of ten changes | 1.41 and 1.51 | 1.07 | 1.22 and 1.45 | 1.19 |
| the same between snapshots older than retention (of 11) | 51 and 3,636 | **72** | 0.91 and 0.99 | 1.08 |

The last row was a miss: expiry forgot which paths a version had changed, so the diff walked both trees. Two cited snapshots are nearly
always that old. Since 4f198e4 expiry leaves traces.

**Collecting 1,000 blocks is at the limit.** On a cluster it would time the timers, so it is measured on the state machine, over tables on
a disk, with the dead files scattered over the tree. That leaves out the stores' share. Three runs, medians of 201: 31.0 and 53.4 ms (1.72),
33.9 and 69.1 (**2.04, a failure**), and, for a profile, 27.5 and 52.9 (1.92). The rows touched are the same at both sizes, about 10,000. Point
reads take 63% of the time, and each costs more in the larger tables. Reading them in order through one iterator is an idea on paper only.

## Listing

A folder of ten files and one folder, against the same in an empty namespace. Ratios of medians of 101, at the head and at a snapshot:

| | first run | second run, 4f198e4 |
| --- | --- | --- |
| above a million files | 1.17 and 1.35 | 0.98 and 1.10 |
| and beside 100,000 that were just deleted | **35** and **59** (44 and 40 ms) | **27** and **28** (21 and 15 ms) |
| once those have expired | 1.89 and **6.2** | 1.18 and **12** (7 ms) |

**This is a miss.** We had guessed that a table of its own for the dead was enough. It keeps their rows out of the way, but each row that is
deleted leaves a tombstone in Pebble until a compaction comes by, and the profile has 99% of the listing in stepping over those.

## Large commits

A bystander commits without rest while 100,000 files are committed, folded and collected. Its worst latency, in ms, against a limit of 250:

| | alone | put | move | copy | delete |
| --- | --- | --- | --- | --- | --- |
| first run | 15 | 55 | 48 | 31 | 55 |
| second run, on a busier machine | 51 | 126 | 148 | 117 | 132 |

Its median rose from 2.8 ms to between 8 and 11 in the first, and from 5.7 to between 17 and 23 in the second. The large commits were
answered after 1.8 to 5.4 s, and after 2.8 to 15.1 s.

A million files, in seconds until the answer, then for folding, then for collecting what was replaced:

| | put | move | copy | delete | the largest node's peak |
| --- | --- | --- | --- | --- | --- |
| first run | 50, 13, 0 | 183, 38, 70 | 134, 46, 0 | 46, 19, 32 | 463 MiB |
| second run | 67, 8, 0 | 49, 22, 23 | 39, 11, 0 | 15, 16, 42 | 433 MiB |

A reader probed nine paths over 5,000 times in each run and never saw part of a commit, and the whole head was listed after each.

## After the fixes, at a731bb3

| what | result |
| --- | --- |
| small commit; snapshot; diff of ten changes; the same between expired snapshots | 1.03, 1.02, 1.09 and 1.14 times as much at a million files as at 10,000 |
| the worst wait of a bystander while 100,000 files are put, moved, copied, deleted | 52, 46, 40 and 52 ms |
| collecting 1,000 blocks, three runs on a quiet machine | 1.96, 1.89 and 1.96 times (about 19 ms against 35) |

**Collecting has almost no margin, and our attempt to gain some did nothing.** We read the block rows in order, changed each pack once, and gave each table a
single index block. On the quiet machine the commit before gave 1.96, 1.99 and 1.92, which is no different. On a busy one it has ranged from 1.72 to 2.04.
The rows touched are the same at both sizes; a small namespace's are all in Pebble's memtable, and a large one's are in tables.

**Listing beside deleted files still missed for a while, and `make scale-bench` failed on it.** Straight after 100,000 files are deleted, the folder lists in 20 ms
against 0.9, until the compaction that the first listing asks for is done; that took longer than the test's 101 listings, about a second and a half. The next two measurements
were 1.12 and 1.18 times a clean folder's. Straight after those files expire it happens again at a snapshot (4.3 ms against 0.6). Remembering
which ranges are empty would cure it at once, but every write would have to keep that true, and a mistake there hides files. We left it then, and left the test as it is.

## Listing again: gaps

We tried three cures on the tables alone, on a disk, with the listing's own compaction turned off. Two were only imitated by the benchmark, which was not kept: it wrote one
range tombstone for each run of eight or more adjacent deletions in a batch, or it compacted as a writer might and waited for that to end. Each shape has 100,000 deleted rows.
These are medians of 31 scans (more for the queue), in ms, at a load average of about 45. Ten rows with nothing deleted take 0.004.

| | as it was | range tombstones | the writer compacts | gaps |
| --- | --- | --- | --- | --- |
| ten rows left, deleted 1,000 to a batch | 12.8 | 3.3 | 0.006 | 0.016 |
| ten rows left, deleted one by one in random order | 23.8 | 22.8 | 0.005 | 0.020 |
| a queue of ten: one put and one deletion to a batch | 5.8 | 5.4 | 0.57 | 0.016 |
| 1,000 rows left, evenly spread | 10.3 | 2.1 | 0.066 | 2.7 |
| 10,000 rows left, evenly spread | 12.3 | 8.3 | 0.69 | 14.4 |

The queue was compacted after every 10,000 batches. With gaps it was scanned after every 100, and a scan costs what was deleted since the one before.

**Range tombstones** do nothing for deletions that come one at a time. An earlier run gave 0.056 for the first row, with all the rows put in one large batch; we take it that Pebble
jumps only over rows in an older layer than the tombstone's. **Compaction** is the best once it is done, and took 37 to 58 ms here. But on the cluster, where the range also holds a million
deeper files, it had taken over a second, which is the very time that the test measures; and under churn it is never done.

**We took gaps, and kept the compaction** for the last two shapes. A listing's cursor that takes 16 or more of Pebble's steps for one move reports the range that it found empty, and later
cursors seek past it. That also covers the old values of a file that is often overwritten. Gaps live in one node's memory, at most 1,024 to a group. They change no row and no count of work,
and a batch, a snapshot for another replica and the audit never use them.

The fear was that a wrong gap hides files. So one rule holds under one lock: a commit splits the gaps at the keys that it puts *before* Pebble sees it, a view takes the list as it is made,
and a newly found gap is first split at every key put since its view was made. Dropping a find whenever anything had been written would be simpler, but a busy namespace would
then never learn (on paper only). We broke the code in eight ways to try the tests. They caught seven; the eighth, a gap learned from a batch that is never committed, now has its own.

The price is that every commit copies its keys. Five runs of batches of 20 puts took 46 to 65 µs before and 51 to 66 after, with medians of 56 and 62. With an allocation for each key it was 65 to 66 against 72 to 75.

The unchanged test, as ratios at the head and at a snapshot, at load averages of up to 75:

| | before | with gaps | again, on the final code |
| --- | --- | --- | --- |
| above a million files | 1.05 and 1.14 | 0.97 and 1.14 | 1.04 and 1.10 |
| and beside 100,000 that were just deleted | **23** and 1.17 | 1.13 and 1.31 | 1.16 and 1.42 |
| once those have expired | 1.04 and **29** | 1.10 and 1.27 | 1.38 and 1.24 |

**What is left, and a median does not show:** the first listing on each replica still steps over the deleted keys, in 11 to 26 ms for 100,000 on the tables alone. Writers could find the
gaps instead, but that would put those steps on the path of commits, for folders that nobody may ever list. We did not build it.

## What creeps in the soak's memory

One soak's memory rose 4.6% between its windows (journal 19), so we ran it once more, at 1904929, and watched all twelve nodes: their metrics and
Pebble's own allocation counters every 10 s, and heap profiles and the kernel's list of mappings every 30 s. It passed, with no wrong answer and a rise
of 1.7%. The load average was 58 at its end, and the small files' run did not hold (92.7% on time).

| MiB, all nodes | early | late | bound, for one node |
| --- | --- | --- | --- |
| resident | 5,131 | 5,221 | |
| **the C allocator's arenas, resident** | **456** | **509** | none of ours; they exist only in a build with cgo |
| **Go's heap, resident** | **3,553** | **3,583** | about twice what is live; a soft limit of 940 on all of Go's memory |
| live in Go's heap | 1,823 | 1,821 | |
| of that, block buffers | 1,009 | 1,021 | the gateway's pools: 416, 64 and 64 |
| of that, the buffer for rewriting a segment | 461 | 461 | one buffer, grown to fit a segment of 32 |
| of that, the log's index | 11 | 12 | follows the log's length |
| Pebble's block caches, tables and store's index together | 60 | 62 | 160 and 32, less the memtables |
| Pebble's memtables, likewise | 864 | 864 | writes stop at 4 of 32 and 8 of 4; a node had 72 throughout |
| goroutines (a count) | 3,934 | 3,886 | |

The log's cache of entries, which may take 64 MiB, was too small to show in the profiles. So nothing leaks in Go's heap, and the guess that Pebble's caches
were still filling was wrong: they stood at 60 MiB from the second minute on. Two things grow.

**Free space in the C allocator: 54 of the 90 MiB.** The tests' harness builds with Go's default, which is cgo where there is a C compiler, and Pebble then takes its blocks
and memtables from `malloc`. glibc gave the threads 459 arenas, and each keeps much of what was freed in it. To tell that from a leak, we played the small
files for four minutes against a build that printed `mallinfo2`. From 70 s to 240 s the arenas' bytes in use went from 157 to 161 MiB, and their free bytes from 93 to 247.
In the soak this growth slowed, from 20 MiB a minute in the early window to 14 in the late one, but had not stopped, and we have not measured where it does.
`make build` turns cgo off, so its binary has no such arenas. That fits the second run above, which did not creep (5,923 to 5,902).

**Go's heap at its high-water mark: 29 MiB.** A pool keeps every buffer that it has made until it reaches its limit, so it grows at each new peak of
requests in flight, here by 11 MiB, and the garbage collector allows as much again. The pools averaged 85 MiB a node, of the 544 that they may take.

The run that rose 4.6% was not profiled. Its extra rise came mostly between 320 and 440 s, which would fit a burst that grew the pools, but that is a guess.
We changed no code and no limit.

## Again, with repair and re-coding built

`make soak`, now built without cgo as the release is: 1,518 commits a second for ten minutes. Between its windows the stores went from 2,110 to 2,080 MiB, the logs from 138 to 137, and memory from
6,058 to 6,089 (0.5%). At rest the shards took 1.000 times what is required. On a quiet machine of eight cores, a million files against ten thousand: a commit 1.03, a snapshot 1.03, a diff 1.11,
collecting 1,000 blocks 1.77, and listings 1.03 to 1.34. A commit of 100,000 files held others up for 59 ms at worst.

## Collecting failed again, and why it had no margin

The next run gave **2.06** (17.6 and 36.1 ms), and one for a profile 2.03. Each dead block costs two reads at random places, its own row and its pack's. In the small
namespace they are in the memtable. In the large one, half of their time went on fetching blocks of tables that the cache had dropped: it had 160 MiB, less two
memtables, for more than that of block and pack rows alone. One run each, side by side on a busy machine, in ms:

| | lone reads | through one iterator |
| --- | --- | --- |
| as it was | 19.3 and 40.4 (2.10); 22.1 and 42.2 (1.91) | 20.8 and 38.2 (1.84) |
| blocks of 2 KiB | 20.2 and 41.8 (2.07) | |
| no compression | 19.2 and 37.0 (1.93) | 19.8 and 35.3 (1.78) |
| a cache of 512 MiB | 17.7 and 32.6 (1.84) | 22.0 and 31.6 (1.44) |
| both of those | | 21.7 and 30.2 (1.39) |

We took the larger cache and the iterator (225b0c9), and kept compression. On a quiet machine, in turns, the ratio went from 1.95, 1.97 and 2.00 to **1.55, 1.45 and 1.56**,
and the large side from 37.6, 32.5 and 30.5 ms to 22.3, 25.1 and 20.3. The price is up to 352 MiB more memory on a node whose rows fill it. It moves the step and does not
remove it: once a node's rows outgrow the cache, expect the first row of the table again.
