# Bug new. Tests of consensus failed in a crowd

**How it showed.** With 28 copies of the package's tests on 32 cores, five failed ([first seen here](bug-new-idle-test-beside-others.md)).
All five were reproduced with the same messages, by four copies on four cores with those tests multiplied, Raft's log kept, and each replica's state printed. That crowd failed more.
The first runs kept no logs, so that they had the same causes is inferred from the messages.

The faults of the system have their own files: [stopped before it was synced](bug-new-stopped-before-synced.md), [a split vote](bug-new-turns-split-the-vote.md), [a turn that cannot win](bug-new-turn-that-cannot-win.md),
[a dead peer's last bytes](bug-new-last-words.md), [work piled up](bug-new-work-piled-up.md), [a stretch that lapsed](bug-new-stretch-lapses.md), [the last segment](bug-new-last-segment.md),
[full followers](bug-new-full-followers.md) and [long entries of a search](bug-new-long-search-entries.md). This one is about the tests.

## Tests that were wrong

**`TestGroupThatLosesOnlyItsLeaderDuringAPromotionElectsAnother` failed in its set-up, before any promotion.** `awaitAllInStep` ticks the leader by hand, and unlike a real tick did not wake the log.
If the learner took 30 such ticks, an unwritten commit index made the leader sick, and it rightly handed over. The helper now waits for the log after each tick. `TestAStillStageKeepsItsLeaderWhileALearnerIsSlow` failed 3 of 6 times without that.
The test still fails without `promotesEarly`.

**`TestALeaderWithMuchToApplyHandsOverToTheOneOtherReplicaThatIsUp` did not always make its leader sick.** Its log admitted four commands of 7.5 ticks each, and sickness begins at 30. In all ten failures examined, the lag had peaked at 29.
`TestALeaderHandsOverAsSoonAsItsBacklogIsOldEnough` replaces it. That keeps the log, the four commands and the checks afterwards, drives the clock, and requires the hand-over at tick 30 exactly.
It fails if the hand-over is one tick late, if the backlog's age is ignored, or if the leader does not count itself. The old test stays beside it for the real clock, with eight commands, which alone would be easier.

**`TestALostAppendIsFoundThoughCommitsAreNotAnnounced` took node 1 for the leader,** and once node 2 had won the first election. It now asks who leads. It still fails if no empty append goes out.

**`TestFullDiskRefusesWritesServesReadsAndRecovers` took it that the leader's tables are the first to find the disk full.** They find it only when they write. If the refusal was [for the followers' sake](bug-new-full-followers.md),
the test now has them write before it requires that the leader found no group. All its demands are as they were.

## Tests that are unchanged

`TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied` shares its process with the others, as it always did. With 128 tests at once on four cores it missed its 1.8 s in 1 of 160 runs after the fixes, by 0.08 s.

`TestFullLeaderStaysAndSaysFullWhenNoMajorityHasRoom` met an election in 2 of 84 runs in such a crowd, in which loops are held up for longer than its time-out of 0.5 s.
That this is the cause is inferred: 240 runs with Raft's log kept all passed.
