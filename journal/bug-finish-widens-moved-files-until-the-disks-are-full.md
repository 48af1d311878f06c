# Finishing the upgrade widened moved files until the disks were full

Found by an independent tester (a model) of a fix for [`old-blocks-second-protection`](bug-old-blocks-second-protection.md), which caused it. No release has had it.

**How it showed.** Five machines were 60% full. Their namespace's copies had once been raised, and its large files had been moved. The finish re-coded those from 3+1 to 2+2, and puts to another namespace were `full`.

**Cause.** A move names a block twice, which the mend took for a sign of a second protection. And a stripe that gains parity on few machines gets narrower, so it grew by half.

**Fix.** That mend never takes more room: it only turns copies into a stripe that is no larger.

**Cost.** Stripes that were put as copies too are not mended.

**Test.** The cases "a stripe beside more copies" and "a stripe that takes more room" of `TestTheUpgradeMendsABlockWhoseSecondProtectionWasRaisedBefore`.
