# Bug new. A replica said that it had stopped for good before that was on its disk

**How it showed.** `TestOutvotedReplicaStopsForGood` failed [in a crowd](bug-new-crowded-consensus.md). A node that stopped just then ran the replica again, with the rows that a majority had outvoted.

**Cause.** The reason was published before the log had synced the verdict.

**Fix.** The replica still stops at once, but says "for good", and why, only after the sync.
A stop within that sync still loses the verdict until the next comparison, as one just before the verdict does.

**Test.** `TestAReplicaThatSaysItHasStoppedForGoodStaysSoAfterACrash`.

**Cost.** While the log cannot sync, callers hear only that the replica "cannot be believed". The node's own log has the reason at once.
