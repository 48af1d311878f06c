# A mirror of an older cluster forgot which branches had ended

Found by: the author (a model) of [the fix at level 2](bug-mirror-forgets-that-a-branch-has-ended.md).

**How it showed.** A repeated `branch rm` with no ID took another job's branch of that name in the mirror.

**Cause.** A cluster below level 2 does not list its ended branches.

**Fix.** In a mirror of such a cluster, or of an unfinished mirror, every name rests for a day. So it does in one that de1d3e55's command has finished.
That is one more ended branch, named `*`, so it needs no new field, and reaches the mirror's own mirrors.

**What else was weighed.** To ask the source about each open branch's name would miss those that are given later.

**Cost.** For that day a merge or removal needs the branch's ID, also of a name that was never used. The libraries send it for their own branches.

At first that held for the source's own open branches too, which broke the case `mirror-of-an-old-release-drops-a-branchs-rewrites`: a plain merge after a mirror was refused.
Those are marked as they are brought, and are merged by their names. A removal cannot be undone, and needs the ID for that day.
A tester (a model) showed that a mirror's own mirror marked its branches too, though its source held them to their IDs. Only a mirror whose own source cannot tell now marks any.

**Still open.** A repeated merge can meet a branch that such a source began under a used name. The source tells that only to a writer, in its refusal, and to demand the ID of every branch is what broke the case above.
`TestARepeatMeetsNoLaterBranchThatCameFromTheLastRelease` expects it. So can a removal or a merge in a mirror in a cluster that is itself below level 2, whose log cannot take that. To refuse it [was tried, and undone](bug-keyed-write-applies-again-in-a-mirror.md). `TestARepeatedRemovalMeetsNoLaterBranchInAMirrorBelowLevelTwo` expects it.

**Test.** `TestTheNameOfABranchThatEndedBelowLevelTwoRestsInItsMirror`, `TestEveryNameRestsInTheMirrorsOfASourceThatDoesNotTellItsEndedBranches`, `TestARemovalThatAnEarlierReleaseHasAnsweredMeetsNoLaterBranchInItsMirror`, `TestABranchThatNeedsItsIDInAMirrorNeedsItInTheNext`, and the rolling drill.

## Closed, after 120cca21

Both open parts took a cluster below level 2, which `mirror create` [now refuses](bug-keyed-write-applies-again-in-a-mirror.md#closed-after-120cca21) on either side.
The rest of every name for a day stays, for a source that is an unfinished mirror, and for what 120cca21's command brings from older ones.
`TestMirrorsGoFromAndIntoTheLastReleaseByEitherCommand` repeats a removal and a merge of a name that the source has given again.
