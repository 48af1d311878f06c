# A recovery on three machines was refused for a backup that could not be newer

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** After one machine had been replaced by the manual's steps, `ns recover` asked for `--force`, for "a newer backup" on a node that was one of the replicas (R45, P21).

**Cause.** The new machine had been a keeper for a moment. The record forgets a former keeper only once another has caught up, and none was left.

**Fix.** Where no store is left for a backup, and a replica survives, a former keeper that has a replica is not waited for. With no survivor it is still named.

**Other ways.** To drop it from the record would hide the last backup from a namespace whose replicas are all lost.

**Cost.** None.

**Test.** `TestAKeeperThatWasGivenAReplicaIsNotSaidToHaveANewerBackup`.
