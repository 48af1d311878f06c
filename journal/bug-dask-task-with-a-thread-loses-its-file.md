# A dask task with a thread of its own loses an unclosed file

Found by: an independent tester (a model) of the fixes to the clients and mirrors. It is the rest of [an earlier bug](bug-unclosed-file-exit-0.md), and is **still open**.

**How it showed.** A task wrote a file and never closed it, in a thread pool of its own or as an `async def`. It succeeded, and the file was absent. The loss failed the worker's next task instead.

**Cause.** `running_task` knows a task by the `thread_state` of `distributed`, which neither the task's own threads nor the event loop have.

**Why it is open.** No fix was built, for lack of time. A thread does not say which task it works for. To blame all the tasks that are running would fail sound ones, and drop the files of actors and of threads that belong to no task. An `async def` could perhaps be known by its asyncio task.

**Test.** `TestOtherLibrariesHideNoFailure/dask_tasks` is expected to fail.
