# Bug. A voter gave up its replicas beside one that had just died

**How it showed.** The documents admitted it. One voter is destroyed, and another comes back with its volume not mounted, before the first is marked down. The root admitted the empty disk as a new incarnation.
The real disk then counted no more, and the group had lost its majority for good. A damaged node could set its replicas aside in the same way.

**Cause.** The root judged by its marks, which come `--down-after` later than a death.

**Fix.** The node that sponsors such a disk, and a node that would set its replicas aside, first call the other voters of its groups, and count only those that answer (`NeededNow` in `meta/present.go`).
The root still checks its marks, so that two nodes cannot each count on the other. A voter can still die just after it has answered, as it can just after the admission. No rule sees that coming.

A move needed no change: the replica that leaves is erased only once those that remain have committed an entry without it (bug 17).

**Test.** `TestAnEmptyDiskIsNotAdmittedBesideADeadVoterThatIsNotMarkedDown`. Without the fix the disk is admitted.

**Cost.** A fresh read of the root and a round of calls for each such join, which takes a second if a voter is silent. The call is of a new kind, and a node of an older build counts as silent.

**A test that relied on the bug.** `TestAWipedReplicaAndAStaleOneDoNotMakeAMajority` stopped the only voter that had the last commit, and waited for an emptied disk to be admitted before that voter was marked down.
It now requires that the disk is turned away, and is admitted once the voter is back. Its faults, and what it asks of every gateway meanwhile, are as they were.
