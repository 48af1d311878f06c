# Bug new. A leader piled up 40 s of work for its followers before it held anything back

**How it showed.** `TestFollowersThatApplySlowlyAreNotLeftEverFurtherBehind` failed [in a crowd](bug-new-crowded-consensus.md), 50 of 416 times. On a quiet machine it counted in the lull after the burst; in a crowd it met the burst.

**Cause.** Followers reported only their backlog's age, and a leader that is eight times as fast gives them 40 s before any of it is 5 s old. The age was also counted in ticks, of which a starved loop missed half.
[C1](bug-c1-slow-start.md)'s successors had 45 and 37 s to apply. This shows that its seventh fix still allowed as much. That `carries-on` would have been missed so is inferred.

**Fix.** A follower reports the age by the clock, or the time that its backlog will take at the recent cost of an entry, whichever is more.

**Tests.** `TestALeaderDoesNotPileUpWorkForItsFollowersBeforeAnyOfItIsOld` and `TestAFollowerWhoseLoopMissesTicksReportsAllOfItsLag`. The old test is unchanged, and failed 0 of 312 times afterwards.

**Cost.** Writers are slowed to their followers' pace sooner. Each command that is applied reads the clock twice. Neither was measured.

**Attacked: it held.** One follower's report counts only when the group has no majority without it, and then holds a command for 0.5 s at most. A follower that always reported the greatest lag slowed no commit.
