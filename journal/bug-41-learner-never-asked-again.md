# Bug 41. A group waited for ever for a voter that had left

**How it showed.** In simulation seed 101854 a replica slept through a move. It waited for the voter that had left, and `node rm` of another changed nothing.

**Cause.** It had asked the newcomer once, as a learner, and never again. So it never learned the new members.

**Fix.** It was made with [journal 42](42-every-start-is-a-recovery.md): a replica also asks the voters that the map names (`listedSince` in `consensus/roster.go`), asks them again in each round, and does not wait for one that the map shows to have left.

**Tests.** `TestReplicaInRecoveryAsksAgainALearnerThatHasSinceBecomeAVoter` is the case that first showed it, and `TestReplicaThatMissedAMoveAsksTheNewcomerThatTheDirectoryNames` came with the fix.
Without `listedSince` neither group gets a leader.

**Cost.** None, but it opened one more way to [bug 40](bug-40-leader-lost-during-a-change.md), since the map names a learner before its promotion is in any log.
