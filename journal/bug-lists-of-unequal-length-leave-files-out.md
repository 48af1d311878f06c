# Lists of unequal length left files out

Found by: an independent tester (a model) of suspected losses.

**How it showed.** Three sources and two targets committed two files.

**Cause.** fsspec zips the lists.

**Fix.** That is `Invalid`. A listed folder whose files would be passed over is refused too.

**Cost.** None that was measured.

**Test.** `test_a_list_leaves_no_file_out` in `python/tests/test_transfer_cases.py`.
