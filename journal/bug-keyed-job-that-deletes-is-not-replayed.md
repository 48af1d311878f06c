# A keyed job that had deleted a file was not replayed

**Superseded.** From level 3 on, a repeat whose base has expired is [refused at its beginning](338-a-late-repeat-is-refused-at-its-beginning.md). What this entry says of such a repeat is level 2's.

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** The second run got `NoSuchFile`, or was told to use a new key.

**Cause.** It began at the newest version, which its first run had changed. So it could not, or did not, ask for the same changes.

**Fix.** `BeginTransaction` takes the key. From level 2 on, if that has made a version, the transaction begins where the first run did, or else at the version before that one's commit. At first it knew only the latter, and a tester (a model) showed that a job then saw files which had come during its first run. That serves deletions, moves and conditions alike, from any process or door. The new fields `Begin.idempotency_key` and `Key.base` cover a job that is run again, and replace nothing.

**Where it cannot begin there.** That version may have expired. The transaction then begins at the head, and sees its first run's work. `Transaction.repeat` notes the key's version, and covers that case alone.
A condition or a deletion is excused at a path that is absent, or no older than that version, and that the transaction has not written. A moved or copied file is taken from where the first run put it.
A tester (a model) showed that the first run may have been refused there too, and gone on. So unless the file is the first run's own, the key is also compared without such changes (`TestAJobWhoseFirstRunWentOnAfterAConflictIsReplayed`).
Another showed that a refusal is of a whole write, so all its changes are left out; a copy cannot be, and meets its `conflict` as it did before (`TestAJobWhoseFirstRunWasRefusedACopyOrSeveralFilesIsReplayed`).
The key is compared with all such writes or with none. That is now needed only where it [does not list the refusals](bug-keyed-job-with-two-excuses-is-not-replayed.md).
A transaction that has been excused never makes a version, under whatever key.

A tester (a model) then showed that a shell job which syncs into a transaction was refused though it deleted nothing: its repeat found nothing to write, and `txn begin` could not name the key.
Now it can, as can Go's `Begin`. The transaction keeps the key (`Transaction.idempotency_key`), so that a commit which forgets it does not apply twice.
Below level 2 it cannot, and a tester (a model) showed that the key was then dropped in silence. So those two send `keep_key`, which is refused there; the rolling drill shows it.

**What no design serves.** A job may choose its changes by what it reads. Once retention has erased those bytes, or if it has read the head before it named its key, its repeat asks for other changes.
To the log that is another job under the same key, which must be refused (P18). The refusal used to say only "use a new key". It now says that the key has made a version, and that the same job is done.

**What else was weighed.** To replay an empty transaction whose base is the key's own version was built, and taken out: the random histories rightly hold that to P18's "other contents", and it served only until anybody's next commit.
To leave deletions out of the comparison would replay a job that deletes other files. To pin each key's base would end retention, since keys are kept for ever.

**Cost.** One look-up at the start, and the key in the transaction's row.

**Test.** `TestAJobThatRunsAgainFindsWhatItsFirstRunDid`, `TestAJobThatRunsAgainSeesNothingThatCameDuringItsFirstRun`, `TestAJobIsReplayedThoughTheVersionThatItBeganAtHasExpired`,
`TestARepeatIsExcusedOnlyWhatItsFirstRunMayHaveCausedAndThenNeverPublishes`, `TestAShellJobThatSyncsIntoATransactionIsReplayed` and `python/tests/test_repeated_jobs.py`.
