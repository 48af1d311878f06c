# Python dropped a write's condition

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** `if_etag` from a listing, `if_version` through fsspec and `mode="append"` each overwrote another job's file.

**Cause.** A listing's etag is empty, which meant no condition. fsspec's writes ignored every option but three.

**Fix.** An empty `if_etag` is `Invalid`. `pipe`, `put` and `open` obey a `Put`'s conditions. Any other condition, `key` or mode is refused, in `cp` and `mv` too.

**What else was weighed.** To refuse all unknown options would break fsspec's layers, which pass on their own.

**Cost.** No condition is now `if_etag=None`.

**Test.** `test_a_condition_is_obeyed_or_refused` in `python/tests/test_meant.py`.
