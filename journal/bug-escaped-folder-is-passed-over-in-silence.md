# A folder that was spelt by `glob.escape` was passed over

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** `rm` and `mv` did nothing, and `cp`, `get` and `put` of a list left its files out, where a plain name raises.

**Cause.** The checks were only for paths that are no patterns.

**Fix.** They are for every path that can mean only one name.

**Cost.** None.

**Test.** `python/tests/test_absent_names.py`.
