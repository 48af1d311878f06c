# Bug. Admitted limits that break a promise

They were found by holding each line of [the limits](../docs/limits.md) against [the promises](../lab/promise-check/promise-list.md). What is open of each has a test that is expected to fail.

**restarted-in-an-outage (P37).** A replica that restarts while its group has no majority serves no snapshot until the majority is back. A restart cannot be told from a disk that has gone back,
and such a disk may have a snapshot whose removal was acknowledged. To serve it would break P11 and P28, so the right answer wins. `TestAReplicaThatRestartsInAnOutageGivesNoWrongAnswerOfASnapshot` in `internal/node`.

**presigned-by-the-clock (P52, P72)** is [fixed for one wrong clock](bug-new-clock-behind.md), and **one-key-takes-all (P81)** [for all but a lone job](bug-new-shares-of-keys.md).

## A second pass

Only copy-from-a-fallback is fixed.

**name-in-doubt (P37).** While its group and the root both lack a majority, a namespace that never had a snapshot refuses a numbered read that gives no ID. Its last replica hears just what one does that is cut off while
the name is given again, and that one must refuse ([bug 20](bug-20-reused-name.md)). So any fix brings that wrong answer back. `TestTheLastReplicaOfAClusterSaysHowToReadItsNumberedVersions` in `internal/node`.
Closed since: see [102](102-freed-names-rest.md).

**long-questions (P35, P98).** A question to the stores waits up to 5 minutes for one that is alive, since [16 s failed large commits on busy disks](bug-new-read-backs-on-busy-disks.md). It waits only if no other store can answer for the pack.
A write to a branch is silent through its last question, and a rollback that has been [overtaken](bug-new-overtaken-rollback.md) keeps its folder's writers waiting. Other folders go on, and all end rightly.
To let the writers go would put back files unread, or starve the rollback. `long_questions_test.go` in `internal/gateway`.
With a request ID, that test's put is told `overloaded` and in progress every 5.2 s. So only a writer without one, as at the S3 door, waits in silence, and it could only be failed.
Two ways to answer the branch's writer were thought through, and neither was built. If the question ends with the request and the next attempt asks anew, the write never ends on stores that take longer than a request lasts, and each attempt lengthens their queues.
If it goes on between attempts, as the reading before it does, it must serve only the write that began it (P104), whose ID changes after a minute, and its answer is too old 100 ms after it comes. That is left to try.

**copy-from-a-fallback (P21)** is [fixed](bug-new-copy-from-a-fallback.md).

**away-and-restarted (P36)** also holds for a lone voter that restarts while the other node of two is away, though that is no voter: the restart cannot be told from [an image](bug-07-old-lone-voter.md).
`TestALoneVoterThatRestartsWhileTheOtherNodeIsAwayGoesOnWhenThatReturns` in `internal/node`.
