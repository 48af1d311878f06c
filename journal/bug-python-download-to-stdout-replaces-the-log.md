# A download to `/dev/fd/1` replaced the job's log

Found by: an independent tester (a model) of the fixes to the clients.

**How it showed.** The log lost all that it held. No release had it.

**Cause.** [Following links](bug-python-download-replaces-a-pipe-or-device.md) followed a descriptor's too.

**Fix.** Such a name is written into, as a device is.

**Cost.** None.

**Test.** `test_a_download_to_a_descriptor_goes_where_that_is`.

**What a later tester (a model) found.** The first fix took every path under `/proc/` for a descriptor, and appended to any plain file. Now only descriptors count, and only standard output and files that are open for appending keep their bytes (`test_a_download_leaves_no_old_bytes_in_an_open_file`).
