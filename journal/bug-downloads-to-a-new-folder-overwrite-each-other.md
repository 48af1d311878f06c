# Downloads to a new folder overwrote each other

Found by: an independent tester (a model) of public bug reports.

**How it showed.** Each `download(file, "out/")` saved a file named `out`.

**Cause.** The final slash counted only if the folder was there.

**Fix.** It always counts, in `get_file` too.

**Cost.** None.

**Test.** The cases of `python/tests/transfers.json`, which `test_transfer_cases.py` runs through the command line, `Client` and fsspec.
