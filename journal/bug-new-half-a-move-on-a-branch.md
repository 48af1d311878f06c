# Bug. A large move on a branch stays half done

**How it showed.** A copy, move or rollback of a large folder is carried out in pieces. If one piece met a path that would be too long, or a lost file, the branch kept the earlier pieces,
and a merge could publish half of a move.

**The cause.** A transaction ends when its job fails. A branch does not, and nothing took the pieces back.

**The fix.** A branch's job is planned to its end before it writes anything. Nothing else is written to the branch meanwhile, so only a loss can come between the two passes. The second
takes such a file along, as if it had been lost a moment later, and the merge's check finds it.

**The test.** `TestALargeMoveOnABranchIsDoneWholeOrNotAtAll` and `TestALargeMoveOnABranchGoesOnIfAFileIsLostHalfWay`. Both failed without the fix.

**The cost.** Such a job reads its folder twice, and the branch is busy for that much longer (not measured). Entries apply differently, and a job has two new fields.

**The answer came too soon.** The request was still acknowledged when it was accepted. If the job then failed, a branch told its next write, and a transaction ended with all that it held.
Now the write waits in the log, as a large commit does (`waiters.go`): every attempt under its ID, and `Settle`, get `unknown` with `in_progress` until the job ends, and then its outcome. Clients knew that answer already.
A transaction's job has the trial too, and a move claims its folder only once it is done, so a refused one leaves no trace.
`TestALargeMoveInATransactionIsAnsweredByWhatBecameOfIt` failed without this, and `waiters_test.go` has lost files, aborts, restarts and old IDs.

**What that cost.** The caller waits for the job, and a transaction's reads its folder twice (not measured). `Commit.awaited` and `Job.waiter` are new. An entry without the first applies as it did.

**The Go client gave up too soon.** With leaders being killed, a large `mv -r` ended as `unknown` 15 s after it began, although it had heard meanwhile that the job was under way. That first word did not renew its retry budget, as later ones do.
Now it does, for large commits too. `TestTheFirstWordOfWorkInProgressRenewsTheRetryBudget` failed without that.
