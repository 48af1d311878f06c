# A rotten folder kept a node from starting

Left open by the fix for [rotten files](bug-rotten-inode-in-the-index-keeps-a-node-from-starting.md), whose author (a model) noted it.

**How it showed.** The inode of a store's `index` gave "Bad message", and the node exited at every start, though that folder has no shard.

**Cause.** Such a folder can be neither listed, removed nor renamed, and the store knew no other name for it.

**Fix.** A start gives it an empty successor of the same name, in `store/anew`. That stays in use after an `fsck`, and nothing of the old one is erased: [its shards are taken back](bug-segment-that-fsck-brings-back-is-erased.md) once it reads.
`index` and `temp` cost nothing, so `EIO` will do for them. `segments` and `large` are given up only for rot, and like a folder that is gone only if the cluster has another node.

**Cost.** The old folder's room is lost until an operator removes it. de1d3e55 does not know the successors, so after an `fsck` it would lack the shards in them.

**Tests.** `TestARottenFolderCostsOnlyWhatItHeldAndItsSuccessorOutlastsAnFsck` and `TestANodeStartsThoughTheFolderOfItsStoresSegmentsHasRotted`.

## The folders that get no successor

A start still ended at `store` itself, at `meta` or its log or tables, and at `EIO` on `segments` or `large`. An empty successor there would hide a lone voter's only copy from the `fsck` that could bring it back, or give up shards for an error that passes.

**Fix.** The role opens as one whose disk has failed, with empty files in memory, and the node's other roles run. A store is dead: it takes no shard, and does not say which it lacks. Replicas are silent for two minutes, and then count as lost.
Nothing is set aside or erased. The node looks at the folder again, and opens its parts anew once that reads.

**Cost.** Such a node has no replicas, or no store, until `fsck` or a new disk. A folder that is simply gone still stops a start, since its volume may not be mounted.

**Tests.** `TestABadFolderOfReplicasCostsNoOtherRoleAndTheyAreBackAfterAnFsck`, `TestABadFolderOfShardsCostsNoOtherRoleAndTheyAreBackAfterAnFsck` and `TestAStoreWhoseFolderCannotBeReadOpensDeadAndLosesNothing`.
