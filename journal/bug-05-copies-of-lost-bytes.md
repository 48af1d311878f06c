# Bug 05. Copies of lost bytes were acknowledged

**How it showed.** A rollback put a file that `varve lost` listed in the place of one that read. A transaction that had copied a file was committed after that file's disks were known to be gone.

**Cause.** A copy needed only the row unless its disks had been replaced, and a transaction's commit looked only at its uploads.

**Fix.** By the rule of [bug 3](bug-03-old-receipts.md), enough stores to read it must vouch for all that is copied, moved or restored: alone, through S3, in a
transaction, a branch or a large commit, or by a merge whose `ours` puts its base back. The log's check of a transaction also looks at every intent now, since
it may come long after the question. A copy that the marks show to be unreadable holds the commit up as a degraded upload does, and then ends it as `unavailable`.
If such an intent is written behind the check, by `ours` or by planning a large commit again, the check begins anew. The model found that gap.

The trial called a file `damaged` when its nodes were only down. That is a wrong answer, and a test rightly refused it. Here it is `unavailable`.

**Tests.** `TestNoReferenceIsPublishedToABlockThatWasLostUnseen` in `internal/gateway`, and `TestATransactionDoesNotPublishACopyThatHasBeenLostSinceItsGatewayAsked` in `namespace`.
The model of random histories now demands that a transaction's copies can be read. `TestAWriteThatWasProposedWithoutAMajorityIsUnknownUntilItIsSettled`
used a copy as its write that needs nothing but the log. Without a majority a copy now fails before it is proposed, so that test deletes a file instead.

**Cost.** A copy, move or rollback pays a query and a call to the stores, and is refused while its source cannot be read, where it used to succeed.
A transaction's commit applies differently, and a staged commit's row has a new field, so builds must not be mixed.

`test/s3` tries a copy and two kinds of upload in parts through the door, and `TestACopyThatLosesItsMajorityIsUnknownUntilItIsSettled` in `test/endtoend` leaves a copy in doubt again.

## Rot

The stores looked only at the front of a shard, so a rollback could still put a file that had rotted in the place of one that read. At first they were made to read the first 64 MiB of the packs that a commit names.
`TestNoReferenceIsPublishedToABlockThatHasRottedUnseen` in `internal/gateway` shows it. That costs a copy, move, rollback or transaction's commit up to 64 MiB of reading, times its protection,
spread over the stores; no bytes cross the network. A pack is judged as a whole, so a sound small file is refused if its neighbours have rotted in too many shards, until it has been salvaged.

## Rot, all of it

**How it showed.** Past those 64 MiB, and in the packs of an upload that was under way, rot was still acknowledged. To read all within one request would have made a large move outlast its client's 40 s,
however often it was tried. A thousand small packs on a disk that seeks did so already.

**Fix.** The stores read everything. What differs is who waits.

- Up to 64 MiB in 128 packs: the gateway, as before.
- More: the commit goes to the log as a transaction's, marked `unread`, and waits there. The namespace's leader has the stores read it (`upkeep/confirm`), and brings their answer in a `Vouch` entry.
  Only then does it get its turn, so it holds up nobody. Clients already knew how to wait for such a commit, through any gateway, and it outlives the one that took it.
- An upload: the packs that had their receipts before its last byte came are read back, and written again if a shard has rotted. The others were checked as they arrived. One of over 1 GiB waits in the log.
- A large copy into a branch or transaction makes no version, and so cannot wait in the log. Its gateway goes on reading while the client is told to ask again (`gateway/readings.go`).
- S3's clients cannot ask again. After 20 s a copy or a completion says 200 and sends spaces, as S3 does.

Stores could have remembered when they last read a shard, so that each retry got further. But then a commit would rest on a reading from before it was asked for, which is this bug with a shorter fuse.

**Tests.** In `internal/gateway`, `TestALargeCopyIsRefusedIfItsLastFileHasRottedUnseen`, which was the expected failure, `TestNoLargeCommitIsPublishedOnRotInItsLastFile` and
`TestAnUploadWhoseFirstBlockRotsUnseenIsNotAcknowledged` fail without the fix. `TestALargeCopyOnABranchGoesOnBeingReadBetweenItsClientsAttempts`, `vouch_test.go` in `namespace` and `slow_test.go` in `s3` cover the waiting.

**Cost.** Nothing for a small put or a delete. A copy, move or rollback is no longer free of its size: the stores read all its shards, and so they do for a transaction, an upload in parts, and an upload of several blocks.
With 12 nodes on four crowded cores and their data in memory, one run each: a copy of 1.7 GiB took 0.36 s where it had taken 0.18, a move of 21,000 small files 0.85 s for 0.59, and an upload of 1.3 GiB 7.4 s for 5.6.
On disks the time is that of reading the shards.
A new leader begins the reading again. A slow S3 reply has no version ID.

**Format.** New fields in `CommitTransaction`, `Transaction` and `StagedCommit`, and the command `Vouch`. Entries of format 2.10 lack them, and apply as they did. A replica of that build would ignore them, so builds must not be mixed.
