# Twelve nodes on one machine

> **Superseded** by [entry 315](315-the-figures-a-fourth-time.md), which has later figures.

The aim on one 32-core machine was 500 µs of server CPU for each commit of `publish.json`, and ten times the rate that etcd holds, on `publish.json` and
on `hot.json`. **Neither was reached.** A commit costs 1,606 µs, half of the 3,304 before. `publish.json` holds 9,750 commits a second against
etcd's 999, and `hot.json` 13,112 against 1,622: about 9.8 and 8.1 times. Only fixed loads were tried, without `--find-max`, so the ratios are rough:
6.6 to 11.3 and 6.1 to 9.6, if each limit lies anywhere below the next load that failed.

## The commands

A quiet virtual machine with 32 AMD EPYC cores and one ext4 disk, a fresh one for each table. Its host had other tenants, which at times took up to six
cores. Old is `c3c69dd`, which has no TLS; new is `0f0d50a`, with TLS and keys. They took turns, each run on a new cluster, and no run is left out.

```
bin/varve dev --dir $D/c --port 13200 &
bin/varve-lab load workloads/$W.json --config $D/c/cluster.json --load $L --data 0.2 --rest 9s --duration 35s --read-back 500 --json
# Debian's etcd 3.4, three members started as in journal 13, under the new generator:
bin/varve-lab load workloads/$W.json --target etcd --endpoint $E1,$E2,$E3 --load $L --data 0.2 --duration 20s --read-back 500 --json
```

The runs are shorter than the files ask, and have a fifth of the data. Expiry begins after 20 s, so only the last 15 s have all upkeep, and a longer run
may hold less. The rest keeps the preload's re-coding out of the timed part. No answer was wrong, and there was no election.

## The results

Latencies are those of `small` or `hot`. Three figures are three runs, in order. The old commit does not count messages or syncs.

| `publish.json` | load | commits a second | holds | p50, ms | p99, ms | CPU a commit, µs | messages | syncs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 1 | 7,295; 8,418; 7,153 | 0 of 3 | 3,121; 464; 3,514 | 8,102; 3,932; 8,659 | 3,304; 3,061; 3,307 | | |
| new | 0.5 | 4,915 | yes | 12.7 | 22.9 | 2,173 | 3.6 | 0.88 |
| new | 1 | 9,747; 9,746; 9,763 | 3 of 3 | 15.8; 15.7; 14.5 | 42.0; 40.2; 32.8 | 1,606; 1,618; 1,561 | 2.5; 2.6; 2.6 | 0.50; 0.52; 0.52 |
| new | 1.2 | 11,261 | no | 25.1 | 794 | 1,547 | 2.6 | 0.40 |
| new | 1.4 | 13,454 | no | 17.6 | 151 | 1,399 | 2.3 | 0.42 |
| etcd | 0.1 | 999 | yes | 3.6 | 27.6 | 3,908 | | |
| etcd | 0.15 | 1,485 | no | 4.7 | 56.8 | 3,424 | | |
| etcd | 0.2 | 1,978 | no | 4.3 | 55.5 | 2,817 | | |
| etcd | 0.25 | 2,473 | no | 8.1 | 80.6 | 2,728 | | |

Around the run at 1.2 the cores waited 192 s for the host, against 18 s around that at 1.4. etcd misses narrowly, and has held 1,978 in one run of three (journal 13).

| `hot.json` | load | commits a second | holds | p50, ms | p99, ms | CPU a commit, µs | messages | syncs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 1 | 8,454; 8,567; 9,009 | 0 of 3 | 180; 420; 94 | 5,951; 5,439; 4,014 | 1,766; 1,671; 1,666 | | |
| new | 1 | 10,517; 10,541; 10,540 | 3 of 3 | 14.4; 12.9; 12.9 | 31.6; 29.5; 31.5 | 728; 620; 670 | 0.76; 0.73; 0.86 | 0.31; 0.29; 0.34 |
| new | 1.25 | 13,112 | yes | 14.0 | 39.7 | 650 | 0.75 | 0.30 |
| new | 1.5 | 15,577 | no | 15.9 | 66.7 | 671 | 0.61 | 0.24 |
| new | 1.8 | 18,583 | no | 15.5 | 66.3 | 604 | 0.63 | 0.25 |
| etcd | 0.1 | 1,084 | yes | 3.3 | 22.1 | 3,302 | | |
| etcd | 0.15 | 1,622 | yes | 3.1 | 24.1 | 2,543 | | |
| etcd | 0.2 | 2,154 | no | 3.8 | 77.7 | 2,286 | | |

## What was tried

These are single runs of `publish.json` with the same command but no rest, on earlier commits. Compare only within a table.

**A node's processors, and the beat** (`3c49ff2`). `varve dev` now gives each node twice an even share, 6 here. These runs had a beat of 5 ms unless they say otherwise: 10 saves CPU, but adds 6 ms to the median. The results above have 8 ([entry 60](60-batches-and-beats.md)).

| processors | beat, ms | load | commits a second | p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 5 | 1 | 9,669 | 17.2 | 905 | 1,969 |
| 4 | 5 | 1 | 9,744 | 14.5 | 172 | 1,768 |
| 4 | 10 | 1 | 9,697 | 20.3 | 140 | 1,516 |
| 32 | 5 | 2 | 13,638 | 3,443 | 8,708 | 1,661 |
| 4 | 5 | 2 | 15,086 | 2,269 | 5,583 | 1,388 |
| 8 | 5 | 2 | 15,397 | 1,102 | 5,079 | 1,418 |

**Where the tail comes from** (`2174678`, 6 processors). At load 1 the p99 was 770 ms (with a busy host), 46 ms with re-coding put off, and 35 ms with the
data in memory instead of on the disk. The disk takes 500 to 600 MiB/s for 55 MiB/s of files, and 1,000 while the preload is re-coded. Load 1.3 with a beat of
10 ms had 261 ms. `hot.json` had 30 ms at load 1, and 324 ms at load 2 (20,112 a second).

**The generator, and the zeros that a store writes ahead.** Even reads of snapshots stalled every 3 s, which is how often the generator collects its garbage.
It now takes a third of the cores, 10 here. The other columns are for a store that writes no zeros while its writes average 16 KiB or more.

| generator's processors | its `GOGC` | its CPU, s | p99, ms | CPU, µs | no zeros: p99, ms | no zeros: CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 32 (with a busy host) | 300 | 126 | 350 | 1,774 | 120 | 1,651 |
| 8 | 300 | 93 | 43.0 | 1,594 | 42.0 (another group missed) | 1,557 |
| 8 | 1,500 | 89 | 41.2 | 1,560 | 38.0 | 1,576 |

Without zeros the disk takes about 310 MiB/s instead of 520, but on a calm host neither tail nor CPU moved. It was not kept: a growing file's syncs are
slower, and that was not measured on small machines. It is the first thing to try at higher loads.

## Why not 500 µs

The profile is flat. Applying entries on three replicas takes 23 to 25%, the HTTP server with TLS and the gateway 20 to 25%, sending and receiving between nodes 14%, the
scheduler 8%, the stores' appends 6% and Raft's loop 5%. Allocation, spread over these, is 12%. The door's read buffer and the batch's pack are 7% of the bytes
allocated, and were left alone. A commit still makes 27 writes that reach Pebble, against 8.5 in `hot.json`.
