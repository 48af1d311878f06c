# Bug C4. A test corrupted a copy that its store was moving

**How it showed.** `TestCorruptCopiesOfASmallFileNeverReachAClient` failed with "no such file", or with "want damaged, got nil".

**Cause.** The test. A store that has been quiet for 2 s rewrites its first segment, which is mostly zeros, and removes it. The test met a file that was gone, or flipped a bit after the sound copy had been read.

**Fix.** It waits until the store has one packed segment, and flips every copy in that. Its assertions are the same.
The other tests that change a store's files by hand touch only large shards. Each of those has a file of its own, which is never moved.

**Cost.** The test takes about 2 s longer.
