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
That, and the garbage that [waits for the root](bug-new-wrong-root.md), are the known bug `garbage-waits` (`meta/garbage_waits_test.go`).

Such a leader's `not_found` was refused for want of a second, and then got out all the same when the replicas were asked themselves. In a group that is led, one replica's rows that have something removed now
make the read `unavailable` if another still serves it. `TestOneReplicaDoesNotSayThatANamespaceIsDeletedWhileTheOthersHaveIt` failed without that.
It was still believed in an outage, and when no other replica answered. Now it takes two, but for the only replica that is heard in an outage, and one that has been told of the removal.
`TestOneReplicasSealIsNotBelievedWhileAnotherCouldSecondIt` failed without that. The cost: a read of what is really removed may be `unavailable` where it was `not_found`, and in an outage may wait 1 s for the others.

A shard of a living namespace already needed the word of two replicas before it was erased. [A copy's word](bug-new-copies-outvote.md#a-crash-ended-the-dispute) no longer counts in a dispute.

## A pack that the leader's rows lack

Found by: the author of the fix for rows that nobody doubts yet, who left it untried.

**How it showed.** With one row gone from the leader's tables, `node rm` gave up a pack's last copy, a drain was over while the node still held it, `ok-to-stop` let all its copies stop, and `status` did not count it.
Repair logged the namespace as mended, so that not even a leader with the right rows would have looked again.

**The cause.** Counts and lists of packs were not seconded, since repair and removals are how a group gets its second replica back.

**The fix.** They are put to the voters as a client's read is, but need only go unopposed. An answer that one voter opposes and none seconds is refused, and has the rows compared at once. If nobody has an opinion within 3 s, the leader's stands.

- `node rm`, a drain and `ok-to-stop` ask in that way. A group that waits for the node has no leader, and there every replica that has got furthest lists its packs.
- Repair asks so at new trouble, and before it logs that all is mended. No job waits for the answer.
- `status` wakes no group. It asks a second replica, and the leader only if the two differ at the same entry.

**The tests.** `TestACountOfPacksThatIsOpposedIsGivenOnlyIfItIsSeconded` failed without it, and so did the six in `admin/wrong_rows_test.go` that are not expected to fail.
`TestPacksAreCountedWhileOnlyAReplicaAndItsCopyAreLeft` guards the removal that ends a dispute.

**The cost.** Every voter makes these counts. Repair makes two more for each trouble, outside its share of the leader's time. `status` makes two or three for each namespace where it often made one, and may take 1 s longer.
While two replicas count packs differently and no third decides, a drain does not end, `ok-to-stop` says no, `node rm` needs `--force`, and `status` says `PACKS_UNCOUNTED`. None of it was measured. No format changes.

## The lists of shards, the settings, and trouble

Found by: the author of the fix for a pack that the leader's rows lack, who left these untried.

**How it showed.** Each of these went by one replica's rows.

| Question | What wrong rows did |
| --- | --- |
| `ListReferences` | A commit's stores were not asked about a pack, so a copy of lost bytes could be acknowledged. |
| `Survey` of fallbacks | Rows that lacked a block ended its fallback unasked. If the new pack was lost, that was the last copy. |
| `Survey` of weak blocks | A raise could be logged as done with a pack left weak. |
| `TakeInventory` | A crashed store was logged as checked, with a shard missing. |
| `Find` | A client was told wrongly which blocks it need not send. No data is lost by that, since every replica checks the commit. |
| The settings | `ok-to-stop` and a drain were judged by schemes that the namespace does not have. |
| Whether there is trouble | Repair never began. |

**The fix.** The first six must now go unopposed, as a count must. If nobody has an opinion, the leader's answer stands, so nothing waits for a second replica to exist.

- If the voters oppose a page of fallbacks or of a crashed store's last check, the leader's own page still serves to move blocks and report shards. Only `Relieve` and `Checked` are held back.
- The settings are asked for alone, so a dispute over other rows holds up no drain.
- With a command's result, a voter gives a hash of the trouble that its rows show. If that differs, the rows are compared at once. The result is given all the same.
- When a store is written off, a leader whose rows have nothing there asks another replica, without waking the group. If that one has packs there, the rows are compared.

**Tried first, and dropped:** a write-off woke every namespace, as a drain does. That broke the rule that a failure costs an idle namespace with nothing there no entry: `TestOnlyTheNamespacesThatHaveShardsOnAFailedStoreLogAnything` and
`TestANodeThatHoldsNothingOfANamespaceIsNoTroubleToIt` failed.

**What needs no second.** The surveys for re-coding, compaction and mending only choose what to move. Every replica judges the swap by its own rows, refuses a weaker pack, and keeps the old one as a fallback. A pack that is left out stays as it is.
The routine inventory check, and a crashed store's first, log nothing but shards that a store lacks, and are made again. A pack that they leave out waits for the next one with the right rows.

**The tests.** These fail without it: `TestAListOfShardsOrASettingThatTheVotersOpposeIsNotGiven`, `TestACommitsStoresAreAskedAboutAPackThatTheLeadersRowsLack` (which was expected to fail), `TestAFallbackDoesNotEndOnTheWordOfRowsThatLackItsBlock`,
`TestACrashedStoreIsAskedAboutAPackThatTheLeadersRowsLack`, `TestAStopIsNotJudgedBySettingsThatOnlyTheLeaderHas`, `TestALeaderWhoseRowsShowNoTroubleIsStoppedAtItsNextCommand` and
`TestAPackIsMendedThoughItsIdleLeadersRowsHaveNothingOnTheStoreThatIsWrittenOff`. `TestListsOfShardsAndSettingsAreGivenWhileNoVoterCanAnswer` and `TestSettingsAreGivenWhileOtherRowsDiffer` guard the good requests.

**The cost.** A round to a follower for each such page, so for each copy and each publish that reuses blocks, and every voter does the page's work. A page waits 250 ms for an unaided leader, and up to 3 s if the voters are silent.
The leader reads a crashed store's last check twice. A write-off costs up to two questions to other nodes for each namespace with nothing there. While two replicas differ on a page and no third decides, the commits that need it are `unavailable`, its fallbacks and
its raise do not end, and its crashed store stays unchecked. None of it was measured. Nothing on disk changes. `Describe.only_settings` and `Opinion.trouble_sum` are new.

**A cost that a tester of this fix measured.** Over a slow link a long question reaches the voters after later commits, and is put again for up to 6.5 s. One commit of 1,000 copies, 8 of whose sources were being rewritten, took 6.8 s at 20 Mbit/s, against 0.3 s before. At 1 Gbit/s there was no difference, and none was refused.

## What is left

- **A replica that is alone.** In an outage snapshots and versions are read on one replica's word, as P37 demands, and a group of one voter has no other. Nothing can close that.
  `TestTheLastReplicaInAnOutageServesNoWrongRows` is expected to fail, as the known bug `wrong-rows`. If two replicas of five are left, their answers are not compared either. A leader that is unaided is alone too.
- **Two that are wrong alike**: by a bug that every replica runs, or since one took a snapshot of the other. To refuse a copy's word would stop a group that has just mended itself and lost its third voter.
  `TestACountThatIsWrongOnTwoReplicasAlikeIsNotGiven` is expected to fail.
- **The root.** Its results and its map [are now seconded too](bug-new-wrong-root.md#the-wrong-map-spread), with the same limits.
- **A count that nobody opposes in time.** That includes a disputed replica beside only its copy. `TestAWrongCountIsNotGivenWhileNoVoterCanObject` is expected to fail. The same holds for the lists of shards and the settings. If repair logs such a count as mended, the pack waits for the namespace's next trouble,
  even after the rows are put right. `status` gives its second replicas 1 s in all, and compares only counts of the same entry, so of a namespace that is being written to it may go by one. In a group that waits, a replica that is ahead of the others is alone.
- **Trouble that an idle leader overlooks.** If its rows have nothing on a store, it does not hear that the store is down or has crashed. It is found at the namespace's next command, at the store's write-off, or when the replicas next compare.
  `TestAnIdleLeaderWhoseRowsHaveNothingOnAStoreHearsOfItsCrash` is expected to fail. To ask another replica at every crash too would cost a question for each namespace and each node that restarts, and was not built.
  At a write-off the question is put once, by whoever leads then, and counts only if a replica answers from the same entry. An idle leader whose rows lack trouble that is already logged waits for a command or the comparison too.
  Repair is only late in these cases, since the other replicas keep the trouble, but data is lost if more stores fail meanwhile than the protection covers.
