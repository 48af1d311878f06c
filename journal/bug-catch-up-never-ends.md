# A voter never caught up while the notaries were away

Found by: an independent tester (a model) of consensus.

**How it showed.** A voter returned in need of a snapshot of 120 MB, and the group's one notary lost its disk. With every node up, the namespace never served again (P36, P38, P39).

**Cause.** Without notaries the leader can commit nothing until that voter has caught up. After 2 s it stepped down, so that callers were refused rather than left in doubt. That cancelled the snapshot, and each next leader did the same.

**Fix.** The two aims are parted. Such a leader refuses new commands as `unavailable`. It steps down only if a voter that it needs is absent too, since then another may reach that one.
To let a snapshot outlive its leader was not built: the terms would go on changing, and each would start another stream.

**Cost.** None. Fresh reads go on meanwhile, if the leader had committed in its term.

**Test.** `TestALeaderWithoutNotariesOutlastsTheSnapshotThatItNeedsAndRefusesMeanwhile` in `internal/metadata/consensus`.
