# A place for a mirror was given before it was backed up

**Found by** an independent tester (a model) of recoveries, as a lead. The test reproduced it.

**How it showed.** A place was given while no keeper took anything. A recovery from the backup would forget it, and could give a second mirror the same version numbers.

**Cause.** Only snapshots, seals and proofs waited for the backup.

**Fix.** From level 2 the answer waits as a proof does: for one keeper, or until the root has recorded that no store has room.

**Other ways.** To treat it as a snapshot would wait for two keepers. But listings of snapshots wait behind that, so any reader could stop them while the stores are full, and no mirror could then be made to get the data out.

**Test.** `TestAPlaceForAMirrorIsGivenOnlyOnceItIsBackedUp`.

**Cost.** One round trip and one sync for each new mirror. It is `unknown` while the backup stalls. So a source that has been recovered on its last node needs `node rm` of the lost stores first, as for a snapshot.
`TestAMirrorOfARecoveredSourceIsItselfRecovered` showed that, and now takes that step.
