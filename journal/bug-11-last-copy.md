# Bug 11. `node rm` gives up the last copy

**How it showed.** Two of a file's three stores lost it in a crash while the third was down. `node rm` of the third succeeded without `--force`. It did so too when the namespace was waiting for that node, since it then counted nothing. `ok-to-stop` counted on a store that had restarted and not yet told the root.

**Cause.** Both went by rows, which say where shards were put and not whether they are still there.

**Fix.** Without `--force`, `node rm` lists the packs that the node holds, and asks the other stores for their shards (`admin/needed.go`). Silence is not presence. Doubting only the stores that had crashed would have missed a silent loss, refused for a lease's life, and done nothing for a group that waits. Such a group has no leader, so the replica that has applied most lists its packs although it is in recovery. Its rows are only ever a reason to refuse.

`ok-to-stop` can be undone and is asked often, so it still goes by rows. A store now says in the roll call whether it has a start, a loss or a fault that is not reported yet, which counts as an unchecked crash. The map is read again after the roll call.

That first fix still gave up a last copy in two ways.

- After a loss of power no replica knows that the last entry was committed, so its pack is in no rows. Each replica that is left now also lists the packs that its log names after the furthest rows.
  A replica that is still applying its log is waited for, since it may be the furthest.
- Rot beyond a shard's first piece passed for a copy. The stores now read each shard to its end.

What remains is a loss after the stores have answered, which no check can exclude.

**Tests.** `TestANodeWithTheLastCopyIsNotRemovedOnTheStrengthOfStoresThatAreUnchecked`, `TestANodeWithTheLastCopyIsNotRemovedBecauseItsGroupsWaitForIt`, `TestOkToStopDoesNotCountOnStoresThatHaveYetToReportTheirStart`,
`TestANodeWithTheLastCopyOfTheLastCommitIsNotRemoved`, `TestANodeWithTheLastSoundCopyIsNotRemoved`. The wait for a replica that is applying, and a repair among the last entries, have none.

**Cost.** A removal before repair has finished reads all of every other shard of the node's packs, and is refused if that takes over a minute. Where a large namespace waits for the node, and so cannot repair, that leaves `--force`. A pack of a last entry that never committed can cause a refusal too. Protocol: the query `ListHeld`, with `logged_after`, and the field `store_in_doubt`. A leader of an older build does not know the query, so the removal is refused until it is upgraded.

**Later.** It still gave up [a last copy in a fallback](bug-new-last-copy-in-a-fallback.md). And `ok-to-stop` now [asks the stores too](bug-new-ok-to-stop-goes-by-rows.md).
