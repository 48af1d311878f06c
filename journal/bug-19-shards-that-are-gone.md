# Bug 19. A store vouches for shards that are gone

**How it showed.** With segments removed or older than the index, or large shards cut to nothing, `audit` was clean and the check after a crash found nothing.

**Cause.** The store answered from its index, its count of a segment's length, or a file's name.

**Fix.** To another node, a store has a shard only if the file is long enough, and its header and first piece check (`Store.sees`). The header alone would not do, since a rewrite gives zeros a new one. What it misses is a fault, so an audit also starts the repair. The collector's own listing reads nothing, and still names damaged shards, so that they are erased.

Rot beyond the first 16 KiB is still found only by a read or the scrub, and `status` knows only what has been found.

**Tests.** `TestAStoreDoesNotSayThatItHasAShardWhichIsGoneEmptyOrZeros`, `TestAStoreThatCannotLookAtAShardSaysNothingOfIt`.

**Cost.** An open and a read of up to 32 KiB for each shard of an inventory check or an audit: a seek, where the disk spins.
