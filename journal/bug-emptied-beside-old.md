# An emptied voter beside an old one lost a commit that the notaries had noted

Found by: an independent tester (a model) of consensus. The same with a log that cannot be read, `unreadable-beside-old`, was found by reading the tests.

**How it showed.** Voter C was down, and A and B acknowledged a commit. A came back empty, and B on an image from just before it. B and C went on without the commit (P1, P11, P15, P95).

**Cause.** A voter whose disk is lost is not waited for. So nobody was missing, and the notaries were not asked. [An earlier entry](bug-new-emptied-beside-rolled-back.md) held that no rule can tell this from one lost disk, which is true only without notaries.

**Fix.** That of [two old voters](bug-two-old-voters.md): a lost voter is not a settled one, so the notaries are asked. The same goes for a voter that an operator has given up.

**Cost.** To remove a dead voter no longer lets a restarted group do without notaries that are silent too. They must return, or be removed as well.

**Test.** `TestAGroupWithAnEmptiedDiskBesideAnUnseenRollbackWaits`, `TestAGroupWithAnEmptiedDiskBesideAnImageFromBeforeAMoveWaits` and `TestAGroupWithAReadErrorThatOutlastsThePatienceBesideAnUnseenRollbackWaits`.
They replace three tests that had the same faults without a notary, and asserted the loss as right.
