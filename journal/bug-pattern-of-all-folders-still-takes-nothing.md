# A pattern of all folders still took nothing unless it went deep

Found by: an independent tester (a model) of the clients and connectors. No release had it.

**How it showed.** `put("data/**/", …)` succeeded with no file, with `maxdepth=1` or without `recursive`.

**Cause.** [The first fix](bug-pattern-of-all-folders-copies-nothing.md) kept only the files that a further listing had found.

**Fix.** What a final `**` matches lies within the folders that are meant, and is kept. Only an `rm` or `mv` that is not recursive leaves it, since a slash there may be meant to spare files.

**Cost.** None.

**Test.** `test_a_copy_of_all_folders_takes_the_files_that_it_reaches`.
