# New bug. fsspec publishes a file that was only partly written

**How it showed.** `limits.md` admitted the first. The others were found beside it.

- After an exception in a `with` block, a file in text mode, behind a compressor, or from `fsspec.open` was published as far as it had got.
- An append whose download broke off replaced the file by its beginning. An `open` with an unknown encoding or compression emptied it.
- A file was published in part when its job died, its last flush found no room, it was collected before its wrapper, a forked child dropped it, or its transaction ended with text still buffered.
- A compressed file was published only when it was collected, so a failure to publish it raised nothing.

**Cause.** A wrapper closes the file beneath it in the same way whatever has happened, and so does the collector. To close was to publish.

**Fix.** `close` looks whether an exception is being handled that was not when the file was opened. If so it publishes nothing, and raises that exception again, so that nobody takes the file for saved.
`fs.open` puts its wrappers on itself, and discards the file if that fails. A file that is only dropped is published just if its last write was made while all was well, and otherwise warns.

To raise it again was not enough for `GeneratorExit`, `StopIteration` and `sys.exit(0)`, which pass for success: a coroutine that closed its file in a `finally` lost it in silence. Those now become `Invalid`.

Two exceptions are never passed on to the library, and it finds them on the stack (`_unwinding.py`, `test_unwinding.py`):

- A file that is never closed is held by the frames that failed, and is dropped as the handler ends. One that is dropped by that very instruction is discarded.
- `simplecache::` uploads with an ordinary `put`. That is refused, and the cached half removed, if it is the cache that calls while an exception is ending a `with` block, unless the file's own block has ended well.

Those two rules first dropped whole files as well. A compressed file that had been closed was lost when a later exception let go of the file beneath it, so the end that a compressor's `close` writes now marks it as whole.
A table that pandas wrote through the cache from an `__exit__` was refused, since only fsspec's own blocks counted; now the nearest block counts, whoever's it is. And an unclosed file behind `bz2` or `xz` was still published.

**What is left.** A file that is never closed, and outlives the handler, makes just the calls that it would have made without the exception, and is published. To discard every dropped file would lose
`json.dump(x, fs.open(p, "w"))`, and also files that were closed properly behind `gzip.open` or `fsspec.open(…).open()`, which leave ours to the collector.
`TestHalfAFileIsNotPublishedAfterAnExceptionThatTheLibraryCannotHear` shows it, as an expected failure. So is one that is never closed, and whose exception comes between two `gzip` members: up to there it makes the calls of a whole file. A cached file that is closed by hand in a handler or a `finally` is published, as it was asked to be. One that is opened and closed by hand inside an `__exit__` cannot be told from one that the block had left open, and is refused.

**Tests.** In `python/tests/test_mishaps.py`, from `test_half_a_file_is_not_published_behind_a_wrapper` on.

**Cost.** `finally: file.close()` after an exception no longer saves what was written. Beyond 16 MiB, each `write` is a system call.
