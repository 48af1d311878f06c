# Bug. A read error that passed counted as a lost disk

**How it showed.** C is away while A and B commit. B goes back to an image, unseen, and A starts while some reads of its disk fail. B and C went on without those commits, though A's files were whole
and only one disk had gone back (P94).

**Cause.** A replica that says it has no log is done without, like an emptied disk. Two paths said so too soon.

- A node that [starts without its log](bug-14-bad-sector.md) gave it up after 6 to 14 s, which is less than the reset of a controller.
- A replica whose own start met one read error in the tables, on a host that had opened, counted as damaged at once.

**Fix.** The first now waits two minutes, as the scrub does, before it gives anything up or asks to set it aside. The second answers with the end of its log, as a replica on a failed disk does,
until the scrub finds that the error lasts. An error that outlasts that is a lost disk, and beside an unseen rollback it is [that limit](bug-new-emptied-beside-rolled-back.md).

**What remains** (`long-read-error`) needs less than that limit does: one disk goes back, and the other only fails for a while. Until the error passes it is a bad sector to all who look, so to wait longer only moves the line,
and to wait for good would have a cluster that restarts with one bad sector need an operator.
That is the loss of a single replica, despite which the brief's first promise has every version readable (P2, P39). B and C hear and hold the same in both histories, so no rule waits in only one, and the one that loses commits has two replicas of three out at once.
What can still be read of A's disk might show that it was ahead, which would save some cases. It cannot save the one in which nothing reads. `TestAReadErrorThatOutlastsThePatienceBesideAnUnseenRollbackLosesCommits` shows the loss as an expected failure.

**Tests.** `TestAReadErrorThatPassesBesideAnUnseenRollbackLosesNoCommit` and `TestOneFailedReadAtAReplicasStartBesideAnUnseenRollbackLosesNoCommit` lose the commits without it.
`TestLogsThatCannotBeReadOnSeveralNodesAtOnceServeWhenTheErrorPasses` held before.

**Cost.** If another voter restarts beside a real bad sector, their group waits two minutes. In the second case it waits only if that replica alone has the newest entry, but then until its node restarts
and reads, or the next scrub has met the sector.
