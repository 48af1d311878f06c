# Bug. The checker took a whole group for one of two voters

**How it showed.** Simulation seed 802008: `needs-majority`, for answers given while only n1 was dead. The cluster was right: its log has n2 promoted before the kill, so n2 and n3 were a majority.

**Cause.** The checker takes a group to have stood still between two looks that agree. Both showed n1 and n3, six seconds apart, each while a lost disk of n2 was being replaced.
Two surveys between them had found all three.

**Fix.** A survey that finds the cluster whole counts as a look. It asks the same call. The outage is then judged against the three voters, and a group that stays at two is judged as before.
A group that changes and changes back with no look of either kind between would still be misjudged.

**Test.** "an answer from a group that was whole between two looks" in `TestWhatAnyFaultMayCauseIsNoBreachOfAnUntoldRun` fails without the fix.
Two new cases of `TestEveryDoctoredRecordOfAnUntoldRunIsCaught` show that a real loss of the majority is still caught, with such surveys and without. The seed is the same run, and passes.

**Cost.** None. No limit, timing, workload or seed changed.
