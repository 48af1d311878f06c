# 226. The figures on 32 cores, a second time

> **Superseded** by [entry 315](315-the-figures-a-fourth-time.md), which has later figures.

The question was whether the work of journals 185 to 213 holds 40,000 commits a second. **`hot.json` does. `publish.json` holds 30,300, and not 40,000.**

Each run has twelve new nodes and the generator on a virtual machine of 32 cores (AMD EPYC) and 128 GiB, by `scripts/main-job.sh`. It has all the data, every default and no rest, and its data is in memory unless it says otherwise.
On each machine 103 to 117 GiB were touched first ([journal 225](225-placing-processes-on-cores.md)). "Host" is how many cores, on average, waited for the machine's host. "Late" counts the seconds whose p99 was over 50 ms.
No run showed a wrong answer, a failed request or an election. On machine B the line of the group that makes snapshots was not printed.
The script cannot print the baseline's last lines, so its wrong answers, elections and CPU were not recorded, and its rate is the sum of its groups'. 72c09bf9 has the same servers as 9da0bf44.

## The runs

They are in the order in which they ran.

| machine, build | workload, load, s | commits/s | p50; p99, ms | p99 of reads, copies, deletes | late | overdue, s | holds | µs: servers; generator | allocations; messages | largest node, MiB | host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 8f0326cd | publish on the disk, 2.1, 30 | 16,648 | 69; 6,525 | 129, 5,931, 4,968 | 26 | 2.7 | no | 800; 166 | 210; 1.75 | 965 | 2.3 |
| A, 8f0326cd | publish, 4.15, 30 | 38,770 | 56; 663 | 128, 1,221, 151 | 30 | 0.8 | no | 496; 122 | 157; 0.95 | 1,224 | 2.8 |
| A, 8f0326cd | hot, 4, 300 | 41,773 | 21; 40 | | 12 | 0.7 | yes | 256; 88 | 32; 0.58 | 3,809 | 1.4 |
| A, 8f0326cd | publish, 4.15, 300 | 39,008 | 54; 11,944 | 141, 33,784, 506 | 266 | 2.5 | no | 586; 112 | 160; 1.02 | 2,714 | 0.9 |
| B, f68191e | publish, 1.2, 30 | 10,572 | 4,354; 7,852 | 4,159, 14,148, 7,565 | 27 | 1.0 | no | 2,429 | ; 5.92 | 923 | 0.6 |
| B, 9da0bf44 | publish, 3.1, 30 | 30,361 | 17; 33 | 28, 41, 29 | 0 | 0.9 | yes | 597; 131 | 193; 1.70 | 1,159 | 0.2 |
| B, f68191e | publish, 1.2, 30 | 11,421 | 2,273; 5,345 | 2,703, 12,673, 4,977 | 27 | 1.1 | no | 2,302 | ; 5.66 | 935 | 0.1 |
| B, 9da0bf44 | hot, 4, 30 | 41,920 | 17; 30 | | 0 | 1.0 | yes | 216; 83 | 34; 0.62 | 1,107 | 0.1 |
| B, 9da0bf44 | publish, 3.1, 30 | 30,447 | 14; 27 | 23, 33, 24 | 0 | 0.7 | yes | 598; 130 | 202; 1.77 | 1,135 | 0 |
| B, f68191e | publish, 1.2, 30 | 11,747 | 29; 3,336 | 1,805, 6,582, 3,021 | 20 | 1.0 | no | 2,116 | ; 6.15 | 1,086 | 0 |
| B, 9da0bf44 | hot, 4, 30 | 41,956 | 17; 29 | | 0 | 1.2 | yes | 203; 79 | 33; 0.59 | 1,119 | 0 |
| B, 9da0bf44 | publish, 3.1, 300 | 30,331 | 17; 40 | 32, 49.6, 33 | 12 | 0.9 | yes | 661; 119 | 206; 1.68 | 2,432 | 0 |
| C, 72c09bf9 | publish, 3.6, 30 | 34,934 | 24; 46 | 37, 62, 38 | 5 | 0.7 | yes | 523; 121 | 167; 1.35 | 1,145 | 0.5 |
| C, 72c09bf9 | publish, 4.15, 30 | 40,050 | 26; 70 | 51, 94, 54 | 5 | 0.8 | no | 483; 116 | 163; 1.21 | 1,269 | 0.5 |
| C, 72c09bf9 | publish in three parts, 9.3, 30 | 53,643 | 3,047; 19,251 | 14,664, 20,562, 17,547 | 30 | 2.5 | no | 423; 146 | 161; 0.70 | 1,677 | 0 |
| C, 72c09bf9 | publish by f68191e's generator, 1.2, 30 | 11,867 | 13; 22 | 20, 28, 20 | 0 | 1.0 | yes | 780; 229 | ; 2.39 | 878 | 0 |
| C, 72c09bf9 | the same, 2.4, 30 | 23,624 | 14; 61 | 43, 47, 40 | 7 | 0.9 | no | 672; 221 | ; 1.98 | 994 | 0 |
| C, 72c09bf9 | cold, 2.15, 60 | 21,399 | 29; 5,632 | 1,457, 5,714, 3,201 | 26 | 1.1 | no | 1,034; 132 | 300; 1.74 | 2,903 | 1.3 |
| D, d73f498 | publish, 1, 30 | 9,923 | 5; 28 | 20, 21, 20 | | | | | | | 0 |
| D, etcd 3.7.4 | publish, 0.7, 30 | 6,940 | 3; 28 | 30, 48, 27 | | | yes | 1,943 | | | 0 |
| D, 72c09bf9 | publish on the disk, 1.5, 30 | 14,714 | 22; 146 | 34, 151, 107 | | 1.2 | no | 747; 143 | 236; 2.11 | 931 | 0 |
| D, etcd 3.7.4 | hot, 1, 30 | 10,746 | 2; 27 | | | | yes | 1,212 | | | 0 |
| D, d73f498 | publish, 1.2, 30 | 11,898 | 6; 40 | 29, 27, 24 | | | | | | | 0 |
| D, 72c09bf9 | publish on the disk, 2.1, 30 | 20,490 | 26; 221 | 43, 158, 116 | | 1.0 | no | 620; 131 | 198; 1.75 | 937 | 0 |
| D, etcd 3.7.4 | publish, 0.5, 30 | 4,954 | 2; 23 | 21, 32, 22 | | | yes | 2,033 | | | 0.3 |
| D, 72c09bf9 | publish on the disk, 1.5, 30 | 14,715 | 23; 153 | 52, 133, 90 | | 1.0 | no | 775; 150 | 236; 2.14 | 955 | 0.4 |

