# Bug C1. After a crash a namespace gave no answer for a minute, with every node up

**How it showed.** `TestPromisesHoldWhileNodesFailUnderLoad` missed `carries-on` on slow hosts, when a leader was killed soon after another replica had restarted.
So did a restart after 75 s of commits that each walked a folder and ended in a conflict.

**Causes, and their fixes.**

1. The tables were flushed by bytes alone, so a start applied the log again for as long as that had first taken. They are now also flushed after every 2 s spent in applying.
2. A leader took entries however far behind it was, and their proposers gave up and sent them again. It now refuses them as `overloaded` while an entry that was committed 2.5 s ago has yet to be applied.
   A fresh read waits for 6.5 s. With the 2.5 s that it had before, a group that stayed at that limit answered no read for 35 s, in one of three runs that shared four cores.
3. A replica with a long backlog of short batches counted as sound, so it stood for election and kept the lead. The age of its backlog now counts as trouble, like a slow disk.
   Such a leader also counts towards its successor's majority, since it still takes entries: it can hand over with the third replica down. It does not hand over to one that has only just come back.
4. The Go client did not try again if one more refusal as slow as the last would pass its budget, and so gave up after 22 s of 30. It now uses all of it. Python's always did.

**Tests.** In `consensus`: `TestWorkThatWroteLittleIsNotAppliedAgainAfterACrash`, `TestALeaderThatLagsBeyondAnyAnswerTakesNoMoreEntries` and
`TestALeaderWithMuchToApplyHandsOverToTheOneOtherReplicaThatIsUp`, and `TestAFreshReadOutlastsABacklogAtWhichProposalsAreRefused`. In `client`: `TestSlowRefusalsAreTriedAgainUntilTheBudgetIsSpent`.

**Cost.** A busy node writes its tables back more often, in smaller files, and its five generations in memory then hold fewer rows. That was not measured.
Commits behind an entry that takes over 2.5 s to apply are refused and retried. A call that fails may end one attempt after its budget. No format changed.

**The fault itself, seen under stress.** Six runs of the test, three at a time on four cores, all passed, but in one a namespace gave no answer for 17 s of the 30 allowed. Its leader was paused 35 s after
another replica had restarted. That one still lagged, won the election, and kept the lead for 13 s before it handed over; the third then answered at once. The logs do not say why, and the code allows two reasons:

5. Every sick replica left the election to others for the same 2 s, so when both lagged the worse could win. Each now adds a third of its lag, up to 6 s. `TestOfTwoSickReplicasTheOneThatLagsLessStandsFirst`.
6. One long batch counted against a follower for 10 s after it had caught up. It now counts for as long again as it took. `TestALongApplyCountsAgainstAFollowerForOnlyAsLongAgain`.

If only the replica that lags can win, the election comes up to 6 s later, which it spends in applying.

**Followers fell behind without bound.** On a crowded machine the test missed `carries-on` twice in one run: a leader was killed, and for 45 and 37 s its successor said that the group was far behind its log.
Both times the two followers had been restarted under the load, and had not caught up since, while the leader had been answering at its usual rate.

7. A command commits once followers have logged it, so nothing slowed the writers to the pace at which those apply. Followers now report their lag with each heartbeat. While a majority's is over 5 s, the leader holds each command back
   for a tenth of the excess, and at most 0.5 s. It refuses none, and a follower that does not answer does not count. `TestFollowersThatApplySlowlyAreNotLeftEverFurtherBehind`, `TestALeaderHoldsBackOnlyFor…`.

That slows writers who wait for their answers, and the pieces of large commits. It does not slow a load that comes at a fixed rate, and a leader that dies seconds after both followers' restart still leaves them their backlog.
The cost is that wait, and one field in a heartbeat's response. The run itself was not reproduced: the test passed before the change too.

That went by the age of the backlog alone, which still let 40 s of work pile up. [It now goes by the work too](bug-new-work-piled-up.md).
