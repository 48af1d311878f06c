# New bug. A Python `put` that is repeated with its open file publishes an empty file

**How it showed.** A `put` of an open file failed. The caller repeated it, as the errors advise, and published an empty file.

**Cause.** The failed call left the file at its end.

**Fix.** The position is put back if the write fails. A pipe has none.

**Tests.** In `python/tests/test_second_tries.py`: `test_a_put_that_is_repeated_with_its_file_publishes_the_same_bytes`.

**Cost.** None.
