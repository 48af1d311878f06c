# Two rotten folders of a store stopped a start

Found by an independent tester (a model) of the fix for [one such folder](bug-rotten-folder-stops-a-start.md).

**How it showed.** With the inodes of both `store/segments` and `store/index` rotten, the node exited at every start.

**Cause.** A store accepts a loss only if its volume is mounted, which it judged by finding a file in one of those two.

**Fix.** A rotten inode shows a mounted volume too.

**Test.** `TestANodeStartsThoughTheFoldersOfItsStoresSegmentsAndIndexHaveBothRotted`.
