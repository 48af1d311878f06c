# New bug. A copy between namespaces drops `Content-Encoding`

**Found by** an independent tester of the clients, in plain use.

**How it showed.** `varve cp` of a gzipped S3 object to another namespace succeeded, and the copy was served as plain. So it went with the other four headers that S3 keeps, out of a branch, and with fsspec's copies, moves and appends.

**Cause.** Such a copy is a read and a put, and the native door could neither show these headers nor take them.

**Fix.** A `Stat` has them as `s3_headers`, and a put takes those five back, within the S3 door's limits.

**Tests.** `TestACopyByTheCommandLineKeepsAnObjectsHeaders`, and `test_a_move_to_another_namespace_and_an_append_keep_the_headers_of_s3`.

**Cost.** The wire has two new fields, and no format changes. The copy's ETag is still that of a native file. A download keeps no such header, as it keeps no type.
