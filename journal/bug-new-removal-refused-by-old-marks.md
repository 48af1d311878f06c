# Bug. `node rm` was refused for ever, by marks that the root could not take back

**How it showed.** Simulation seed 802799. One voter of the root was destroyed, and two others lost power for long enough to be marked down. They came back and waited for the first, as they must.
Status said to remove it, and `node rm` answered that a pack might be lost for good.

**Cause.** The count of unreadable packs took the two as down, by the map, although they had just answered. Only the root can mark them up, and it waited for the removal.

**Fix.** In that count a store is down if it does not answer now, or is dead. Without `--force`, those that answer are still asked to read their shards before the node is removed.

**Test.** `TestANodeThatTheRootWaitsForIsRemovedThoughTwoThatAnswerAreStillMarkedDown`. Without the fix the node is never removed. The seed passes.

**Cost.** None.
