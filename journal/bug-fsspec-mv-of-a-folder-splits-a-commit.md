# fsspec's `mv` moved half of a commit

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** The moved folder had a new index without its part.

**Cause.** The names came from a listing, and the contents from the newest version.

**Fix.** One folder is one recursive move. Files that a pattern or a list of folders has found move on the condition that they are as listed.

**What else was weighed.** To make the whole move conditional on the head would never succeed in a busy namespace. Within a branch or a transaction, a pattern's files still move without a condition.

**Cost.** A pattern's move can be a `Conflict`.

**Test.** `test_a_move_takes_no_half_of_a_commit` in `python/tests/test_meant.py`.
