# `blockcache::` blended a file with its successor

Found by: an independent tester (a model) of suspected losses.

**How it showed.** A file's start was read, the file was rewritten, and the next read gave the old start with the new rest.

**Cause.** fsspec keeps one sparse file for a path, and fills its holes from whatever has the path by then.

**Fix.** Each block is a file of its own, in a folder that is named by the etag.

**What else was weighed.** To drop the copy after a write would miss other writers. To key fsspec's own records by the etag would still let it merge a saved list of blocks into a new sparse file, whose holes read as zeros.

**Cost.** Each `open` asks the cluster, so a cached file does not read offline. Blocks that an earlier release cached are fetched again.

**Test.** `test_a_block_cache_mixes_no_file_with_its_successor` in `python/tests/test_one_version.py`.
