# Bug. Some writes stood outside a transaction of `simplecache::`

**How it showed.** In `with cache.transaction:`, a file that was changed in the mode `r+` was never uploaded, with no error, and the cache went on serving the change as if it had been.
The files of `open_files` were uploaded at once, and so stayed when the transaction failed.

**Cause.** fsspec leaves any mode with an `r` out of a transaction's files, and its `open_files` knows nothing of the cache's transaction.

**Fix.** For Varve both now join the transaction (`_caches.py`).

**Test.** `test_a_write_in_a_transaction_ends_as_that_does` in `python/tests/test_cached_writers.py`. All ten cases failed without the fix.

**Cost.** None. `filecache::` has no transactions of its own, and still uploads each file as it is closed.

**What it had not committed was read by others.** A file that was closed in the transaction became the cache's copy at once, so that the transaction could read it. Every other user of the folder then read it too, though it might never be published,
and their write of the path took its place in the transaction's own reads. The transaction now reads its own files, and makes copies of them only when it commits.
`test_only_a_transaction_itself_reads_what_it_has_not_committed` and its neighbour, in `test_unfinished_copies.py`, failed without that.
