# 52. A multipart upload is a transaction that never commits

**The problem.** Parts come to any gateway, over hours, in any order and more than once. They must be held, repaired, bounded and in the end let go, and then become one file at once.

| option (the others were not built) | why not |
| --- | --- |
| Parts as files under a hidden folder | Each part is a version for ever, and an abandoned upload needs a sweeper with a grace period. |
| A table and a lease of their own | A second copy of what transactions have: renewal, expiry, references, the cap, the audit. |
| An ordinary transaction | It pins its base for as long as the upload lasts, and a lost condition would end it with all its parts. |
| **A transaction with no base, whose intents are the parts** | |

To complete an upload is then an ordinary put that names blocks and brings none. The gate asks only that they have rows, which the upload sees to. If one has lost a shard, the commit is
staged, and so waits for it to be mended (rule 3). The upload is aborted afterwards; if that is lost, it expires. A copy within a namespace is the same kind of put.

**What it costs.** The parts' blocks are not cut again, since that would read and write the whole object while the client waits. So equal files no longer always have equal blocks.
`varve sync` had counted on that, and would have sent such a file again; it now hashes the local file where the remote one is cut. Manifests already gave each block's offset and size.

**The ETag** could have been kept in the file's metadata, with no change to the rows. But a native client that copies metadata to other bytes would then have carried a false MD5 with it.
It has a field of its own, which only the S3 door writes.

**Folder markers** could have been hidden files, such as `dir/.folder`. Those would turn up in downloads and in citations. They are rows under their own keys instead, which native listings pass over.
