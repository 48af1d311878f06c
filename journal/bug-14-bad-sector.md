# Bug 14. One bad sector costs a store its shards, unseen

**How it showed.** EIO in the index made its shards unreadable while `status` said ok. EIO in the recent log kept the node from starting. The scrubs of the tables and of the Raft log stopped at one, and told no one.

**Cause.** Only wrong bytes counted as damage.

**Fix.**

- The index notes the read that failed. If the disk passes its probe and that read fails again, the index is rebuilt. An error that passes costs nothing. One that a copy meets must stop the store in any case, and has the index rebuilt at once.
- A start reads round up to 64 bad pages of a segment, and owns up to a loss. With more it fails as before: segments that seemed empty would be removed once the disk worked again.
- A rewrite gets past a header that it cannot read.
- The tables' scrub takes a file that goes on giving EIO for damaged, and the Raft log's retires the segment.

A start that meets EIO in the Raft log or the tables still fails, and the node's groups replace it. Setting them aside there asks no one's leave, and the error may pass. This part is open: `TestAHostStartsOverABadSector` is expected to fail.

**Tests.** `bad_sector_test.go` in `store`, `tables` and `raftlog`; `TestAStoreThatCannotReadItsIndexRebuildsIt`.

**Cost.** None on a sound disk.
