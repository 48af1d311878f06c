# Bug 33. A delayed large put is told not_found

**How it showed.** A put of thousands of files, whose last message was delayed for a lease's life, was told that a transaction of which it knew nothing had expired, and was not repeated.

**The cause.** The spill's `not_found` was passed on to its sender.

**The fix** was made earlier, in `commitTransaction`: a spill that has gone is `unavailable`, which clients repeat.

**The test.** `TestALargeCommitWhosePiecesHaveExpiredIsUnavailable`, which gets `not_found` without those lines.

**The cost.** None.
