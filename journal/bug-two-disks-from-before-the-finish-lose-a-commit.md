# two-disks-from-before-the-finish-lose-a-commit

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two voters went back to images from before `upgrade finish`, while the third was down. They went on without the commits of level 2, and gave their numbers again.

**Cause.** A set of level 1 notes nothing that every voter has, so it did not note the naming of its successor. The images asked it, and passed over the third voter by its rules.

**Fix.** It must note that naming. The leader first tries whether it can, and else keeps the old set and says `GROUP_DEGRADED`, so that a dead notary does not stop the group. One that is removed is not needed.

**What is left.** A voter that was away at the finish has only that set's protection until it has the naming, and `status` is degraded meanwhile.

A second tester showed that the fix brings a stall, `one-death-at-the-finish-stops-every-group`. If the old notaries die between the trial and the note, the naming is in the log, and the group waits until they return or are removed.
The loss was worse, so the fix stays. To go on after a while would bring it back. A design that may have neither was found too late to be modelled: every node records the new level on its disk before the finish,
so a notary that has done so could refuse to let a voter pass over another by the rules of level 1. The old set would then need no note.

**Tests.** `TestAGroupOutlastsANotaryOfLevel1ThatDiesJustAfterItsTrial` is expected to fail. The fix has `TestTwoOldVotersFromBeforeTheFirstStrictSetHearOfItFromTheFormer` and `TestAGroupKeepsASetOfLevel1ThatCannotNoteItsSuccessorUntilThatIsGone`. `model/notary.pml` breaks with `FORMER_SPARED`.

**Cost.** One trial and one note for each group, at the finish.
