# A file that was always being rewritten stopped a mirror

Found by: the author (a model) of [the fix for written branches](bug-mirror-never-ends-beside-a-written-branch.md).

**How it showed.** A branch's file was replaced between each listing and its read, and `mirror create` gave up after 20 passes.

**Cause.** A branch keeps no replaced file, and its listing and its bytes were two requests.

**Fix.** From the second pass on, the query for a page also locates its small files, and the gateway sends their blocks with it. Shards outlive their rows for long enough. `FeedResponse.fresh_blocks` covers such a writer, and replaces nothing.

**What else was weighed.** To read a file whole, and describe it by that reply, would lose its S3 ETag, and give two such files of different moments.

**Cost.** Up to 4 MiB more in such a page, also where the mirror has the blocks, and 64 MiB of the command's memory.

**Test.** `TestAMirrorEndsBesideSmallFilesOfABranchThatAreAlwaysRewritten`.

**Large files** still stopped it: one of over 1 MiB, or more than 4 MiB of small ones in a page. From level 3 on, the page has a ticket for each block in place of its bytes.
That is the block's place, sealed with a key from the token, so any gateway takes it and no caller can make one up. The mirror uses it only once the file has read otherwise than
it was listed. A hold in the log would be surer, but would have a reader pin rows by the thousand at each pass. To remember the places at the gateway would fail behind a load balancer.

A ticket works until the shards are erased, which follows the end of their lease, and a page has at most 16,384. Beyond either, the file is left to the next pass as before.
The test is `TestAMirrorEndsBesideALargeFileOfABranchThatIsAlwaysRewritten`.
