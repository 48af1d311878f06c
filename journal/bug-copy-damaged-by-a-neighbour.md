# A copy is called damaged for another file's rot (open in part)

**How it shows.** One file of a pack has rotted in more shards than the pack can lose. A copy of another file of that pack, which still reads, is refused as `damaged`. Nothing is applied, and nothing more is lost.

**Fixed.** If the short question of [entry 131](131-one-question-for-a-copy.md) timed out, or could not be put, the stores read the whole pack. So the same copy was made or refused, depending on the load.
All the stores are now asked about the same range (`ConfirmRanges`). Such a copy no longer finds rot outside its range, which is the scrub's work.

**Still open.** Faults are recorded by the shard. Once the rot has been reported, the pack counts as lost, and the copy is refused until salvage has moved the sound files out.
Unreported rot still counts if it lies between two files that one commit names, or if the commit names over 16 packs or needs a long reading.

**A fix** would have stores read ranges of shards that are marked faulty, and a commit rest on those. That changes rule 3's evidence, and so needs its model first.

**Tests.** `TestACopyThatAsksAllStoresIsNotRefusedForAnotherFilesUnseenRot` for what is fixed, and `TestACopyIsNotRefusedForAnotherFilesKnownRot` for what is open.
