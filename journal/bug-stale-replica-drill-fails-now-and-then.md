# stale-replica-drill-fails-now-and-then

**Found by** CI, which refused a submission for it.

**How it showed.** `TestARecoveryFromAStaleReplicaNamesTheFilesWhoseShardsHaveGone` stops one replica of a namespace on nine machines, destroys the other two, and starts the first again. Now and then the root did not answer afterwards.

**Cause.** The three were voters of the root too. With one marked down, the root named the other eight, of which a restart bears one that is silent. Two were, so its third voter had to wait:
a commit of four holders could lie on those two, and on two that had gone back to old images. That the root had only just grown played no part. The product was right, and the test's operator did not follow the guide.

**Fix.** The test waits for the mark and the naming, so that the placement alone decides. Where the root must wait, it demands `GROUP_WAITING` and the refusal of an unforced recovery, and then forces one. Elsewhere it does nothing to the root.
Clusters of tests now wait for their namings when they start and after restarts, by the gauge `varve_namings_due`.

**Test.** `TestARootWhoseThirdVoterRestartsBesideTwoLostOnesWaitsForItsOperator` has that wait in every run. A build that founds every namespace on the root's voters failed the old test twice of twice, and passed the new one three times of three.
