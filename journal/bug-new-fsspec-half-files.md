# New bug. fsspec publishes a file that was only partly written

**How it showed.** `limits.md` admitted the first. The others were found beside it.

- After an exception in a `with` block, a file in text mode, behind a compressor, or from `fsspec.open` was published as far as it had got.
- An append whose download broke off replaced the file by its beginning. An `open` with an unknown encoding or compression emptied it.
- A file was published in part when its job died, its last flush found no room, it was collected before its wrapper, a forked child dropped it, or its transaction ended with text still buffered.
- A compressed file was published only when it was collected, so a failure to publish it raised nothing.

**Cause.** A wrapper closes the file beneath it in the same way whatever has happened, and so does the collector. To close was to publish.

**Fix.** `close` looks whether an exception is being handled that was not when the file was opened. If so it publishes nothing, and raises that exception again, so that nobody takes the file for saved.
`fs.open` puts its wrappers on itself, and discards the file if that fails.

To raise it again was not enough for `GeneratorExit`, `StopIteration` and `sys.exit(0)`, which pass for success: a coroutine that closed its file in a `finally` lost it in silence. Those now become `Invalid`.

**Files that nobody closes.** A dropped file is published unless it goes with an exception, which the library tells from the instruction that drops it. Four of the ways around that are now closed:

- pyarrow's streams close their file from a destructor in C++, with just the calls of their own `close`. A `close` that comes as a handler ends is no writer's, so it is judged as a drop.
- fsspec's compressors do not close the file beneath them, so `fsspec.open(…, compression=…).open()` and `close()` published nothing until the file was dropped. They are wrapped, and for Varve's files close it.
- Its caches upload with an ordinary `put`, however the writing ended: also from a `close` in a handler, and for `open_files` before they have flushed, so that one version had the files empty. Their file now notes how it was closed,
  and `put` goes by that (`_caches.py`). It also keeps the mode `x`, which the caches dropped, so that it overwrote.
- One that is left open or discarded makes `fs.transaction` fail, since that would otherwise commit a half, or the rest without it.

A dropped text file that could not be published said nothing, since its finalizer swallows exceptions. It now warns.

**Two fixes for the rest were tried, and undone.**

*To publish only at its writer's `close`* lost whole files. Most libraries do not close what they are given. Given `fs.open(…)`, json, pickle, yaml, numpy, pandas, xarray, pyarrow, rasterio, Pillow, scipy, joblib, gzip, zipfile and tarfile all ended well, and
had saved nothing.

*To watch for the exception*, with `sys.settrace` on the frames that had opened the file, did stop the halves of a failing `pickle.dump` and of a file that outlives its handler. But in about a hundred small programs, run against it and against ac70e00:

- With pyarrow imported, and after any exception that had been handled, a proper `close` by `ExitStack.callback`, `functools.partial`, `getattr`, `map`, a variable, `weakref.finalize` or `call_soon` discarded the file. The last two ended with status 0.
  Without an exception such a `close` returned before it had published, and its error could miss the `try` around it.
- Whole files were lost, with a warning: after a harmless `try`, when another thread had written or opened them, and all dropped ones under a debugger or a coverage tool.
- It published halves that ac70e00 did not: when the exception never reached the opener's frames, or was a `StopIteration`. A file that was only opened emptied the old one.
- Pure Python ran two to twelve times slower while a file was open, also within pandas and pyarrow.

The first could have been mended by giving up on pyarrow, but not the second: a whole file followed by a harmless exception, and a half that outlives its handler, make the same calls and raise the same exceptions.
One of the two must be misjudged. A half comes of a program that has had an exception, and the version before it is kept; a whole file that is discarded is gone, from a program in which nothing failed. So the half is the lesser harm.

*To publish only at `close`* was weighed again, by running 37 small programs against it and against the present rule. A file that was never acknowledged is no lost commit, so it would be right if the writer could be told. But a finalizer cannot raise:
the job warns and ends with status 0. Eight ordinary writers whose files are saved now then lost them on every run, and four of those do use `with`: around `gzip.open`, `ZipFile`, `tarfile.open` or `ParquetWriter`, given `fs.open(…)`.
Both released versions, and fsspec's own buffered file, save such files. Nor does the rule end the halves. Python's wrappers say when they are dropped, but pyarrow's destructor calls `close` as a writer would, and its half was published all the same.
(pandas and pyarrow close what they open by name, and worked under both rules.)

**The guess is no longer silent.** A dropped file that is published now warns that it may not be whole. A cache's binary file that is dropped warns that it is lost, and a file that is open at Python's exit that it may be: both said nothing.
Nor did a second loss of the same path, since Python shows a warning once. A cache's text file that a forked child drops is no longer published.
And `fs.transaction` no longer commits the rest if it has refused a dropped file. None of this ends the bug.

Whether `numpy.savetxt(fs.open(p, "w"), …)` is saved depends on when the collector last ran, since numpy leaves the file in a cycle. Of 360 runs that differ only in how many objects were made before, the same 10 saved it before the warnings and after them, and in binary mode 358.
To save it always would publish every half that an exception leaves in a cycle, too.

**Closed since** by [journal 105](105-only-close-publishes.md).

**What was left** (`fsspec-dropped-file`) is listed in `docs/limits.md`. `TestHalfAFileIsNotPublishedAfterAnExceptionThatTheLibraryCannotHear` shows nine halves and three lost files, as expected failures.

**Tests.** `python/tests/test_unclosed.py`, `test_dropped.py`, `test_warnings.py` and `test_unwinding.py`; `test_mishaps.py`, from `test_half_a_file_is_not_published_behind_a_wrapper` on. They run on Python 3.11.

**Cost.** `finally: file.close()` after an exception no longer saves what was written. `fs.transaction` refuses a whole file that was left open. Beyond 16 MiB, each `write` is a system call. Programs that leave files to be dropped now get warnings.
