# Bug 30. `damaged`, for volumes that are only away

**How it showed.** A file whose stores had lost their mounts, with every byte intact, read as `damaged`.

**Cause.** A file that would not open counted as a shard that was gone.

**Fix.** Before a store calls a shard absent or damaged it checks that it is not dead and can reach its folder (`checkMounted`), and otherwise says `unavailable`. Inventory checks, listings and the scrub do the same. So does a rewrite, which would have dropped the segment's rows and then removed it once the volume was back.

**Tests.** `TestAVolumeThatIsAwayIsUnavailableAndLosesNothing`, `TestADeadStoreCallsNoShardAbsentOrDamaged`.

**Cost.** One `stat` for each miss. A file whose stores are all dead for good is `unavailable`, as if they were down.
