# The repeat of a failed `close` succeeded, and published nothing

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** After `Unavailable`, a second `close()` or `commit()` of a file of fsspec's returned normally.

**Cause.** The first had discarded the file, and a discarded file needs nothing more.

**Fix.** The file remembers that its publishing failed, also behind a cache. A repeat raises `Invalid`, or `Unknown` after `Unknown`. The end of a `with` block raises nothing more.

**What else was weighed.** To publish on a second `close` would let a `finally` apply what the caller has just been told was not applied.

**Cost.** The caller must write the file anew. A second tester found that the text wrapper of `fs.open`, compressors and `OpenFile` passed no second `close` on, and now they do. The text wrapper inside an `OpenFile` is fsspec's own, and does not.

**Test.** `python/tests/test_repeated_calls.py`.
