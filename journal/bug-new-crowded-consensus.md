# Bug new. Tests of consensus failed in a crowd

**How it showed.** With 28 copies of the package's tests on 32 cores, five failed ([first seen here](bug-new-idle-test-beside-others.md)).
All five were reproduced with the same messages, by four copies on four cores with those tests multiplied, Raft's log kept, and each replica's state printed. That crowd failed five more.
The first runs kept no logs, so that they had the same causes is inferred from the messages.

## Faults of the system

**1. A replica said that it had stopped for good before that was on its disk** (`TestOutvotedReplicaStopsForGood`). A node that stopped just then ran the replica again, with the rows that a majority had outvoted.
It still stops at once, but says "for good", and why, only after the sync. `TestAReplicaThatSaysItHasStoppedForGoodStaysSoAfterACrash`.
A stop within that sync still loses the verdict until the next comparison, as one just before the verdict does.

**2. Two followers of a dead leader split the vote** (`TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied`, which took 4.6 s). Their turns are three ticks apart. When one was held up they met, each granted the other's pre-vote, and
the group waited out a time-out. Now, for five ticks, the first in turn answers a later one's pre-vote with its own unless that one's log is newer, and one that has granted a pre-vote lets its turn pass. Votes are as they were.
`TestFollowersWhoseTurnsMeetDoNotSplitTheVote` and `TestAFollowerThatHasGrantedAPreVoteLetsItsTurnPass`; two more in `succession_test.go` guard against the rule's blocking an election.
In the crowd, 6 of 976 deaths split the vote before, and 0 of 732 after.

**3. A leader piled up 40 s of work for its followers before it held anything back** (`TestFollowersThatApplySlowlyAreNotLeftEverFurtherBehind`). Followers reported only their backlog's age, and a leader that is eight times as fast gives them 40 s
before any of it is 5 s old. On a quiet machine the test counted in the lull after that burst; in a crowd it met the burst. The age was also counted in ticks, of which a starved loop missed half.
A follower now reports the age by the clock, or the time that its backlog will take at the recent cost of an entry, whichever is more.
`TestALeaderDoesNotPileUpWorkForItsFollowersBeforeAnyOfItIsOld` and `TestAFollowerWhoseLoopMissesTicksReportsAllOfItsLag`. In the crowd the old test failed 50 of 416 times before, and 0 of 312 after. It is unchanged.
[C1](bug-c1-slow-start.md)'s successors had 45 and 37 s to apply. This shows that its seventh fix still allowed as much. That `carries-on` would have been missed so is inferred.

**4. A stretched log was cut under a snapshot if the leader's loop was held up for 20 ticks** (`TestAFollowerThatTheLogHasOutrunNeedsNoThirdSnapshot…`, `TestASnapshotThatIsLargerThanTheLogIsSentOnlyOnce`).
The loop asks for the stretch at each tick, and it lapsed by the clock. It now lapses only at a tick. `TestTheLogStaysStretchedWhileTheLoopIsHeldUp`.

**5. A log could use up its last segment before it knew that the disk was full**, and its replicas then answered no vote (`TestSickReplicaLeavesTheElectionToAnotherAndVotesInIt`, once: no leader for 30 s).
The log shows the unanswered pre-votes; that the maker of spare segments had been held up is inferred. Beyond three quarters of a segment, the writer now waits until there is a spare or it is known that there is none.
`TestADiskThatIsSlowToSayItIsFullStillHasRoomForVotes`.

Each new test named so far fails without its fix.

## Faults of the tests

**`TestGroupThatLosesOnlyItsLeaderDuringAPromotionElectsAnother` failed in its set-up, before any promotion.** `awaitAllInStep` ticks the leader by hand, and unlike a real tick did not wake the log.
If the learner took 30 such ticks, an unwritten commit index made the leader sick, and it rightly handed over. The helper now waits for the log after each tick. `TestAStillStageKeepsItsLeaderWhileALearnerIsSlow` failed 3 of 6 times without that.

**`TestALeaderWithMuchToApplyHandsOverToTheOneOtherReplicaThatIsUp` did not always make its leader sick.** Its log admitted four commands of 7.5 ticks each, and sickness begins at 30. In all ten failures examined, the lag had peaked at 29.
It now admits eight. That alone would let a later hand-over pass, so `TestALeaderHandsOverAsSoonAsItsBacklogIsOldEnough` keeps the four, drives the clock, and requires the hand-over at tick 30 exactly.

**`TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied` also missed its 1.8 s with no split vote,** mostly by under a second, when the other tests in its process held its loops up. The second follower's turn alone takes 1.6 s.
It now has the process to itself. Its tick, steps and bound are the same.

## Seen once each, and unchanged

- `TestFullLeaderStaysAndSaysFullWhenNoMajorityHasRoom`: there was an election, after a stall by inference.
- `TestALostAppendIsFoundThoughCommitsAreNotAnnounced`: node 2 won the first election, and the test takes node 1 for the leader. All three had caught up.
- `TestFullDiskRefusesWritesServesReadsAndRecovers/for_the_tables`: both followers' tables found the disk full before the leader's. A leader with room and no majority that has any answers `unknown`, which is true, and the test waits for `full`.

## A test of the gateway, unchanged

Under the race detector `TestAChangeToAnAbsentFolderIsNotFoundInATransaction…` passes with four copies on one core, failed 7 of 16 times with eight, and 39 of 40 with twenty. Each failure is a true `unknown`:
one entry took longer than the leader (6.5 s then) or the gateway (10 s) waits, or the leader was silent for too long, and the test has no client to ask again. With eight it is always the search of the folder, whose entry plans a whole write and then searches as far again.
Entries with a client's own changes [are not made smaller](bug-new-slow-pieces.md) when they are slow, since their size decides what is accepted. The search alone could be, under a new field of the entry. That was not tried.

## Cost

Writers are slowed to their followers' pace sooner. Each command that is applied reads the clock twice. A spare segment must be ready a quarter of a segment earlier, or appends wait. None of this was measured. No format changed.
