# New bug. `cp --key` says "nothing was applied" of a key that made a version

**Found by** an independent tester of the core, in plain use.

**How it showed.** A job copied from a snapshot, a branch or another namespace, removed that source, and was run again. It got `not_found`.

**Cause.** The command looked at its source before the log saw the key.

**Fix.** With such a source the key stands for the two addresses, and is asked about first, as in `sync` and `revert`.

**Test.** `TestACopyIsReplayedByItsKeyAfterItsSourceHasGone`.

**Cost.** One more round of the log for such a copy. A repeat is replayed even if its source now has other contents, as it always was from the newest version. A key that an older command line used for such a copy is `invalid` to this one, and applies nothing.
