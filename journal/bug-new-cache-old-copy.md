# New bug. One of fsspec's caches serves what a write through it has replaced

**How it showed.** A write through a cache returned, and a later read through it gave the older contents. With twelve threads in three processes on one path, 8 of 300 rounds left such a copy for good.

**Cause.** Whoever renamed its file last left the copy: also the earlier of two writers, or a download that a write had overtaken.

**Fix.** The writes of a path are counted in a file beside the copy, and one who was overtaken brings no copy (`_copies.py`).

The first fix brought the copy and took it back as the call ended, so others read it meanwhile: 556 of 6,652 reads beside one busy writer. Now none of 6,746 do.
A file waits in a folder, the porch, while the count is checked, and is renamed from there. Each write empties the porch after it is counted, so a rename that it has overtaken fails, with no lock.
An overtaken download is still read by its own call, which busy writers could otherwise starve.

The first fix also raised from a `close` that had published, and left the old copy, if the count could not be written, as on a full disk or when that file is another user's. The copy now just goes.
And `cat_ranges` kept a second copy for a path that was given as a URL, which no write replaced.

**Tests.** `python/tests/test_overtaken_copies.py`, and those of `test_cached_copies.py` that end in `leaves_no_old_copy`.

**Cost.** The cache's folder has one more small file for each path that was written. After a race the next read downloads the file again.
