# Bug. A lost file that came in parts did not heal from its backup

**How it showed.** A file of 20 MiB came through boto3, in parts of 8 MiB, and both its copies were lost. `sync` and `put` of the verified backup succeeded, and the snapshot stayed `damaged` (P91).

Found by: an independent tester of operations.

**Cause.** An upload heals the blocks that have the same hash. A multipart object's blocks end where its parts do, and `put` and `sync` cut at the block size.

**Fix.** Before they upload, both ask for the lost files whose blocks are uneven (`ListLost` with `uneven`), and cut each local file of such a size in the same way. Blocks that match and are missing go to a transaction
that holds them for a moment, as those of a resumed upload do. The old versions name them, so they stay. This is `HealParts` in the Go library. It makes no version, so after a `sync` the object keeps its ETag.

**Test.** `TestALostFileThatCameInPartsHealsThroughPutAndSync` in `test/s3`: at the head, in an old version only, and to another path.

**Cost.** One more query for a `put` or `sync` with a file over 5 MiB. It reads the layouts while packs are in need, and goes through the files only while some pack is lost.
If the healing fails, so does the command, before it has applied anything.

**Left.** Other ways to upload do not cut so: a pipe, `cp`, the Python library, and S3 with other parts. The guide names the commands that heal. To make them do so was not tried.
`TestALostFileThatCameInPartsDoesNotHealThroughOtherUploads` expects `parts-do-not-heal` of a pipe, `cp` and `PutObject`.
