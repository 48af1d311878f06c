# A read after a failed one skipped bytes

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** `read()` raised `Unavailable`, and its repeat returned only the file's end.

**Cause.** A buffered read drops what it has gathered if a later step fails, and the position had moved on.

**Fix.** Every read of several steps goes back to where it began. That includes `readline` of fsspec's files, whose cache is also made anew after a failure.

**What else was weighed.** To fail all later reads would be safe too, but a job could not wait out an outage.

**Cost.** A call of `tell` for each read.

**Test.** `test_a_read_that_fails_skips_nothing` in `python/tests/test_one_version.py`.
