# 315. The figures on 32 cores, a fourth time

The published figures came from several builds, none with the changes to the heap of [journal 296](296-a-small-heaps-garbage.md). The question was what today's code holds.
**On a quiet host `publish.json` holds load 3.8, which is 36,900 commits a second. On a busy one it missed 3.3. On the disk it holds 5,900, and not 11,800.**

The method is that of [journal 283](283-the-figures-a-third-time.md). Three virtual machines, A to C, each had 32 cores (AMD EPYC) and 128 GiB, of which 111 were touched first.
A and B ran e2be141b. C ran 5f3445f7, which differs in a mirror's ending and one message. Two mends of stalls after faults, edf8afe6 and 21396ba3, came later, and only [machine D](#five-minutes-at-the-floor) ran them.

Each machine's order was fixed beforehand, with short runs at the best load after the long ones.

| machine | five minutes at | if that passed | if not |
| --- | --- | --- | --- |
| A | 3.7 | 4.15 | 3.3 |
| B, on the disk | 1.2 | 1.6 | 0.6 |
| C | 3.5 | 3.8, then 1.2 on the disk | 3.0 |

C's runs were planned after A's and B's had failed on busy hosts, so they are a second try.

## Every run

"Host" is how many cores, on average, waited for the machine's host. Short runs that followed each other may share one figure.
No run showed a wrong answer, a failed request or an election. Upkeep ended at most 1.3 s behind, or 2.6 under overload.

| machine | workload, load, s | commits/s | p50; p99, ms | p99 of reads, copies, deletes | holds | µs: servers; generator | allocations; messages | largest node, MiB | host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | publish, 3.7, 300 | 35,056 | 63; 6,672 | 3,144, 8,667, 4,731 | **no** | 588; 121 | 172; 1.10 | 2,685 | 2.8 |
| A | publish, 3.3, 300 | 32,113 | 23; 58 | 44, 77, 49 | **no** | 594; 118 | 190; 1.51 | 2,495 | 1.0 |
| A, a2c50625 | publish, 3.3, 30 | 32,385 | 14; 26 | 22, 29, 23 | yes | 558; 123 | 197; 1.73 | 1,258 | 0.14 |
| A | the same | 32,290 | 16; 33 | 28, 36, 29 | yes | 565; 128 | 191; 1.61 | 1,135 | 0.14 |
| A, a2c50625 | the same | 32,259 | 17; 35 | 29, 38, 30 | yes | 565; 126 | 186; 1.62 | 1,115 | 0.21 |
| A | the same | 32,334 | 15; 30 | 26, 33, 27 | yes | 560; 126 | 194; 1.67 | 1,129 | 0.21 |
| A, a2c50625 | the same | 32,351 | 15; 29 | 24, 31, 25 | yes | 564; 125 | 195; 1.68 | 1,198 | 0.03 |
| A | the same | 32,379 | 15; 26 | 22, 29, 23 | yes | 559; 126 | 196; 1.72 | 1,214 | 0.03 |
| A | hot, 4, 300 | 41,879 | 19; 33 | | yes | 226; 80 | 31; 0.59 | 3,351 | 0.03 |
| B | publish on the disk, 1.2, 300 | 11,732 | 43; 15,139 | 77, 10,486, 295 | **no** | 1,028; 164 | 231; 1.88 | 1,616 | 6.9 |
| B | publish on the disk, 0.6, 300 | 5,954 | 19; 35 | 27, 35, 29 | yes | 1,354; 205 | 313; 3.15 | 1,188 | 0.84 |
| B | publish on the disk, 0.6, 30 | 5,926 | 18; 32 | 25, 32, 27 | yes | 1,360 | 324; 3.65 | 574 | 0.57 |
| B | hot, 4, 30 | 41,820 | 19; 35 | | yes | 241 | 30; 0.60 | 1,128 | 0.57 |
| B | publish on the disk, 0.6, 30 | 5,926 | 18; 32 | 25, 32, 27 | yes | 1,360 | 321; 3.65 | 545 | 0.57 |
| B | hot, 4, 30 | 41,828 | 19; 34 | | yes | 239 | 30; 0.58 | 1,134 | 0.57 |
| B | cold, 2.45, 60 | 24,360 | 47; 147 | 89, 314, 109 | **no** | 906; 130 | 211; 1.42 | 2,744 | 2.2 |
| C | publish in three parts, 10.5, 30 | 47,102 | 6,025; 22,741 | 20,300, 23,134, 22,594 | no | 479 | 177; 0.78 | 1,603 | 0.27 |
| C | the same | 55,568 | 4,825; 17,678 | 12,354, 19,382, 15,933 | no | 399 | 172; 0.65 | 1,779 | 0.01 |
| C | the same | 57,836 | 5,136; 18,809 | 14,164, 20,234, 17,138 | no | 389 | 162; 0.61 | 1,672 | 0 |
| C | publish, 3.5, 300 | 34,138 | 19; 39 | 32, 45, 34 | yes | 587; 115 | 190; 1.57 | 2,603 | 0.01 |
| C | publish, 3.8, 300 | 36,956 | 20; 40 | 33, 45, 34 | yes | 545; 111 | 176; 1.46 | 2,676 | 0.01 |
| C | publish on the disk, 1.2, 300 | 11,835 | 23; 322 | 35, 210, 151 | **no** | 789; 143 | 241; 2.06 | 1,600 | 0.01 |
| C | publish, 3.8, 30 | 37,089 | 16; 31 | 27, 34, 28 | yes | 512 | 179; 1.53 | 1,185 | 0.01 |
| C | the same | 37,050 | 17; 32 | 28, 35, 29 | yes | 515 | 176; 1.53 | 1,225 | 0.01 |
| C | publish, 4.15, 30 | 40,296 | 19; 34 | 29, 38, 30 | yes | 475 | 165; 1.39 | 1,232 | 0.02 |

