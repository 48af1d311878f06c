# Bug new. A follower waited out the turn of one that could not win

**How it showed.** `TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied` missed its bound of nine ticks [in a crowd](bug-new-crowded-consensus.md) with [no split vote](bug-new-turns-split-the-vote.md), in 67 of 732 runs.

**Cause.** In part, loops that were held up. But a successor usually takes five ticks, and took eight if the first in turn lacked the last entry, which is likelier on a busy machine.
The second refused its pre-vote, and then waited for its own turn all the same.

**Fix.** In a group of three, a follower that refuses an older log takes its turn at the next tick. In a larger one the first may still win without it.

**Test.** `TestAFollowerDoesNotWaitOutTheTurnOfOneThatItHasRefused`. The test that failed is unchanged.

**Cost.** None.
