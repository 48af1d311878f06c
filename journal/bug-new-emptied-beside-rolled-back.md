# Bug. One emptied disk beside one unseen rollback loses commits

**How it shows.** C is away while A and B commit. A's disk is emptied, and B's goes back to an image from before those commits. B and C go on without them.
It is the same if C was replaced meanwhile and missed that, and B's image and map are from before.

**Why no fix is possible.** Take another history: B crashes at the moment of its image, and A's disk is lost before any more commits. A's empty disk, B's disk and C's are byte for byte the same in both,
and so is all that any other node knows, or a watcher would have seen the rollback. The second history is the loss of one replica, which must need no operator (bug 42): the brief has every version readable "despite any single group-replica loss". So whatever goes on in the second
goes on in the first. To wait in both, as Varve once did, breaks that promise at every such loss. It saves the commits only where a copy is left,
as on a volume of A's that was merely not mounted, or with C's successor.

To have watchers outside the group keep each commit's index would tell the two apart. That is a group of more than three voters, and a cluster of three nodes has no such watcher.

**Nodes that know better, and are silent.** In a larger cluster a watcher may know that the image is old, or that C was replaced, and not be reached within 3 s. To wait for it would save the commits.
But its silence is that of a dead node which holds no replica of the group, and for that no group may wait while a majority of its voters run on their own disks (P39). A root that waits could not even mark it down.

**One gap was not of this kind, and is closed.** A replica did without a lost voter as soon as its watchers had found nothing against its counter, though their answers showed that they had a newer map.
The counter lags, so an image from just before a move could go on with the removed voter while the map that names the successor was on its way. It now waits for that map too, within the same 3 s
(`Witness.Checked`; `TestADiskWhoseMapIsOlderThanAWatchersWaitsForThatBeforeItDoesWithoutAVoter`).

**The wait is its mirror.** A group waits when one voter is away and another restarts, because that restart cannot be told from a rollback whose commits only the absent voter has.
There the commits still exist, so the answer wins (`TestForgottenEntriesSurviveWhileTheirOnlyHolderIsCutOff` loses them without the wait).

**Tests.** `TestAnEmptiedDiskBesideAnUnseenRollbackLosesCommits` and `TestAnEmptiedDiskBesideAnImageFromBeforeAMoveLosesCommits` show the losses as expected failures,
and `TestAGroupWaitsWhenOneVoterIsAwayAndAnotherOnlyRestarts` the wait.

The wait has since been ended, where a group has other nodes beside it: see [entry 96](96-notaries.md).
