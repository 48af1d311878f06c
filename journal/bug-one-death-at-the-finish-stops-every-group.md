# one-death-at-the-finish-stops-every-group

**Found by** an independent tester (a model) of the fixes to consensus.

**How it showed.** On four machines, the one with no replica died a moment after `upgrade finish`. Every group stopped until it returned, although all voters ran.

**Cause.** [The fix of a loss](bug-two-disks-from-before-the-finish-lose-a-commit.md) had a set of level 1 note the naming of its successor. If that set died between its trial and the note, nothing after the naming could count.

**Fix.** The old set notes nothing that every voter has, as before. But every disk records level 2 before the root rises to it, and so before any strict set is named. A voter or notary says so in its answer,
and a restarted voter passes over nobody by a set of level 1 once it has heard that, or has recorded it itself. Such a notary refuses a voter of de1d3e55 outright, since an image may bring that build back too.
The two new flags cover images from before the finish, and replace the note and its trial.

It also closes what the first fix had left: a group that kept its old set, and a voter that had missed the naming.

| set aside | why |
| --- | --- |
| Go on without the note after a while | It brings the loss back. |
| Go by the level in the notary's map | One that dies before the map reaches it would return and vouch. |
| Pass over all the same if the naming is in a log, unapplied | Another naming may have replaced it, with other members. |

**Tests.** `TestAGroupOutlastsANotaryOfLevel1ThatDiesAtTheFinish`, `TestTwoOldVotersFromBeforeTheFirstStrictSetHearOfItFromTheFormer`, `TestAnOldVoterAndAnOldNotaryFromBeforeTheFinishHideNoCommitFromAVoterThatMissedTheNaming` and `TestANotaryOfLevel2IsSilentToAVoterOfTheLastRelease`.
The testers' three scripts, of the stall and of the loss, pass on real processes. `model/notary.pml` holds with `FINISH` in 47 million states, and breaks without `LEVEL_TOLD`.

**Cost.** From the start of the finish until a group has applied its naming, a voter that restarts while another is silent waits for that one, or for `node rm`. That is a moment, unless the finish is interrupted and not repeated.
