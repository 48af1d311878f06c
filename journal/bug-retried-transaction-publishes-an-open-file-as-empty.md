# A transaction that started over published an open file as empty

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** After a `Conflict`, the job's second commit had no bytes in the file.

**Cause.** Only streams that cannot seek were noted as read.

**Fix.** Any open file that a write has read, and that is given again at its end, is refused.

**What else was weighed.** To rewind after a success would surprise a caller who goes on writing to it.

**Cost.** None.

**Test.** `python/tests/test_repeated_calls.py`.
