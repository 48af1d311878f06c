# Bug 53. A full cluster cannot delete, and never compacts

**How it showed.** Commits without shards filled the reserve, after which every entry was refused, `ns rm` too. And a full cluster kept packs that were nine tenths dead.

**Cause.** Nothing kept metadata out of the reserve, and compaction was refused like an upload.

**Fix.** The reserve is shared out. Uploads stop at its edge. With under three quarters left (768 MiB at most), a leader refuses commits that add files (`meta/room.go`). Moves that keep their scheme, as compaction does, may write until half is left (512 MiB at most). The rest is for deleting. A deletion whose batch is refused for its neighbours' sake is sent again by itself.

At first only the leader's disk was measured, and only as a commit was admitted. Now every node measures as it applies entries, and one that is short tells its fellow voters. A leader acts as if it were short itself
when its group has no majority without such a voter. One follower that is short is gone round, since the other two can still delete.
And each entry says whether room is short (`namespace/room.go`). Then a job that adds files is refused with `full`, and so is the commit of a transaction or a spill that does more than delete. A transaction stays open.
A client's job that has begun to write cannot be taken back, so it waits for room or for an abort, and its caller with it. Meanwhile its transaction or branch cannot be read. It does not expire either, so it keeps its base until someone aborts it. A raw caller that gave no request ID is told `unknown`.

A commit that has its version is folded whatever the room, which turns each intent into a file's row and a row of history. It cannot pause: a large deletion would wait behind it, and nothing deleted after it could expire.
So its room is kept in advance. As a replica checks the commit, it adds up what the fold will write, and until that is written its node counts it as used, for commits, shards and spooled blocks alike (`OwedBytes`).
A commit that does not fit thus finds room short before it has a version, and is `full`. One that fits cannot lose its room to other work. The sum is in memory, and a start guesses it from 64 intents.
Room that something other than Varve takes meanwhile is not kept, here or anywhere.

**Tests.** `TestCommitsWithoutShardsLeaveRoomForDeleting`, `TestAFullClusterCompactsPacksThatAreMostlyDead`, `TestAFullClusterDeletesWhileOthersKeepTryingToAdd`.
`TestCommitsLeaveFollowersRoomForDeleting` and `TestWorkThatWasAdmittedLeavesRoomForDeleting` showed the second part, and `namespace/room_test.go` has its cases. `TestReplicasAgreeWhileRoomComesAndGoes` guards determinism.
For the fold: `TestALargeCommitGetsNoVersionUnlessItsFoldLeavesRoomForDeleting`, `TestUploadsDoNotTakeTheRoomThatALargeCommitHasYetToWriteIn` and `TestACommitThatHasItsVersionLeavesRoomForDeleting`. Their disks are gauges, and do not fill. `TestWhatIsOwedCoversFilesThatDieAndEndsWithTheCommit` has moves, deletions and refusals.

**Cost.** Copies, restores and empty files are refused a little earlier. A node that applies entries measures its disk 20 times a second. Protocol: `makes_room` in `Put` and `Move`, which an older build ignores.
`Entry.short_of_room` is new, and an entry without it applies as it did. So is a message that a node sends twice a second, only while it is short.
The fold is reckoned without compression, at a few hundred bytes a file, so a large commit may be refused that would just have fitted. While one that is too large is checked, others may be `full` too. That changed no format.

## Deleting used up the reserve

**How it showed.** Three nodes had 400 MiB each, with a reserve of 80, and uploads and commits had filled them. `rm -r` of 55,000 files whose paths had 800 bytes then took the rest. From then on every entry was refused, `ns rm` too.
So it was when they were deleted 500 at a time. Nothing was lost, and with larger disks the cluster went on by itself.

**Cause.** It is the tables, and not the log, which stayed at 10 MiB. A deletion writes each path five times: an intent and its tombstone, the file's tombstone, the dead file and the change. Only a compaction gives any of that back, and it first writes the last two once more.
For 42 MiB of paths the tables grew by up to 250 MiB. So no fixed reserve is enough. And a write-back that does not fit stops every group of the node, the root too.

**Fix.** The room for deleting a file is kept from when it is written. A namespace's header has the sum for its living files, at seven times the path and three times the row. What a node's sums have beyond half of the kept room counts as used, like what a fold owes.
So uploads and commits stop sooner, and no deletion is refused. The same cluster now stops at 51,500 files. It deleted them at once and in parts, expired them, removed a namespace and took uploads again, with never less than 66 MiB free.

**Tests.** `TestAClusterThatHasFilledItselfHasRoomToDeleteEveryFile` and `TestTheRoomKeptForDeletingIsThatOfTheLivingFiles`.

**Cost.** With the usual reserve nothing changes below some 400,000 files on a node. Beyond that about 1 KiB a file is not given to shards, which is 100 GB for 100 million. That is more than so large a deletion should need, since compactions keep up with it.
A cluster that is nearly full may be `full` after the upgrade. Format: `Entry.counts_deletion` and `Header.deletion_bytes`. An entry without the first applies as it did.

**Tried before.** The leader made no more pieces of a staged commit once a third of the kept room was left. The disks filled all the same: a deletion writes its intents before it is staged, and rows wait in memory where no measure sees them.

## Room that was never kept

This is what was left until [the ballast](455-ballast.md) was built, whose entry has the limits that remain. The expected failure became
`TestDeletingAFolderOnADiskThatAnotherProgramHasFilledLeavesRoomToDeleteMore`. It has the same files, on a disk that gives a removed file's room back, and that is left no room at all, where the old one had 4 MiB.

Something other than Varve may fill a disk, an older format may have, or a replica may be moved to a node that has no room to delete its files. And files of an older format are not in the sum: a namespace only counts as 512 bytes a file at least. Deleting one still takes from the sum, down to 0, so what was not counted for it is then missing for newer files.
Then deleting can still use up the reserve. `TestDeletingAFolderOnAFullDiskLeavesRoomToDeleteMore` takes the room from outside, and is expected to fail.
Two ways were weighed and not built. A last share of the reserve, from which deletions of files are kept too, would refuse some that fit, which is promised not to happen.
To let `ns rm` through on a disk with no room at all, followers would have to take every entry before it too, and apply them with nowhere to write.
To refuse only large deletions would pass that test and mend nothing, since the same files fill the disk when they are deleted 500 at a time. To refuse the small ones too would take away the usual cure, the deletion of a few large files.

**Compactions** of other rows are not reckoned with. For a moment one took 34 of 60 MiB that were kept. With a reserve of a few MiB, one that does not fit makes the node `full` by itself.

**A reserve that is allocated in advance** was weighed, and not built. If it is given up as soon as room is short, whatever is filling the disk takes it too. If it is given up only at the first `ENOSPC`, it must be kept beside the room for deleting and not within it,
or a cluster that has filled itself would have deletions refused for a moment. Kept so, it would mend a disk that something has filled once, and would help [a voter that cannot save its starts](bug-no-room-for-starts.md) and
[two that elect and cannot read](bug-full-voters-elect-and-cannot-read.md). The three expected failures could not show that: their disks are mocks that give nothing back when a file is removed.
