# Bug. The digests did not show a row that the index had lost

**Found by** a reading (by a model) of what the documents admit.

**How it showed.** A flipped bit in a table's index hid a row from lookups, and the replicas still agreed.

**Cause.** A digest swept the pages, and went through neither the index nor the order.

**Fix.** It leaves out a row that either has lost. So it differs, and the replica is outvoted. A sound replica has the same digest as before. A backup still takes every row.

**Cost.** The sweep of 500,000 short rows with random keys took 0.41 s, against 0.012, on busy cores. It is paced as before, so a comparison takes longer, and so does the start of a new replica.

**Test.** `TestASweepNoticesThatTheIndexOrTheOrderHasLostARow`.
