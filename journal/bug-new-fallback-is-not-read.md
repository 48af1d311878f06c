# Bug. A block read as `damaged` while a fallback had it

**How it showed.** A block's new pack was lost as it took over, and the block could not move again, as when too few stores are left for that pack's scheme.
Reads said `damaged`, and `varve lost` said that the file could not return, although the old pack was whole.

**Cause.** Only the leader's upkeep knew of [fallbacks](bug-02-equal-bytes-destroy-a-snapshot.md).

**Fix.** The lookup that follows a failed read also returns the block's places in fallbacks, and the gateway reads those, against the same hashes. If one is only out of reach, the error is `unavailable`.
`varve lost` still lists the file, since its pack is lost, but with `may_return`.

**Test.** `TestABlockReadsFromItsFallbackUntilItHasMovedAgain` in `internal/fleet/admin`, whose rig has no upkeep. Without the fix the read is `damaged`.

**Cost.** Each failed read, and each page of `varve lost`, takes a pass over the namespace's fallbacks, of which there are as a rule none. It needs the group's leader. A copy or rollback of such a file is still refused until the block has moved, [as `unavailable`](bug-new-copy-from-a-fallback.md).
Protocol: `Locate.fallbacks` and `Located.fallbacks`. No entry applies differently.
