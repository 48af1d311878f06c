# Zarr 2 read zeros once its key was revoked

Found by: an independent tester (a model) of public bug reports.

**How it showed.** Every element read as the fill value, with no error.

**Cause.** `Denied` was a `PermissionError`, and Zarr 2 takes any `OSError` for an absent chunk.

**Fix.** `Denied` is no `OSError`. A mapping's `getitems(on_error="omit")` omits only what is absent.

**What else was weighed.** Over s3fs, Zarr 2 does the same for every error of S3's, 410 included, since s3fs makes an `OSError` of each. No status helps, and `docs/s3.md` has the store's option that does.

**Cost.** `except PermissionError` must become `except varve.Denied`.

**Test.** `test_no_refusal_looks_to_zarr_2_like_an_absent_chunk` in `python/tests/test_one_version.py`.
