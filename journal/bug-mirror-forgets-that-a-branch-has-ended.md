# Bug. A mirror forgot that a branch had ended

**Found by** an independent tester (a model) of suspected losses.

**How it showed.** A repeated `branch rm`, which the source refused, deleted another job's branch in the mirror.

**Cause.** Only open branches came.

**Fix.** The ended ones come too, with their IDs and what is left of their day's rest. An ID is a number of the log, so the mirror could give a later branch one that the source had given an earlier one. It now passes over such numbers, and an open branch also answers to its source's ID.

**Other ways, and wrong guesses.** A source below level 2 does not tell. To let all of its young branches rest would refuse merges that it allows. To probe with a merge that cannot succeed would need the right to write. So the report says it instead.

**Cost.** Two rows for each ended branch. It needs level 2 on both sides.

**Test.** `TestARemovalThatIsRepeatedInTheMirrorMeetsNoLaterBranch`.
