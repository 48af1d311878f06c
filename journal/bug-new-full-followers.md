# Bug new. A leader with room answered `unknown` when no majority had any

**How it showed.** `TestFullDiskRefusesWritesServesReadsAndRecovers/for_the_tables` waited in vain for `full`, once, [in a crowd](bug-new-crowded-consensus.md). Both followers' tables had found the disk full before the leader's.

**Cause.** Followers without room drop commands, and the leader did not know. It logged each, and gave it up after 10 s. The command could still commit whenever there was room again.

**Fix.** A follower says with each heartbeat's answer whether its disk is full. A leader refuses commands with `full` while so many say so that no majority is left. Empty entries go on.
Commands that were logged before it heard still end in `unknown`. So did all when one follower was full and the other down, which is [mended](bug-full-beside-down.md).

**Test.** `TestALeaderWithRoomSaysFullWhenNoMajorityHasAny`. The test that failed [was wrong too](bug-new-crowded-consensus.md#tests-that-were-wrong).

**Cost.** `Message.full` is new on the wire, and nothing stored changes. A write that would have waited out a few seconds of full followers is now refused, as it is by a full leader.
