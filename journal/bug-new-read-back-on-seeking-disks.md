# Bug. A copy of some hundreds of small files was refused on disks that seek

**How it showed.** With reads of 10 ms, the stores confirmed only the first 192 of 1,000 small packs, all of them sound. A copy, move, rollback or transaction that names so many
is then `unavailable`, however often it is tried.

**The cause.** Two fixes met. One gave the stores their patience anew for each question of 64 shards, but only if they were asked for no bytes. The other had every such commit ask for
bytes, so its whole page of packs had 8 s, and a little more for its size.

**The fix.** The patience is for one question, whatever is asked. `FindBlocks` keeps its bound on the whole, since what it does not confirm is simply uploaded. The ending of fallbacks
asks for at most half its round, so that it can still act on what was confirmed.

**The test.** `TestStoresThatMustSeekForEachShardReadBackManySmallPacks` in `internal/storage/packs`.

**The cost.** Such a commit waits for slow stores where it was refused. A shard that is read back costs four reads, so at 10 ms each, a thousand on one store still outlast a client's 40 s.
No format changed.
