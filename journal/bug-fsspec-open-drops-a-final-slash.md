# A write to `model/` through `fsspec.open` or a layer replaced the file `model`

Found by: the author (a model) of [the fix to final slashes](bug-rm-of-a-folder-deletes-the-file-of-its-name.md). A tester (a model) suspected the caches.

**How it showed.** `fsspec.open("varve://tiles/model/", "wb")` replaced the file. So did a cache's `open` or `pipe`, and before fsspec 2027 any write through `dir::`, whose `rm("model/", recursive=True)` also deleted it.

**Cause.** Each strips the slash before the library is called.

**Fix.** `_slashes.py` checks the path as the layer is given it, and has `dir::` keep the slash. For `fsspec.open` it reads the URLs from the running `open_files`, since the first call strips them before the library has been loaded. One URL for numbered files is still a folder.

**Cost.** Such writes are `Invalid`. `url_to_fs` still returns a path without the slash, as it must for folders.

**Test.** `python/tests/test_final_slashes.py`.
