# A snapshot rested on one keeper, and a recovery did not know

Found by: a reader (a model) of the limits.

**How it showed.** It was not seen in a run. If the majority is lost, and that keeper comes back on an old image, an unforced recovery loses the snapshot.

**Cause.** One keeper's word showed a snapshot, and nothing recorded that it had been only one.

**Fix.** For a snapshot or its removal, a leader waits for two keepers, and has the next candidate stand in for one that fails. From level 2, if only one of several works, the root first records how far that one has come (`reached_alone`). A recovery that finds less needs `--force`.
Where there is only one candidate, it says whether it has caught up with a leader since its own start (`may_be_old`). If not, a recovery needs `--force` too. Both cover a keeper on an old image, and replace nothing.

A cluster of three has no keeper. It loses its root with the namespace's majority, and `root recover` there always needs `--force`, for those very nodes. So no snapshot goes without an operator's `--force`.
No design keeps it there: the survivor of a cut is the same whether or not the other two made a snapshot, unless one node's absence stops all snapshots.

**Other ways, and wrong guesses.** To insist on two would deny snapshots to a cluster of four, and to one of five with a node away. To record only that there was one keeper was built first, and refused a recovery whose keeper had everything. To doubt every keeper that has restarted would need `--force` after each power cut.

**Cost.** While a keeper is away, a snapshot waits until a stand-in has the namespace's rows. With one candidate left it also needs the root. Not measured.

**Test.** `TestASnapshotIsShownOnlyOnceTwoKeepersHaveIt`, `TestAKeeperThatHasRestartedMayBeOldUntilItHasCaughtUpWithALeader`, `TestARecoveryNeedsForceIfTheOnlyKeeperMayBeOnAnOldDisk`.
