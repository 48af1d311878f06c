# A second mirror forgot a branch's first ID

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** A branch was merged in a mirror, under its source's ID. The repeat in that mirror's mirror was `not_found`.

**Cause.** The list of ended branches passed over the row that leads from the source's ID to the mirror's.

**Fix.** It lists the branch under both, once that has ended. One that is open through two moves is known only by its last two IDs, and a merge under the first applies nothing.

**Cost.** One more item in that list.

**Test.** `TestAMergeUnderItsFirstIDIsReplayedInTheNextMirror`.