`cold.json` had [journal 193](193-thirty-million-files.md)'s memory and rest. The hot namespace alone made 40,685, 40,633 and 40,641 commits a second.

| machine | workload, load, s | rate | p99, ms | servers' CPU | host |
| --- | --- | --- | --- | --- | --- |
| B | reads, 8, 20, three times | 63,900 fresh and 15,960 of snapshots a second | fresh: 149; 110; 441 | 174; 173; 190 µs a read | 1.9 |
| B | cited, 10, 20 | 158,076 a second, of 200,000 offered | 4,172 | 96 µs a read | 1.9 |
| C | blocks-in on the disk, 1, 10, twice | 954; 838 MiB/s | 1,932; 1,677 | 5.96; 5.91 s a GiB | 0 |
| C | blocks-out, likewise | 5,510; 5,408 MiB/s | 131; 143 | 3.49; 3.53 s a GiB | 0.01; 0.07 |
| C | bulk on the disk, 1, 20, twice | 499; 512 MiB/s in, 3,235; 2,176 out | bystanders: **88; 544** | | 0.01 |

A lone job ran on B as in [journal 226](226-the-figures-a-second-time.md), the builds in turn, while the host was quiet.

| | f68191e: p50, ms | e2be141b | f68191e: p99 | e2be141b |
| --- | --- | --- | --- | --- |
| in memory | 2.58; 2.32; 2.56 | 2.00; 2.02; 1.96 | 4.04; 3.40; 3.59 | 3.97; 5.06; 3.48 |
| on the disk | 3.95; 3.94; 3.72 | 3.18; 3.18; 3.14 | 5.22; 5.39; 5.75 | 5.98; 5.53; 5.80 |

## The runs of five minutes

Each column is 30 s. The host's cores and the memory count from the cluster's start, which is before the load's.

