# `status` counted a voter that awaited a snapshot

Found by: an independent tester (a model) who ran 120cca21 as an operator would.

**How it showed.** A follower came back after the log had passed it. While it was sent its rows, `status` said `ok`, and that the group could lose one more replica.
Losing one stopped the namespace until the snapshot had arrived. `ok-to-stop` did refuse.

**Cause.** The margin was worked out twice. `status` counted the voters whose nodes were up, and `ok-to-stop` those that the leader finds to keep pace.

**Fix.** Both call `voterMargin`. A leader's report names its voters and those that keep pace, in fields that the message had, but only while one lags.
Such a group is `GROUP_DEGRADED`, and `GROUP_NO_MAJORITY` if it needs that voter. A voter in recovery acknowledges nothing, so it lags too. Without a leader the status still goes by the nodes.

**Feared, and not seen.** To keep pace is to have the commits of 50 ms ago, so health might flicker under load. At 8,000 offered commits a second, with 14 nodes and the load on four cores,
200 of 200 answers were `ok`. A follower whose syncs are slower than that does show as lagging while its group is busy. A looser measure would have loosened `ok-to-stop` too, and was not built.

**Seen after all.** In the simulation's seed 7056 one node's syncs took 86 ms from the start. With no fault, its busy groups were `GROUP_DEGRADED` for all of 90 s.
`ok-to-stop` refuses their other voters for the same reason, and did in 120cca21 too. So the looser measure was right for both. The leader already timed each follower's laps, for learners:
how long it takes to get what was committed when the lap began. A voter now counts if that is within an election's time (`Status.InStep`), since losing another then stops the group for no longer than losing its leader does.
A follower that has been away must run a new lap first. Hand-overs and changes of members keep the strict measure.

Reading found a second flicker. A new leader counts only itself until its first tick, and the report's guard had expected an empty list. So for that moment `status` could say `GROUP_NO_MAJORITY`.
A leader now reports laggards only once all who answer are in step, or it has led for an election's time (`Status.JustElected`). `ok-to-stop` still refuses meanwhile.

**Tests.** `TestAVoterThatLagsIsInNoMargin`, `TestAVoterWithASomewhatSlowDiskCountsInTheMargin`, `TestANewLeaderSaysThatItHasYetToFindItsFollowersInStep` and
`TestALeaderReportsVotersOutOfStepOnlyOnceTheyHaveHadTime`.
