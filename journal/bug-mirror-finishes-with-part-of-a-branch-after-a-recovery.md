# Bug. A recovered mirror was finished with part of a branch

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** An unfinished mirror went on from its backup while a branch of 5,000 files was coming. The command exited 0, and the branch lacked thousands.

**Cause.** A recovery keeps branches and their IDs, and the finish checked only those.

**Fix.** The command begins a transaction in the mirror, its *witness*, before it brings snapshots and branches and compares everything. A recovery ends all transactions, and the log refuses a finish whose witness has ended. The command then catches up and brings all again. Below level 2 it looks at the witness itself, and compares once more if a recovery came during the finish. At level 2 each branch is also read back and compared.

**Other ways, and wrong guesses.** To wait for the backup before comparing would not cover a forced recovery from an older one. To count recoveries in the finish would miss a second one from the same backup. Neither was built.

**Cost.** One field of the finish. Each branch is read once more on both sides, and each snapshot is compared twice.

**Test.** `TestAMirrorThatLosesItsWitnessBringsItsBranchesAgain` ends the witness as a recovery does. The tester's script, with a real recovery, passed too.
