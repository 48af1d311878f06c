# A copy is called damaged for another file's rot (fixed)

**How it shows.** One file of a pack has rotted in more shards than the pack can lose. A copy of another file of that pack, which still reads, is refused as `damaged`. Nothing is applied, and nothing more is lost.

**First fix.** If the short question of [entry 131](131-one-question-for-a-copy.md) timed out, or could not be put, the stores read the whole pack. So the same copy was made or refused, depending on the load.
All the stores are now asked about the same range (`ConfirmRanges`). Such a copy no longer finds rot outside its range, which is the scrub's work.

**What was left.** Faults are recorded by the shard. Once the rot had been reported, the pack counted as lost, and both the gateway and the log called every file of it damaged.
Unreported rot led there too, if it lay between two files that one commit names, or if the commit named over 16 packs or needed a long reading.

**Second fix, from level 3.** The word `damaged` now needs a reading of the commit's own blocks.

- Whoever asks the stores and finds a lost pack has the log list the named blocks in it, and reads them as a download would. The first that fails is the damaged one. If none does, the answer is `unavailable`.
  Repair moves the sound blocks of a lost pack to a new one, so a client's retry succeeds.
- The log by itself calls a file damaged only if a lost block fills its pack. If the report has overtaken a commit's verification, it answers `unavailable`.
- An implicit transaction's pieces are staged before the stores are asked. They now take such a file, and the commit's verification decides. Its error names the copy and not the source, as it did for unreported rot.

**Set aside.** The stores could read ranges of shards that are marked faulty, and the commit rest on those. That would save the client a retry, but change rule 3's evidence, and acknowledge a version in a pack that has no protection left.
As it is, no commit is accepted on weaker evidence than before, so no model changes. Below level 3 the old answer stays, since replicas of two builds must agree.

**Tests.** `TestACopyThatAsksAllStoresIsNotRefusedForAnotherFilesUnseenRot`, `TestOnlyTheRottenFileOfALostPackIsCalledDamaged`, `TestACopyIsNotCalledDamagedForRotThatIsReportedAfterItsStoresHaveReadIt` and, on real processes, `TestAFileIsCopiedThoughAnotherOfItsPackHasRottedEverywhere`.
