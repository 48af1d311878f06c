# Bug new. Two followers of a dead leader split the vote

**How it showed.** `TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied` took 4.6 s [in a crowd](bug-new-crowded-consensus.md).

**Cause.** The followers' turns are three ticks apart. When one was held up they met, each granted the other's pre-vote, and the group waited out a time-out.

**Fix.** For five ticks, the first in turn answers a later one's pre-vote with its own unless that one's log is newer, and one that has granted a pre-vote lets its turn pass. Votes are as they were.
In the crowd, 6 of 976 deaths split the vote before, and 0 of 732 after.

**Tests.** `TestFollowersWhoseTurnsMeetDoNotSplitTheVote` and `TestAFollowerThatHasGrantedAPreVoteLetsItsTurnPass`. Three more in `succession_test.go` guard against the rule's blocking an election.

**Cost.** If the first in turn is heard but hears nothing, the others have let their turns pass, and wait for Raft's own time-out of 1 to 2 s. With five voters, two whose turns meet can still split the other two.

**Attacked: it held.** 150 random groups of three to five voters and a learner, with one-way links, logs that were behind and clocks of uneven speed, all elected a leader.
The rule holds back no answer for more than five ticks, and never touches Raft's time-out.
