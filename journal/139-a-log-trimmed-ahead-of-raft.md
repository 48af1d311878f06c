# 139. A log that was trimmed ahead of Raft

**The problem.** `TestPowerLossAtRandomPointsLosesNothingAndRepeatsNothing` once found no leader on a lone node. We suspected the tables' new redo log. 3,100 more runs passed; with fourteen processes on two cores, one in 500 failed.
Two replicas had stopped with Raft's "error scanning unapplied entries".

**The cause, as read from that state and the code.** The log was trimmed up to what the applier had applied. Raft hears of that only in a later turn of the loop, and when it campaigns it reads every entry that it takes for unapplied.
No data is lost, but the replica stops.

**The fix.** The log is trimmed only up to what Raft has heard of. To wait for the loop before each trim would also do, but would tie the reclaimer to a loop that may be starved.

**A damaged segment** cannot be retired by that rule, since to carry a damaged entry forward would fail the whole host. So the scrub goes by the applier's index, and waits until Raft has heard of it. Nothing else waits for a scrub.

**The tests** hold a follower's loop while its applier goes on, trim or scrub, and have the loop campaign before it hears of the batch. Without the fixes both fail with Raft's words above, the second in ten runs of ten.
