# Bug. A cache served a part of a file, or an old one that it had been told to check

**How it showed.** Through fsspec's caches with `compression`, a download that broke off left its beginning, which every later read took for the whole file. A reader who came during the download got a part too.
`filecache::` with `check_files` went on serving its old copy after the download of the new one had failed, or if `open_files` was overtaken by a write.

**Cause.** fsspec decompresses straight into the copy. `filecache::` notes which file a copy is before it has fetched that, and `open_files` asks only afterwards.

**Fix.** For Varve a file is decompressed under another name, and placed like any download. A copy that `filecache::` has found old is removed at once. With `check_files`, `open_files` opens each file as `open` does.

**Tests.** The first four of `python/tests/test_unfinished_copies.py`. All seven cases failed without the fix.

**Another download's beginning.** With no option at all, a download that a write overtook in the middle of its renames read whatever had its passing name by then, which was the next download's empty or partial file.
Twelve readers beside one writer met that 4 times in about 1,800 reads of `filecache::` with `check_files` or a short expiry. It came with [the fix for old copies](bug-new-cache-old-copy.md). It now checks that the file is its own, and else reads again.
`test_an_overtaken_download_does_not_take_the_next_one_s_beginning_for_its_own` failed without that.

**A file that changes during its download.** With `check_files`, a slow download put its old bytes over the copy of a reader who had come later, and they passed for the new file from then on.
And if the file changed during each of 20 downloads, `open`, and with it now `open_files`, ended in a `TypeError`. A download now becomes the copy only if the path's etag is what it was before.
If not it is repeated twice, and then serves its own reader alone. That costs two more requests for each miss. The three `…checking_cache…` tests of `test_partials.py` show it; the first two failed without the fix.

**Cost.** An expired copy is downloaded again even if the file is the same. With `check_files`, `open_files` downloads one file after another.
The first part needs an fsspec that has `_get_cached_file_before_open`, as the tested one does.

## Still open

`fsspec.open_local` gives out a copy's name, not an open file. Removing the copy at each miss took that name away from the workers who began together on one folder, so a neighbour's copy now stays unless it has expired or
`check_files` is set (`test_a_cache_that_has_not_heard_of_a_neighbour_s_copy_leaves_it_there` failed without that). In those two cases the name is still missing during the next download, and so is that of a download which was overtaken and set aside.
`TestALocalNameFromACacheIsThereWhenItIsNeeded` shows it, as `open-local-name-gone`. To keep such files would fill the folder, since nothing says when a name is no longer in use.
