# A branch's changes had three counts

Found by: an independent tester (a model).

**How it showed.** After a file was added and deleted, and another copied onto itself, `branch ls` said 3,007, `diff` had 3,005 lines, and the merge's log said 3,006.

**Cause.** `branch ls` gave the number of intents. The deletion of a path that the base lacks stays an intent, since it must conflict with another commit's file there, but a merge changes nothing by it.

**Fix.** From level 3 on such an intent is marked, and the branch counts its marks. So `branch ls` gives the number that the log will. That took two stored fields. To count at each listing would read every intent of up to 1,000 branches.
Intents from before the upgrade have no mark, and are counted as they were.

**Why the diff may still be shorter.** A file that is written again with equal contents is a change: it has a new version, conditions on the old one fail, and it conflicts. A diff shows only what differs, and leaves out folder markers and times too.
Two ways to make all three equal were weighed, and neither built. To leave equal writes out of the log's count would give a mirror, which counts what it is sent, another log than its source.
To make a copy onto itself do nothing would take a conflict away, in silence, from a job that relies on it.

**Why only branches.** A resumed upload takes a transaction with no changes for an untouched one, so a transaction's count stays that of the paths that it has written to.

**Test.** `TestABranchCountsTheChangesThatItsMergeLogs`, and the model in `TestRandomHistories`.
