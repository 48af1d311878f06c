# Bug. `node rm` gave up a last copy that lay in a fallback

**How it showed.** A block moved to a new pack, which was lost at once. Its only copy was in the old pack, kept as a [fallback](bug-02-equal-bytes-destroy-a-snapshot.md).
`node rm` of that copy's node succeeded without `--force`: if the node was being drained, or if it was down and nothing had reported the loss.

**Cause.** A drain went by the census, which counted layouts, and a fallback is in none. For a node that is down, fallbacks were listed only if the rows knew that the successor was lost.

**Fix.** The census counts every fallback that has a shard on the node and a living block, so a drain is over only when they have ended. The list of what a node holds has them all too, in pages after the packs,
each with the packs that its blocks now lie in. The stores read those, and if they cannot, the fallback. The removal is refused if neither can be read without the node.
To refuse whenever the fallback alone needs the node would have held up the removal of a dead node whose files had just been uploaded again.

**Tests.** `TestADrainedNodeIsNotRemovedUntilItsFallbacksHaveEnded` and `TestANodeWithTheLastCopyInAFallbackIsNotRemovedThoughNoLossIsReported` in `internal/fleet/admin`. Without the fix both remove the node.
`TestANodeStillHoldsAFallbackWhoseSuccessorIsLost` demanded that a fallback be left out while the rows thought its successor sound, which was the bug. Its replacement demands that it is listed either way.

**Cost.** A drain waits for fallbacks, as a rule some tenths of a second, and for as long as a block has no other copy. Each count for a node takes a pass over the fallbacks.
Protocol: `Held.fallbacks`. A gateway of an older build finds no fallback in the list. No entry applies differently.
