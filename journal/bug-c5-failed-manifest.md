# Bug C5. A failed manifest panics Pebble

**How it showed.** The store's tests died inside a compaction, now and then, under the race detector.

**Cause.** Pebble counts on `Fatalf` to end the process when its manifest cannot be written. Ours returns, and Pebble went on with level 0 half updated.

**Fix.** `indexFS.told` (97a8a78) fails the disk and tells Pebble that the step succeeded; `file.settle` does the same for the tables. The one step that Pebble could still see fail, the closing of a manifest or a marker, now goes the same way in both.

**Tests.** `TestAFailedManifestAtTheEndOfACompactionEndsTheStoreButNotTheProcess`, which panics under `-race` if `told` passes errors on.

**Cost.** None.
