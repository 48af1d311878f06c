# slow-notaries-leave-commits-unknown

**Found by** an independent tester (a model) of the core, with [slow reads](bug-slow-syncs-stop-fresh-reads-and-puts.md). It is mended in part.

**How it showed.** On eight machines whose stores took 4 s to sync, commits were applied, but their callers gave up after 10 s (P122).

**Cause.** A commit waited for its replica's last note, then for the last call to each notary, and then for a sync that was under way and two of its own.

**Fix.** A note or call that has been out for a quarter of a second no longer holds up the next. A notary of level 2 whose write took over a second answers after that one, and writes its second file at once afterwards.
A commit so waits for two of the notaries' syncs. Neither half is enough alone: the test fails with each taken away. The two thresholds cover slow disks, and replace nothing.

`model/notary.pml` already let the notes of two entries overlap. A notary that stops before its second write, and whose first file is then harmed, has gone back by one note. That is one of the two faulty disks.

**What is left.** If the voters' disks are as slow, their two syncs come first, and the four fit into 10 s only up to about 2.3 s each.
To note an entry while it is being synced would name one that no majority may ever hold. To wait for 20 s would outlast the time that clients give a gateway. Neither was built.

**Tests.** `TestCommandsAreAnsweredWhileTheNotariesSyncsTakeOverFourSeconds`, `TestNoOverlappingNoteCountsBeforeItsNotariesHaveIt` and `TestANotaryAnswersAfterOneWriteOnlyIfThatWasSlowAndItsDiskIsOfLevel2`.
`TestCommandsAreAnsweredWhileTheVotersSyncsAreSlowToo` passes at 2.2 s, and is expected to fail at 4 s.

**Cost.** While notes are quick, a few comparisons for each commit, which were not measured. A slow or paused notary gets up to four calls a second from each node that has notes for it.
