# Bug new. A stretched log was cut under a snapshot if the leader's loop was held up

**How it showed.** `TestAFollowerThatTheLogHasOutrunNeedsNoThirdSnapshot…` and `TestASnapshotThatIsLargerThanTheLogIsSentOnlyOnce` saw one snapshot too many [in a crowd](bug-new-crowded-consensus.md).

**Cause.** The loop asks for the stretch at each tick, and it lapsed after 20 ticks by the clock.

**Fix.** It lapses only at a tick.

**Test.** `TestTheLogStaysStretchedWhileTheLoopIsHeldUp`.

**Cost.** None.