etcd had three members, started as in [journal 13](13-the-baseline.md) but with a quota of 16 GiB. The highest load that it or the baseline holds was not sought.

- **The disk was expected to hold load 1.5, and did not.** Its p99 there is two thirds of that at 2.1, so a lower rate buys little.
- **Overload needed more generators.** With three, the rate is the highest seen. [Journal 203](203-one-window-for-a-key.md) had 24,887 with one, on an earlier build.
- **Thirty million files stall at the start**, as in [journal 193](193-thirty-million-files.md). This run had that entry's command, at 70% of the warm rate. Seconds 0 to 18 were all late, and the worst had 8.6 s.
  It had a rest of 30 s and touched memory, so the lack of those does not explain the stall. No profile was taken.
- **The baseline's median is under half of today's** at the same load: 6 ms against 13.

## Other work

These ran on machine C, once each. Large blocks lay on the disk.

| workload, load, s | rate | p99, ms | servers' CPU |
| --- | --- | --- | --- |
| bulk, 1, 20 | 602 MiB/s in, 3,126 out | 48 for the bystanders, so it holds | |
| blocks-in, 1, 10 | 1,242 MiB/s | 973 | 5.97 s a GiB |
| blocks-out, 1, 10 | 5,235 MiB/s | 155 | 3.67 s a GiB |
| reads, 8, 20 | 63,779 fresh and 15,932 of snapshots a second | 38; 37 | 167 µs a read |
| cited, 10, 20 | 170,428 a second, of 200,000 offered | 2,920 | 95 µs a read, and 56 in the generator |

A lone job is the group `small` of `publish.json` with one job, one namespace and `rate` 0, and nothing resent or abandoned. It ran for 4 s, the builds in turn.

| | f68191e: p50, ms | 72c09bf9 | f68191e: p99 | 72c09bf9 |
| --- | --- | --- | --- | --- |
| in memory | 2.37; 2.17; 2.04 | 1.75; 1.79; 1.59 | 3.34; 3.45; 2.92 | 3.15; 2.83; 2.47 |
| on the disk | 3.06; 3.26; 3.33 | 2.94; 2.54; 2.62 | 4.63; 5.03; 4.89 | 4.92; 4.47; 4.38 |

## The runs of five minutes

Each column is 30 s. Memory was sampled from the cluster's start, which is about 12 s before the load's.

| from second | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| publish 3.1: late seconds | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 2 | 2 | 6 |
| the worst one's p99, ms | | | | | | | 213 | 88 | 73 | 62 |
| GiB available | 100 | 83 | 70 | 58 | 49 | 43 | 38 | 33 | 27 | 24 |
| publish 4.15: late seconds | 29 | 10 | 26 | 22 | 29 | 30 | 30 | 30 | 30 | 30 |
| the worst one's p99, ms | 189 | 105 | 201 | 146 | 365 | 3,490 | 50,070 | 49,545 | 43,254 | 29,491 |
| GiB available | 99 | 78 | 61 | 47 | 40 | 33 | 27 | 21 | 14 | 4 |
| hot 4: late seconds | 0 | 0 | 0 | 1 | 4 | 2 | 0 | 1 | 0 | 4 |
| the worst one's p99, ms | | | | 51 | 64 | 73 | | 56 | | 67 |
| GiB available | 105 | 96 | 88 | 83 | 79 | 75 | 71 | 68 | 62 | 61 |

**Load 3.1 has little to spare.** Its copies pass by 0.4 ms, and its late seconds grow towards the end.

**Load 4.15 was late from the start, and after 150 s some jobs fell up to 50 s behind.** The median stayed at 54 ms. No profile was taken, so the cause is not known.
One guess is the [closer compaction](212-waste-that-follows-the-room.md) that begins as room runs out, and takes CPU that is not there.

An earlier try of that run, at fa20e01d, gave no report. At second 305 of about 312 it had 2 GiB available, and the script's guard on memory killed the nodes.
The stores' folders had 74 GiB, the meta folders 17, the nodes 29 GB and the generator 3.5. Together they grew by 0.23 GiB a second.

## The figures that these replace

[Journal 184](184-the-figures-on-32-cores.md) has those runs.

| five minutes in memory | 6ba8f2c4 | now |
| --- | --- | --- |
| `publish.json` | 19,651 a second at 1,007 µs; copies missed | 30,331 at 661 µs |
| `hot.json` at load 4 | 34,405 a second, p99 47 s | 41,773, p99 40 ms |
