# Bug. Wrong rows and their copy outvote the right replica

**How it showed.** A leader's rows go wrong under a good checksum. A voter that has fallen behind takes a snapshot of them. At the next checkpoint the two agree, and the third
replica, the only right one, stops for good and is replaced. `status` then says ok.

**The cause.** A copy's digest counted as a second witness.

**The fix.** A snapshot names the replica that its rows come from, and the receiver keeps that in a row of its own. A replica and its copies count as one towards the majority that
condemns. So all three stay, `status` says `REPLICAS_DIFFER`, and none is copied again. The mark goes when a majority that counts this way agrees, or all the voters do.

**The test.** `TestWrongRowsAndTheirCopyDoNotOutvoteTheRightReplica`, which failed with "its rows at entry 292 differ from those of a majority" on the right replica.
`TestACopyHasAVoteOfItsOwnOnceAnotherReplicaHasAgreedWithIt` guards the other side.

**The cost.** If it is the third replica that goes wrong between a voter's snapshot and the next checkpoint, it is no longer replaced by itself: the digests cannot tell the two cases
apart. An operator who trusts the pair removes the third's node. There are two new fields on the wire and one new row; a folder without the row counts as no copy.

**A learner's rows counted as confirmed** if its leader's had been at an earlier checkpoint, however long the snapshot then waited. Now every copy is marked, and a learner's snapshot is followed by a checkpoint, which
takes the mark off. `TestRowsThatGoWrongWhileALearnerWaitsCountAsACopy` failed without that, and `TestALearnerIsConfirmedWithoutWaitingForThePeriod` guards the other side. Each replica hashes its rows once more for it (not measured).

**Two builds** that apply an entry differently are independent witnesses, and the minority is replaced, as in `TestOutvotedReplicaStopsForGood`. That is left so. Nothing in the log says which is meant, a group must have one history,
and to spare the minority would leave two sets of answers. Builds of one data format must apply entries alike, and those of two do not serve together.

What is read meanwhile is [another bug](bug-new-disputed-rows-are-read.md).

## A crash ended the dispute

**How it showed.** The right replica's crash, or a cut, could not be told from an operator who stopped it. At the next checkpoint the two found nobody who differed, and their doubt ended. Their rows were served,
`status` no longer said `REPLICAS_DIFFER`, and if the third stayed away it was replaced from them. Even while the doubt lasted the copy seconded its source, and the two made both the words that erase a shard.

**The fix.** Only a proven majority ends a dispute. The two are one once the third has left the group, and that happens only when its node is removed or its rows are lost: a voter that is merely down leaves after its successor has been filled, which a dispute forbids.
A checkpoint follows the removal at once. One of the two that had not heard the third takes the doubt from the other. In a dispute, a replica and its copy count as one for a result, a read and a verdict on a shard.

**The tests.** These failed without it: `TestWrongRowsAndTheirCopyStayInDoubtWhileTheRightReplicaIsAway`, `TestAReplicaInheritsTheDoubtOfItsCopy`, `TestWrongRowsAndTheirCopyGiveNoAnswerWhileTheRightReplicaIsAway` and
`TestDisputedRowsAndTheirCopyEraseNothingBetweenThem`. `TestAReplicaAndItsCopyGoOnAtOnceWhenTheThirdIsRemoved` guards the way out, and `TestOnlyItsRemovalSidesWithWrongRowsAndTheirCopyAgainstADeadReplica` takes it on real processes.
In `TestWrongRowsAndTheirCopyDoNotOutvoteTheRightReplica` the operator now removes the third, where to stop it had been asserted to be enough.

**The cost.** While the third is away, such a namespace answers no read, its writes are `unknown` and its garbage stays, even if the two are right. So it is with all three up, if both the others are unconfirmed copies of one.
If the third returns too far behind for the log it cannot be sent a snapshot, and only its removal ends the dispute. `Digest`, `Motion` and `Answer` have new fields. Nothing stored changes.

**What is left.** If the right replica is gone before any comparison has heard it, nothing shows that the two are wrong. That is part of [`wrong-rows`](bug-new-disputed-rows-are-read.md#what-is-left).
