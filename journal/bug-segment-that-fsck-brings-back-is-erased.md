# A store erased the segment that an fsck had brought back

Found by an independent tester (a model) of the core, on a real ext4.

**How it showed.** A segment's inode rotted, and its files were reported lost. The `fsck` that the log asked for made it whole, and the next start deleted it.

**Cause.** Its rows had been dropped, as for a file that is gone. It lay before the checkpoint, so no start read it, and with no rows it counted as dead.

**Fix.** A start reads any segment that no row points to, and indexes its records. That also covers a file that an operator moves back from `lost+found`, which a mark beside the rotten one would not.
A whole folder of shards that had been given a successor was not erased, but never read again. A start now moves its files into the successor.

**Cost.** A dead segment that a stop kept from being removed brings its garbage back, until collection finds that again.

**Tests.** `TestASegmentThatIsBackAfterItsRowsWereDroppedHasItsShardsAgain` and `TestTheShardsOfAFolderThatWasGivenUpAreBackAfterAnFsck`. The tester's script passes.
