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

The stores looked only at the front of a shard, so a rollback could still put a file that had rotted in the place of one that read. They now read the first 64 MiB of the packs that a commit names.
`TestNoReferenceIsPublishedToABlockThatHasRottedUnseen` in `internal/gateway` shows it. That costs a copy, move, rollback or transaction's commit up to 64 MiB of reading, times its protection,
spread over the stores; no bytes cross the network. A pack is judged as a whole, so a sound small file is refused if its neighbours have rotted in too many shards, until it has been salvaged.

**Still open** beyond those 64 MiB. To read all would make a move of terabytes take hours, where a client waits 40 s and then begins again, so that it could never succeed. It needs a commit that is a job
which can be resumed, and that has not been tried. Nothing is destroyed: the copy shares the fate of its source, and a rollback leaves the version before it as it was.
`TestALargeCopyIsRefusedIfItsLastFileHasRottedUnseen` shows it, as the expected failure `unseen-rot`.