| from second | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 3.7: the median second's p99, ms | 9,896 | 125 | 123 | 99 | 142 | 175 | 262 | 222 | 889 | 249 |
| cores that the host withheld | | 3.3 | 3.2 | 3.0 | 3.2 | 2.7 | 3.4 | 2.9 | 3.3 | 2.1 |
| A, 3.3: the median second's p99 | 40 | 43 | 55 | 50 | 55 | 35 | 35 | 36 | 37 | 36 |
| cores that the host withheld | | 1.9 | 1.8 | 2.6 | 1.7 | 1.1 | 0 | 0 | 0 | 0 |
| C, 3.5: the median second's p99 | 30 | 32 | 33 | 34 | 34 | 35 | 36 | 38 | 41 | 39 |
| C, 3.8: the median second's p99 | 30 | 33 | 34 | 35 | 37 | 37 | 36 | 40 | 41 | 40 |
| the worst one's | 36 | 40 | 79 | 40 | 75 | 53 | 174 | 62 | 61 | 66 |
| GiB available | 97 | 78 | 64 | 50 | 38 | 29 | 21 | 14 | 10 | 7 |
| C, disk, 1.2: the median second's p99 | 33 | 33 | 34 | 35 | 33 | 34 | 35 | 35 | 35 | 35 |
| the worst one's | 36 | 37 | 52 | 477 | 1,958 | 145 | 122 | 154 | 582 | 133 |

## What follows

- **The tail follows the host.** Journal 283 could only guess that. In A's run at 3.3 the median second fell from 55 ms to 35 just as the host stopped withholding cores. That run still counts as a miss.
- **No regression shows in short runs.** In three pairs a2c50625 took 558 to 565 µs, with a p99 of 26 to 35 ms, and today's code 559 to 565, with 26 to 33.
- **The step from 32,300 to 36,900 is not shown to be the code's.** a2c50625 never had five minutes above 3.3 on a quiet host.
- **C had no five minutes at 4.15.** We guessed that 3.8 would be marginal and ended C's ladder there, but its tail was no worse than that of 3.5.
- **The disk fails by stalls at 1.2, and not by its mean rate**: the median second is as good as at 0.6. What stalls was not traced. No load between the two was tried.
- **The stall after an import is gone with 30 million files too** ([243](243-the-first-minute-after-an-import.md)): the worst second had 221 ms, where it had 8.6 s. The host withheld over three cores in the timed part, so the miss says little.
- **`bulk.json`'s bystanders are later than before**, when they had 48 to 58 ms. This disk also took blocks more slowly than journal 226's. No older build ran beside it, so a regression is not ruled out.

## Five minutes at the floor

C's tail at 3.8 made us guess that 4.15 would hold too. **It did not.** A fourth machine, D, ran c49d6c44 and f8f57ed0, whose programs have the same source. No run showed a wrong answer, a failed request or an election.

| workload, load, s | commits/s | p50; p99, ms | p99 of reads, copies, deletes | holds | µs: servers; generator | allocations; messages | largest node, MiB | host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| publish, 4.15, 300 | 39,856 | 31; 132 | 72, 242, 93 | **no** | 541; 113 | 164; 1.20 | 2,796 | 0.30 |
| publish, 4.15, 30 | 40,344 | 18; 33 | 29, 37, 29 | yes | 471; 112 | 167; 1.39 | 1,219 | 0.02 |
| the same | 40,318 | 19; 34 | 29, 37, 30 | yes | 474; 112 | 166; 1.39 | 1,226 | 0.06 |
| hot, 4, 30 | 41,953 | 17; 30 | | yes | 205; 78 | 30; 0.61 | 1,115 | 0.01 |

By 30 s, the long run's median second had a p99 of 48, 56, 67, 49, 43, 55, 61, 75, 63 and 58 ms. The host withheld a core for one early minute, and at most a quarter of one after that.
So the second half missed on a nearly quiet host, as the nodes went from 20 cores to 23 and the available memory fell to 3 GiB. That is what [journal 245](245-five-minutes-at-forty-thousand.md) saw, so the garbage that was cut since has not mended it.
