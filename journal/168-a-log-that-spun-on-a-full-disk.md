# 168. A log that spun on a full disk

Simulation seed 4001496, at 229cc02e, ended with "goroutines keep each other busy, and no time passes". The stacks showed the Raft log's writer, waiting for its next segment on a full disk.

Each look for a spare file woke the loop that makes one, also when it found none. Each failure of that loop woke the writer, which looked again. So the loop's pause of 100 ms never passed.
A real node would have kept a core busy until there was room: a test counted 340 to 588 tries in about a millisecond. No answer was wrong, so only simulated time showed it.

The loop cannot keep its failures to itself, since the writer must hear of a full disk before entries use the room that is left for votes.
So the writer now asks for a spare only when it has taken one. With none there, the loop is already making one or pausing. The seed passes at that commit with this change alone.
