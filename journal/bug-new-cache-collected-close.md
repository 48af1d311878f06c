# New bug. A cache's file is lost if a collected object closes it

**How it showed.** A finalizer that the collector ran closed a file of one of fsspec's caches, and nothing was published.

**Cause.** The writer's local file was removed by a weak reference, and the collector calls those before any finalizer.

**Fix.** It goes after all finalizers.

**Tests.** In `python/tests/test_cached_copies.py`: `test_a_file_that_a_collected_writer_closes_is_published`.

**Cost.** None.
