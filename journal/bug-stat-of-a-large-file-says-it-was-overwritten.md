# A large file that nobody had written again was said to be overwritten

Found by an independent tester (a model) of the clients. de1d3e55 has it too.

**How it showed.** A namespace kept one version, and another path was committed 20 times a second. `stat` and Python's `open` of a file with 20,000 blocks failed for as long as that went on: it "was overwritten, and its version expired".
S3's copy of a part got "the object changed" now and then.

**Cause.** The later pages of a file's blocks, and S3's second look at an object, asked for the version of the first. Only a large download holds that.

**Fix.** A read that began at the head goes on there once its version has expired, if the file's version and etag are the same. A hold would cost each such `stat` two entries, and fail on a full disk.

**Cost.** Two queries a page in place of one, once the version has expired.

**Test.** `TestAReadOfTheHeadOutlastsItsVersionUnlessItsFileIsOverwritten`.
