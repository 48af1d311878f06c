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

**Then only its writer's `close` published a file.** The first fix still published a dropped file if all had seemed well, and read the interpreter's instructions to guess at that. But a file that outlives the handler, or is cut short
between two `gzip` members, makes just the calls of a whole one. So did an unclosed zip or Parquet file, whose finalizer even gave it a valid end. So a file that was dropped, or closed from any of Python's finalizers, was discarded with a warning.
One that is left open makes `fs.transaction` fail, since that would otherwise commit a half, or the rest without it.

Three of fsspec's own habits needed care:

- Its compressors do not close the file beneath them, so `fsspec.open(…, compression=…).open()` and `close()` would have lost a whole file. They are wrapped, and for Varve's files close it.
- Its file system for zip files closes ours only in its finalizer. That counts if the archive itself had been closed before.
- Its caches upload with an ordinary `put`, however the writing ended: also from a `close` in a handler, and for `open_files` before they have flushed, so that one version had the files empty. Their file now notes how it was closed,
  and `put` goes by that (`_caches.py`). It also keeps the mode `x`, which the caches dropped, so that it overwrote.

**That lost whole files, which is worse.** Most libraries do not close what they are given. Given `fs.open(…)`, json, pickle, yaml, numpy, pandas, xarray, pyarrow, rasterio, Pillow, scipy, joblib, gzip, zipfile and tarfile all ended well, and
had saved nothing. Even a file in a `with` of its own was lost if an `io.TextIOWrapper` around it was dropped. To go back was no answer either: the first fix published the half that a failing `pickle.dump` or `write_dataset` left.

**Now the library watches for the exception** (`_watch.py`). The calls on the file do not show it, but a trace function does. While a file is open outside a `with`, the frames that led to it are traced, and a dropped file is published if no exception
has reached them. A call that fails drops its arguments before its exception shows, so the decision waits for the next instruction, which can also raise if the file cannot be published. A finalizer's `close` is simply ignored.
A failed look-up used to leave a cycle that held its callers' frames, and so their files, until the collector ran; it no longer does.

**pyarrow's destructors** close the file from C++, and make just the calls of the stream's own `close`. But the frame beneath them is then not at a `close` or the end of a `with`, so such a close is judged as a drop is.
A writer who closes a file in a roundabout way, after an exception that it has handled, gets `Invalid`.

**What is left** (`fsspec-dropped-file`), all of it for files that nobody closes. An exception that is swallowed within a call to which the file was handed is not seen, just as a `with` around that call would not see it.
To count those would lose the files of every library that catches one of its own. And a whole file is discarded, with a warning, where the watch cannot vouch for it: after an exception, from another thread, beside another trace function,
at exit, and when the collector finds it, which may be after newer writes. `TestHalfAFileIsNotPublishedAfterAnExceptionThatTheLibraryCannotHear` shows one of each kind, as expected failures.

**Tests.** `python/tests/test_unclosed.py`, `test_dropped.py` and `test_unwinding.py`; `test_mishaps.py`, from `test_half_a_file_is_not_published_behind_a_wrapper` on. They run on Python 3.11. A few cases were run by hand on 3.10, 3.12 and 3.13.

**Cost.** While a file is open outside a `with`, which includes those that pandas and pyarrow open, pure Python in its thread is slower: `json.dump` by 2 times and a bare loop by 6 on Python 3.11, and either by up to 12 on the others.
`finally: file.close()` after an exception no longer saves what was written. Beyond 16 MiB, each `write` is a system call.
