# Bug 02. A lost upload of equal bytes destroyed a snapshot

**How it showed.** A slow upload began with a block that a snapshot had too. The upload's three stores were destroyed before it ended. Its pack
took the block over all the same, the snapshot's sound copies were erased, and the snapshot never read again.

**Cause.** The new pack took over on receipts of any age.

**Fix.** The rule of [bug 3](bug-03-old-receipts.md): a pack is proposed only once all its stores have vouched for it since the request ended.
Keeping a whole old copy instead was set aside. "Whole" is only the rows' word, so the commit would then rest on a copy that nobody had
asked about, and uploading a file again would not heal it.

**Test.** `TestALostUploadOfEqualBytesLeavesTheOldCopiesInUse` in `internal/gateway`.

**Cost.** That of bug 3.

## The window still destroyed snapshots

**How it showed.** The new pack was lost, or rotted, after its stores had answered and before its entry applied, as when a proposal is held up or a leader is elected.
It took the block over, and the snapshot's sound copies were erased. A swap, which re-coding makes of every small file, did the same.

**Cause.** Any question comes before the entry, and the entry made the old pack garbage for good.

**Fix.** A pack that gives up a living block stays as a *fallback*: a row that keeps its shards from collection (`namespace/fallbacks.go`). The leader then has the stores
read the pack in which the block now lies. If enough can, an entry ends the fallback. If not, the block is copied from the fallback into a new pack (`collect/relieve.go`).
So a block is lost only with a pack that the rows had it in, and that was read while they did. The commit that brought the lost pack is healed too.

**Tests.** `TestAPackThatIsLostOnItsWayToTheLogDestroysNoOlderCopy` in `internal/upkeep/collect`. The model of random histories ends fallbacks late, twice or in parts, and demands their shards until then.

**Cost**, not measured. Every swap, and every upload of bytes that the namespace has, writes a row for each old pack, has the new packs read once, and takes a share of one more entry.
The old shards are garbage some tenths of a second later, and not while the new pack cannot be read.
A new table, a new command and a field of the header, so builds must not be mixed.

## `node rm` did not count fallbacks

A block cannot move again while too few stores are left for the lost pack's scheme, or while the fallback's own nodes are down. A fallback is in no layout, so `node rm` took
a node with the only readable copy to hold nothing. The first fix listed the fallbacks of blocks whose packs the rows knew to be unreadable, which
[was not enough](bug-new-last-copy-in-a-fallback.md). A fallback is not repaired while it waits, but [is read](bug-new-fallback-is-not-read.md).
