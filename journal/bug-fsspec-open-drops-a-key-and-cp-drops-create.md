# `fsspec.open` dropped a key, and `cp` dropped `mode="create"`

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Another job's file was replaced.

**Cause.** Two checks had two lists of what a condition is, and neither had `mode`.

**Fix.** They share one, and `cp` and `mv` refuse a mode.

**Cost.** None.

**Test.** `python/tests/test_repeated_calls.py`.
