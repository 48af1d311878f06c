# New bug. An append through one of fsspec's caches undoes other writes

**How it showed.** A log was appended to through `simplecache::` or `filecache::`, after or while somebody else wrote it. The append succeeded, and the other's bytes were gone. With `open_files`, all of the old contents were.

**Cause.** The cache appends to its own copy, however old, or to none, and uploads that with a plain `put`.

**Fix.** The cache's file notes a digest of the copy that it begins with. `put` holds that against what the path has, and commits on the condition that this stays. Otherwise it raises `Conflict`, and removes the copy, so that the next attempt begins afresh.

The first fix missed a cache with another layer beneath it, such as `dir::`, and the mode `r+`. And `open_files` uploads each file twice, so a write between the two made an append that had been applied
raise `Conflict`, and a retry would have doubled it. The second upload is now left out.

**What is left** (`fsspec-shared-cache`). A cache has one local file for a path, so two who write it at once, in any mode, write into the same file, and one's `close` uploads what the other has written so far.
`test/python/unheard_test.go` shows it as an expected failure. A file for each writer is left to try; the cache's reads, and its transaction, go by the shared name.

**Tests.** `python/tests/test_races.py`, from `test_an_append_through_a_cache_undoes_no_other` on.

**Cost.** Each such append reads the file once more.
