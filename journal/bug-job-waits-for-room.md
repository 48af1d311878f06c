# A large write to a branch waited for as long as room was short

Found by a reader (a model) of [bug 53](bug-53-full-cluster.md).

**How it showed.** A folder's copy that had begun to write got no answer, and its branch could not be read (P35).

**Cause.** Such a job cannot be refused, since half of it is written, and no room had been kept for the rest.

**Fix.** From level 2 its trial, which writes nothing, sums what it will write. The replicas' nodes count that as used, as they do for a large commit. So a job that does not fit is refused during its trial, and one that has passed goes on to its end.
The sum is a new field of the job. It covers a disk that fills in mid-job, also across a restart, and replaces the pause.

**Left.** A job whose trial ended before the upgrade still waits.

**Cost.** Other writes are `full` earlier by that sum, while the job runs.

**Test.** `TestAJobThatRunsShortOfRoomIsAnsweredAndHoldsUpNoDeletion`. It used to assert the pause.
