# New bug. A read through one of fsspec's caches fails while a write does

**How it showed.** A read or an `open` raised `TypeError`, or `FileNotFoundError` although the file was there (`fsspec-copy-removed`). With twelve threads in three processes on one path, 105 of 7,200 calls did. Now none do.

**Cause.** A write that fails removes the cache's copy, which may be old. fsspec looks for the copy and then opens it, in two steps.

**Fix.** Each read notes which copies it has looked for, and begins again, up to 20 times, after an error that one of those explains (`_copies.py`). A lock would have made downloads wait for each other.

**Tests.** In `python/tests/test_cached_copies.py`: `test_a_cache_is_read_while_an_append_through_it_conflicts`.

**Cost.** Such a read downloads the file again.
