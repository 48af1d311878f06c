# An inventory check counted spoiled shards as sound

Found by a reader (a model) of [journal 166](166-routine-restarts.md).

**How it showed.** After a crash a store opened 1,024 shards and then ten a second. A zeroed one among the rest counted as held, so `status` called its pack whole until the scrub came by (P41, P45).

**Cause.** The sample was chosen for speed.

**Fix.** It is gone. The store reads the header and first piece of every shard that it is asked about, as it did before. Rot further on is the scrub's to find.

**Cost.** A read for each shard in each check. Journal 166 puts that at three hours of seeks for 7.5 TB of full blocks. A leader spends a fifth of its time on a crashed store's check, and a fiftieth on the routine ones. It was not measured.

**Test.** `TestAnInventoryCheckCountsNoSpoiledShardAsHeld`. That of the sample's rate went with the sample.
