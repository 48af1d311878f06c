# Bug. A large move on a branch stays half done

**How it showed.** A copy, move or rollback of a large folder is carried out in pieces. If one piece met a path that would be too long, or a lost file, the branch kept the earlier pieces,
and a merge could publish half of a move.

**The cause.** A transaction ends when its job fails. A branch does not, and nothing took the pieces back.

**The fix.** A branch's job is planned to its end before it writes anything. Nothing else is written to the branch meanwhile, so only a loss can come between the two passes. The second
takes such a file along, as if it had been lost a moment later, and the merge's check finds it.

**The test.** `TestALargeMoveOnABranchIsDoneWholeOrNotAtAll` and `TestALargeMoveOnABranchGoesOnIfAFileIsLostHalfWay`. Both failed without the fix.

**The cost.** Such a job reads its folder twice, and the branch is busy for that much longer (not measured). Entries apply differently, and a job has two new fields.

**What is left.** The request is still answered when it is accepted, before the trial. If that fails, it is the branch's next write or merge that is told, once. To answer later needs a write that waits
in the log as a large commit does, which was not attempted. The first test marks this as the known bug `large-change-accepted`.
