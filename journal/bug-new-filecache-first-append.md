# New bug. An append through `filecache::` cannot make a file

**How it showed.** It raised `TypeError` if the file was not there.

**Cause.** fsspec wants a copy to go on from, even then.

**Fix.** It begins with an empty file, and conflicts if the path has other contents by its `close`.

**Tests.** In `python/tests/test_cached_copies.py`: `test_an_append_makes_a_file_that_is_not_there_and_undoes_no_other`.

**Cost.** One more look at the path when the cache has no copy.
