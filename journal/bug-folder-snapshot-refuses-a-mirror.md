# A folder's snapshot refused a new mirror

**How it shows.** Once the version of a folder's snapshot has expired, `varve mirror create` fails, and names the snapshot. A mirror that had the
version in time is not affected. Nothing is lost or widened.

**Cause.** The feed gives whole versions, and the source has only a part of this one.

**Fix.** Its files come as a layer of their own ([444](444-a-folders-snapshot-without-its-version.md)).

**Test.** `TestAFoldersSnapshotIsMirroredBeforeAndAfterItsVersionExpires`.
