# A read of `model/` took the file `model`

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Beside a file of its name, `isdir("model/")` was false, and `cat`, `open` and `cp_file` took the file.

**Cause.** They stripped the slash before they looked.

**Fix.** With a final slash, `info` looks only for the folder, and a read of a file is `NoSuchFile`.

That made `mv("model/", …)` move the folder without `recursive`, as the same tester showed; it is refused again (`test_no_folder_is_moved_without_recursive`).

**`fsspec.open` and the caches** still stripped it for a read, which was listed as `fsspec-open-reads-the-file-for-a-folder`. Programs give the first a folder just to learn its file system and its path, so it must not refuse that before the file is opened.
The plain fix is for `_gather` to put the slash back. But those programs then write `f"{opened.path}/a"`, which would have two slashes. So the path stays as it is, in a subclass of `str` that `means_folder` knows (`FolderName`).
The caches check it in `open`, `open_many` and `cat_ranges`, and pass it on in `exists`, `isfile` and `isdir`. No further attribute of fsspec is replaced.

**Cost.** None.

**Tests.** `test_no_file_is_read_by_a_name_with_a_final_slash`, and the three after it in `python/tests/test_final_slashes.py`.

**A pattern.** `fsspec.open_files("varve://tiles/mod*/")` still read the file `model`, since fsspec strips the slash before it globs. `_gather` now marks the matches of such a pattern too.
