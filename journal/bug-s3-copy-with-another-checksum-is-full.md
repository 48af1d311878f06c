# A copy with another checksum was refused at a full quota

Found by: a reading (by a model) of the S3 door.

**How it showed.** 507, although copies within a namespace go on past a quota (P151).

**Cause.** To work out the checksum, the object was uploaded again.

**Fix.** It is read for the sums alone, and the copy names the source's blocks, as a copied part does.

**What else was weighed.** Three other leads were followed. An object of 4.1 GiB in 67 parts had the right size, ranges, copy and MD5. Four equal completions of one upload, 240 times over, with and without conditions, in a namespace and a branch, all got 200, so the 409 that was once seen did not show. That a recursive removal can expire its own listing is [the price of listing one version](bug-new-s3-listing-mixes-versions.md).

**Cost.** The stores check the object as for any copy, so it is read twice.

**Test.** `TestPastAQuotaOnlyNewBytesAreRefused`.
