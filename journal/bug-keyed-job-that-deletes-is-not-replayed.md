# A keyed job that had deleted a file was not replayed

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** The second run got `NoSuchFile`, or was told to use a new key.

**Cause.** It began at the newest version, which its first run had changed. So it could not, or did not, ask for the same changes.

**Fix.** `BeginTransaction` takes the key. From level 2 on, if that has made a version, the transaction begins where the first run did, or else at the version before that one's commit. At first it knew only the latter, and a tester (a model) showed that a job then saw files which had come during its first run. That serves deletions, moves and conditions alike, from any process or door. The new fields `Begin.idempotency_key` and `Key.base` cover a job that is run again, and replace nothing.

**What else was weighed.** To excuse absent files would not serve a move, whose file counts for the key, nor a job that looks before it deletes. To leave deletions out of the comparison would replay a job that deletes other files. Neither was built.

**Cost.** One look-up at the start. A job is served as before if that version has expired, or if it names its key only at the commit.

**Test.** `TestAJobThatRunsAgainFindsWhatItsFirstRunDid`, `TestAJobThatRunsAgainSeesNothingThatCameDuringItsFirstRun` and `python/tests/test_repeated_jobs.py`.
