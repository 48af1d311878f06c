# A copy kept a connection for each file

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** A copy of 1,100 tiles ran out of descriptors.

**Cause.** A download gave its connection back only when it was asked for more than its last chunk.

**Fix.** It does so before it yields that chunk.

**Cost.** None.

**Test.** `test_a_file_that_has_been_read_to_its_end_keeps_no_connection`.
