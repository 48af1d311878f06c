# A file that was always being rewritten stopped a mirror

Found by: the author (a model) of [the fix for written branches](bug-mirror-never-ends-beside-a-written-branch.md).

**How it showed.** A branch's file was replaced between each listing and its read, and `mirror create` gave up after 20 passes.

**Cause.** A branch keeps no replaced file, and its listing and its bytes were two requests.

**Fix.** From the second pass on, the query for a page also locates its small files, and the gateway sends their blocks with it. Shards outlive their rows for long enough. `FeedResponse.fresh_blocks` covers such a writer, and replaces nothing.

**What else was weighed.** To read a file whole, and describe it by that reply, would lose its S3 ETag, and give two such files of different moments.

**Cost.** Up to 4 MiB more in such a page, also where the mirror has the blocks, and 64 MiB of the command's memory.

**Test.** `TestAMirrorEndsBesideSmallFilesOfABranchThatAreAlwaysRewritten`.

**Still open.** A file of over 1 MiB, or more than 4 MiB of small ones in a page. The source would have to hold a branch's blocks for a reader, and serve them by hash; that was not built.
`TestAMirrorEndsBesideALargeFileOfABranchThatIsAlwaysRewritten` expects it.
