# 283. The figures on 32 cores, a third time

> **Superseded** by [entry 315](315-the-figures-a-fourth-time.md), which has later figures.

The question was the highest load at which `publish.json` is met after the work of journals 240 to 254. **Load 3.3 is, which is 32,300 commits a second. Our guess of 3.6 failed its one run.**

The method is that of [journal 226](226-the-figures-a-second-time.md): `scripts/main-job.sh`, all the data, in memory, with no rest. All runs had one virtual machine of 32 cores (AMD EPYC), of whose 128 GiB 111 were touched first.
The order was fixed beforehand: five minutes at 3.6, then at 3.9 if that passed and at 3.3 if not, then short runs at the best load, in turn with 3dcccea4, which is from before that work. Each build had its own generator.

a2c50625 has a new profile for the compiler, taken on a crowded machine. Its gain was not timed by itself.

## Every run, in order

"Host" is how many cores, on average, waited for the machine's host. No run showed a wrong answer, a failed request or an election, and upkeep always ended under 1 s behind.

| build | workload, load, s | commits/s | p50; p99, ms | p99 of reads, copies, deletes | of full blocks | holds | µs: servers; generator | allocations; messages | largest node, MiB | host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a2c50625 | publish, 3.6, 300 | 34,689 | 30; 256 | 87, 751, 114 | 154 | **no** | 566; 117 | 174; 1.32 | 2,638 | 1.58 |
| a2c50625 | publish, 3.3, 300 | 32,290 | 17; 35 | 29, 39, 30 | 34 | yes | 610; 118 | 200; 1.69 | 2,477 | 0.01 |
| a2c50625 | publish, 3.3, 30 | 32,356 | 15; 28 | 24, 31, 25 | 28 | yes | 572; 128 | 195; 1.70 | 1,144 | 0.05 |
| 3dcccea4 | publish, 3.3, 30 | 32,343 | 15; 30 | 25, 36, 26 | 21 | yes | 581; 126 | 199; 1.73 | 1,104 | 0.03 |
| a2c50625 | publish, 3.3, 30 | 32,369 | 15; 27 | 23, 31, 24 | 27 | yes | 567; 127 | 199; 1.69 | 1,138 | 0.02 |
| 3dcccea4 | publish, 3.3, 30 | 32,317 | 16; 31 | 27, 37, 27 | 23 | yes | 583; 128 | 196; 1.64 | 1,148 | 0.04 |
| 3dcccea4 | publish, 4.15, 30 | 40,280 | 20; 37 | 31, 47, 32 | 27 | yes | 484; 113 | 165; 1.34 | 1,232 | 0.02 |
| a2c50625 | publish, 4.15, 30 | 40,247 | 21; 36 | 31, 41, 32 | 35 | yes | 478; 116 | 162; 1.35 | 1,294 | 0.09 |
| a2c50625 | hot, 4, 30 | 41,951 | 17; 30 | | | yes | 210; 82 | 30; 0.62 | 1,186 | 0.01 |
| a2c50625 | hot, 4, 30 | 41,910 | 18; 31 | | | yes | 217; 87 | 30; 0.57 | 1,187 | 0.03 |

Time ran out before five minutes of `hot.json`, `cold.json`, the disk, and two more pairs at 4.15.

## The runs of five minutes

Each column is 30 s. Cores and memory count from the cluster's start, which is before the load's.

| from second | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3.6: the median second's p99, ms | 110 | 70 | 120 | 75 | 80 | 78 | 66 | 44 | 42 | 42 |
| the worst one's | 449 | 1,171 | 549 | 301 | 230 | 750 | 153 | 79 | 86 | 65 |
| the servers' cores | | 18.8 | 19.1 | 19.2 | 19.9 | 19.6 | 20.6 | 19.9 | 20.1 | 20.3 |
| GiB available | 99 | 80 | 66 | 52 | 41 | 32 | 25 | 17 | 12 | 8 |
| 3.3: the median second's p99, ms | 25 | 29 | 30 | 30 | 31 | 32 | 34 | 35 | 37 | 35 |
| the worst one's | 30 | 45 | 34 | 36 | 39 | 50 | 180 | 46 | 62 | 44 |
| the servers' cores | | 19.0 | 19.4 | 19.5 | 19.6 | 19.7 | 20.0 | 20.1 | 20.6 | 20.7 |
| GiB available | 97 | 80 | 67 | 55 | 44 | 34 | 27 | 20 | 15 | 11 |

## What follows

- **Load 3.6 may have failed for its host.** It was best in its last 90 s, when a run is usually worst. But the host's waits are known only for the whole run, and it was also the machine's first. It was not repeated, and counts as a miss.
- **In short runs the code gained little.** In three pairs the servers took 1 to 3% less CPU, and the p99 of copies fell by 5 to 7 ms. That of full blocks rose by 4 to 7, as they now [wait for the beat](250-chores-give-way-to-syncs.md).
- **That 4.15 now holds for 30 s is the host's doing**, since 3dcccea4 holds it here too.
- **The step from 30,300 to 32,300 is not shown to be the code's.** No earlier build ran for five minutes at 3.3. At 3.1, on another quiet host, 9da0bf44 had a p99 of 40 ms, and 49.6 for copies.
