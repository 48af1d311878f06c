# A new Zarr store deleted its neighbours

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** `to_zarr("bands[1,2].zarr", mode="w")` deleted `bands1.zarr` and `bands2.zarr`.

**Cause.** Zarr first removes the store, and an absent name was [a pattern](bug-rm-repeat-globs.md).

**Fix.** That rule has changed. It would have left `bands*.zarr`, so no path is a pattern if it comes through fsspec's mapping, or through `_rm` of its asynchronous wrapper. Those are the ways of Zarr 2 and 3.

**What else was weighed.** To refuse every recursive removal by a pattern would break `rm("tmp-*", recursive=True)`.

**Cost.** Two more of fsspec's classes are adapted.

**Test.** `python/tests/test_absent_names.py`.
