# Bug 47. A damaged index panics the node at its start

**How it showed.** `panic: integer divide by zero`, after one flipped bit (simulation seed 501088).

**Cause.** Pebble begins a compaction that is due before its opening is over, and an opening that then fails frees the cache under it. Once the disk had failed, new files went to memory but `Rename` went to the disk, and failed. Any failure at that stage did it, and the tables had the same flaw.

**Fix.** In both, a failure of `Rename` or `List` fails the disk and is kept from Pebble. Its opening ends, it is closed properly, and the start reports the failure or rebuilds the index.

**Tests.** `TestAStartThatFailsBesideACompactionDoesNotEndTheProcess`, and `TestPebbleIsNotToldOfAFailureAtTheEndOfItsOpening` in both packages.

**Cost.** None.
