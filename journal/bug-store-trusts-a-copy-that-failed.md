# A restarted store counted on a copy that was not on its disk

Found by a developer (a model), who went through the store's and the tables' files for [the keeper's mistake](bug-keeper-trusts-a-write-that-failed.md).

**How it showed.** The sync of a shard's copy failed while a segment was being tidied. At the next start the original did not read, so the copy took over from the page cache. The store then confirmed the shard, which was gone after a reboot.

**Cause.** The start synced the segment and trusted it. Linux keeps a page whose writing failed as clean, and reports the error once.

**Fix.** A copy is written again, and synced, before it takes over from an original whose segment is there. If that fails, the row stays and the shard is reported as a fault.

| file | what a start may inherit |
| --- | --- |
| a segment's new records | They had no receipt, and a shard that is sent again has a new name. So no row names them. |
| a segment's copies | The original stays if it is as good. Else this fix. |
| a large shard | It gets its name only after its sync has succeeded. |
| the manifests of the index and the tables | Pebble writes and syncs a new one as it opens, and nothing is removed after a failure. |
| their sorted files, and the redo log | One whose sync has failed never gets into a manifest. |
| the trash | It is rows of the index, which a crash may undo by design. An era's fence is applied again at each start. |
| `whole`, `scrub` | The first is not written after a failure, and the loss of either costs only work. |
| `temp`, `import`, `write-back`, ballast | Nothing is read from them. |

**Another way, not built.** To write the end of every segment again would put acknowledged records through a sector that has just failed, for the sake of records that nobody names.

**Cost.** One sync for each such copy, at a start.

**Test.** `TestACopyThatTakesOverAtAStartIsOnTheDiskThoughItsSyncHadFailed`. The other tests in both packages' `failed_sync_test.go` cover the manifests.
