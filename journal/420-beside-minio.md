# 420. Beside MinIO, fairly

**The problem.** Varve had 0.5 to 0.7 of MinIO's rate for parallel large transfers. But that MinIO was one process with nine drives, so its bytes crossed no link between nodes.

**What was built.** `lab/beside` gives every node of either system a network namespace, on one bridge, with TLS on each hop. Its README has the method. The kernel had no `netem`, so a far cluster is a relay that holds bytes back.

**The figures.** MinIO is 2025-01-20. All processes shared 8 cores of a quiet machine, with the data in memory. Each cell has every run's MiB/s, and the servers' CPU seconds for a GiB.
"Before" is c8990491, and "after" has [421](421-large-transfers.md). They ran in turn. One run of "before" and of MinIO was lost to a mistake in the program, which read objects that a stream had not begun when its time was up.

| work × streams | before | after | MinIO |
| --- | --- | --- | --- |
| put 64 MiB × 1 | 279; 269 (8.1) | 428; 497; 464 (7.6) | 288; 281 (11.3) |
| put 64 MiB × 12 | 1,001; 973 (7.2) | 960; 1,093; 1,044 (6.8) | 970; 983 (7.4) |
| put 1 GiB in parts × 10 | 706; 676 (9.4) | 675; 711; 704 (9.4) | 757; 722 (9.7) |
| get 64 MiB × 1 | 914; 843 (3.3) | 851; 954; 870 (3.1) | 393; 479 (4.2) |
| get 64 MiB × 12 | 2,208; 2,031 (3.0) | 2,095; 2,340; 2,158 (3.0) | 1,847; 1,734 (3.4) |
| get 1 GiB in ranges × 10 | 2,052; 1,774 (3.4) | 1,830; 2,112; 1,860 (3.4) | 1,391; 1,211 (5.1) |
| ranges of 1 MiB × 32 | 1,608; 1,473 (4.1) | 1,455; 1,849; 1,614 (3.9) | 617; 510 (13) |
| two down: get 64 MiB × 12 | 1,650; 1,292 (4.8) | 1,937; 2,358; 2,281 (2.8) | 2,195; 1,893 (3.0) |
| copy 1 GiB | 6,266; 6,355 (0.55) | 6,474; 6,254; 6,215 (0.56) | 441; 426 (10) |
| the same by the parts that it came in | 949; 862 (6.0) | 1,018; 1,021; 960 (5.5) | 423; 651 (14) |
| the same by new parts | 801; 762 (8.2) | 1,098; 1,044; 1,089 (5.4) | 670; 652 (12) |
| put; get 1 MiB × 32 | | 709 to 769; 1,236 to 1,492 | 391 to 484; 647 to 770 |

**What was guessed wrong.** Most of the gap was the missing hop. As a cluster, MinIO led clearly only with two nodes down.

**What is still missed.** Parts are 5% behind MinIO, and parallel puts level with it. Twice its rate holds only for copies, ranges of 1 MiB and about for one get. The floors of 4.4 and 1.2 s a GiB are missed by half and by a factor of 2.5.
