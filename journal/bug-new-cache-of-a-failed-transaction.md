# New bug. A cache serves what a failed `fs.transaction` beneath it held

**How it showed.** A file was read or written through one of fsspec's caches in a transaction of the file system beneath. That failed, and the cache went on serving the file.

**Cause.** The cache does not know of that transaction.

**Fix.** Such copies go when it ends.

**Tests.** In `python/tests/test_cached_copies.py`: `test_a_cache_keeps_nothing_of_a_failed_transaction_beneath_it`.

**Cost.** They are downloaded again even if it commits.
