# A transaction dropped its address's folder

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** A transaction at `lab/run2/` emptied the whole namespace.

**Cause.** The path was never looked at, nor for a branch or a snapshot.

**Fix.** It is refused, as at the command line.

**Cost.** None.

**Test.** `test_what_is_of_a_whole_namespace_refuses_a_folder` in `python/tests/test_meant.py`.
