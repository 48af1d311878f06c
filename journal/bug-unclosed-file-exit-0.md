# A job ended well although its worker had lost a file

Found by: a reading (by a model) of the journal and the limits.

**How it showed.** A pool's worker held an unclosed file at its end. Nothing was published, and the job's status was 0.

**Cause.** No pool looks at its workers' status, and `Pool` kills them.

**Fix.** A worker that holds a file between tasks leaves a note in the temporary folder until it closes the file. The note's name travels ahead of a task's pickled result, and a note that is left at the owner's exit fails the job.

**What else was weighed.** To fail the task would break a worker that closes its file in a later one. A note alone would go unread, since the owner may never import the library.

**Cost.** One small file for each such open file.

**dask.** In a worker of `distributed` the task succeeded, and the loss failed whichever task called next. Now a file knows the task that opened it, and if it is dropped meanwhile the worker reports that task as failed. The task is running by then, and plugins cannot change a result, so the worker's `handle_stimulus` is adapted.

A file that the task has left open is dropped at that same moment, so the task fails, and a later `close` raises. To watch it as a pool's owner does cannot work: a worker may outlive the job, so at the job's end nobody knows whether it will yet be closed.
The cost is that no task can leave a file for a later one, which dask never promised to run on the same worker. An actor can keep files, as can code that runs outside any task. Those belong to the worker's process, which names them and exits with 1, as any does.

**Test.** `test_a_job_fails_if_its_worker_never_closes_a_file` in `python/tests/test_given_up.py`, and `TestOtherLibrariesHideNoFailure/dask_tasks`.
