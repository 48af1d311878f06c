# `ok-to-stop` let the last copy stop

Found by: a reader (a model) of the limits.

**How it showed.** Two copies had gone unnoticed, and the third's store was allowed to stop.

**Cause.** 788af6f3 had it go by the rows alone, for speed.

**Fix.** The other stores are asked which shards they have of the node's packs. They read those of packs that could lose no more. After 30 s the answer is no, and the same gateway goes on from there when it is asked again. The first question opens only a sample, so rot in several shards of one pack can still be missed.

**Other ways, and wrong guesses.** To read every shard, as before 788af6f3, takes months for a rolling restart of full disks.

**Cost.** A yes lists all the node's packs. With two copies it reads as many bytes as the node holds. Not measured.

**Test.** `TestOkToStopSeesALossThatNothingHasReported`. `TestOkToStopHasOnlyPacksWithNoMarginRead` replaces the test that no shard is read. No test covers going on after 30 s.
