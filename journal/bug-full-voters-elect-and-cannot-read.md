# Two full voters elect a leader that cannot read

Found by: `TestTwoVotersWhoseQueuesFindNoRoomElectALeaderWithoutTheThirdAndLoseNothing`, which failed in 2 of 165 runs under the race detector. It is what was left of [`queue-fills-last-segment`](bug-queue-fills-last-segment.md).

**How it shows.** One voter is down, and the disks of the other two fill under long queues. They discard those and elect a leader, which then answers no fresh read for the 30 s that the test waits. Once there is room and the third is back, the group goes on with nothing lost.

**Cause.** The leader has commands that the follower has no room for, so the entry that opens its term cannot commit. They may have been committed with the voter that is down, so no read can be answered until the follower has stored them.
`TestAFullVoterTakesTheEntriesThatItLacksIntoItsBallastAndItsLeaderReads` makes that happen every time, on disks without ballast.

**Fix.** The follower stores them in [its ballast's](455-ballast.md) room, as the same test shows. Once that is spent no design could read, and the guarantees say so.

**Test.** The first test has no ballast. It demands the election, that nothing is lost, and a fresh read unless the follower has not caught up.
