# Bug 43. With syncs of 1.7 s no write succeeded

**How it showed.** Two of three disks took 1.7 s for a sync. The group had a leader and committed, but every write failed, and the error blamed a missing leader.

**Cause.** A gateway gave a proposal up after 1.5 s and sent it again, and the copy took as long. The leader itself gave up after 2.5 s, which is less than two such syncs.

**Fix.** A proposal now stays out while the other replicas are asked, as a query does, and the search goes on for up to 10 s while a live replica has it. A leader keeps a command that is in its log for 6.5 s,
unless it loses the lead. If time runs out all the same, the error says that a replica is slow.

**Tests.** In `meta`: `TestCommandsAreAnsweredWhileSyncsAreSlowerThanAnAttempt` and `TestACommandThatIsTooSlowEndsAndDoesNotBlameTheLeader`.

**Cost.** A write to a group whose leader lives and cannot commit ends after 10 s, not 4. No format changed.

**Still open.** A query that needs over 10 s always fails, with an error that says so. No fix was tried: every call is to end in bounded time, so its answer would have to outlive the call.
`TestAQueryThatNeedsLongerThanASearchLastsIsAnsweredAtLast` is expected to fail.
