# The checker blamed a status for a shard that came after it

Found by: repeating `TestPromisesHoldWhileDisksAreLostAgedAndDamaged` on busy cores. It failed once in three runs, with `honest-status`.

**How it showed.** A status that began at 26.82 s had n1 written off, and no degraded pack. The layouts of the same survey, read by 28.01 s, had a shard on n1.

**Cause.** The checker's. n1 was marked up at 27.02 s. The survey that ended at 26.63 s had that file in another stripe, without n1, and all nine shards of the new one bear one lease.
So the pack fits having been written after n1's return, between the status and the layouts. The checker allowed for a disk that joins in that gap, but not for one that comes back.

**Fix.** A shard is excused only if no earlier survey had it, and the next status has its node up.

**Test.** `TestAStatusIsExcusedOnlyForANewShardOnANodeThatIsBackAtTheNextLook`.
