# `simplecache::` and `fsspec.open` dropped a condition

Found by: an independent tester (a model) of the fixes to the clients.

**How it showed.** A write on a false condition replaced another job's file.

**Cause.** The cache's `pipe` and its transaction pass on no options, and `fsspec.open` gives them to the file system.

**Fix.** `pipe` obeys them. The other two refuse a condition, and `fsspec.open` also `autocommit=False`.

**Cost.** None.

**Test.** `test_a_condition_is_obeyed_or_refused`.

**What a later tester (a model) found.** In a chained URL the options go to the cache, so that refuses them too.
