# A pool's writes outlived the abort

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** Workers that were handed `fs.pipe` in `fs.transaction` each committed at once.

**Cause.** A file system was pickled as its options alone.

**Fix.** Its copy is a guest in the transaction, as a forked child is, also beneath a cache or `dir::`. The transaction of `simplecache::` lives in one process, so it refuses to be pickled, and refuses a forked child's files.

**What else was weighed.** To refuse all pickling in a transaction would break readers.

**Cost.** A copy that was made in the block cannot use its namespaces after it.

**Test.** `test_a_pool_s_writes_end_as_the_transaction_does` in `python/tests/test_given_up.py`.
