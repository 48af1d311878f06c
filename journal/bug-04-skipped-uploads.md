# Bug 04. A skipped upload was never readable, and publishing again did not heal

**How it showed.** `put` skipped a block whose stores had just been destroyed, and was acknowledged. And after `verify` had found a file rotten, `put` and `sync`
skipped all its blocks that no read had met yet, so the new version was as unreadable as the old.

**Cause.** `FindBlocks` and the commit went by the rows alone. So did an upload that was *sent*, if the namespace had a stronger copy that the rows called whole:
the upload was thrown away. That is every small file, once it has been re-coded. And if the gate refused a batch's pack, its commits fell back on old copies.

**Fix.** By the rule of [bug 3](bug-03-old-receipts.md), the stores are asked about skipped blocks before the commit, which is told to send its bytes if they cannot be read.
`FindBlocks` has every store read its part of a block and check the sums, and finds the block only if all are sound. That serves every client, and resumed
uploads too. Go and Python ask about 256 MiB at a time.

An upload that is sent now always takes the old copy's place. If that is stronger and whole, the gate has the upload written again as strong. In a batch only
the commit that brought such a block goes on alone.

**Tests.** In `internal/gateway`: `TestASkippedBlockWhoseStoresAreGoneMustBeSent`, `TestABlockThatHasRottedUnseenIsNotOfferedForSkipping`,
`TestASmallUploadHealsAStrongerCopyThatWasLostUnseen`. In `namespace`: `TestACommitInABatchNeverRestsOnAnOldCopyOfWhatItUploaded`.
`TestEqualContentNeverLowersProtection` and the model of random histories allowed a commit to rest on the old copy, and now demand the refusal.

**Cost.** To skip a block, its stores read all its shards; no bytes cross the network. A resumable upload is so read back once before its commit. While one of a block's
stores is silent, `FindBlocks` takes 3 s or more, and the block is sent. A small file whose bytes the namespace has as a stripe leaves its batch, and is written three times
and proposed three times, and its gateway takes a new lease. Entries of commits and batches apply differently, so builds must not be mixed.

**A refusal that the fix caused.** With a node or a zone dead, and too few stores left for a stripe, a small put failed if the namespace had its bytes as a stripe: the gate asked for a stripe
until the nodes were marked down, which is never while the root is down. The gateway now writes as many copies as survive the same losses, if it cannot write the stripe.
`TestASmallFileThatTheNamespaceHasAsAStripeCanBePutWhileAZoneIsDead` in `internal/gateway` shows it. `test/python` tries the healing through Python's `upload`.

About one simulation in 200 (seeds 800409, 800412 and 801167 at 7c82eac) then failed `protected` on such a block, of four copies. The checker was wrong: it knew only two schemes by name, and four copies
survive as much as either. It now takes parity + 1 copies wherever it took three, on distinct nodes and spread over the zones, and nothing else (`TestCopiesMayStandForAStripeOnlyIf…`).
Seed 800585 showed the same of the four copies that [bug 12](bug-12-equal-bytes-lose-a-zone.md) calls for.
