# A notary confirmed a note that was not on its disk

Found by: an independent tester (a model) of suspected losses.

**How it showed.** The write of a note failed with EIO, and the notary's process was restarted. It then confirmed the note. After a power cut the note was gone, and one old voter lost the commit (R23, P94, P1).

**Cause.** A start took what it had read for saved, if a sync with nothing to write succeeded. But Linux keeps a page whose writing failed, marks it clean, and reports the error only once.

**Fix.** A start writes what it has read to both files, before it answers. That replaces the step that only made room and synced. The other files of these packages were gone through:

| file | finding |
| --- | --- |
| the record of starts | the same mistake, with the same fix |
| the Raft log | already writes its tail again |
| the record of the log's end | a lower bound, written from synced positions alone |
| the ledger | always a new file, and a run passes on only counts that it has saved itself |
| the folders that are set aside | hold no data of their own, and their directory is synced at each start |

**Cost.** The record of starts takes two syncs for each restart of a peer, where it took one. A node that cannot overwrite it at its start, as on a full file system that copies on write,
now hears no peer that has ever restarted until it can. Before, it missed only new restarts.

**Test.** `TestANotaryWritesAgainWhatAFailedSyncHasLeftInMemory` and `TestAHostWritesAgainTheStartsThatAFailedSyncHasLeftInMemory` in `internal/metadata/consensus`.
