# Bug. The test of idle groups counted an election that was due

**How it showed.** `TestIdleGroupsSendNothingAndWakeWithoutAnElection` failed once in `make test` at cea156e, with "1 needless elections". It did not fail so again in over 300 runs.

**Cause.** Inferred, not reproduced. The test needs every node to answer within an election's time-out, 1 s, but shared its process with tests that keep all cores busy.
With 28 copies of the package running at once, a node's loop was held up for as much as 1.4 s beside those tests, and for over 1 s in 3 of the 28. Run before them, it was held up for 84 ms at most.

**Fix.** The test has the process to itself. Its tick, groups, steps and assertions are the same.

**Cost.** The package's tests take about 5 s longer.

**Seen on the way.** In those 28 copies, which is far more crowded than `make test`, five tests that go by real time failed:
`TestALeaderWithMuchToApplyHandsOverToTheOneOtherReplicaThatIsUp` four times, and once each `TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied`, `TestFollowersThatApplySlowlyAreNotLeftEverFurtherBehind`,
`TestGroupThatLosesOnlyItsLeaderDuringAPromotionElectsAnother` and `TestOutvotedReplicaStopsForGood`. Each waited in vain, or missed a bound on time. [Their causes](bug-new-crowded-consensus.md) were found later.
