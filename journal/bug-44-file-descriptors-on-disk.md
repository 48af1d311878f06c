# Bug 44. A passing lack of file descriptors stops stores and replicas

**How it showed.** After a moment without a free descriptor, a store took no shards, or every replica of a node stayed stopped, until a restart.

**Cause.** EMFILE counted as a failed disk: in the index's flush, in the lookup that follows a copy, in the Raft log's next segment, and in the tables' reads, imports and manifests. At a start it had the index thrown away.

**Fix.** Each of them waits and tries again, and none reports the disk as full meanwhile. A start fails, and keeps the index.

**Tests.** `descriptors_test.go` in `store`, `tables` and `raftlog`.

**Cost.** Commits and reads of rows wait while there is no descriptor.
