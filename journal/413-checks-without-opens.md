# 413. Routine checks that open no shards

**Problem.** `ok-to-stop` opened eight shards for each that a store holds, and every restart of a store or a leader opened all. By arithmetic a rolling restart of 400 machines with hard disks took 7 to 13 days.

## Options

| option | why, or why not |
| --- | --- |
| Open a sample | Tried before, and it [called spoiled shards sound](bug-inventory-samples.md). |
| Compare a sum of names in the rows with one in the store | The store also has uploads under way and garbage, so under load the sums never agree. Each row's change would also pay for the sum. |
| The store checks its index against its folders, and nobody sends names | Quickest. But a shard that the index itself has lost would not be found, which narrows a promise. |
| **Names as before, answered from the index and a listing** | Chosen. Only the seeks go, which were all of the cost. |

A listing has the names in `large/`, as hashes, and each segment's length. A shard that it lacks is opened, since it may only be newer. The asker says how old a listing may be: `ok-to-stop` allows none that had ended before it began,
and inventory checks allow a minute, so that thousands of namespaces share one. An answer opens 64 shards at most, and says how many names are left over.

## The verified point

A crash can leave a shard that has its name and its length, and is zeros. So the store keeps the first segment that a crash would put in doubt. It moves up at each clean start, and with each whole pass of scrubbing.
After a crash the store opens each shard from there on, once, in a third of its time. Until it has, a question about such a shard opens it too. A clean stop before that is done ends no doubt.
The note is not synced: if it is lost or old, more is read. A store without one reads all, which each does once when it reaches level 3.

`TestARoutineQuestionOpensNoShardAlsoAfterACleanRestart` counts 0 reads for 384 shards, where there was one for each.

## Measured

Twelve processes on four cores of an overloaded machine, with 32,768 stripes in one namespace, so that a store held about 24,500 shards. The files lay in memory.

| | bytes read by all nodes | their CPU | time |
| --- | --- | --- | --- |
| `ok-to-stop` of one store, three runs | 0 to 1 MiB | 1.5 to 1.8 s | 2.4 to 3.3 s |
| `audit --quick`, one run | 8 MiB | 2.7 s | 4.9 s |
| `audit`, one run | 3,169 MiB | 9.2 s | 11.6 s |

**The goal of 5 s for a store of 700,000 shards was missed,** until [416](416-screening-a-stop.md). That would take about 45 s of CPU, on the leaders, the gateway and the stores. Namespaces are asked side by side, and the pages of one in turn.
To get there, no name may be sent for a layout that has a margin: each layout's row would keep a sum of names for each of its stores, and a store one for each ended lease.

**What is given up.** A shard that is zeroed or cut inside its own file, with no crash, used to be found by the next restart or `ok-to-stop`. It is now found by scrubbing, a read or the full audit. Packs without a margin are still read to their ends.

It meets no other feature, since the answers are the same but for that. Below level 3 nothing changes.
