# slow-notaries-leave-commits-unknown

**Found by** an independent tester (a model) of the core, with [slow reads](bug-slow-syncs-stop-fresh-reads-and-puts.md).

**How it showed.** On eight machines whose stores took 4 s to sync, commits were applied, but their callers gave up after 10 s (P122).

**Cause.** A commit waited for its replica's last note, then for the last call to each notary, and then for a sync that was under way and two of its own.

**Fix.** A note or call that has been out for a quarter of a second no longer holds up the next. A notary of level 2 whose write took over a second answers after that one, and writes its second file at once afterwards.
A commit so waits for two of the notaries' syncs. Neither half is enough alone: the test fails with each taken away. The two thresholds cover slow disks, and replace nothing.

`model/notary.pml` already let the notes of two entries overlap. A notary that stops before its second write, and whose first file is then harmed, has gone back by one note. That is one of the two faulty disks.

**Slow voters too.** Their two syncs come first, and the four fitted into 10 s only up to about 2.3 s each. So the leader now adds the time that the logs took to what it allows the notaries,
and a gateway waits up to 20 s for a command that a live replica still has. An entry that lacks a majority, or only notaries, is given up after 10.5 s as before.
On ten real processes whose every sync took 4 s, twelve deletions all succeeded, in 11 to 15 s. Uploads wait for the stores as well, and [some are refused](bug-slow-disks-refuse-puts.md).
To note an entry while it is being synced would name one that no majority may ever hold. To overlap the syncs of one file would change what a torn write proves, in the log and in the notes. Neither was built.

**Tests.** `TestCommandsAreAnsweredWhileTheNotariesSyncsTakeOverFourSeconds`, `TestNoOverlappingNoteCountsBeforeItsNotariesHaveIt` and `TestANotaryAnswersAfterOneWriteOnlyIfThatWasSlowAndItsDiskIsOfLevel2`.
`TestCommandsAreAnsweredWhileTheVotersSyncsAreSlowToo` has syncs of up to 4.9 s, and `TestACommandIsWaitedForAsLongAsItsLeaderIsAtWorkOnIt` covers the gateway's wait.

**Cost.** While notes are quick, a few comparisons for each commit, which were not measured. A slow or paused notary gets up to four calls a second from each node that has notes for it.
