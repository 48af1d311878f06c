# Bug 22. Copying an absent folder into a transaction succeeds

**How it showed.** `cp -r tiles@may/june/` into a transaction exited 0 and copied nothing, if `june/` was large at some other version. The job then committed a dataset with a part missing. Moves and deletions did the same.

**The cause.** Passing over the other versions' files filled the entry before any file was found. The change was accepted as a job, and a job is excused from finding nothing, since to fail would cost the transaction all its work.

**The fix.** Such a change is accepted only once its source has been seen (`seekSource`). An entry that has not found a file says where it stopped, records no outcome, and the gateway sends the request again from there.
At the folder's end it is `not_found`, and the transaction is unharmed. Letting the job fail would have been shorter, but would have ended a transaction for a mistyped path.

At first another writer could move the folder's only file to where the search had been, and the answer was a false `not_found`. A search that finds nothing is now `unavailable`, and can be repeated,
if any file was written in the transaction since it began (`TestAFolderIsNotCalledEmptyIfItsFileMovesBehindTheSearch`, which failed with `not_found`). The transaction's row has a new field for that.

**The tests.** `TestAChangeToAnAbsentFolderIsNotFoundInATransactionHoweverLargeThatIsAtOtherVersions`. The model had an exception for this answer, which is gone; 154 of its 10,000 seeds search.

**The cost.** One entry for every few thousand files that are passed over. Commands and results have a new field, and entries apply differently than before.
