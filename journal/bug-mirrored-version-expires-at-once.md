# Bug. A version that was replaced across a gap expired at once

**Found by** an independent tester (a model) of the state machine.

**How it showed.** Under `--keep-for`, a mirror's first commit deleted 40 files. The version before it was gone within seconds.

**Cause.** `raiseOldest` looked for the next version's time under the number n + 1. Beyond a gap the first row there is one of a large commit's changes, which read as time 0.

**Fix.** From level 2 on it looks under `versionAfter`. A search for the same mistake found four more. While a large commit was folded, the oldest version could become a number within the gap. `ns rm` counted the gap among the older versions. `varve lost` printed such a number. And a large version after a gap did not resume in a mirror.

**Other ways, and wrong guesses.** The seeded model indexes its history by version, so it cannot hold a gap of 10¹³. A twin without gaps needs no model.

**Cost.** None. At level 1 the bug stays, since both builds must apply an entry alike.

**Test.** `TestRandomHistoriesAreTheSameWithGapsAsWithout`, which gives two namespaces the same random history, and only one of them gaps.
