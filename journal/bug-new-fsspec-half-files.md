**Fix.** `close` looks whether an exception is being handled that was not when the file was opened. If so it publishes nothing, and raises that exception again, so that nobody takes the file for saved.
`fs.open` puts its wrappers on itself, and discards the file if that fails.

To raise it again was not enough for `GeneratorExit`, `StopIteration` and `sys.exit(0)`, which pass for success: a coroutine that closed its file in a `finally` lost it in silence. Those now become `Invalid`.

**Only its writer's `close` publishes a file.** The first fix still published a dropped file if all had seemed well, and read the interpreter's instructions to guess at that. But a file that outlives the handler, or is cut short
between two `gzip` members, makes just the calls of a whole one. So did an unclosed zip or Parquet file, whose finalizer even gave it a valid end. Now a file that is dropped, or closed from any of Python's finalizers, is discarded with a warning.
One that is left open makes `fs.transaction` fail, since that would otherwise commit a half, or the rest without it.

Three of fsspec's own habits needed care:

- Its compressors do not close the file beneath them, so `fsspec.open(…, compression=…).open()` and `close()` would have lost a whole file. They are wrapped, and for Varve's files close it.
- Its file system for zip files closes ours only in its finalizer. That counts if the archive itself had been closed before.
- Its caches upload with an ordinary `put`, however the writing ended: also from a `close` in a handler, and for `open_files` before they have flushed, so that one version had the files empty. Their file now notes how it was closed,
  and `put` goes by that (`_caches.py`). It also keeps the mode `x`, which the caches dropped, so that it overwrote.

**What is left** (`fsspec-dropped-file`). A destructor outside Python, such as that of pyarrow's buffered and compressed streams, leaves no frame and no mark, and makes just the calls of the stream's own `close`.
To refuse both would be to refuse all of pyarrow's writes. `TestHalfAFileIsNotPublishedAfterAnExceptionThatTheLibraryCannotHear` shows it, as an expected failure.

**Tests.** `python/tests/test_dropped.py` and `test_unwinding.py`; `test_mishaps.py`, from `test_half_a_file_is_not_published_behind_a_wrapper` on.

**Cost.** A whole file that is never closed is no longer saved, and only a `RuntimeWarning` says so: `json.dump(x, fs.open(p, "w"))`, `with gzip.open(fs.open(p, "wb"), "wb")`, and a write to `zip://…::varve://…`.
The documents promised only that a file is published when it is closed. What was there stays, whereas a half replaced it.
`finally: file.close()` after an exception no longer saves what was written. Beyond 16 MiB, each `write` is a system call.
