# New bug. A second `start_transaction` drops the writes of the open one

**How it showed.** What was written between two calls of `start_transaction` was never committed, and nothing was raised.

**Cause.** fsspec replaces the open transaction with a new one.

**Fix.** It raises `Invalid`, as a nested `with` does. The first fix missed `simplecache::`, whose transaction is its own. That now refuses a second start of either kind once it has a file.

**Tests.** In `python/tests/test_second_tries.py`: the two that begin with `test_a_second_start_does_not_drop_the_writes`.

**Cost.** None.
