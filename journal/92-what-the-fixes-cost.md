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
