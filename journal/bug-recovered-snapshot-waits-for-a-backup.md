# A snapshot that came from the backup waited for a backup

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** Three of four nodes were lost within a second of a snapshot. After the recovery it was `unavailable` until other stores joined.

**Cause.** The backup lacked the log's own note that it had the snapshot, and the new era had no keeper.

**Fix.** The recovery logs that note, with the end of the backup that it found.

**Other ways, and wrong guesses.** The era's first entry could do so, but only from level 2, and with a new field.

**Cost.** One more entry.

**Test.** `TestASnapshotThatWasReadFromTheBackupWaitsForNoOther`.
