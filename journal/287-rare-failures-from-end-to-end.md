# 287. Rare failures from end to end

**Problem.** `test/endtoend` had barely been repeated, and a run takes five to eight minutes on six cores. So repetition alone would find little.

**Method.** Every test was read. The nodes were also built with an overlay of `syscall.Syscall` in which each sync takes longer by a random time, and all may stall together. That costs no CPU, and made the known failure a certain one.

## What failed

| test | before | cause | change | after |
| --- | --- | --- | --- | --- |
| `EveryFieldOfAWorkloadRuns…` | once in CI; with syncs of 100 ms, 2 runs of 2 | The test. A put on the condition of the head takes two rounds of syncs, and a rival's copy one. Once the rivals have a backlog, it nearly always loses. Nothing promises it a turn. | The run of 6 s and its checks stay. If that group never won, it gets one run alone in the same namespaces, and must win. Abandoning and expiry are waited for. Each such conflict must now name a later head. | 0 of 2 at 100 ms |
| `ATransferThatIsKilled…/small_files` | 1 of about 6; with slow syncs on a starved machine, 3 of 3 | **The product**, since f68191e at least. A repeat asks again before each piece, since the gateway may still be storing the first try's. If it found a whole piece, it sent it empty, and was told "the commit has no changes". That ended the other pieces, whose bytes went again with the commit. | The client passes over such a piece. A new test stages that, and failed 3 of 3 before. | 0 of 60 of the new test |
| `AnAuditFindsAShard…` | never; found by reading | It wanted one large shard on a store, where a late send may leave two. | It waits for the other to be collected. | |

Wrong turns. In the first, the latency of 2 s and the 6.55 syncs for each commit looked like the product's fault. They are the generator's own backlog, and three copies and three logs with nothing to batch.
My first replacement let any group catch up with its rivals idle, and repeated the run that must get a wrong answer. Review found both looser than need be, and they were taken back.
In the second I suspected the stores' time limit for verifying, and the order of the pieces. A log of each request on the wire showed the refusal.

## Not mended

| test | failed with | margin |
| --- | --- | --- |
| the busy folder's limit of 3 s | syncs of 30 ms and stalls of 1.5 s, in all seven cases; once with 14 tests on six crowded cores | The writer that makes three commits for each write took 0.6 s at its slowest on average, and 1.7 s at most, with eight tests on six cores. |
| `ACopyOrASkippedUploadThatCollectionOvertakes…` | a stall of 1.5 s, once | A single attempt that waits so long is rightly `unknown`. Any test that wants a refusal from one plain request is as exposed. |
| eleven tests, mostly in starting their clusters | real syncs of 150 to 270 ms, at a load average of 700 | Three nodes then took over 80 s to form, and the harness waits 90. |

Other margins are wide: 237 of 350 descriptors, a log of 1 of 3 MiB, 16 to 20 of 48 commits on the early side of expiry, and a gateway at 588 of 1,024 MiB for the file of 2 GiB.

## Runs

The count of whole runs after the changes was not kept. All were without the file of 2 GiB, which passed twice before, and had their data in memory so that only the added delays counted.
