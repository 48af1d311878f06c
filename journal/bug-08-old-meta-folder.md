# Bug 08. Only the `meta` folder went back, and nobody noticed

**How it showed.** A lone voter's `meta` folder was put back from an image. Fresh reads missed an acknowledged commit, its version was given again, and its shards were erased.

**Cause.** The node's counter lies beside that folder, and stayed new. So does `meta.end`, which says how far the log must reach, but it was written only at a start and a clean stop.

**Fix.** `meta.end` is written once a second while the log grows. A log that ends before it is damaged, and is set aside: a group with other voters rebuilds the replica, and
a lone voter's gives no answer, so nothing is erased on its word.
At first it lagged for every replica, so an image from the last second before a crash was not seen. Other voters make up for that, and a lone voter has none. So it now writes the file before each commit.

The second half of the report, a group that had grown since the image, was fixed already: a replica asks the voters that the map names (journal 42). A lone voter now waits for its watchers too (bug 07).

**Tests.** `TestALoneVoterWhoseMetaFolderHasGoneBackGivesNoAnswer` and `TestALoneVoterWhoseMetaFolderLacksOnlyItsLastCommitGivesNoAnswer`, which got the old head without the fix, and `TestALoneVoterWhoseMetaFolderIsFromBeforeItsGroupGrewDoesNotLeadAlone`.

**Cost.** A node that writes syncs one more small file each second, off the path of any commit. A group with one voter, as in a cluster of one or two nodes, waits for two syncs a commit where it waited for one. A replica whose `meta` alone went back is rebuilt, where it used to catch up.
