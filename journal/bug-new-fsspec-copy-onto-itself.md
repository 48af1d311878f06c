# Bug. A copy of a file onto itself through fsspec undid another's write

**How it showed.** `fs.copy("ns/d/*", "ns/d/")` began, another client's write to `d/a` was acknowledged, and the copy then put the old bytes back.

**Cause.** A call reads one version, and copies from that. S3's copy onto itself has a condition, and `varve cp` names no version.

**Fix.** Such a copy names no version either, so the log reads the file as it is at the commit. Any other copy still reads the call's version, and overwrites its target as a put would.

**Test.** `test_a_copy_of_a_file_onto_itself_undoes_no_write`, which failed first.

**Cost.** It is `not_found` if the file is deleted meanwhile, where it used to bring that back.
