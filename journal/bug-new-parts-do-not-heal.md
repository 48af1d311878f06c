# Bug. A lost file that came in parts did not heal from its backup

**How it showed.** A file of 20 MiB came through boto3, in parts of 8 MiB, and both its copies were lost. `sync` and `put` of the verified backup succeeded, and the snapshot stayed `damaged` (P91).

Found by: an independent tester of operations.

**Cause.** An upload heals the blocks that have the same hash. A multipart object's blocks end where its parts do, and `put` and `sync` cut at the block size.

**Fix.** Before they upload, both ask for the lost files whose blocks are uneven (`ListLost` with `uneven`), and cut each local file of such a size in the same way. Blocks that match and are missing go to a transaction
that holds them for a moment, as those of a resumed upload do. The old versions name them, so they stay. This is `HealParts` in the Go library. It makes no version, so after a `sync` the object keeps its ETag.

**Test.** `TestALostFileThatCameInPartsHealsThroughPutAndSync` in `test/s3`: at the head, in an old version only, and to another path.

**Cost.** One more query for a `put` or `sync` with a file over 5 MiB. It reads the layouts while packs are in need, and goes through the files only while some pack is lost.
If the healing fails, so does the command, before it has applied anything.

## Every other upload

A pipe, `cp`, Python and S3 still did not heal such a file (`parts-do-not-heal`).

**Fix.** After any write of a file over 5 MiB, its gateway asks for the lost files whose blocks are uneven. If one has that size, the new file is read back in those cuts, and the blocks that match are stored (`internal/gateway/heal`).
To cut in each client could not serve S3, and a pipe's size is not known in time. `HealParts` stays for a `sync` that has nothing to upload.

**Cost.** One query for such a write, or for several that come together. Its answer waits up to a second for the healing, which then goes on by itself. A gateway that stops meanwhile leaves the file listed as lost.

**Test.** `TestALostFileThatCameInPartsHealsThroughOtherUploads`, for each of four ways.
