# Bug. A branch that was merged during a mirror was nowhere in it

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** The command exited 0, and the mirror had neither the branch nor its merge.

**Cause.** The head was fixed before the branches came. One that had ended was passed over.

**Fix.** The branches that were open at the start are owed. If one does not come, the command catches up again, lists the branches anew, and keeps those that it has and that are still open.

**Other ways, and wrong guesses.** To catch up whenever any branch ends could go on for ever. The owed ones only become fewer, so they use up no tries either.

**Cost.** One more round of versions for each such end.

**Test.** `TestABranchThatIsMergedWhileItIsBroughtComesAsItsMerge`.
