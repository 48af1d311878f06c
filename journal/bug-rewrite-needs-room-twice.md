# An upload that fitted a cap was refused when its packs were written again

Found by a developer (a model), in [journal 230](230-testing-the-rewritten-storage.md).

**How it showed.** 20 MiB were refused under a cap of 32 MiB, once a store had been lost.

**Cause.** A pack that was written again took room under a new lease, while the one that it replaced kept its own.

**Fix.** The gateway asks the log whether the old lease is open and has the budget for its packs. If so, the new pack is named under that lease and takes no more: only one of the two can enter. A lease that has ended has freed its room anyway.

**Another way, not built.** To shrink the old lease first would let another job take the room in between, and a shared lease cannot shrink.

**Cost.** One more entry for each such lease. The replaced packs lie on the stores uncounted until the lease ends, as shards that were sent twice always have.

**Test.** `TestAnUploadThatFitsTheCapSucceedsThoughItsPacksAreWrittenAgain`.
