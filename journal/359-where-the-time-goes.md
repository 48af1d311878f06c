# 359. Where the time goes

## The question

On one machine with a delay line, a publish spends most of its time in the gateway's beat, at the stores and at the notaries. Separate machines add what one machine cannot show:
messages that cost their own core, hosts that withhold time, and processors of unequal speed. Before any of the waits is shortened: **do the stages have the same shares on separate machines, are the
machines busy or waiting, and what makes the slowest 1% slow?** A third of the target, on 108 servers, is the smallest cluster that has the target's load on each meta node and gateway.

## How it was measured

Until now only a patch could say where a commit waited. Every node now has the histogram `varve_stage_seconds`, and the load's report adds those up. It also has the delay by namespace, and each server's CPU and syncs.
Prometheus's own histogram cannot count one time for a whole batch, so `internal/base/stages` has a small one. To read the clock twice and note a stage took 85 ns, with four cores on one histogram.

**This is a third of the target, and not the whole.** The whole costs about ten times as much, and the machines that can be had allow about two such runs, which are kept for the faster system.
`tidewater.json --namespaces 66` ran at cc168d4b over 9.9 million files, with `scripts/fleet.sh`: 80 stores of one core, 12 meta nodes of three, 16 gateways of four, and four generators of four. Each figure is from one run.
They are virtual machines on shared hosts, whose traffic goes through tunnels that use their own cores. An idle round trip took 1.9 ms, and a sync 0.5 ms. It took 43 core-hours. No answer was wrong in any run, and no run held.

## The table

At load 0.333 for 120 s: **20,677 commits a second, and 88% of small publishes within 50 ms.** Times are in ms.

The limit counts only the round trips and syncs that the rules put in a row, at 1.9 and 0.5 ms. A publish has six trips: the client's, the stores', the leader's, the append, the notes and the cross-check. It has three syncs.
A fresh read has four trips, if voters and notaries are asked at once. A snapshot's has three, and a copy two more than a publish has once its store is left out.

| request | limit | p50 | p99 | p50 over the limit |
| --- | --- | --- | --- | --- |
| small publish | 12.9 | 39.1 | 72.8 | 3.0 |
| the same, in the hot namespace | 12.9 | 37.1 | 61.2 | 2.9 |
| publish of four full blocks | 12.9 | 42.4 | 130.8 | 3.3 |
| copy | 14.3 | 52.7 | 142.5 | 3.7 |
| fresh read | 7.6 | 30.1 | 59.6 | 4.0 |
| read of a snapshot | 5.7 | 30.5 | 62.1 | 5.4 |

| stage | limit | mean | p50 | p99 | mean at 1,860 a second | at 30,900 | at 40,900 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **publish** | | | | | | | |
| the gateway's beat | 0 | **8.1** | 7.8 | 21.9 | 4.1 | 8.8 | 9.8 |
| the stores | 2.4 | **7.5** | 6.4 | **26.0** | 3.9 | 9.4 | 9.9 |
| the log, from the gateway | 8.6 | 18.5 | 18.5 | 41.7 | 13.0 | 24.2 | 28.1 |
| of that: the leader's queue | 0 | 2.7 | 2.8 | 6.0 | 1.9 | 2.9 | 3.0 |
| the append | 2.4 | 3.5 | 3.3 | 8.0 | 2.7 | 4.2 | 5.0 |
| the notaries | 2.4 | **5.8** | 5.1 | **18.3** | 3.9 | 8.9 | 10.0 |
| the apply | 0 | 1.3 | 1.1 | 4.4 | 0.5 | 1.8 | 2.5 |
| the cross-check | 1.9 | 2.3 | 2.2 | 6.2 | 2.0 | 2.5 | 2.9 |
| a copy's verification, before its beat | 3.8 | **20.3** | 19.5 | 49.3 | 14.0 | 25.8 | 27.9 |
| **read** | | | | | | | |
| the query, from the gateway | 3.8 | **22.3** | 21.6 | 48.6 | 10.6 | 27.8 | 31.6 |
| of that: the leader's queue | 0 | 2.8 | 2.8 | 6.8 | 2.3 | 2.9 | 3.1 |
| voters, and then notaries | 1.9 | **8.4** | 7.5 | 23.1 | 5.6 | 12.2 | 14.0 |
| the stores | 1.9 | 4.5 | 3.8 | 19.2 | 2.8 | 5.4 | 5.5 |

The gateway's stages are counted for each request, and the leader's for each entry. Nothing waited for admission. About 5 ms of a publish's median lie outside all stages: the client's trip, the door, and the generator.

| share of the time, in % | in the server | in the rest of the machine, mostly sending | idle, with a disk's work out | withheld by the host: median; worst | idle | busy, withheld time included: median; 90%; the busiest |
| --- | --- | --- | --- | --- | --- | --- |
| meta nodes | 25 | 12 | 3 | 2; 29 | 55 | 49; 58; 62 |
| gateways | 9 | 15 | 0 | 2; 6 | 74 | 29; 39; 44 |
| stores | 13 | 15 | 2 | 1; 24 | 68 | 29; 37; 49 |

A commit cost 1,232 µs of the servers' CPU, 3.6 messages and 0.57 syncs, the notaries' included.

| a publish's p99, by | the best | the median | 90% | the last |
| --- | --- | --- | --- | --- |
| namespace (66) | 61 | 73 | 85 | 89 |
| gateway (16) | 61 | 74 | 87 | 92 |
| home (four, and one that lasted for a moment) | 62 | 71 | | 82 |
| second (120) | 55 | 65 | 88 | 116 |

## What it says

- **The machines wait.** None was two thirds busy, and the gateways were three quarters idle. So it is their coordination that must change, and not their work.
- **The tail is everywhere.** The best namespace misses 50 ms too, and the last is only a fifth slower than the median. The slowest home was the one with the meta node from which its host withheld 29%.
  One such pair shows no cause. The stages with the longest tails are those that wait for the slowest of several machines: the stores, and the notaries.
- **The shares are those of one machine with a delay line.** Beat, stores and notaries take 21 ms where 5 are needed. So one machine is a fair place to shorten them.
- **The notaries give way first.** From 1,860 to 40,900 commits a second their stage grows by 6 ms, and the append, which has the same trip and sync, by 2.
- **A snapshot is read as slowly as the newest version**, though it needs no leader.
- **Copies are the first to fall behind**, since they pay for a whole read before their commit. The workload allows a job 65 ms for each operation.

| load | commits a second | small publishes: p50; p99 | copies: p50; p99 | µs of CPU a commit |
| --- | --- | --- | --- | --- |
| 0.03, 30 s | 1,860 | 24; 39 | 37; 120 | 5,397 |
| 0.333, the first 60 s after the preload | 20,679 | 43; 113 | 85; 3,242 | 1,437 |
| 0.333, 120 s | 20,677 | 39; 73 | 53; 143 | 1,232 |
| 0.5, 40 s | 30,920 | 49; 129 | 188; 3,199 | 1,110 |
| 0.667, 40 s | 40,921 | 59; 642 | 2,204; 10,175 | 947 |

At twice the load the meta nodes were still 41% idle, and the gateways 57%. What ran out was the jobs: once the mean passes their 65 ms, operations queue in the generator. So delay bounds the rate too.
Even the lightest run did not hold, since 11% of the publishes of full blocks were late. They have packs of their own, on nine stores each.
