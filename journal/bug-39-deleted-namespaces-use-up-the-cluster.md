# Bug 39. Deleted namespaces used up the cluster

**How it showed.** After 15,000 creations no namespace could ever be made again, though none was left.

**Cause.** Tombstones stayed in the map, which must fit one message.

**Fix.** A creation that finds the map full moves the oldest 1,000 tombstones to an archive: rows that only the root has, and by which it still refuses their IDs and their retired names.
The map records the newest epoch that was archived. A delta from before that holds every namespace, and replaces the receiver's list. A node that has a replica or shards of a namespace
which its map lacks asks the root's leader, and lets go only if that shows the tombstone (rule 5).

**Tests.** `TestDeletedNamespacesDoNotUseUpTheCluster`, `TestNodesThatMissedATombstoneLetGoOfItsNamespaceAndOfNoOther`.

**Cost.** The format changes: two tables in the root, `Delta.archived_epoch` and `MapQuery.archived`. None is written until a map is full, so older folders open as they are. From then on
an older build would apply that entry differently. The archive grows by under 100 bytes for each deletion. Both words on an archived namespace's shards are the root's.
