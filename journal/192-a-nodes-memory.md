# 192. A node's memory, and when Go collects

**The problem.** After five minutes at 20,000 commits a second, twelve nodes held 29 GiB and still grew, and in 25 of those seconds the p99 was over 50 ms, at worst 231 ([entry 184](184-the-figures-on-32-cores.md)).

**It is no leak.** After 85 s at 11,900 a second, the nodes had 9.9 GiB resident and 4.0 alive, beside their untouched ballast. About 2.5 were rows, and the rest bounded buffers and caches. The other 5.9 were garbage, since Go lets the heap double.

**The slow seconds were probably collections.** In that run each node collected every 7 s, for 70 to 255 ms. The runtime began at 98% of its goal, so goroutines that allocated did over half of the marking, up to 312 ms of it in one collection.

## Options

| | |
| --- | --- |
| Rows outside Go's heap | On paper only. Pages would have to be freed by hand while views read them, and a mistake would be a wrong answer. It would not end the assists. |
| A lower `GOGC` | On paper only. Less garbage, but each collection starts as late. |
| **The node starts each collection, far below the runtime's goal** | Chosen. Garbage may take a twelfth of the node's limit, or a fifth of what lives, and never more than lives. |

## What each change gained

| | the heap at a collection, over what lives | assists in one, ms of CPU | marking and assists, % of the CPU |
| --- | --- | --- | --- |
| before; 16 cores, saturated | 1.9 | 28 to 312 | 1.9 |
| [pages](190-rows-in-hashed-pages.md), and collecting at two thirds of the way to the goal; the same | 1.7 | 19 to 67 | 2.1 |
| the goal twice as far; 16 cores, nearly saturated | 2.0, while under 300 MiB live | 0 to 12 | about 0.9 |
| the same; 32 cores, 25,600 a second | 1.9, by the mistake below | 0 to 2 | 1.0 |

In the last run, of 170 s with all the data, **no second's p99 was over 45 ms**, and only one collection took over 90. That run had everything else of those hours too, so it does not show which change removed the slow seconds.

**A wrong guess.** Garbage may also take three times the memory that a collection scans, so that a heap of pointers is not marked all the time. But the runtime's figure for that grows with each allocation, so garbage still took as much as lived.
The nodes ended that run with 24.4 GiB resident and 11.3 alive. The figure is now read only after a collection. That should leave about 17 GiB there, which has not been run.

## What is left

Rows grow by 400 to 630 bytes a commit on each replica, and those are live data. Between two samples of one node, files were 23% of the growth, blocks 16%, outcomes 14%, packs 12%, lists of blocks 11% and traces 10%.
A table takes about 1.45 times its living records: a quarter is dead records, and the rest index and order.
So five minutes at 40,000 a second should end at 25 to 33 GiB, and **the aim of 24 is missed**; memory levels off only at `--table-memory`, which is 3.3 GiB a node on that machine.
With 1.75 GiB it levelled off at 2.9 a node, before the mistake was mended ([entry 193](193-thirty-million-files.md)). We left the default, since a hot namespace's one applier cannot afford cold rows.
Eviction does begin with the right tables: with 1.2 GiB, after about 7 million commits of `BenchmarkLife/hottest`, files and blocks had gone on growing in memory, and most outcomes and traces had left it.
The meta folders had 9.6 GiB after those 170 s, of which 1.6 were Raft logs. So the aim of 8 is missed too.

## Commits outran eviction

`TestMemoryAndTheRedoLogAreBounded…` failed now and then, with records up to 3% over the tables' memory. Only unsaved bytes held commits back, at four generations.
But eviction needs the flush that is under way to end, and then one that writes everything back, and commits could add four generations during each.
Now they may be only one ahead while memory is an eighth over its limit. That waits for a flush that is due anyway, so it cannot wait for ever, as a wait for memory itself could.
With six processes on four cores, the test failed in 5 of 180 runs before, and in none of 180 after. Its cost to a node with cold rows has not been measured.
