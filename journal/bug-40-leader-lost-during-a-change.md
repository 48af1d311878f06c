# Bug 40. A group that lost its leader during a change of members never elected another

**How it showed.** A leader died, or only crashed, while it promoted a learner. A majority ran, and the namespace gave no answer ever again.

**Cause.** Raft applies a change of members only once it is known to be committed. The newcomer had the longest log and took itself for a learner, so it did not campaign.
The others took it for a voter: they needed its vote, which it refused, or had its log as their floor.

Three more ways to the same state turned up. The map lists a learner as a voter before its promotion is in any log, so its log could be a floor then too.
And a voter that had applied its own *removal* refused its vote to the others, who did not know that the removal was committed. In a group of three its log could be
their floor as well, and rightly, since it and the leader were a majority.

**Fix** (`consensus/changing.go`).

- A learner drops an append that holds its own promotion, unless the append says that the promotion is committed. The leader commits it with the old voters, and sends it again.
- A learner's log without that entry has never counted towards a commit, so it sets no floor.
- A replica that is no voter says which entry it has applied when it refuses its vote. A candidate that has that entry commits it.
- Such a replica answers one that is below its floor with the entries that follow that one's log. They are taken as a late append would be, and acknowledged to no one.

To send learners only committed entries would do for the first two, but Raft would then take a busy learner for one that keeps losing its appends.

**Tests.** `TestGroupThatLosesOnlyItsLeaderDuringAPromotionElectsAnother`, `TestLeaderThatCrashesDuringAPromotionLeavesAGroupThatElectsAgain` (both ways),
`TestGroupThatLosesOnlyItsLeaderDuringARemovalElectsAnother` and `TestLeaderThatCrashesDuringARemovalLeavesAGroupThatElectsAgain`. Without the fix each ends with no leader.

**Cost.** A promotion reaches the newcomer one or two round trips later, or a few heartbeats in a quiet group. Refused votes, probes and answers use fields of the message that were empty.

**What the fix broke at first.** Lent entries came without a commit index. A voter that had missed a whole move then held two changes of members, and knew neither to be committed.
The leaver elected it by the members before both, beside a leader of the members after, and commits were lost. The lender's commit index now comes with the entries, as it does with any append.
`TestReplicaThatIsLentTwoChangesDoesNotLeadByTheMembersBeforeThem` elects a leader that lacks a commit without that.
