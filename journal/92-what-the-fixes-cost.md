# 92. What the bugs' fixes cost

Each [bug's entry](README.md#bugs) says what its fix adds. This is all of them together: 7b20d4f against 7c82eac, in turn, three runs each, on an idle machine of 32 cores, built without a profile.

```sh
varve dev &
varve-lab load workloads/publish.json --load 0.5 --data 0.1 --duration 25s --json
```

| median (range) | before | after |
| --- | --- | --- |
| commits a second, as offered | 4,887 | 4,884 |
| servers' CPU for a commit, µs | 1,542 (1,444 to 1,690) | 1,902 (1,882 to 1,933) |
| small publish, p50, ms | 11.9 (11.4 to 12.3) | 12.4 (12.2 to 12.6) |
| small publish, p99, ms | 24.2 (23.7 to 25.9) | 24.9 (23.6 to 30.5) |
| copy, p50, ms | 11.7 (11.2 to 12.0) | 18.1 (17.8 to 18.2) |
| read of a snapshot, p50, ms | 2.0 (1.9 to 2.0) | 5.8 (5.6 to 5.8) |

All six runs held. A commit takes 23% more CPU. A copy now asks the stores (bugs 2 to 5), and a snapshot's read asks the leader (20 and 21), which is the likely reason for those two rows; the CPU was not divided among the fixes.
Not measured: the highest load that holds, large blocks, S3, and clusters of one or two nodes, which now sync twice for a commit.

The formats rose from 1.9 to 2.10. A build refuses folders and peers of another format.

## From 2.10 to 3.10

The same command and machine, ac70e00 against a11d8e7:

| median (range) | before | after |
| --- | --- | --- |
| servers' CPU for a commit, µs | 1,878 (1,856 to 1,920) | 1,861 (1,855 to 1,900) |
| small publish, p50, ms | 12.3 (12.2 to 12.3) | 12.3 (12.2 to 12.4) |
| small publish, p99, ms | 28.8 (28.5 to 29.1) | 29.0 (27.2 to 29.8) |
| copy, p50, ms | 17.8 (17.6 to 18.1) | 17.9 (17.8 to 18.1) |

All six runs held, and no difference is beyond the ranges. These fixes are paid for by large and rare work, which that load does not have, and their entries give the figures:
a large copy or upload has its shards [read back](bug-05-copies-of-lost-bytes.md), `ok-to-stop` [reads what the node holds](bug-new-ok-to-stop-goes-by-rows.md) from the other stores,
and a snapshot's removal [waits for every replica](bug-21-removed-snapshot.md).

## From 3.10 to 4.10

The same again, 8a9f8f0 against 78023c6:

| median (range) | before | after |
| --- | --- | --- |
| servers' CPU for a commit, µs | 1,871 (1,856 to 2,180) | 2,233 (2,170 to 2,382) |
| messages for a commit | 4.5 | 7.3 |
| small publish, p50, ms | 12.3 (12.2 to 13.2) | 12.9 (12.7 to 13.8) |
| small publish, p99, ms | 27.1 (26.5 to 32.2) | 30.7 (27.9 to 38.0) |
| copy, p50, ms | 18.0 (18.0 to 19.3) | 18.8 (18.5 to 20.2) |
| read of a snapshot, p50, ms | 5.7 (5.6 to 6.0) | 6.4 (6.3 to 6.9) |

All six runs did the 4,880 commits a second that were offered. The host was short of CPU during the first pair, which gives the top of each range, and the later build's run of that pair did not hold. The other five did.
A commit takes 19% more CPU by the medians, and 9%, 20% and 16% more pair by pair. The likely reason is that [a second voter confirms every answer](bug-new-disputed-rows-are-read.md); the CPU was not divided among the fixes.
Not measured: the highest load that holds, and heavy reading, of which every voter now does the work.

## The last fixes of 4.10

The same again, c2b5526 against 77c7914:

| median (range) | before | after |
| --- | --- | --- |
| servers' CPU for a commit, µs | 2,304 (2,170 to 2,578) | 2,278 (2,274 to 2,459) |
| messages for a commit | 7.4 | 7.6 |
| small publish, p50, ms | 13.4 (12.5 to 14.1) | 12.9 (12.7 to 13.8) |
| small publish, p99, ms | 37.4 (30.9 to 51.2) | 37.3 (36.4 to 42.0) |
| copy, p50, ms | 27.1 (25.7 to 28.0) | 26.5 (26.3 to 28.0) |

The host was short of CPU during the first three runs, and the very first did not hold. The other five did, and no median lies beyond the other build's range.
A copy takes 27 ms in both, where it took 19 at 78023c6 on another day. The likely reason is [the first fix of late sources](bug-new-late-source.md), which came between; it was not measured apart.
Not measured: S3's fences, changes of the root, and `status`, which the later fixes make dearer.
