# A namespace that never had a backup was recovered without --force

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** It had lost its majority under f68191e. After the upgrade, `ns recover` lost its last snapshot, with no refusal and no note.

**Cause.** It had no record of keepers. The recovery read that as a complete backup, and the root's rules as an incomplete one.

**Fix.** `Map.KeepersOf` says what a missing record means, for leaders and recoveries alike.

**Cost.** Such a recovery needs `--force`.

**Test.** `TestANamespaceThatHasNeverHadABackupNeedsForceWhereAStoreCouldHaveOne`.
