# New bug. An append through one of fsspec's caches undoes other writes

**How it showed.** A log was appended to through `simplecache::` or `filecache::`, after or while somebody else wrote it. The append succeeded, and the other's bytes were gone. With `open_files`, all of the old contents were.

**Cause.** The cache appends to its own copy, however old, or to none, and uploads that with a plain `put`.

**Fix.** The cache's file notes a digest of the copy that it begins with. `put` holds that against what the path has, and commits on the condition that this stays. Otherwise it raises `Conflict`, and removes the copy, so that the next attempt begins afresh.

The first fix missed a cache with another layer beneath it, such as `dir::`, and the mode `r+`. And `open_files` uploads each file twice, so a write between the two made an append that had been applied
raise `Conflict`, and a retry would have doubled it. The second upload is now left out.

**Two writers of a path** (`fsspec-shared-cache`). A cache had one local file for a path, so one writer's `close` uploaded what another had written so far, and the cache served it to readers.
Each writer now has a file of its own. It becomes the cache's copy once it is published, or, in the cache's transaction, once it is closed.

Five more ways were found with that, and fixed:

- A pickled append lost its condition. The notes now travel with it.
- The transaction of `filecache::` uploaded each file again at its end, with no condition.
- So did `open_files` in the mode `x`.
- A transaction of `simplecache::` whose upload failed never ended, so later writes were silently never uploaded.
- The cache served the files of a transaction that had failed.

And three after it:

- A file of `open_files` that was closed inside the block was uploaded again at its end, with no condition, over later writes. It is now left out.
- `open_files` in the mode `r+` changed the cache's copies and never uploaded them. It now opens each as `open` does.
- The writer's own file had lost the extension that `same_names` gives it, so `numpy.save(file.name, …)` wrote elsewhere and an empty file was published. Its name now ends as the copy's does.

The removal of the copy made [reads fail](bug-new-cache-copy-removed.md).

**Tests.** `python/tests/test_races.py`, from `test_an_append_through_a_cache_undoes_no_other` on, and `test_cached_writers.py`.

**Cost.** Each such append reads the file once more, and copies it locally, as does each file of a transaction. The mode `x` is refused at `close` even where the cache has a copy.
Of a pickled file and its original, only one can be closed: the other then raises `FileNotFoundError`.
