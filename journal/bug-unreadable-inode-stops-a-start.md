# A segment whose name gave an I/O error kept its node from starting

Left open by the fix of [one rotten inode](bug-one-rotten-inode.md), whose author (a model) noted it.

**Cause.** A start needed every segment's length, and could not take `EIO` for a loss, since it may pass.

**Fix.** The store opens without that segment. Its shards count as lacking, so they are repaired, but its rows stay and it is neither rewritten nor removed.
If the index had not seen all its records, an empty file `ID.skipped` has every later start read the whole segment. So a start at which it reads again has all its shards. de1d3e55 ignores that file.

**What it missed.** A tester (a model) of the fix found that `EIO` on other names still stops a start. A temporary file no longer does. [Nor does](bug-unreadable-inode-still-stops-a-start.md) a lock, a file of the index or the ledger.

**Cost.** Shards are rebuilt for an error that might have passed. They count as lacking until the next start.

**Test.** `TestAStoreStartsThoughOneSegmentsNameGivesAnErrorOfTheDiskAndHasItsShardsOnceThatPasses`.
