# Bug. A branch of an earlier release lost its rewrites

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** A merge that was a conflict at the source succeeded in the mirror, with one file of each side.

**Cause.** The branch's paths came from a diff, which leaves out a file that was written again with the same bytes.

**Fix.** They also come from its listing, where its own files have version 0.

**Cost.** A listing of the whole branch, for such sources.

**Test.** `TestABranchOfAnEarlierReleaseKeepsItsRewritesInAMirror`.
