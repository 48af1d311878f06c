# A mirror of an older cluster forgot which branches had ended

Found by: the author (a model) of [the fix at level 2](bug-mirror-forgets-that-a-branch-has-ended.md).

**How it showed.** A repeated `branch rm` with no ID took another job's branch of that name in the mirror.

**Cause.** A cluster below level 2 does not list its ended branches.

**Fix.** In a mirror of such a cluster, or of an unfinished mirror, every name rests for a day. So it does in one that de1d3e55's command has finished.
That is one more ended branch, named `*`, so it needs no new field, and reaches the mirror's own mirrors.

**What else was weighed.** To ask the source about each open branch's name would miss those that are given later.

**Cost.** For that day a merge or removal needs the branch's ID, also of a name that was never used. The libraries send it for their own branches.

At first that held for the source's own open branches too, which broke the case `mirror-of-an-old-release-drops-a-branchs-rewrites`: a plain merge after a mirror was refused.
Those are now marked as they are brought, and end by their names. So a repeat can still meet one that the source began under a used name, which has no test. No tester has had this change.

**Still open.** A mirror in a cluster that is itself below level 2, whose log cannot take that. To refuse it [was tried, and undone](bug-keyed-write-applies-again-in-a-mirror.md). `TestARepeatedRemovalMeetsNoLaterBranchInAMirrorBelowLevelTwo` expects it.

**Test.** `TestTheNameOfABranchThatEndedBelowLevelTwoRestsInItsMirror`, `TestEveryNameRestsInTheMirrorsOfASourceThatDoesNotTellItsEndedBranches`, `TestARemovalThatAnEarlierReleaseHasAnsweredMeetsNoLaterBranchInItsMirror`, and the rolling drill.
