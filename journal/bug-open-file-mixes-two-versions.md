# An open file gave bytes of two versions

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** With fsspec 2027.1.0 and `cache_type="blockcache"`, h5py read an array that was part old and part new.

**Cause.** That release gives the cache a second fetcher, which reads by the path.

**Fix.** The file makes its cache itself, from its own fetcher alone. The cache `"parts"` comes filled with what was read by the path, so it is not used.

**What else was weighed.** To pass `multi_fetcher=None` would mend one cache of one release.

**Cost.** `fsspec.parquet` fetches its ranges twice.

**Test.** `test_an_open_file_keeps_its_contents_with_every_cache` in `python/tests/test_one_version.py`. `TestTheOldestAndTheNewestFsspec` runs it with that release.
