# A repeated put of a stream published an empty file

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** After `Unavailable`, the same call replaced a good file with no bytes.

**Cause.** The first call had drained the pipe.

**Fix.** A stream that a failed write has read is refused for as long as it lives.

**What else was weighed.** To keep its bytes for a repeat would hold any amount of disk for a call that may never come.

**Cost.** The job must make its stream again.

**Test.** `test_a_stream_that_a_failed_write_has_used_up_is_refused`.

**What a later tester (a model) found.** The first fix missed a pipe that is given by its path, and one whose transaction fails later. A stream that has given bytes to any write, and is now empty, is refused too (`test_a_pipe_that_a_transaction_has_used_up_is_refused`).
