# The bugs that the checks found

None lost an acknowledged commit by itself. One gave a wrong answer, one left a pack short of a shard unseen, and one, by a false "ok", led the operator to lose a group.
Seeds replay only at the commit where they failed. The runs that failed, for whatever reason, are in entries 34 to 39.

| bug | exposed by | cause | fix | regression test |
| --- | --- | --- | --- | --- |
| **A transaction that deleted a folder missed a conflict** with a file that had come and gone there | simulation, seed 5017 | only its base and the head were compared | 7d9cf90 | `TestRandomHistories`, whose model now asks for it |
| **A damaged large shard was never repaired** | `test/healing` | with its record lost too, it had no row, and so no scrubbing (entry 30) | 5e31686, e411758 | `TestALargeShardThatHasLostItsRecordIsStillListedAndScrubbed` |
| **`status` said ok of a group about to lose a voter**; one wiped disk then cost it its majority | simulation, seed 79 | a dismissed voter that had come back still counted | e79d0fd | `TestAGroupIsDegradedOnceAVoterWithoutASuccessorIsDismissed` |
| A start on a full disk spun for ever | simulation, seeds 10 and 16 | Pebble repeats a flush whose manifest it cannot write | 5adb310 | `TestAStartThatCannotWriteItsIndexFailsAndLosesNothing`, `TestAStartThatCannotWriteItsManifestFailsWithoutBlamingTheFiles` |
| A failed sync of the index's folder ended the process | simulation, seed 85 | Pebble panics there | 22f4ed3 | `TestAFailedSyncOfANewManifestsNameEndsTheStoreButNotTheProcess` |
| An index that could not be read took a whole core | simulation, seed 56 | Pebble repeats a failed compaction at once | 797268f | `TestACompactionThatCannotReadIsNotRepeatedAtOnce` |
| A read in a transaction was answered `full` | simulation, seed 78 | the refusal of its renewal was passed on | c1dfd07 | `TestAReadThatCannotRenewItsTransactionIsUnavailableAndNotFull` |
| A learner on a slow disk never got the vote | simulation, seed 316 | it had to be within one tick | b931b33 | `TestALearnerWhoseSyncsTakeLongerThanATickIsPromotedUnderLoad` |
| `node rm` refused the removal that `status` asked for | simulation, seeds 132 and 334 | the group that waited for the node's earlier disk could not count its packs | 4866d08 | `TestADeadNodeIsRemovedThoughAGroupWaitsForItsEarlierDisk` |
| Rot in a running node's identity cost its disk at the next start | simulation, seed 50035 | nothing read it | aceb7d0 | `TestARunningNodeMendsItsIdentityBeforeAStartNeedsIt` |
| A node with half-made, damaged tables never started | simulation, seed 50049 | only one that had run set damage aside | aceb7d0 | `TestANodeWhoseFirstStartWasCutShortSetsDamagedTablesAside` |
| One bit in Pebble's note of its options cost a node all its replicas | `make faults`, seed 26 | the file has no checksum | a4003b6 | `TestRotInPebblesNoteOfItsOptionsCostsNoRow` |
| A repeated large commit left its spill open for a lease's life | `test/promises`, seed 48611 | the recorded outcome was given before the spill was reached | 2c24da1 | `TestALargeCommitThatIsSentAgainLeavesNoSpillOpen` |
| Repair logged "damaged" for packs that had been collected | the same run | it did not look at the rows again | 934540d | `TestAPackThatWasCollectedUnderItsRepairIsNoFailureAndOneThatIsLostIs` |
| A query that took over 1.5 s was never answered, and the error said "has no leader" | `make faults --race`, seeds 201 and 203 | it was given up and sent again, and every copy ran | b798780 | `internal/meta/query_test.go` |
| A group had no leader for 26 s | simulation, seed 50107 | a slow disk's votes waited behind another group's appends | b64b787 | `TestAVoteDoesNotWaitForAnotherGroupsBacklog` |
| A faulty peer's change to the map ended a node | `FuzzPeerRequests` | a seat that had gone was used | 0f3aede | its input |
| A snapshot at the highest index made every start spin | `FuzzSnapshotStreams` | the next index wrapped around | refused now | its input |
| An endpoint that ends in `#` or `?` swallowed every path | `FuzzConfigFiles` | an empty fragment passed the check | refused now | its input |
| Nine more in decoders, of which eight need a faulty peer or rows that are wrong under a good checksum | the fuzzers | [entry 37](37-fuzzers.md) has each | | |

