# A pickled file was not found though it had not changed

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** The copy raised `NotFound` once its version had expired.

**Cause.** It was opened anew at that version's number.

**Fix.** It takes along what the original had found.

**Cost.** None.

**Test.** `test_a_pickled_file_outlasts_its_version_as_the_original_does` in `python/tests/test_one_version.py`.
