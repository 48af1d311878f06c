# An I/O error on a lock, the ledger or the index kept a node from starting

Found by an independent tester (a model) of [the fix for segments](bug-unreadable-inode-stops-a-start.md).

**How it showed.** One name gave `EIO` to every call, and the node exited at each start.

**Cause.** Only rot got a stand-in. An I/O error may pass, and nothing tells at a start whether it will.

**Fix.** That need not be known where the file's loss costs no data. The locks, the ledger and the store's mark `MADE` get a stand-in for `EIO` too. An index that can be neither opened nor removed is rebuilt in [a successor of its folder](bug-rotten-folder-stops-a-start.md).
One process could then hold a lock, and another its stand-in. So each lock is taken on its folder too.

**Another way, not built.** To give every file a stand-in would let an error that passes cost a node its identity, or a lone voter its log.

**Cost.** An error that would have passed can cost the ledger, so that the counter begins again, or a rebuilding of the index. On a file system that locks no folders, only the file's lock counts.

**Tests.** `TestANodeStartsThoughItsLocksItsLedgerAndItsIndexGiveErrorsOfTheDisk`, `TestALockWhoseNameGivesAnErrorOfTheDiskIsStillHeldByOnlyOne` and `TestAStoreStartsThoughTheNameOfAFileWithoutShardsGivesAnErrorOfTheDisk`. The errors are injected above the file system.
