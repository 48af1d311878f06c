# `ns rm` erased a namespace that had snapshots and a current backup

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** Its replicas were lost and their nodes removed. Its lab's `ns rm` then succeeded.

**Cause.** The way to abandon a namespace was older than backups, and looked only at the map's replicas.

**Fix.** It first makes a recovery's survey. It is refused if any node has a replica, also a retired one, or a backup, or if a store that may have one is silent.

**Cost.** Such a namespace must be recovered before it can be deleted.

**Test.** `TestANamespaceWithNoReplicaIsNotDeletedWhileAStoreMayHaveItsBackup`.
