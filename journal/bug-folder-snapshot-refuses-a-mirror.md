# A folder's snapshot refuses a new mirror (open)

**How it shows.** Once the version of a folder's snapshot has expired, `varve mirror create` fails, and names the snapshot. A mirror that had the
version in time is not affected. Nothing is lost or widened.

**Cause.** The feed gives whole versions, and the source has only a part of this one.

**A fix** needs a snapshot whose files lie in a layer of their own, which [entry 392](392-a-snapshot-of-one-folder.md) sketches. Reads, expiry,
the audit and the feed must all learn of such a layer, so it changes collection, and its model first.

**Test.** `TestAFoldersSnapshotIsMirroredOrTheMirrorIsRefused`.
