# New bug. An append on a branch brings back bytes that were undone

**How it showed.** A file was changed while it was being opened for an append, and later changed back. The append succeeded, with the undone bytes before its own.

**Cause.** It looked at the file twice, for its condition and for its bytes, and a branch cannot be pinned.

**Fix.** It looks once.

**Tests.** In `python/tests/test_second_tries.py`: `test_an_append_on_a_branch_depends_on_the_contents_that_it_read`.

**Cost.** None.
