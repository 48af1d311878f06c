# A rotten folder kept a node from starting

Left open by the fix for [rotten files](bug-rotten-inode-in-the-index-keeps-a-node-from-starting.md), whose author (a model) noted it. It is mended for the folders within a store.

**How it showed.** The inode of a store's `index` gave "Bad message", and the node exited at every start, though that folder has no shard.

**Cause.** Such a folder can be neither listed, removed nor renamed, and the store knew no other name for it.

**Fix.** A start gives it an empty successor of the same name, in `store/anew`. That stays in use after an `fsck`, and nothing of the old one is erased.
`index` and `temp` cost nothing, so `EIO` will do for them. `segments` and `large` are given up only for rot, and like a folder that is gone only if the cluster has another node.

**Cost.** The old folder's room is lost until an operator removes it. de1d3e55 does not know the successors, so after an `fsck` it would lack the shards in them.

**Tests.** `TestARottenFolderCostsOnlyWhatItHeldAndItsSuccessorOutlastsAnFsck` and `TestANodeStartsThoughTheFolderOfItsStoresSegmentsHasRotted`.

## Still open

Every name of a node was made to fail in turn. A start still ends at `store` itself, at `meta` or a folder within it, and at `EIO` on `segments` or `large`. A node whose `store`, `meta`, log or tables are simply gone does not start either.
An empty successor would hide a lone voter's only copy from the `fsck` that could bring it back. What is left to try is to open the host as for an unreadable file, so that the other roles run. Setting aside would then have to do without renaming the folder.
`TestANodeStartsThoughTheFolderOfItsTablesHasRotted` is expected to fail.
