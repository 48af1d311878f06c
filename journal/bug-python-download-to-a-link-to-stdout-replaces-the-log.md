# A download to a link to `/dev/stdout` replaced the log

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** What the job had printed was gone.

**Cause.** A descriptor was known by its path's spelling.

**Fix.** The links are followed, one at a time, until one is a descriptor's.

**Cost.** None.

**Test.** `test_a_download_to_a_descriptor_goes_where_that_is`.
