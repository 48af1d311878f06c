# New bug. An append through one of fsspec's caches undoes other writes

**How it showed.** A log was appended to through `simplecache::` or `filecache::`, after or while somebody else wrote it. The append succeeded, and the other's bytes were gone. With `open_files`, all of the old contents were.

**Cause.** The cache appends to its own copy, however old, or to none, and uploads that with a plain `put`.

**Fix.** The cache's file notes a digest of the copy that it begins with. `put` holds that against what the path has, and commits on the condition that this stays. Otherwise it raises `Conflict`, and removes the copy, so that the next attempt begins afresh.

**Tests.** `test_an_append_through_a_cache_undoes_no_other` and `test_an_append_to_several_files_through_a_cache_replaces_none`.

**Cost.** Each such append reads the file once more.
