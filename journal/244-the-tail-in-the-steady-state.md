# 244. What makes the tail once a run has settled

## The problem

At 40,000 commits a second the first 26 s hold ([240](240-the-programs-code-in-huge-pages.md)), and five minutes do not. Expiry, compaction and write-backs add a tenth to a fifth of the CPU, and the p99 doubles.
The question was whether commits then wait for the kernel, for Go's scheduler, or for some chore.

## The run

One run of 200 s on 32 cores, with all the data. It kept pace, at 39,700 a second and 507 µs a commit, and **did not hold**: its p99 was 726 ms. The host withheld 1.2 cores on average.
Every node switched a setting every 2 s, by the code of the commit "Time a commit's stages, and switch settings within a run". These are the seconds from 80 on, so each row has about 15.
Times are in ms, inside the gateway. The last column is the mean number of the nodes' threads that waited for a core.

| setting | a publish: median, p90, p99 | a copy's p99 | the stores' p99 | the servers' cores | waiting threads |
| --- | --- | --- | --- | --- | --- |
| as it is | 25, 39, 76 | 100 | 23 | 20.8 | 21 |
| **Go's collections put off** | 24, 34, 42 | 55 | 13 | 20.0 | 19 |
| the second after that, when they were made up for | 28, 48, 77 | 99 | 27 | 21.7 | 22 |
| a time slice of 0.4 ms in the kernel | 29, 52, 100 | 133 | 37 | 21.9 | 23 |
| 12 processors a node, for 6 | 28, 46, 75 | 99 | 23 | 21.7 | 35 |
| 4 processors | 29, 50, 88 | 116 | 34 | 20.7 | 13 |
| a beat of 20 ms, for 16 | 29, 44, 75 | 93 | 24 | 20.7 | 21 |
| reads asked for half a beat early, so that their fetches leave with the batch's shards | 28, 52, 109 | 141 | 36 | 21.5 | 23 |

The last made 14% fewer messages, and saved no CPU. Idle priority for the chores' threads was tried only on 16 overloaded cores, where it took the p99 from 123 to 233 ms.

## What follows

None of the settings is kept. **Only Go's collector stands out.** Each node collects every 4.4 s, so the cluster does 2.7 times a second, and about one pause a second lasted 4 ms or more.
A batch waits for three replicas and up to nine stores, so it meets nearly every one.

So few seconds on so busy a host may mislead: the clients' p99 in the median second was 62 ms in that row and 49 in the first. Their seconds are not aligned with the switches, and a queue of jobs outlasts a turn.

Collections come by the 30 KB or so that a commit allocates, and by the 440 MiB that garbage may take. More room is the direct way, but five minutes with the data in memory leave none.
Raft's library has about a sixth of those bytes, and the tables' pages a tenth. Nothing else has over a twentieth.
