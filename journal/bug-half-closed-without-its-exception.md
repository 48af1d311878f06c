# Half a file was published where `close` could not see the failure

Found by: two independent testers (models) of the clients and of the fixes to them.

**How it showed.** A file was opened in a handler, and the handled exception was raised again: under `contextlib.closing`, in an `io` wrapper of the program's, or in text mode through simplecache. Or a `finally` had another thread call `close`. Each time the half replaced the good file.

**Cause.** `close` went by whether its own thread was handling an exception that is newer than the file.

**Fix.** A writer also notes which handlers are running when it is opened, by Python's table of them. If another is running at `close`, the old exception has been raised again. That needs nothing of a wrapper, and covers a plain `finally` too.
And a `close` that is taken from a file during an exception, as by `pool.submit(file.close)` or `asyncio.to_thread(file.close)`, takes that thread's state along to the one that calls it.
That counts only if the asking thread opened the file. At first it always did, and a tester (a model) showed that a whole file was then refused if a handler had threads both open and close it.

**What was tried and failed.** `close` was made to ask `sys._current_exceptions()` what the opener's thread is handling. That caught every case of the script.
But it also refused a whole file that had been handed over before its thread met some other error (`test_a_whole_file_is_published_though_its_thread_has_since_failed`). A job that skips a bad input would so lose good files, with the error in a future that nobody reads.

**What no design sees.** The failing thread hands over a function of its own, the file itself, or the `close` of its own `io` wrapper. None of the library's code runs in that thread then, and the closing one sees the same as in the sound job above. So it is if the file was opened in yet another thread, which cannot know what the asker was handling then.
So such a `close` is the program's order to publish. It cannot be refused either: pyarrow closes most sound files from a thread of its own. This narrows P78.

**Python 3.10** has no table of handlers, so there an exception that was raised again was seen only by the library's own wrappers, through `_failure_of_block`. The library now needs 3.11, and that function is deleted.

**Cost.** One more walk of the stack, only during an exception. A report that is opened in one handler, and closed in a later one that the same exception has reached, is no longer published.

**Tests.** The five of `python/tests/test_unwinding.py` from `test_a_file_of_a_handler…` on; the first and the third fail without the fix, and the fourth without its narrowing. A first version took a `with` or `try` that had not failed for a running handler, and refused whole reports; the second is for that. The two after them hold the rule for another thread's `close`, and the least Python.
