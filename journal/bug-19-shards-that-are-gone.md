# Bug 19. A store vouches for shards that are gone

**How it showed.** With segments removed or older than the index, or large shards cut to nothing, `audit` was clean and the check after a crash found nothing.

**Cause.** The store answered from its index, its count of a segment's length, or a file's name.

**Fix.** To another node, a store has a shard only if the file is long enough, and its header and first piece check (`Store.sees`). The header alone would not do, since a rewrite gives zeros a new one. What it misses is a fault, so an audit also starts the repair. The collector's own listing reads nothing, and still names damaged shards, so that they are erased.

Rot beyond the first 16 KiB is still found only by a read or the scrub, and `status` knows only what has been found.

**What the fix broke.** Callers still gave a store 3 to 8 s for up to a thousand shards, as when it answered from memory. With 20 ms for a read, a crashed store was never checked, so what it had lost was never repaired;
an audit called every shard missing; and a commit's packs were not confirmed. Each now asks about 64 shards at a time (`store.PromptShards`), and its patience is for one question.

**Tests.** `TestAStoreDoesNotSayThatItHasAShardWhichIsGoneEmptyOrZeros`, `TestAStoreThatCannotLookAtAShardSaysNothingOfIt`; `slow_disk_test.go` in `repair`, `audit` and `packs`.
`TestShardsThatComeMoveAndGoAreNoFaultsAndThoseThatStayAreAlwaysSeen` guards against false faults.

**Cost.** An open and a read of up to 32 KiB for each shard of an inventory check or an audit: a seek, where the disk spins. They take up to 16 times as many calls.
