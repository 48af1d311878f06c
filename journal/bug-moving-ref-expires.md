# A write from `~1` lost its source

Found by a reader (a model) of journal 154.

**How it showed.** With two versions kept, a copy from `~1` was `not_found` if another commit came before it reached the log.

**Cause.** The gateway put a version in the place of the ref, and nothing kept that from expiring.

**Fix.** In a namespace whose versions expire, the gateway holds that version until the write has ended, as it does for a long read. A large write to a branch keeps the hold between its attempts.
If the version has expired before even the hold reaches the log, that takes what the ref names then, [unless other refs count from the same head](bug-refs-of-one-commit-count-from-different-heads.md).

**Left.** A write takes at most 16 holds, and goes on without one that the log refuses, since its repeat must still get its first answer.

**Cost.** Two more entries, and one more round of the log, for such a write.

**Test.** `TestACopyFromARelativeRefOutlastsTheVersionThatThisNamed`.
