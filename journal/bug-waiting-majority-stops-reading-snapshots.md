# waiting-majority-stops-reading-snapshots

**Found by** an independent tester (a model) of recorded removals.

**How it showed.** A group that waited stopped reading its snapshots after `--trust-for`, though the notaries confirmed every 5 s that nothing had been removed.

**Cause.** A read that they had confirmed still needed a recent word from a leader.

**Fix.** It no longer does. A replica that never restarted turns to them too, once its word has lapsed. Their answer serves for 5 s and renews no word, so a replica that is cut off stops when it did before.

**Test.** `TestAGroupThatWaitsReadsItsSnapshotsForAsLongAsTheNotariesConfirmThem`.

**Cost.** After the hour, one question to every machine in 5 s for each replica that is read.
