# Python published what a failed sync had set aside

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** `upload` and `fs.put` published a `.varve-….replaced`, which `varve put` passes over.

**Cause.** The library knew only partial files.

**Fix.** It passes over those too, with all that they hold.

**Cost.** None.

**Test.** `python/tests/test_repeated_calls.py`.
