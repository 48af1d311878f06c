# Bug. Rows that are known to be in doubt are read

**How it showed.** Replicas differed, and no majority could say which was right: a voter was away, or the two that agreed were a replica and its copy. `status` said `REPLICAS_DIFFER`, and the leader went on answering
from its own rows, with files that no other replica had and `not_found` for those that it lacked.

**The cause.** A dispute only kept a replica from being copied.

**The fix.** An answer says whether its replica is in dispute. A client's read of a file, a listing, a log, a diff, the snapshots or S3's uploads and their parts is then put to every replica, at the same version. It is given only if at least two answer and
all of those agree, and is else `unavailable` (`meta/disputed.go`). To refuse every read would be simpler, but a dispute beside a voter that is gone for good has no end, and would lock every file away.

**The test.** `TestWhileReplicasDifferOnlyWhatTheyAgreeOnIsRead` failed without the fix, for fresh reads and for those in an outage.

At first this broke a rule of outages. A disputed replica's word that a snapshot is removed was dropped, since a replica that was behind still had the snapshot. That one knew of no dispute, and so its files were served.
Such a word now makes the read `unavailable`. `TestInAnOutageADisputedReplicaStillObjectsToARemovedSnapshot` failed without that, and `TestUploadsAndPartsThatReplicasDisputeAreNotListed` until those lists were compared too.

**The cost.** None without a dispute. During one, such a read takes a second round, and fails while a replica lags, or only one answers. A log, a diff or a read of a transaction may fail while it is being written to. `Answer.disputed` is new.

## Rows that nobody doubts yet

**How it showed.** Nothing was in dispute until the replicas next compared, by default within 6 hours. Until then a leader whose rows had gone wrong listed files that were not there, gave `not_found` for some that were,
and acknowledged a write whose condition was false, which the other replicas had refused.

**Why not a checksum on each row.** It would find a row that changed after it was made. It cannot find one that is missing, one that should have been deleted, or one that was made from wrong memory, and the test's rows are of that kind.
Only a second replica knows better. That choice was made on paper.

**The fix.** A namespace's leader says nothing to a client until one other voter has come to the same (`meta/second.go`).

- Each replica keeps a hash of every entry's result for 10 s. The leader asks the other voters for theirs, and replies at the first that matches. If none does, the write is `unknown`.
- For a read, the leader names its commit index, and each voter ends a batch there and answers from those very rows (`consensus/marks.go`). The question leaves before the news of any later commit, so a branch that is written to
  all the time still reads. A page that ran out of time on one replica is read again by all, to the same amount of work. If no hash matches, the read is `unavailable`.
- A hash that differs has the rows compared at once. So a wrong leader is stopped within moments, and the caller's retry gets the right answer.
- A version that is read from the replicas, since the leader gave no answer, needed a majority to vouch but took the contents from any of them. It now needs two that agree.

**The tests.** `TestRowsThatHaveGoneWrongSinceTheLastComparisonAreNotRead`, `TestALeaderWhoseRowsHaveGoneWrongGivesNoWrongAnswer`, `TestAWritesConditionIsNotJudgedByOneReplicasRows` and
`TestAnAnswerThatDiffersHasTheWrongLeaderStoppedAtOnce` fail without it. `TestAFollowerThatIsWrongOrDeadCostsNoAnswer` and `TestABranchThatIsWrittenToAllTheTimeIsRead` guard the good requests.

**The cost.** One more round to a follower for each entry and each read, and every voter does each read's work. Followers are told of a commit at once.
With `publish.json` at 475 commits a second, twelve nodes on four shared cores, and two runs of 10 s each, a commit took 23.4 messages for 15.7, and 4,270 and 4,510 µs of CPU for 3,910 and 3,730.
A small publish's median went from 3.3 and 3.2 ms to 3.5 and 4.0. The highest load that holds, and heavy reading, were not measured.
A majority that has logged an entry is no longer enough: one follower must have applied it. A node with a slow disk does the reads of every group that it follows, beside those that it leads.
A page ends after 2.5 s where it had 5. Nothing on disk changes, but `Motion` is a new message, and a leader gets no second from an older build: the two cannot serve together.

## The loss of one replica stopped the reads

That fix broke P2 and P36. A follower that is full, or has minutes of entries to apply, makes a majority but can second nothing. When the other follower died, no read of a newer file or version was answered, and with the slow one every write was `unknown`.
Had it died too, versions would have read.

A leader now knows when no other voter has its commits and is within 5 s of applying them (`Status.Unaided`). It then waits 250 ms for an objection, and answers alone, unless it is in dispute.
`TestFilesAreReadWhileOneFollowerIsFullAndTheOtherDead` and `TestAGroupGoesOnWhenOneFollowerHasMinutesToApplyAndTheOtherDies` failed without that. `TestALeaderThatIsInDisputeNeverAnswersUnaided` guards the other side.
The cost is that wait, and that wrong rows are believed in this state, as they were before.

## One replica's seal deleted a namespace

Any replica whose header had a seal told the root to delete the namespace, and the stores then erase all its blocks. It now asks the others first, and two that are in no dispute must have the seal.
`TestOneReplicasRowsDeleteNoNamespace` failed without that. The cost: a removal whose gateway died waits until two replicas run.

Such a leader's `not_found` was refused for want of a second, and then got out all the same when the replicas were asked themselves. In a group that is led, one replica's rows that have something removed now
make the read `unavailable` if another still serves it. `TestOneReplicaDoesNotSayThatANamespaceIsDeletedWhileTheOthersHaveIt` failed without that.
It was still believed in an outage, and when no other replica answered. Now it takes two, but for the only replica that is heard in an outage, and one that has been told of the removal.
`TestOneReplicasSealIsNotBelievedWhileAnotherCouldSecondIt` failed without that. The cost: a read of what is really removed may be `unavailable` where it was `not_found`, and in an outage may wait 1 s for the others.

A shard of a living namespace already needed the word of two replicas before it was erased. [A copy's word](bug-new-copies-outvote.md#a-crash-ended-the-dispute) no longer counts in a dispute.

## What is left

- **A replica that is alone.** In an outage snapshots and versions are read on one replica's word, as P37 demands, and a group of one voter has no other. Nothing can close that.
  `TestTheLastReplicaInAnOutageServesNoWrongRows` is expected to fail, as the known bug `wrong-rows`. If two replicas of five are left, their answers are not compared either. A leader that is unaided is alone too.
- **Two that are wrong alike**: by a bug that every replica runs, or since one took a snapshot of the other. To refuse a copy's word would stop a group that has just mended itself and lost its third voter.
- **The root.** Its results and its map [are now seconded too](bug-new-wrong-root.md#the-wrong-map-spread), with the same limits.
- **Not tried:** what repair, `status`, `ok-to-stop` and `node rm` read. These go by one replica too. To second them as a client's reads are would refuse the very `node rm` that ends a dispute.
  They would have to act on what any of two replicas lists, which is possible.
