# Bug. A refused removal said that the branch was merged

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** `branch rm` in an unfinished mirror exited 0.

**Cause.** The command took every `conflict` for news of a merge.

**Fix.** It takes only the one that says so.

**Cost.** None.

**Test.** `TestABranchOfAnUnfinishedMirrorIsNotSaidToBeMerged`.
