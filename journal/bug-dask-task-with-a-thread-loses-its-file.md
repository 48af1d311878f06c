# A dask task with a thread of its own lost an unclosed file

Found by: an independent tester (a model) of the fixes to the clients and mirrors. It is the rest of [an earlier bug](bug-unclosed-file-exit-0.md). **A part is still open.**

**How it showed.** A task wrote a file and never closed it, in a thread pool of its own or as an `async def`. It succeeded, and the file was absent. The loss failed the worker's next task instead.

**Cause.** A task was known by the `thread_state` of `distributed`, which neither the task's own threads nor the event loop have.

**Fix.** An `async def` is known by the worker's `execute`, which is on its stack. A file that any other thread or coroutine opens is noted with all the tasks that are running then.
If it is dropped, those that still run fail.

**What was tried and undone.** Such a file was also dropped if it was still held when the last of those tasks ended, provided that its thread or coroutine had ended and the worker had no actor.
A tester (a model) showed that this discarded the sound files of a plugin that rotates them by a timer, and failed sound tasks: each tick is a thread or a coroutine of its own. That was worse than the bug.

**What else was weighed, and not built.** To hand the task down in `Thread.start` misses the thread that first loads the library, and blames the wrong task in a pool that several share.
To hold a result back until its neighbours have ended can deadlock tasks that wait for each other.

**Cost.** A file that a thread drops also fails the sound tasks that have run beside it since it was opened. Before, it failed whichever came next. No task fails unless a file is lost.

**Still open.** The file is opened in a thread and never closed, but something keeps a reference to it beyond its task. Then the task succeeds.
At the task's end the worker sees just what it would if a plugin, an actor or another task were still writing the file, and to drop it would lose a sound one. The worker names the file at its exit, and its status is 1.

**Test.** `check_other_threads` in `python/tests/dask_tasks.py` fails without the fix, and also has sound tasks beside those. `TestOtherLibrariesHideNoFailure/dask_tasks` expects the rest.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: the file is never closed, so nothing says that it was saved, and a file that is held may be a sound one. So the promises end here, and it is no longer listed as a bug.
`TestOtherLibrariesHideNoFailure/dask_tasks` now wants no part of the file published, and its name in the worker's last words.
