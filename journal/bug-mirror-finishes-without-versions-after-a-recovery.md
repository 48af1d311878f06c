# Bug. A recovered mirror was finished without its last versions

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** The command exited 0 at the backup's version, and said that the source was still being written.

**Cause.** The finish took whatever head the mirror had, and a retry never caught up again.

**Fix.** The head must be the one that was reached, as seen under [the witness](bug-mirror-finishes-with-part-of-a-branch-after-a-recovery.md). Every new attempt catches up first.

**Cost.** None.

**Test.** `TestAMirrorThatLosesItsWitnessBringsItsBranchesAgain` ends the witness as a recovery does. The tester's script, with a real recovery, passed too.
