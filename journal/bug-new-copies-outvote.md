# Bug. Wrong rows and their copy outvote the right replica

**How it showed.** A leader's rows go wrong under a good checksum. A voter that has fallen behind takes a snapshot of them. At the next checkpoint the two agree, and the third
replica, the only right one, stops for good and is replaced. `status` then says ok.

**The cause.** A copy's digest counted as a second witness.

**The fix.** A snapshot names the replica that its rows come from, and the receiver keeps that in a row of its own. A replica and its copies count as one towards the majority that
condemns. So all three stay, `status` says `REPLICAS_DIFFER`, and none is copied again. The mark goes when a majority that counts this way agrees, or all the voters do.

**The test.** `TestWrongRowsAndTheirCopyDoNotOutvoteTheRightReplica`, which failed with "its rows at entry 292 differ from those of a majority" on the right replica.
`TestACopyHasAVoteOfItsOwnOnceAnotherReplicaHasAgreedWithIt` guards the other side.

**The cost.** If it is the third replica that goes wrong between a voter's snapshot and the next checkpoint, it is no longer replaced by itself: the digests cannot tell the two cases
apart. An operator who trusts the pair stops the third's node. There are two new fields on the wire and one new row; a folder without the row counts as no copy.

**A learner's rows counted as confirmed** if its leader's had been at an earlier checkpoint, however long the snapshot then waited. Now every copy is marked, and a learner's snapshot is followed by a checkpoint, which
takes the mark off. `TestRowsThatGoWrongWhileALearnerWaitsCountAsACopy` failed without that, and `TestALearnerIsConfirmedWithoutWaitingForThePeriod` guards the other side. Each replica hashes its rows once more for it (not measured).

**Two builds** that apply an entry differently are independent witnesses, and the minority is replaced, as in `TestOutvotedReplicaStopsForGood`. That is left so. Nothing in the log says which is meant, a group must have one history,
and to spare the minority would leave two sets of answers. Builds of one data format must apply entries alike, and those of two do not serve together.

What is read meanwhile is [another bug](bug-new-disputed-rows-are-read.md).

## Still open

`copy-ends-a-dispute`. The right replica's crash, or a cut, cannot be told from an operator who stops it. At the next checkpoint the two find nobody who differs, and their doubt ends. Their rows are then served,
`status` no longer says `REPLICAS_DIFFER`, and if the third stays away it is replaced from them. `TestWrongRowsAndTheirCopyStayInDoubtWhileTheRightReplicaIsAway` is expected to fail.

A fix would end a dispute only on a majority that is proven, which the two are once the third has been removed, and would have a read count a replica and its copy as one.
The namespace would then be unreadable until the third returned or an operator removed its node. The first half passed the tests of copies and disputes, once the operator's step in one was a removal. It was not kept, since reads stayed wrong and no whole cluster was tried.
