# A leader behind a slow link could not hand over

Found by: simulation seed 54002644, in one run of 3,000. It was never shown on real processes.

**How it showed.** A busy leader's links got a delay of 99 ms each way. It marked itself slow after 1.4 s, and tried each of its followers in turn, for a second each. Neither stood, and it still led after 5 s, which breaks P185.

**Cause.** This comes from reading, since the seed takes another course now. Raft tells a successor to stand once that has acknowledged the last entry, and gives up after half a second.
But an acknowledgement is withheld from Raft until the notaries have noted it, and that note waited for the one before. Three round trips of 198 ms are over the limit, every time.

**Fix.** After three ticks the leader tells a sound successor to stand as soon as it has been *sent* the last entry. The word names that entry, and counts only if the successor has it (`hurryHandOver`).

**Test.** `TestALeaderWhoseRoundTripOutlastsAnElectionsTimeStillHandsOver` has a round trip of 750 ms, and its mutant is `hand-over-only-on-an-answer`.
