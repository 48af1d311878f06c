# Bug. A recovered mirror was finished without its snapshots

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** The command printed "snapshots: 1" of a mirror that had none, and the cited name could be given again.

**Cause.** An import of snapshots did not wait for the backup, and the finish did not look at them.

**Fix.** From level 2 on that import waits, as any snapshot does. The finish needs [its witness](bug-mirror-finishes-with-part-of-a-branch-after-a-recovery.md).

**Cost.** A wait for the backup for each 100 snapshots.

**Test.** `TestAMirrorThatLosesItsWitnessBringsItsBranchesAgain` ends the witness as a recovery does. The tester's script, with a real recovery, passed too.
