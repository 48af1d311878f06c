# New bug. A transaction of `simplecache::` cannot write a path twice

**How it showed.** It was refused at its end.

**Cause.** It uploads each file that was opened, and a commit takes a path once.

**Fix.** The later file takes the earlier one's place, and its condition. Two that are open at once are still refused.

**Tests.** In `python/tests/test_cached_copies.py`: `test_a_transaction_writes_a_path_several_times` and `test_a_second_write_in_a_transaction_keeps_the_condition_of_the_first`.

**Cost.** The earlier file is read once more, locally.
