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
