# Bug. A replica could forget that its rows were in doubt

**How it showed.** `TestWithNoMajorityNothingStopsAndNothingIsCopied` failed once on a crowded machine: a replica that had been disputed was not so after a restart, and could have been copied.

**Cause.** The code allowed it in two ways, and the run does not say which it met. The doubt was shown before its row was written, so a stop could flush the tables in between.
And comparisons can overlap, so a late agreement on an earlier checkpoint ended a dispute about a later one.

**Fix.** The row is written first. A verdict on an earlier checkpoint than the last one judged is ignored.

**Test.** `TestALateAgreementOnAnEarlierCheckpointEndsNoDispute` in `internal/metadata/consensus`. `TestADisputesRowIsWrittenBeforeAnyoneKnowsOfIt` has the order. It races a reader against the change, so it can miss the old order, but cannot fail on the new.

**Cost.** None, and no format changes.

**A crash could still do it.** `status` showed the dispute before the tables were flushed, and a loss of power then brought the replica back in no doubt. It now shows only once the flush has ended.
The replica refuses to be copied, and marks its answers, from the first moment as before. A crash in between is then like one just before the comparison, and the next checkpoint finds the difference again.
`TestADisputeThatWasShownOutlivesACrash` failed without that. The cost is that a replica whose disk is full shows no dispute until it has room; the others show it.
