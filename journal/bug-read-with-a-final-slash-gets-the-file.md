# A read of `model/` took the file `model`

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Beside a file of its name, `isdir("model/")` was false, and `cat`, `open` and `cp_file` took the file.

**Cause.** They stripped the slash before they looked.

**Fix.** With a final slash, `info` looks only for the folder, and a read of a file is `NoSuchFile`.

That made `mv("model/", …)` move the folder without `recursive`, as the same tester showed; it is refused again (`test_no_folder_is_moved_without_recursive`).

**Still open,** as `fsspec-open-reads-the-file-for-a-folder`, with a script of that name. `fsspec.open` and the caches still strip it for a read. Programs give the first a folder just to learn its file system, so it must not refuse that before the file is opened. No fix was built.

**Cost.** None.

**Test.** `test_no_file_is_read_by_a_name_with_a_final_slash`.
