# A sync without room stopped a store for good

Found by: an independent tester (a model) of blocks and upkeep.

**How it showed.** After two seconds of ENOSPC from syncs, two stores refused shards until they were restarted.

**Cause.** A failed sync ends all writing until the store is opened again, and nothing did that.

**Fix.** Every 2 s such a store tries a write and a sync. Once they work the node opens its roles anew, which checks the shards as after a crash.

**Cost.** The node's replicas restart with the store.

**Test.** `TestAStoreWhoseSyncFoundNoRoomGoesOnOnceThereIsSome`.
