# Tails on one machine

The aim was ten times what etcd holds, at 500 µs a commit. **Neither was reached.** Entry 82 had left open why a long run holds less than a short one. It is mostly the disk that the twelve nodes share, and partly the generator.

All runs are on virtual machines of 32 cores, by the command of [entry 66](66-one-machine.md), with one ext4 disk that is mounted with `discard`. The causes were found in single runs, with timers inside the nodes that were not kept.

## What makes the tail

**The disk.** At 14,500 commits a second `publish.json` writes 550 to 600 MiB/s, makes 3,500 flushes a second, and keeps the disk 85 to 95% busy. Two thirds of the bytes are shards.

| `publish.json --load 1.5` | p99, ms | holds | CPU a commit, µs |
| --- | --- | --- | --- |
| on the disk, 39 s | 49 | yes | 1,167 |
| in memory, 39 s, on the same machine | 23 | yes | 923 |
| on the disk, 65 s | 38 | yes | 1,108 |
| on the disk, 100 s; 150 s | 3,326; 4,026 | no | 1,326; 1,356 |
| in memory, 90 s | 46 | yes | 1,222 |

From about 45 s on, both long runs had spells of ten seconds, some 35 s apart, in which the flushes fell to between 400 and 1,700 a second and syncs took 25 to 150 ms. That is when Pebble has begun to compact and to remove files,
on all nodes at once. In the run of 65 s the first such wave came at 55 s: 380 MiB/s were discarded, in 670 requests a second that took 540 ms of each, and the median doubled. We think that the long spells are the same, but have not shown it.

**A removal stops the disk.** Twelve plain writers synced 560 MiB/s in pieces of 192 KiB. The slowest sync of each second took 1 to 4 ms over old files, 7 to 12 ms into new ones, and mostly 20 to 50 ms from the moment
that they began to remove files of 32 MiB. They never met a spell of seconds. A store kept only two dead segments to use again, and segments die in bursts. We had it keep as many as it will soon write, up to 512 MiB (1b74f6f).
Under `hot.json --load 3` the stores then removed none, against 27 MiB/s. The tables still remove 140 MiB/s there.
**That was taken back** (9b233eb), after the runs below: no tail was shown to gain, and a trickle of writes after a burst would have kept the files for hours, outside the store's accounts.

**The generator's collector.** Even in memory the p99 went from 19 ms to 35 in every second in which the generator collected, which was every second or third. Ballast makes that every fifth or sixth.

**The table of open files.** 28 opens in a run took 24 ms each, in memory too. The kernel doubles a process's table by waiting for all processors. A node now grows it at its start, and those opens are gone.

## Before and after

d31bf98 took turns with all of that and [entry 91](91-reads-beside-overload.md), each with its own generator, for 30 s on new clusters.

| | commits a second | p99, ms | late, % | holds | CPU a commit, µs |
| --- | --- | --- | --- | --- | --- |
| `publish.json --load 1.7`, before | 16,300 | 133; 45; 48 | 3.07; 0.66; 0.83 | 2 of 3 | 994; 1,008; 1,023 |
| after | 16,300 | 44; 128; 40 | 0.69; 3.14; 0.37 | 2 of 3 | 1,022; 991; 983 |
| `hot.json --load 2.6`, before | 26,400 | 62; 46; 57 | 2.04; 0.70; 1.58 | 1 of 3 | 432; 390; 416 |
| after | 26,500 | 51; 41; 41 | 1.05; 0.59; 0.48 | 2 of 3 | 389; 403; 382 |

So `hot.json` gained a little, in each pair, and probably through the generator. `publish.json` gained nothing that these runs show.

## Beside etcd

One `--find-max` each, at 6b53838 on one machine, with trials of 30 s, and 20 s for etcd. **Varve's two were cut off by our own limit of 215 s.**

| commits a second | held | the next that failed | ratio |
| --- | --- | --- | --- |
| `publish.json` | 14,024 | none yet, but a first trial of 5 s at 9,729 | **6.9**, or more |
| etcd | 2,047 | 2,137 | |
| `hot.json` | 14,569 | 22,067, after seven trials at higher loads | **5.7**, and under 8.6 |
| etcd | 2,566 | 2,698 | |

In entry 82 etcd held 791 on `publish.json`, so its limit varies more than ours. New clusters hold about 8 and 10 times these figures for 30 s, on another machine, but that is before the first compaction.

## Not kept

- **A GiB of ballast** (3934fe3). Collections came every 11 to 15 s, but in several runs one of them held up every job for seconds. Most of those runs also had a lock that spun, which was tried in the ledger.
- **No zeros ahead of small writes.** It saved 7 to 13% of the disk's bytes, for a p99 of 41 against 48 ms and 47 against 49, in single runs. It was not measured on small machines.
- **A beat of 12 ms**: 946 µs against 1,012, and 2 ms more at the median, in one run, which failed on a stall of the disk.
- **Rarer collections in the nodes**, on paper. They reach 1.4 to 1.6 GiB already.

Next we would pace Pebble's removals or use its files again, and give each node a disk.
