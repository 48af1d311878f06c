# A dask task with a thread of its own lost an unclosed file

Found by: an independent tester (a model) of the fixes to the clients and mirrors. It is the rest of [an earlier bug](bug-unclosed-file-exit-0.md). **A part is still open.**

**How it showed.** A task wrote a file and never closed it, in a thread pool of its own or as an `async def`. It succeeded, and the file was absent. The loss failed the worker's next task instead.

**Cause.** A task was known by the `thread_state` of `distributed`, which neither the task's own threads nor the event loop have.

**Fix.** An `async def` is known by the worker's `execute`, which is on its stack. A file that any other thread or coroutine opens is noted with all the tasks that are running then.
If it is dropped, those that still run fail. If it is still held when the last of them ends, that one fails, provided that nobody else can mean to close it:
its thread or coroutine has ended, the worker has no actor, and the process is not the program's own.

**What else was weighed, and not built.** To hand the task down in `Thread.start` misses the thread that first loads the library, and blames the wrong task in a pool that several share.
To hold a result back until its neighbours have ended can deadlock tasks that wait for each other.

**Cost.** A file that a thread drops also fails the sound tasks that have run beside it since it was opened. Before, it failed whichever came next. No task fails unless a file is lost.

**Still open.** The file is opened in a thread and never closed, but something keeps a reference to it beyond its task. Then the task succeeds if that thread lives on, if the worker has an actor or is in the program's process, or if a neighbour ends later, which fails in its place.
At the task's end the worker sees just what it would if a plugin's thread, the actor or that neighbour were still writing the file, and to drop it would lose a sound one. The worker names the file at its exit, and its status is 1.

**Test.** `check_other_threads` in `python/tests/dask_tasks.py` fails without the fix, and also has sound tasks beside those. `TestOtherLibrariesHideNoFailure/dask_tasks` expects the rest.
