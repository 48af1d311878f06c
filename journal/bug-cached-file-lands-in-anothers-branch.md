# A cache's file landed in another job's branch

Found by: an independent tester (a model) of the fixes to the clients.

**How it showed.** It replaced a file in a later branch of the same name.

**Cause.** The branch was looked up only when the cache uploaded the file.

**Fix.** It is looked up when the file is opened.

**Cost.** None: the question comes sooner.

**Test.** `test_a_late_write_reaches_no_other_branch_of_its_name`.
