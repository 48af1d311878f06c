# Bug. A replica could forget that its rows were in doubt

**How it showed.** `TestWithNoMajorityNothingStopsAndNothingIsCopied` failed once on a crowded machine: a replica that had been disputed was not so after a restart, and could have been copied.

**Cause.** The code allowed it in two ways, and the run does not say which it met. The doubt was shown before its row was written, so a stop could flush the tables in between.
And comparisons can overlap, so a late agreement on an earlier checkpoint ended a dispute about a later one.

**Fix.** The row is written first. A verdict on an earlier checkpoint than the last one judged is ignored.

**Test.** `TestALateAgreementOnAnEarlierCheckpointEndsNoDispute` in `internal/metadata/consensus`. The order of the row and the doubt has no test but the one that failed.

**Cost.** None, and no format changes.
