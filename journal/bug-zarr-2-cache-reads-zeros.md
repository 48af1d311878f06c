# Zarr 2's cache over s3fs reads zeros after any error

Found by: the author (a model) of [the fix for Zarr 2 without a cache](bug-zarr-2-reads-zeros-without-the-right.md). It is **still open**, and cannot be fixed in Varve.

**How it shows.** Through `LRUStoreCache`, chunks that cannot be read are fill values.

**Cause.** Zarr asks whether the store has a chunk before it reads it, and fsspec's `isfile` takes every exception for "no".

**What was tried.** A stand-in for the gateway gave Zarr 2.18.3 over s3fs 2026.9.0 every status that Python knows from 300 on, with and without the header that is not UTF-8, a dropped connection, and a reply that is no HTTP. All 98 read as zeros.

**Why no fix is possible.** The only replies left are a 2xx, which says falsely that the object exists, and to a caller who may have no right to ask, or none at all, for ever.
And with nothing listening at the address the array also read as zeros, where without the cache it raised. No code of Varve's runs in that case, on either side.

**Test.** `TestOtherLibrariesHideNoFailure/zarr_2_over_s3fs` expects it.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds, and was run again with nothing listening. So the promises end here, and it is no longer listed as a bug.
`TestOtherLibrariesHideNoFailure/zarr_2_over_s3fs` now makes that run, and wants an error for every fault without the cache.
