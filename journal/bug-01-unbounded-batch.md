# Bug 01. A burst of small copies kills a namespace

**How it showed.** 700 commits of 150 bytes, each a copy of a file of 100,000 blocks, stopped the namespace with "batch too large", and again after every restart.
With the write-back cache the batch is a memtable of our own, so the node's memory grew by all that the burst wrote instead.

**The cause.** A replica applied all the entries that waited as one batch. Raft bounds those by their own size, which says nothing of what they write.
One entry had no useful bound either: work counts a write as 1 whatever its size, so deleting 135 such files wrote 500 MB.

**The fix.**

- A batch ends once its writes take 8 MiB (`consensus/apply.go`). Each batch passes the cache's wait for room, so the cache's bound now holds too.
  Nothing marks a replica that has stopped, so one that was killed in this way comes back at its next start.
- A plan counts the bytes that it will write, and is full at 32 MiB (`namespace/plan.go`). The commit is then spilled (bug 31). That includes the rows that a change only moves:
  the file that dies, a large commit's intent that has to be folded first, and a spill's own intent under a deletion. Each of those wrote 54 MiB in a small test, and has no bound below 3.8 GB.
- An entry of many commits already stopped by the rows that it had read, so it writes at most 8 MiB and one commit.

**The tests.** `TestSmallEntriesThatWriteMuchAreAppliedInBatchesOfBoundedSize` (a restart onto such a log; one batch wrote 100 MiB), and the three `…WritesLittleInEachEntry` in `namespace/bounds_test.go`.

**The cost.** A write to a client's transaction that touches over 32 MiB of rows, which is about 880,000 blocks, must be split, as a larger one already had to be.
While a large commit is staged, other commits look up one more row for each path. Entries apply differently than before, so builds from before and after must not share a group.
