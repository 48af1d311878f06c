# A new grid was committed over other jobs' chunks

Found by a model that read the documents, which gave it as a limit.

**How it showed.** A transaction overwrote only an array's metadata, with another grid, after others had written chunks. Both committed, and the chunks were misread.

**Cause.** An array was guarded only by a transaction that also wrote chunks, so that a resize or an attribute would not conflict.

**Fix.** From level 2 on the metadata alone makes a guard. Varve reads no contents, and cannot tell a group's `zarr.json` from an array's. So this guard is *shallow*: it covers only the paths for which that file is the nearest metadata. That takes one bit in the claim's row.

**What failed.** At first a commit beside the check had that begin again if a new array's chunk came before its metadata. An independent tester (a model) showed that a change to a busy group then never ended, and kept other large commits waiting.
Such paths are now judged at the end of their commit, and the check steps over the arrays in a group. `TestAChangeToAGroupsMetadataEndsSoonThoughItsArraysAreLargeAndMoreKeepComing` shows it.

The same tester found that a mirror took a shallow guard for a full one. The feed now leaves those out.

**Cost.** A resize or a change of attributes now conflicts with chunks that were committed since its base. To write the metadata again answers that.

**Tests.** Three rows of `TestChunksAreNeverCommittedUnderMetadataThatTheyWereNotWrittenFor`. They replace the row "chunks first, then resized", which asserted the bug.
