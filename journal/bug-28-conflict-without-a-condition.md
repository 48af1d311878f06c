# Bug 28. A large change with no condition ends in conflict

**How it showed.** A copy, move, deletion or rollback too large for one entry failed if anybody committed to its source meanwhile.

**The cause.** It was staged as a transaction with a base, and so lost to the first committer.

**The fix** was made earlier, in `namespace/replan.go`: paths that others change are planned again ([entry 48](48-large-commits-in-busy-folders.md)). It covers rollback too.

**The test.** `TestALargeCommitWithNoConditionSucceedsAtOneMomentInABusyFolder`, which has a case for each. With stale paths made conflicts again, the copy, the move, the deletion and the rollback all fail.

**The cost.** Writers to the source may be held up while the large commit catches up.

**Attacked, and held.** For 40 s five callers sent large puts, moves, swaps of two folders, deletions, copies from a snapshot and rollbacks over the same three folders, beside three small writers.
None of 176 large commits or 5,012 small ones was a conflict.
