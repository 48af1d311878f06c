# The checker took a right conflict for a breach

Found by a run of the promise check, with seed 1.

**How it showed.** A transaction had deleted an array's folder, and another had committed a chunk there. Its commit with `theirs` was a conflict on `.zarray`, and the checker reported that nobody had touched that file.

**Cause.** The checker's. The guide promises that conflict, since `theirs` would keep the chunk without its metadata, and level 1 gives it too.

**Fix.** The checker allows it for just that case: `theirs`, metadata that the transaction has removed, and a rival in the folder. It now also reports a breach if such a commit succeeds, which it did not before.

**Tests.** `TestATransactionThatRemovesAnArrayLosesToAChunkEvenWithTheirsAndOnlyThen` in `lab/check`, and `TestTheirsKeepsNoChunkInAnArrayThatItRemovesAtAnyLevelThatKnowsArrays` in `internal/metadata/namespace`.
