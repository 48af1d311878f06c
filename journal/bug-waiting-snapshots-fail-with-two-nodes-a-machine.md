# waiting-snapshots-fail-with-two-nodes-a-machine

**Found by** an independent tester (a model) of recorded removals.

**How it showed.** Four machines had a meta node and a store each. After a power cut that one did not return from, no snapshot read.

**Cause.** `LastRemoval` asks the first node of each machine, and wanted answers from the very nodes of the replica's set.

**Fix.** It compares machines. It also wants four of the set to be members still, since a cluster that had shrunk to three would have recorded nothing. That was a lead of journal 323, and no tester had shown it.

**Tests.** `TestAGroupThatWaitsReadsItsSnapshotsWhereMachinesRunTwoNodes` and `TestASetThatHasDwindledBelowFourConfirmsNoReplica`.

**Cost.** None.
