# Bug. After a gap and a step of the clock, no older date read

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Every date before a clock's first setback was `unavailable` for good, in a namespace that had been recovered or mirrored.

**Cause.** `OldTimes` read the versions before that setback number by number, through the gap.

**Fix.** It counts in ordinals.

**Other ways, and wrong guesses.** No level gates it. The earlier build never gets past "in progress" there, so it has no answer that could differ.

**Cost.** None.

**Test.** `TestRandomHistoriesAreTheSameWithGapsAsWithout`, which gives two namespaces the same random history, and only one of them gaps.
