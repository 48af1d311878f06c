# Bug. The repeat of a keyed copy or revert said that nothing was applied

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** `cp` from another namespace was told to use a new key once its source had changed. `revert` of a snapshot that had been removed was `not_found`.

**Cause.** The copy's key compared what it had found at the source. The revert looked at its ref before its key.

**Fix.** Both ask the key first, and the copy's compares its addresses, as within a namespace. A key that an earlier release has used is compared as before.

**Cost.** One more request for a `cp` with a key.

**Test.** `TestAKeyedCopyOrRevertIsReplayedWhateverBecameOfItsSource`. `TestACopyWhoseSourceHasGoneOwnsUpToItsKey` wanted the refusals. It now wants the first version, and a refusal for other addresses.
