# New bug. ListObjectVersions gives what a branch has deleted as the latest

**How it showed.** In the bucket of a branch or a transaction, the list of versions had `IsLatest` on objects that had been deleted or replaced there, and lacked those that had been written.

**Cause.** It listed the history of the base. Their own writes have no versions.

**Fix.** It is `NotImplemented` there. The other listings, and the namespace's own versions, work as before.

**Test.** `TestWhatATransactionHasDeletedIsNotListedAsTheLatestVersion`.

**Cost.** A tool that lists only by versions cannot list a branch. In a snapshot's bucket the listing asks one more question.
