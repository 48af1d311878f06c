# New bug. `cp --key` says "nothing was applied" of a key that made a version

**Found by** an independent tester of the core, in plain use.

**How it showed.** A job copied from a snapshot, a branch or another namespace, removed that source, and was run again. It got `not_found`.

**Cause.** The command looked at its source before the log saw the key.

**Fix.** If the source is gone, it asks about the key. A copy from a snapshot is replayed. The key of any other stands for contents that are no longer there to compare, so that is `unknown`, and names the version that the key made.

**A fix that was undone.** At first the key stood for the two addresses, so that every repeat was replayed. Another tester showed that a copy of other contents then passed for done, and that the keys of older command lines were refused.

**Test.** `TestACopyWhoseSourceHasGoneOwnsUpToItsKey`.

**Cost.** None.
