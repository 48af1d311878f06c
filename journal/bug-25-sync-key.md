# Bug 25. Repeating `sync --key` says that nothing was applied, or names another's version

**How it showed.** The repeat of a sync that had succeeded exited 2 or 3, or printed the newest version as its own. `revert @~0 --key` and the `rollback --key` of a folder
that it removed failed on their repeats too.

**Cause.** A key compares a commit's changes. These commands work their changes out from the newest version, so a repeat has others, or none and never shows its key.

**Fix.** A commit may carry a `key_digest`, which its key then compares instead. That of `sync` covers the address, `--delete` with its patterns, and each local file's path, mode and hashes.
That of `revert`, in Python too, covers the ref and path as they were given. Each command asks the log about its key with a commit that can never apply, since a key comes before any condition.
To compare the folder with the key's version instead would have needed no new field, but fails once that version has expired.

**Tests.** `TestASyncThatIsRepeatedWithItsKeyGivesTheSameVersion`, `TestASyncInWhichNothingDiffersStillHeedsItsKey`, `TestARevertOrRollbackThatIsRepeatedWithItsKeyGivesTheSameVersion`,
and the last in `python/tests/test_mishaps.py`.

**Cost.** **The wire format and the log change:** `CommitOptions` has the field 105, which an older gateway refuses, and an older replica would ignore, and so apply such an entry differently. Old entries and rows mean what they did.
A key that an older `sync` or `revert` used is `invalid` when the new one repeats it, and the error names its version. With a key, `sync` hashes every local file, and both make one more log entry.
