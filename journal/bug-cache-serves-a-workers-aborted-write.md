# A cache served a worker's aborted write

Found by: an independent tester (a model) of the fixes to the clients.

**How it showed.** After the abort, `simplecache::` gave what the worker had written.

**Cause.** A copy is dropped at its transaction's end, which a guest never sees.

**Fix.** A guest drops it at once.

**Cost.** A worker in its parent's transaction keeps no copies.

**Test.** `test_a_cache_does_not_serve_what_a_worker_wrote_before_an_abort`.
