# Bug 14. One bad sector costs a store its shards, unseen

**How it showed.** EIO in the index made its shards unreadable while `status` said ok. EIO in the recent log kept the node from starting. The scrubs of the tables and of the Raft log stopped at one, and told no one.

**Cause.** Only wrong bytes counted as damage.

**Fix.**

- The index notes the read that failed. If the disk passes its probe and that read fails again, the index is rebuilt. An error that passes costs nothing. One that a copy meets must stop the store in any case, and has the index rebuilt at once.
- A start reads round up to 64 bad pages of a segment, and owns up to a loss. With more it fails as before: segments that seemed empty would be removed once the disk worked again.
- A rewrite gets past a header that it cannot read.
- The tables' scrub takes a file that goes on giving EIO for damaged, and the Raft log's retires the segment.
- A start that twice meets EIO, and finds a file of the Raft log or the tables that does not read, goes on with a host that has failed (`consensus/unreadable.go`). The node serves its shards and clients,
  and `status` says `META_DISK_FAILED`. The error may pass, and the files may be a last copy, so they stay as they are and the file is read again every few seconds. If it reads, the replicas open.
  Once it has failed for two minutes the node asks the root's leave to set them aside, as for damage that it meets while it runs. If that is refused it reports its replicas lost, so that no group waits for them and those that can replace them do, and goes on reading.

**Tests.** `bad_sector_test.go` in `store`, `tables` and `raftlog`; `TestAStoreThatCannotReadItsIndexRebuildsIt`, `TestAHostStartsOverABadSector`,
`TestANodeWithABadSectorInItsLogStartsAndIsRebuilt`, `TestAClusterThatRestartsNeedsNoOperatorThoughOneLogHasABadSector`, `TestALogThatCannotBeReadStaysWhileAGroupNeedsItAndServesWhenTheErrorPasses`.

**Cost.** None on a sound disk. A start that has failed twice may read all of the log and the tables to find the file.
