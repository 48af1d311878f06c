# New bug. fsspec publishes a file that was only partly written

**How it showed.** `limits.md` admitted the first. The others were found beside it.

- After an exception in a `with` block, a file in text mode, behind a compressor, or from `fsspec.open` was published as far as it had got.
- An append whose download broke off replaced the file by its beginning. An `open` with an unknown encoding or compression emptied it.
- A file was published in part when its job died, its last flush found no room, it was collected before its wrapper, a forked child dropped it, or its transaction ended with text still buffered.
- A compressed file was published only when it was collected, so a failure to publish it raised nothing.

**Cause.** A wrapper closes the file beneath it in the same way whatever has happened, and so does the collector. To close was to publish.

**Fix.** `close` looks whether an exception is being handled that was not when the file was opened. If so it publishes nothing, and raises that exception again, so that nobody takes the file for saved.
`fs.open` puts its wrappers on itself, and discards the file if that fails. A file that is only dropped is published just if its last write was made while all was well, and otherwise warns.

**What is left.** A file that is never closed, and is dropped after its exception was caught, looks just like `json.dump(x, fs.open(p, "w"))`, and is published. To discard both was considered.
That would also lose the compressed files of `fsspec.open(…).open()` which were closed properly, since fsspec leaves those to the collector too.
`simplecache::` uploads with an ordinary `put`, which cannot be told from a job's own in a handler.
`TestHalfAFileIsNotPublishedAfterAnExceptionThatTheLibraryCannotHear` shows both, as expected failures.

**Tests.** In `python/tests/test_mishaps.py`, from `test_half_a_file_is_not_published_behind_a_wrapper` on.

**Cost.** `finally: file.close()` after an exception no longer saves what was written. Beyond 16 MiB, each `write` is a system call.
