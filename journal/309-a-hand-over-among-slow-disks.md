# A hand-over among slow disks took several terms

**How it showed.** [The promise check](282-the-promises-after-slow-nodes.md#two-breaches) saw a group make no commit for 36 s while its five voters' syncs took 1.7 s. For most of the gap its gateways said that it had no leader.

**Cause.** A candidate asks for votes only once its own is synced, and each voter answers only once its own is. Its time-out of 0.5 to 1 s ran out in between, so it stood again and every sync was paid once more, until the doubled time-outs outlasted them.
Why the leader handed over at all is inferred, not traced: three syncs in a row are just the factor of three that tells a sick disk from its equals.

**Options.** Five voters on simulated time, syncs of 1.7 s, no load, 50 runs each. The time is from the first new term to a leader.

| who waits after its own vote is synced, and how long | hand-over | leader cut off |
| --- | --- | --- |
| nobody, as before | 8 to 12 s, 2 or 3 terms | 6 to 17 s, mostly 9 |
| every voter, twice its sync | 5 s, 1 term | 9 to 16 s, once over 30 |
| every voter, once its sync | 5 s | 7 to 12 s |
| every voter, by its rank | 3 to 5 s | 9 s |
| all but candidates that nobody chose, twice | 4 to 5 s | 6 to 20 s |
| **only the chosen successor, twice** | **3 to 5 s** | 6 to 18 s, mostly 9 |

My first guess, the second row, made a lost leader dearer: with slow disks the first vote nearly always splits, and everyone then waited for it.
To wait by rank has the best worst case here, but one stalled sync would hold an ordinary election up for as long as 10 s. The last row changes nothing but hand-overs, so it was chosen.
To answer pre-votes without waiting for the disk was not built: a hung disk would then let terms be begun that it cannot vote in.

**Test.** `TestAHandOverAmongVotersWhoseSyncsTakeSecondsNeedsOneTerm` failed 20 times of 20 before, and none of 1,000 after. Only time depends on the change, so no model changes.

**Left.** A leader that is lost while all disks are this slow still costs two to five terms.
