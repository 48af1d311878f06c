# Bug 32. A listing fails with "no leader"

**How it showed.** With long paths and one large file, `snapshot cite` and `sync` always failed, and blamed the group.

**The cause.** A page was bounded in files and in blocks, but not in bytes, and a reply of over 16 MiB cannot be sent between nodes.

**The fix.** A page that has 4 MiB takes no more files. The largest file adds 7.5. The other answers were counted and fit: the fullest is a page of 1,000 log entries with the longest messages, just under the limit.

**The test.** `TestEveryPageOfAListingFitsInAMessage`, whose page had 17.8 MB.

**The cost.** Up to three pages for one, where paths are very long.
