# A node and the copy of its disk both founded one replica

Found by: an independent tester (a model) of consensus.

**How it showed.** Node B was paused, and a copy of its disk was started. A new namespace on A, B and C took a commit from A and the copy. The original then woke beside C, behind a cut, founded the same replica, and those two acknowledged another version 1 (R27, P1, P13, P15).

**Cause.** A replica that was listed after its process had first read the root skipped recovery. That rules out an earlier run, and not a later one.

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| Every founder recovers. | A new namespace would wait for all its voters, since it has no notaries yet. |
| Found each group with notaries. | It changes the seed's rows, and so helps only after an upgrade is finished. |
| Put each start's number in the map. | Likewise a new replicated field. |
| **Use the count of starts that the map has.** | Any map that lists the namespace also shows that the copy has started. |

**Fix.** A process that raises `Node.crashes` has claimed that count. It skips recovery only for a replica that was listed after its claim, and only while the count stands. Nodes with the meta role alone now report their starts too.
A process whose count is overtaken claims again, at most once a minute. `model/claim.pml` holds, and breaks without any of the three clauses. It was written after the code had been tried on real processes, and before it was merged.

**Cost.** One entry of the root for each start of a meta node without a store. A store that works again after a failure is checked once more. A copy that runs an older build without the store role claims nothing.

**Test.** `TestOnlyTheProcessThatHadLastClaimedItsNodeFoundsAReplicaWithoutRecovery` and `TestAFirstRunDoubtsNewReplicasOnceAnotherProcessHasReportedAStart` in `internal/fleet/rollback`.
