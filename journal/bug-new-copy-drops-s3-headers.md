# New bug. A copy between namespaces drops `Content-Encoding`

**Found by** an independent tester of the clients, in plain use.

**How it showed.** `varve cp` of a gzipped S3 object to another namespace succeeded, and the copy was served as plain. So it went with the other four headers that S3 keeps, out of a branch, and with fsspec's copies, moves and appends.

**Cause.** Such a copy is a read and a put, and the native door could neither show these headers nor take them.

**Fix.** A `Stat` has them as `s3_headers`, and a put takes those five back, within the S3 door's limits.

**Tests.** `TestACopyByTheCommandLineKeepsAnObjectsHeaders`, and `test_a_move_to_another_namespace_and_an_append_keep_the_headers_of_s3`.

**Cost.** The wire has two new fields, and no format changes. The copy's ETag is still that of a native file. A download keeps no such header, as it keeps no type.

## Two holes that the fix opened

Found by: an independent tester of this fix.

**How they showed.** A native put with `s3_headers` was let into an S3 multipart upload, which then listed a part twice and completed with a false checksum. And an idempotency key was replayed for a put with `br` in place of `gzip`.

**Cause.** The log took any put with an `Object` for one of the S3 door's, and a fingerprint left all of an `Object` out.

**Fix.** The gateway marks a native put's `Object`. Such a put is no part, and its headers count in the fingerprint, also in a transaction. Older entries and the S3 door's have no mark, so their fingerprints are as before.

**Test.** `TestANativePutWithHeadersIsJudgedAsAnyOther`.

**Cost.** Field 557 in the log and the rows. A keyed copy that an older client made without the headers is `invalid` if a newer one repeats it with them, since the contents do differ.

## What is left

`key-and-s3-headers`, shown by `door`. A transaction's key still passes over the headers of what came through the S3 door, as it always has. To count them would refuse true repeats under the keys that users have.
A transaction could keep both fingerprints, and compare the one that a key was made with. That was not tried.

It has since been done: see [entry 101](101-an-idempotency-key-and-s3s-headers.md).
