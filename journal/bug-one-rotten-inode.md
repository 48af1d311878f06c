# One rotten inode stopped a whole store

Found at de1d3e55 by independent testers (models) of suspected losses, and of blocks and upkeep.
The cases are `one-rotten-inode-keeps-a-node-from-starting`, `one-rotten-inode-stops-a-stores-collection` and `one-rotten-inode-hides-a-stores-lost-shards`, which have one cause.

**How it showed.** ext4 answered "Bad message" for one name. If that was a segment, the node exited at every start. If it was a large shard, the store never emptied its trash again, and could not say which other shards it lacked.

**Cause.** Every loop over files bore "no such file", and gave up at any other error.

**Fix.** The store's file system gives `EBADMSG` and `EUCLEAN` on a file of shards as "no such file", in one place, so that each caller does what it does for a lost file.
For other errors, a file that cannot be removed no longer holds up the rest of the trash or the tidying of segments, and one that cannot be looked at no longer fails the sweep's listing.

`EIO` is not taken for a loss. It may pass, and a store that dropped rows for it could erase sound shards. So a segment that gives `EIO` for its very name still fails a start.

**Cost.** The file's room is lost until an `fsck`.

**Tests.** `TestARottenInodeCostsOnlyWhatItsFileHeld` and `TestAFileThatCannotBeRemovedHoldsUpNoOtherInTheTrash` in `internal/storage/store`.
