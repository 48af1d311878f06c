# A pattern of all folders left out every file

Found by: an independent tester (a model) of the fixes to the clients and mirrors. No release had it.

**How it showed.** A recursive `get`, `put`, `cp`, `mv` or `rm` of `data/**/` succeeded, and took no file.

**Cause.** [The fix that makes a final slash mean a folder](bug-rm-of-a-folder-deletes-the-file-of-its-name.md) took every matched file out of the result. `**` also matches the files inside the folders.

**Fix.** `expand` keeps a file that the listing of a matched folder has found. A file named `data` is still spared.

**Cost.** None. It looks at fewer names.

**Test.** `test_a_pattern_of_all_folders_takes_their_files`, whose five cases fail without the fix.
