# Lack of room stopped the replicas for good

Found by: an independent tester (a model) who read the code against Linux and Pebble, at 120cca21.

**How it showed.** In two ways, each of which left `META_DISK_FAILED` and a lost majority 150 s after the room was back.

- Three nodes lay on btrfs volumes whose quota was used up for 15 s. Linux then says EDQUOT, and not ENOSPC.
- For two seconds the syncs of two voters failed with ENOSPC, as on a full thin volume or NFS.

**Cause.** Six places had their own test for lack of room. The log, the tables and the record of starts used Pebble's, which knows only ENOSPC.
And any failed sync stops the replicas, rightly, but only [a store](bug-sync-without-room-stops-a-store-for-good.md) was opened again afterwards.

**Fix.** `errs.NoRoom` is the one test, with `errs.QuotesNoRoom` for an error that has only its cause's words. While replicas are stopped for lack of room, the node
writes and syncs 256 KiB beside them every 2 s. Once that works it begins a new life, which reads the disk and is a recovery like any start (`node/room.go`).
The failed sync is never tried again: Linux may have dropped its pages, and would then report success. Meanwhile `status` says `META_DISK_FULL`.

A third way was found while reading. A full thin volume holds its writes for a minute before it fails them, so the disk was first taken as hung, and then as failed.
A call that ends for lack of room now keeps the node only from skipping its recovery.

**What the first fix missed.** Writes went on at once, but health was `ok` only after 31.6, 28.8 and 28.4 s. The stopped host had reported its replicas as lost, as on a failed disk, and one was copied anew.
It now reports a full disk instead (`StoppedForRoom`), so its replicas stay, unless that lasts for `--replace-after`.

**Result.** Health was `ok` 2.1 and 0.0 s after the quota's room came back, and 0.7 and 2.6 s after the syncs'.

**Cost.** The node's gateway and store restart with its replicas. A node whose store is dead stays as it is, since its next life could not open that.

**Tests.** `TestReplicasGoOnOnceThereIsRoom`, `TestADiskThatHangsAndThenHasNoRoomIsTakenBack`, `TestAVoterWhoseSyncFoundNoRoomIsNotGivenUp`, `TestAVoterWhoseSyncsFindNoRoomForLongIsReplaced`.