Seed 48611 itself failed by the check's own fault. It took a namespace to be at rest in the very look in which its last transaction had ended, 9.5 s into a bound of 60, before the pin's 15,169 bytes had gone.
It now wants two clear looks (a6ed2eb).

`TestTheLeaderDiesAtEachStepOfARepair` failed once at 0cfb10b, saying four times that the worker had not begun. It had. The test did not watch for batched reads, which small packs have used since entry 29, and so saw
the worker only when it fell back to single reads. In six more set-ups with both watched, the two that "missed" had 12 batched reads each. We first had it watch for both, and a review showed that this lost a case: a source that dies under a repair. Picking a layout did not force that either (4 misses in 10), since sources are drawn at random. Holding the batched reads forced another race, as a second review showed. So the test asks for just what it did, and a set-up in which the held order's shard is seen on the worker's disk, with no single read, is drawn again, and not counted among the four.

**One fix was wrong.** Two dead nodes can each make `node rm` refuse the other (simulation, seed 939). 114386f let it go ahead, and so could have given up the last copy of a pack without `--force`. A review found that, and it was taken back.

**Seven checks had been loosened too far** while false alarms were cured, such as by excusing any node that ended with an injected disk error. A review found those too, and they are strict again. A second found two more: a starved run could go on until it passed, and the operator gave `--force` too readily.

**Simulation seed 144, at 4fa5795, passed 2 GiB of heap**, and we suspected the memtables, but it was a busy loop: a store that had begun to close no longer paused between tries of a compaction that could not read,
and made over 15,000 of them while the simulated clock, and with it the garbage collector, stood still. The pause now lasts until the index itself is closed, and the seed needs 611 MiB.

## Open

- **`test/promises`, seed 90217, failed `protected` 36 times** at 0cfb10b: after two wipes, `stat` named one node twice in a stripe. Every file read back. `Spares` takes the place of a replaced disk as empty, so that
  node's new disk may take another of the pack's shards while its old one is still named. That fits all 36, and would cost no protection; but `stat` shows no incarnation, so the record cannot prove it. Since fixed: see [entry 47](47-a-node-named-twice.md).
- **Of simulation seeds 100001 to 104000, at 8139205, two failed.** 103851 shows a node twice in a stripe, as above, and replays. In 101854 a group waited for `node rm` until the run gave up, so it could not be read back. [Entry 42](42-every-start-is-a-recovery.md) settles 101854.
- **Simulation seed 105 failed `needs-majority`** (at 0cfb10b too). The nodes' logs show a true majority: a learner got the vote 4 ms before a voter lost power, while the listing of replicas
  did not show it yet. Two readings of the record find the checker wrong (`seatsAround`). It is not changed yet: to excuse every outage while a newcomer is seated would be weaker. [Entry 42](42-every-start-is-a-recovery.md) settles it.
- A wait for the shared log, as for reclaiming or a snapshot, can now be overtaken by other groups' later appends for as long as the largest backlog lasts.
- The fault runs can still hide starvation, or a needless refusal: any wait under rule 8 lets a starved run go on, whichever group waited; a run near its floors goes on with no wait; and `--force` does not check that
  the namespaces which cannot count are those that wait.
- `FuzzPeerRequests` lost its worker once at b64b787, and the input that it kept does not repeat that. It may be the bug of 0f3aede.
- Simulation seed 30530, at aba137d, passed but needed `node rm` with no crash at all. We think that a stop on probation explains it, and have not shown that.
- A vote still waits behind its own group's backlog, and a query that needs over 10 s still fails.
- A learner that takes entries in but can never keep pace was neither promoted nor replaced, until [bug 52](bug-52-slow-learner.md) was fixed.
- `status` has no code for a full disk under the log and the tables.
- A founder whose very first start was cut short, and whose tables were then damaged, ends at every start, and its message gives no remedy. No cluster exists yet at that point.
