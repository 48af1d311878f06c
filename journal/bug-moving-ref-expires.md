# A write from `~1` lost its source

Found by a reader (a model) of journal 154.

**How it showed.** With two versions kept, a copy from `~1` was `not_found` if another commit came before it reached the log.

**Cause.** The gateway put a version in the place of the ref, and nothing kept that from expiring.

**Fix.** In a namespace whose versions expire, the gateway holds that version until the write has ended, as it does for a long read. A large write to a branch keeps the hold between its attempts.
If the version has expired before even the hold reaches the log, that takes what the ref names then, [unless other refs count from the same head](bug-refs-of-one-commit-count-from-different-heads.md).

At first a write took at most 16 holds, and went on without one that the log refused, so that its repeat would still get its first answer. Either could still end in `not_found`.
Now it holds every version, within its access key's share of the places, and a hold that is refused ends the attempt with that reason. Such an error settles nothing, so a repeat still learns its first answer. One whose key is known to have succeeded takes no hold.

**Cost.** Two more entries, and one more round of the log, for each such ref. While the namespace has no place for a hold, or its leader no room, such a write is `overloaded` or `full`; one from a numbered version is not.

**Test.** `TestACopyFromARelativeRefOutlastsTheVersionThatThisNamed`, `TestACopyFromManyRelativeRefsOutlastsTheirVersions`, `TestACopyFromARelativeRefThatCannotBeHeldIsRefusedForThatReason`.
