# New bug. `pipe_file(…, mode="create")` through a cache overwrites

**How it showed.** It replaced a file that was there: always through `simplecache::`, and in a race through `filecache::`.

**Cause.** The one drops the mode. The other looks first, and then writes with no condition.

**Fix.** Both write with the mode `x`.

**Tests.** In `python/tests/test_cached_copies.py`: `test_a_pipe_that_is_to_create_overwrites_nothing`.

**Cost.** None.
