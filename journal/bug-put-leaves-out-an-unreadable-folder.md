# fsspec's `put` left out a folder that it could not read

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** A Zarr store was published without some chunks.

**Cause.** fsspec's local walk takes an error for an empty folder.

**Fix.** That is `Invalid`, also for a pattern that could match in the folder. One table of cases for all clients then showed more: `put` read a pipe in a folder and published partial files, and `upload` left out a folder named like one, and took `""` for the present folder.

**What else was weighed.** fsspec's `put` of a folder with no files still succeeds, since nothing is left out.

**Cost.** One more `stat` for each file.

**Test.** The cases of `python/tests/transfers.json`, which `test_transfer_cases.py` runs through the command line, `Client` and fsspec.
