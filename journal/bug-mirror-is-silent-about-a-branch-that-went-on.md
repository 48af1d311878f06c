# Bug. A mirror did not say that a branch had gone on

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** Files were put on a branch that had come already. The command exited 0 with no note.

**Cause.** The report compared only heads, and the numbers of snapshots and branches.

**Fix.** The last comparison reads every branch again. One that differs is brought once more, and if it differs again, the note names it.

**Cost.** A reading of each branch on both sides.

**Test.** `TestABranchThatWasWrittenAfterItHadComeIsBroughtAgain` and `TestABranchThatIsWrittenAllTheTimeComesAsItWasAtOneMoment`.
