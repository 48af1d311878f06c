# S3 said 410 for a version ID that a snapshot had

Found by: an independent tester (a model), as a lead of [journal 323](323-checking-the-fixes-of-two-faulty-disks.md).

**How it showed.** An object was read or copied by its version ID, after retention had passed it. The error said that no kept version had it, though a snapshot did.

**Cause.** The door looked only among the versions that retention covers.

**Fix.** It then looks in the first snapshot from that version on. If any has the object, that one does.

**Left.** `ListObjectVersions` lists what retention covers. A snapshot's own bucket lists the rest.

**Cost.** A read of an expired ID lists the snapshots, and is 503 while they cannot be listed.

**Test.** `TestAnObjectsHistory/cited`.
