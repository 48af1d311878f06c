# Errors and labels told a limited key of what lies beyond its limit

Found by: an independent reader of [430](430-limited-keys.md), who held each text of the namespace and each newer field against a folder's key. No file's bytes showed.

| who | was told |
| --- | --- |
| a folder's key that names another folder's snapshot | that folder's name, in a listing, a diff and two errors |
| a folder's writer in another's transaction or branch | the path for which a large change had failed |
| a folder's writer who is refused as `overloaded` | how many bytes the namespace has staged |
| a share's holder, and every reader of a publication | the snapshot's labels, which its page does not show, and which may name an input under embargo |

**Cause.** Errors were screened only by their lists of paths, and only for writes. The listing of snapshots passed each record on whole, and labels and folders' snapshots came later.

**Fix.** That listing is built anew, as the others are. `Caller.Screen` takes the failures of reads too, on both doors. It knows three texts by their words, since a replica of level 2 must go on giving
the same. A field in the error would be sturdier, and is for the next level.

**Conflicts.** A diff told a folder's key whether the whole branch has over 10,000 conflicts, and others' could crowd its own out of the list. The gateway now leaves out other folders' before it
counts (`TestOtherFoldersConflictsNeitherShowToAFoldersKeyNorCrowdOutItsOwn`). It still goes through the whole branch, and says "more" if that takes over 5 s.

**Names.** A folder's key could try a name, and learn that another folder's snapshot has it, or had. Each method words its answer to an unused name differently,
so `Caller.CheckRef` now answers both before the method runs. That costs such a key one query for each name at each gateway. The test is
`TestAFoldersKeyCannotTellAnotherFoldersSnapshotFromAnUnusedName`.

It replaces a test that also wanted the names of branches and whole snapshots hidden. That cannot hold beside the grant, which opens the folder in each of those: the
key would have to be told that a snapshot is absent, or be given files for a name that is. To grant each name by itself would keep a folder's writer out of the branches
that a protected namespace makes it use. So those names are within the limit, and the manual says so.

**Test.** `TestNoErrorOrLabelTellsALimitedKeyOfAnotherFolder`. The second and third rows were found by reading, and `TestAFoldersWriterIsNotToldWhatStoppedOthers` gives their texts to the screen.
A large change is tried before it is carried out, so it ends its transaction only in a race, which no run has shown.

**Cost.** None for a request that succeeds.
