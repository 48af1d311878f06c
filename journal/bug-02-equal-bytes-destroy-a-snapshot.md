# Bug 02. A lost upload of equal bytes destroyed a snapshot

**How it showed.** A slow upload began with a block that a snapshot had too. The upload's three stores were destroyed before it ended. Its pack
took the block over all the same, the snapshot's sound copies were erased, and the snapshot never read again.

**Cause.** The new pack took over on receipts of any age.

**Fix.** The rule of [bug 3](bug-03-old-receipts.md): a pack is proposed only once all its stores have vouched for it since the request ended.
Keeping a whole old copy instead was set aside. "Whole" is only the rows' word, so the commit would then rest on a copy that nobody had
asked about, and uploading a file again would not heal it.

**Test.** `TestALostUploadOfEqualBytesLeavesTheOldCopiesInUse` in `internal/gateway`.

**Cost.** That of bug 3.
