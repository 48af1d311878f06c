# A source that was a `Path` went elsewhere

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** `model.pt` became `model.pt/model.pt`, and a folder lost its inner folders.

**Cause.** Any source that was no `str` was taken for a list, which fsspec flattens.

**Fix.** A `Path` is as a `str`, and any other iterable as a list. A folder in a list keeps its inner folders, and so does one that is cut by `maxdepth`.

**Cost.** A list of folders is no longer flattened, as it is in other file systems.

**Test.** The cases of `python/tests/transfers.json`, which `test_transfer_cases.py` runs through the command line, `Client` and fsspec.
