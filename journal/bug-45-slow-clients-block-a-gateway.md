# Bug 45. A few silent or slow clients blocked a gateway

**How it showed.** Admission had cured the first cases: uploads are shared out by flow (`admission.Shares`) and dropped when they stall, and a long download keeps only 8 MiB ahead. Their siblings were left. Four slow readers of a
120 MiB file, 50 of any large one, or three slow senders of large blocks took all the buffers. Ten silent connections blocked every S3 request that has a document, and two had other commits refused.

**Cause.** Memory was reserved before its bytes came, or kept while a client took its time, and the buffers were not shared out.

**Fix.**
- A `Commit` takes memory as its bytes arrive, and a document of S3's once 32 KiB have, within its key's share.
- Reads of over 16 MiB are fetched whole only within 64 MiB for them all. The others hold their versions.
- Downloads, and large blocks that are still arriving, are shared out by flow.
- A reader that stalls is dropped if others want its memory.

**Tests.** `TestOneKeysSlowReaders…`, `TestOneKeysSlowSenders…`, `TestAFewSlowReadersOfAFullBlock…`, `TestCommitsThatAreOnlyAnnouncedHoldNoMemory`, `TestS3DocumentsThatAreOnlyAnnouncedHoldNoMemory`.

**Cost.** One flow fills two full blocks at a time on a gateway, where it could fill three, and its downloads hold 192 MiB. Where versions expire, a read of 16 to 128 MiB may cost a hold's entries.
A large `Commit` may be refused after some of its bytes. Speed was not measured.

**Two keys.** Three slow uploads of two keys still held all the room for full blocks, and everyone else's were refused. No sharing of memory cures that, and to drop the holders would starve honest slow senders.
So a block that has waited its 8 s now arrives in a nameless file (`gateway.Spool`), and takes a buffer only once it is whole. It is checked by CRC32C as it is read back, since its hashes are made afterwards.
Senders together now fill two full blocks at 4+2, so that the pool has room for that buffer. `TestTwoKeysSlowSendersLeaveMemoryForAThirds` shows it.
The cost: such an upload waits 8 s once, and its blocks are written to the gateway's disk and read again; up to one block for each upload, never of the disk's reserve. Speed was not measured.
It is refused as before if that disk is full, or if the gateway's memory is set so low that it holds only one full block.
