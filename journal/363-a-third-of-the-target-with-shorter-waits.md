# 363. A third of the target, with shorter waits

## The question

[Journal 359](359-where-the-time-goes.md) found the machines waiting, in the gateway's beat, at the stores and at the notaries. Those waits are now shorter on one machine with a delay line.
There a message is cheap. On separate machines it costs its own core, and a shorter beat sends more of them. **Does a third of the target now hold, do the beats come back as the load rises, and what binds next?**
The cluster is that of journal 359, which is the smallest that has the target's load on each meta node and gateway.

## The runs

It took 63 core-hours. **No answer was wrong, and no run held.** These hosts were noisier than those of journal 359: they withheld 8 to 10% of a meta node's time at the median, against 2, and up to 56%.
So the two entries cannot be compared, and 120cca21 ran here too. Each row is one run at load 0.333, and each cell has the p50 and the p99 in ms.

| build | files | commits a second | small publish | copy | fresh read | snapshot | messages; syncs; µs a commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shorter waits, but no apply before the commit, 90 s | 9.9 million | 20,671 | 36; 114 | 54; 277 | 24; 77 | 13; 69 | 5.3; 0.74; 1,300 |
| 120cca21, 50 s | 1 million | 20,270 | 45; 727 | 340; 6,959 | 34; 114 | 35; 134 | 3.9; 0.58; 1,262 |
| shorter waits and that apply (7ef5b271), 50 s | 1 million | 20,423 | **30; 102** | 42; 353 | 21; 76 | 12; 70 | 5.5; 0.79; 1,262 |

120cca21 fell behind for 20 s, which makes its p99. In its last 20 s a second's p99 was 59 to 113 ms, and the new build's 47 to 101. So the medians have fallen by a third or more, and **the tail has hardly moved.**
Three further runs have no row. The first build's warm-up and its repeat were only glanced at, and the repeat was like its row. The report of a second run of 7ef5b271 was lost: it was too large to fetch, and the machines had been given back before that was noticed.

## Where the time goes, at 7ef5b271

During that last run each gateway sent ICMP echoes to meta nodes and stores, which the kernel answers without Varve. **A bare round trip had a p50 of 2.2 ms, a p99 of 18 and a p99.9 of 38** to the meta nodes, and 1.8, 12 and 25 to the stores, in 17,726 echoes each.
The limit draws a request's trips from those, independently, and adds 0.5 ms for each sync. That is too hopeful, since a host that stalls delays several trips of one request.

| request | limit: p50; p99 | measured |
| --- | --- | --- |
| small publish: five trips, of which one waits for three stores | 15; 38 | 30; 102 |
| fresh read: three trips | 7.5; 31 | 21; 76 |

| stage | mean | p50 | p99 | mean without the early apply |
| --- | --- | --- | --- | --- |
| the gateway's beat | 3.4 | 2.5 | 15.2 | 4.8 |
| the stores | 6.4 | 5.0 | 26.9 | 6.5 |
| the log, from the gateway | 17.0 | 15.4 | 47.6 | 21.5 |
| of that: the leader's queue | 1.9 | 1.6 | 6.0 | 2.0 |
| the append | 4.7 | 3.9 | 15.1 | 4.5 |
| the notaries | **6.1** | 5.4 | 19.5 | 5.8 |
| the apply and the cross-check | 1.0 | | | 4.6 |
| a copy's verification | **16.6** | 14.2 | 72.7 | 19.4 |
| a read's query | 13.0 | 11.3 | 46.4 | 16.0 |

| share of the time, in %, at the median | in the server | in the rest of the machine | waiting for a disk | withheld: median; worst | idle |
| --- | --- | --- | --- | --- | --- |
| meta nodes | 21 | 11 | 2 | 10; 56 | 44 |
| gateways | 13 | 16 | 0 | 8; 22 | 62 |
| stores | 12 | 15 | 2 | 5; 36 | 62 |
| generators | | 37 | 0 | 16; 31 | 47 |

A publish's p99 by namespace was 67 ms for the best, 98 for the median, 129 at 90% and 139 for the last. By gateway it was 65, 100, 151 and 154.

## What it says

- **The machines still wait, and now mostly for each other's hosts.** The echoes alone use three quarters of the 50 ms. A run on such hosts cannot show that the target holds, so measure the echoes first, and go on only if their p99 is a few ms.
- **The generators add to the tail.** They lost 16% of their time, and an operation is timed from when it was due.
- **The notaries' stage has not fallen here**, though it has on one machine. It takes 1.4 ms more than the append, for the same trip and sync.
- **Copies have the least slack**: their median is 42 ms, of the 65 that the workload allows a job.
- What is left to remove is waits in a row, and waits for one particular machine: the leader, the gateway, and the slowest of three stores.
