# A very slow node was not marked among peers that were short of cores

Found by the promise check, in [journal 313](313-the-promises-after-the-last-fixes.md).

**How it showed.** A leader that ran for a tenth of the time led for 9 s (P185), and such a gateway was not named (P187).

**Cause.** A node had to be three times as slow as its peers, and 20 ms more. That is inferred, since no log has the peers' delays, and was reproduced on simulated time.

**Fix.** For its processor, twice as slow and 40 ms more will do, if that lasts for another 1.6 s. All but one of its own samples are still held against nearly the worst of each peer's.

**Left.** Beside peers that are over half as slow, the trouble is shared, and P186 forbids the mark.

**Cost.** On a crowded machine, a node may be marked that was not before.

**Test.** `TestANodeThatRunsForATenthOfTheTimeIsMarkedAmongPeersThatAreShortOfCores`.
