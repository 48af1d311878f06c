# New bug. A pickled file on a branch reads other contents in the worker

**How it showed.** An fsspec file that was open on a branch or in a transaction, and was handed to a worker, read whatever its path held by then.

**Cause.** It was pickled as its address, which there has no version to stay at.

**Fix.** It carries its etag and size too, so a read of a replaced file is a `Conflict`, as it is in the first process.

**Test.** `test_a_worker_gets_no_other_contents_for_a_file_that_is_open_on_a_branch`.

**Cost.** A file that an older library pickled cannot be loaded.
