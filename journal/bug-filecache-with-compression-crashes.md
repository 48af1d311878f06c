# `filecache::` with `compression` crashed

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** With fsspec 2027.1.0, `open` ended in `UnboundLocalError`.

**Cause.** The library replaced a private method whose result had changed. That release also renames downloads itself, and so could serve one that a write had overtaken.

**Fix.** The library opens and fetches a cache's copy itself, in one way for every release.

**Cost.** None.

**Test.** `TestTheOldestAndTheNewestFsspec` in `test/python`.
